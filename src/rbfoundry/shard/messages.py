"""What directors and shards say to each other, and the clocks that they keep.

Any message may be lost, repeated or late. The director asks and shards answer; only batches go
from shard to shard.
"""

import hashlib
from dataclasses import dataclass

import msgspec

from rbfoundry.core.accounts import Reduction
from rbfoundry.core.adversary import Faults
from rbfoundry.shard.counters import Counters
from rbfoundry.shard.plan import Epoch, Plan, Split


@dataclass(frozen=True, slots=True)
class Timing:
    """Seconds. A wrong guess here costs time, never a right answer."""

    silence: float = 5.0
    """A shard that does not answer for this long is fenced out."""
    gather: float = 5.0
    """The longest wait for workers at the start. Those that answer later join as spares."""
    resend: float = 2.0
    """An unanswered invitation, plan or batch is sent again after this long."""
    abandon: float = 60.0
    """Shards wait this long for a new director, and a director this long for any shard."""


class Job(msgspec.Struct, frozen=True):
    """A state space. `build` keeps workers with other successor code out of the check."""

    source: str
    model: Faults
    reduce: Reduction
    build: str
    orders: tuple[int, ...] = ()
    """As the director's sample chose them, which spares each shard a sample of its own."""
    owner: str = ""
    """Keeps two checks of one text apart."""

    @property
    def name(self) -> str:
        """The same for every director, so that a new one finds the shards of a lost one."""
        return hashlib.sha256(msgspec.json.encode(self)).hexdigest()[:24]

    @property
    def subject(self) -> str:
        """The name that it had before its orders were chosen, which may have taken a minute."""
        return msgspec.structs.replace(self, orders=()).name


class _Message(msgspec.Struct, frozen=True, tag=True, array_like=True):
    check: str


class Seek(_Message, frozen=True):
    """Asks for the job, if the worker is at work on one whose subject is `check`."""

    reply_to: str


class Found(_Message, frozen=True):
    job: Job
    split: Split


class Invite(_Message, frozen=True):
    """Asks the worker at `address` to hold a shard."""

    job: Job
    address: str
    reply_to: str


class Offer(_Message, frozen=True):
    """A shard, with the plan that it follows if it is already at work."""

    address: str
    incarnation: int
    plan: Plan | None


class Refusal(_Message, frozen=True):
    address: str
    reason: str
    for_now: bool


class Assign(_Message, frozen=True):
    """A new plan for the shard `incarnation`. If that shard is not a member, this fences it out."""

    incarnation: int
    plan: Plan


class Poll(_Message, frozen=True):
    """Asks for a report, with the counters if the shard is idle and still at `counters_at` activity.

    Until the next poll, the shard begins no slice once it has expanded `up_to` states.
    """

    incarnation: int
    reply_to: str
    number: int
    counters_at: int | None
    up_to: int | None = None


class Report(_Message, frozen=True):
    """The answer to poll `number`. `activity` grows whenever the shard takes in or works on states.

    `queue` has the ranges with states waiting, in the order of their turns, each with its number of states.
    `speed` is in states expanded a second, and `roomy` is whether the shard has memory for more ranges.
    """

    incarnation: int
    number: int
    epoch: Epoch
    activity: int = 0
    idle: bool = False
    stored: int = 0
    frontier: int = 0
    owed: int = 0
    border: int = 0
    ranges: int = 0
    queue: tuple[tuple[int, int], ...] = ()
    speed: float = 0.0
    roomy: bool = False
    unreachable: tuple[int, ...] = ()
    violation: bytes | None = None
    problem: str | None = None
    counters: Counters | None = None


class Gone(_Message, frozen=True):
    """The worker no longer holds this shard. If a director ended it, `ended_by` is that one's epoch."""

    incarnation: int
    ended_by: Epoch = Epoch()


class End(_Message, frozen=True):
    epoch: Epoch


class Batch(_Message, frozen=True):
    """Labelled states for their owner, and an acknowledgement. With no states it is only that."""

    sender: int
    incarnation: int
    epoch: Epoch
    acknowledged: int
    number: int
    states: bytes


class Bundle(_Message, frozen=True):
    """Small batches that share a stretch of their way, each with the address to pass it on to, if any."""

    batches: tuple[tuple[str, Batch], ...]


ToHost = Seek | Invite | Assign | Poll | End | Batch | Bundle
ToDirector = Offer | Refusal | Report | Gone
Message = ToHost | ToDirector | Found
Outgoing = list[tuple[str, Message]]
"""A machine's effects: messages, each with the address to send it to."""
