"""What directors and shards say to each other, and the clocks that they keep.

Any message may be lost, repeated or late. The director asks and shards answer; only batches go
from shard to shard.
"""

import hashlib
from dataclasses import dataclass
from typing import Literal

import msgspec

from rbfoundry.core.accounts import Reduction
from rbfoundry.core.adversary import Faults
from rbfoundry.shard.counters import Counters
from rbfoundry.shard.plan import Epoch, Layout, Plan, Split

NAME_DIGITS = 24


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
    save: float = 0.5
    """The least time between two checkpoints of a shard."""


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
    stands_for: int = 1
    """Where workers are missing, each shard may hold the states of this many, and keeps them in files."""

    @property
    def name(self) -> str:
        """The same for every director, so that a new one finds the shards of a lost one."""
        return hashlib.sha256(msgspec.json.encode(self)).hexdigest()[:NAME_DIGITS]

    @property
    def subject(self) -> str:
        """The name that it had before its orders were chosen, which may have taken a minute."""
        return msgspec.structs.replace(self, orders=(), stands_for=1).name


class Stock(msgspec.Struct, frozen=True, array_like=True):
    """The work in a worker's checkpoint of each range, and for how long the check has been at work."""

    layout: Layout = Layout(b"", 0)
    seconds: float = 0.0
    works: dict[int, int] = {}
    in_step: frozenset[int] = frozenset()
    """The backups that have caught up with their present owners."""
    waited: float = 0.0
    """For how long some range has had no owner, under any director."""


NoteKind = Literal["ask", "grant", "mark"]


class Note(msgspec.Struct, frozen=True, tag=True, array_like=True):
    """What some ranges say to some others about their streams. `Streams` explains the kinds."""

    kind: NoteKind
    pairs: bytes

    def __len__(self) -> int:
        return len(self.pairs)


class Piece(msgspec.Struct, frozen=True, tag=True, array_like=True):
    """Part of a checkpoint's body, for its backup. The last part comes with the head."""

    index: int
    tenure: int
    offset: int
    data: bytes
    head: bytes

    def __len__(self) -> int:
        return len(self.data) + len(self.head) + 1


class Gap(msgspec.Struct, frozen=True, tag=True, array_like=True):
    """A backup could not take a piece, and has only `size` bytes of the body."""

    index: int
    size: int

    def __len__(self) -> int:
        return 1


Parcel = bytes | Note | Piece | Gap
"""What a link carries. Plain bytes are labelled states."""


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
    stock: Stock = Stock()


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
    It is `starting` while it loads or seeds ranges, and `waits` if it has no states to expand.
    It has `preloaded` the ranges that it could take over at once.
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
    starting: bool = False
    waits: bool = False
    stock: Stock = Stock()
    preloaded: frozenset[int] = frozenset()


class Gone(_Message, frozen=True):
    """The worker no longer holds this shard. If a director ended it, `ended_by` is that one's epoch."""

    incarnation: int
    ended_by: Epoch = Epoch()


class End(_Message, frozen=True):
    """Ends the shard. If the check must begin again, `erase` is its subject, and its checkpoints go."""

    epoch: Epoch
    erase: str = ""


class Batch(_Message, frozen=True):
    """A parcel and an acknowledgement. With an empty parcel it is only that.

    Backups and asks go aside, on a second link, so that they do not wait behind states.
    """

    sender: int
    incarnation: int
    epoch: Epoch
    acknowledged: int
    number: int
    parcel: Parcel
    is_aside: bool = False


class Bundle(_Message, frozen=True):
    """Small batches that share a stretch of their way, each with the address to pass it on to, if any."""

    batches: tuple[tuple[str, Batch], ...]


ToHost = Seek | Invite | Assign | Poll | End | Batch | Bundle
ToDirector = Offer | Refusal | Report | Gone
Message = ToHost | ToDirector | Found
Outgoing = list[tuple[str, Message]]
"""A machine's effects: messages, each with the address to send it to."""
