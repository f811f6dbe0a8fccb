"""What workers, the learner and the standby say to the active coordinator. None of it is ever stored."""

from typing import Any, Literal, NamedTuple

from msgspec import Struct

from rbfoundry.api import Effort, LearnerStatus, Task, WorkerStatus
from rbfoundry.catalog.records import AnyJob, Costs, Indexed, Order, ProveJob, Stamp, TaskJob
from rbfoundry.core.problem import Problem, ProblemId
from rbfoundry.net.ledger_wire import ShareMoves

AWAIT_LEAD_SECONDS = 10.0

Phase = Literal["checking", "sharded", "re-checking"]
Setback = Literal["unable", "crashed", "killed"]
"""Why a worker hands a job back: trouble of its own such as a full disk, a fault in the computation, or a
signal from outside, which may or may not be the job's doing."""


class Message(Struct, array_like=True, frozen=True, tag=True):
    pass


class Lead(Struct, array_like=True, frozen=True):
    """Names a coordinator's term. Epochs of different ledgers say nothing of each other."""

    ledger: str = ""
    epoch: int = 0

    def outranks(self, other: "Lead") -> bool:
        return self.ledger == other.ledger and self.epoch > other.epoch


class Find(Struct, array_like=True, frozen=True):
    """An unproven text. It is `checked` if the search's own check passed it, and a plan has an `order`."""

    source: str
    costs: Costs
    checked: bool = False
    grown: bool = False
    order: Order = ()
    note: bytes | None = b""
    """For the verdict that proves it. None if it was made from an engineer's file."""


class Seed(NamedTuple):
    """A text to start from: a protocol for `n` nodes."""

    source: str
    n: int


class Advice(Struct, array_like=True, frozen=True):
    """What a problem's workers are told, all of it only a hint.

    `bars` are the costs to beat, and `targets` the limits on each cost that requests wait for. `rejected` are
    the starts of the digests of finds whose proofs failed.
    """

    bars: tuple[Costs, ...] = ()
    seeds: tuple[Seed, ...] = ()
    targets: tuple[tuple[int | None, ...], ...] = ()
    rejected: tuple[str, ...] = ()


class SearchOrder(Struct, array_like=True, frozen=True):
    """`stream` differs for each of a problem's workers, so that no two draw alike.

    Each but the first `has_rival`, and so takes part in the trial of the policy (search/policy/guard.py).
    """

    id: int
    problem_id: ProblemId
    problem: Problem
    seed: int | None
    stream: int
    advice: Advice
    has_rival: bool = False


class JobOrder(Struct, array_like=True, frozen=True):
    """`handed` tells one try of the job from the next. It is `awaited` if it holds up a request.

    With a reason to `give_up`, the job is not tried again, and that reason becomes its result. A job `yields`
    if only batches wait for it: its reads, writes and computing then go behind all others.
    """

    job: AnyJob
    handed: int
    give_up: str = ""
    awaited: bool = False
    yields: bool = False


class Turn(Struct, array_like=True, frozen=True):
    """What came of one part of a task. `best` is the problem's best proven plan for the request.

    Its search `is_cut` unless it ended by itself. The `unproven` plans would be better, or are installed.
    Its searcher's `age` is the CPU time that it has had in this and earlier turns.
    """

    problem_id: ProblemId
    effort: Effort
    best: Indexed | None
    is_cut: bool = False
    unproven: tuple[Find, ...] = ()
    age: float = 0.0


class JobReport(Struct, array_like=True, frozen=True):
    """How the try that was called `handed` stands. One that is handed back has a `setback` and a `why`.

    A proof ends with the `version` of the catalog that holds it, and is `undecided` if it met a limit. So
    is any job that was given up, and it says `why`.
    A task ends with `turns`, a polish with `finds`, and a resizing with those whose proofs need shards.
    Until then, it has `computed` for so many seconds, and has stood
    `still` for so many. A check that is on shards, or waits for them, has their `progress`. One on the worker
    itself has its `states`, and says when it is `rechecking`.
    """

    handed: int
    done: bool = False
    setback: Setback | None = None
    version: int = 0
    finds: tuple[Find, ...] = ()
    awaited: bool = False
    why: str = ""
    undecided: bool = False
    computed: float = 0.0
    still: float = 0.0
    progress: dict[str, Any] = {}
    states: int | None = None
    rechecking: bool = False
    turns: tuple[Turn, ...] = ()
    is_proven: bool = False
    is_saving: bool = False
    """A batch's task has nothing left to compute, and waits for its write."""
    job: TaskJob | ProveJob | None = None
    """The work for a request on a network, which a new coordinator can learn of only from its worker."""

    @property
    def phase(self) -> Phase:
        return "sharded" if self.progress else "re-checking" if self.rechecking else "checking"

    def shown(self) -> dict[str, Any]:
        """What an engineer sees of a running check."""
        own = {"phase": self.phase, "states": self.states or 0, "seconds": round(self.computed, 1)}
        return own | self.progress if self.progress or self.states is not None else {}


def own_to_tell(job: AnyJob) -> TaskJob | ProveJob | None:
    """What a report says as its `job`."""
    return job if isinstance(job, TaskJob) or (isinstance(job, ProveJob) and job.order) else None


class Orders(Struct, array_like=True, frozen=True):
    """All that a worker should be doing.

    `drop_shard` is the subject of a shard that it must not hold. `erase` are those whose checkpoints can go.
    """

    search: SearchOrder | None = None
    jobs: tuple[JobOrder, ...] = ()
    drop_shard: str = ""
    erase: tuple[str, ...] = ()


class Work(Struct, array_like=True, frozen=True):
    """What a worker did for a problem since its last poll. It repeats its finds until a poll is answered."""

    effort: Effort = Effort()
    last_failure: str = ""
    finds: tuple[Find, ...] = ()


class OldPoll(Message, frozen=True, tag="Poll6"):
    """The start of a poll of the last release. Such a worker gets no work, and `status` names it."""

    stamp: Stamp


class Poll(Message, frozen=True, tag="Poll7"):
    """A worker's heartbeat. It is answered when the worker's orders differ from those numbered `seen`.

    `holding` are the searches that it has in memory, `work` is by problem and `jobs` by id. `policy` is
    the digest of its weights. `stalled` says what keeps it from working, if anything does. `lead` has the
    ledger that it writes to, and the newest epoch that it has heard of. `shard` has the subject of the shard
    that it holds, and its bytes, and `shard_job` its job. A worker that is `deaf` has long had no answer, and
    asks only for one. One that is `draining` finishes its jobs and its shard, and takes no more work.
    `errors` are those that have ended its searches since the last poll. `wanted` is how many workers its
    command is meant to run. `checkpoints` has the job of each subject that it keeps them for.
    """

    stamp: Stamp
    builds: tuple[str, ...]
    shard_address: str
    seen: int
    policy: str = ""
    holding: tuple[ProblemId, ...] = ()
    work: dict[ProblemId, Work] = {}
    jobs: dict[str, JobReport] = {}
    shard: tuple[str, int] = ("", 0)
    stalled: str = ""
    lead: Lead = Lead()
    deaf: bool = False
    draining: bool = False
    errors: dict[ProblemId, str] = {}
    shard_job: str = ""
    wanted: int | None = None
    checkpoints: dict[str, str] = {}


class Policy(Struct, array_like=True, frozen=True):
    """`weights` are the library, and `tables` the search's policy, or nothing for the shipped one.

    Searches take notes if the cluster `trains`, and more of them while its policy `is_young`.
    """

    digest: str = ""
    weights: bytes = b""
    tables: bytes = b""
    trains: bool = True
    is_young: bool = False
    has_shipped_shapes: bool = True


class Polled(Struct, array_like=True, frozen=True):
    """`orders` is None if they are still those numbered `number`. A worker that is `fenced` joins again.

    `workers` is how many there are, and `replica` the ledger's leader as the coordinator last found it. A
    coordinator with a new `epoch` has not heard of the worker's finds. `shelves` is its shapes' version.
    """

    number: int
    orders: Orders | None = None
    policy: Policy | None = None
    fenced: bool = False
    workers: int = 0
    replica: int | None = None
    epoch: int = 0
    shelves: str = ""


class BorrowHosts(Message, frozen=True):
    """Reserve up to `most` workers as shard hosts, for as long as it keeps asking.

    `subject` names the state space, which is part of `job`. With `most` at 0 it reserves none, and asks only
    who holds its shards. A check that has filled its shards names the `least` that are of any use to it.
    The `shunned` hosts have not stayed in it, and are lent only if no other is free.
    """

    worker: str
    most: int
    job: str = ""
    subject: str = ""
    least: int = 0
    shunned: tuple[str, ...] = ()


class CountHosts(Message, frozen=True):
    """How many workers the cluster has, with those that are away or were drained only lately."""


class Publish(Message, frozen=True):
    """The learner's heartbeat, with its weights, and the `lineage` of the feed that they come from."""

    status: LearnerStatus
    policy: Policy
    lineage: str = ""


class Shelves(Struct, array_like=True, frozen=True):
    """The `digests` of all the shelves to which the learner has added shapes, and some of those additions."""

    version: str
    digests: dict[str, str]
    given: dict[str, bytes]


class Shelve(Message, frozen=True):
    """From the learner. The reply has the digests of the shelves that the coordinator now holds."""

    lineage: str
    digests: dict[str, str]
    given: dict[str, bytes]


class GetShelves(Message, frozen=True):
    """From a worker, with the digests of those that it holds. The reply is None if it is to ask later."""

    held: dict[str, str]


class Overview(Struct, array_like=True, frozen=True):
    """The active coordinator's view. `running` has the progress of each job that a worker holds.

    `searching` has each problem's workers, and `confirming` some of the requests that need no more search.
    `delays` says why a job, or the requests of a problem, are held up. A request on a network has
    several problems, and is in `searching` and `delays` as request/ID.
    It is `barred` if there are workers, and every one runs a withdrawn build. The `fit` ones can work.
    `proving` has the id of the background work of each problem whose finds are being proved.
    """

    searching: dict[str, int] = {}
    confirming: frozenset[str] = frozenset()
    running: dict[str, dict[str, Any]] = {}
    workers: tuple[WorkerStatus, ...] = ()
    learner: LearnerStatus | None = None
    searches: int = 0
    jobs: int = 0
    barred: bool = False
    warnings: tuple[str, ...] = ()
    delays: dict[str, str] = {}
    fit: frozenset[str] = frozenset()
    background: int = 0
    tasks: tuple[Task, ...] = ()
    on_shards: tuple[dict[str, Any], ...] = ()
    proving: dict[ProblemId, str] = {}


class GetOverview(Message, frozen=True):
    """From a standby, which shows progress to its own clients. The latest will do, unless `fresh`."""

    fresh: bool = True


class Hello(Message, frozen=True):
    """Opens a connection before it is needed."""


class Alive(Message, frozen=True):
    """From the active coordinator to a standby. It is `in_touch` while the ledger answers its reads."""

    lead: Lead
    in_touch: bool = False


class AwaitLead(Message, frozen=True):
    """From a worker to a standby, which answers True as soon as it leads, and False after a while."""


ToCoordinator = (
    Hello
    | Alive
    | AwaitLead
    | Poll
    | OldPoll
    | BorrowHosts
    | CountHosts
    | Publish
    | Shelve
    | GetShelves
    | GetOverview
    | ShareMoves
)
