"""What workers, the learner and the standby say to the active coordinator. None of it is ever stored."""

from typing import Any, Literal

from msgspec import Struct

from rbfoundry.api import Effort, LearnerStatus, WorkerStatus
from rbfoundry.catalog.commands import Known
from rbfoundry.catalog.records import AnyJob, Stamp
from rbfoundry.core.model import Model

AWAIT_LEAD_SECONDS = 10.0

Setback = Literal["unable", "crashed"]
"""Why a worker hands a job back: trouble of its own, such as a full disk, or what may be the job's fault."""


class Message(Struct, array_like=True, frozen=True, tag=True):
    pass


class Shape(Struct, array_like=True, frozen=True):
    """What a search looks for. Open requests of one shape share one search."""

    models: tuple[Model, ...]
    budget: int
    max_steps: int | None
    seed: int | None


class SearchOrder(Struct, array_like=True, frozen=True):
    """`stream` differs for each worker of a search, so that no two draw the same candidates.

    `rank` is how many other workers the search had when this one was given it.
    """

    id: int
    shape: Shape
    stream: int
    known: Known
    rank: int = 0


class JobOrder(Struct, array_like=True, frozen=True):
    """`handed` tells one try of the job from the next. A setback in `final` is saved as the job's result."""

    job: AnyJob
    handed: int
    final: tuple[Setback, ...] = ()


class JobReport(Struct, array_like=True, frozen=True):
    """How the try that was called `handed` stands. `setback` says why the worker gave it up."""

    handed: int
    done: bool = False
    setback: Setback | None = None


class Orders(Struct, array_like=True, frozen=True):
    """All that a worker should be doing. It forgets any search that is not in `keep`."""

    search: SearchOrder | None = None
    jobs: tuple[JobOrder, ...] = ()
    keep: tuple[int, ...] = ()


class Work(Struct, array_like=True, frozen=True):
    """What a worker did for one search since its last poll."""

    effort: Effort
    last_failure: str = ""


class Poll(Message, frozen=True):
    """A worker's heartbeat. It is answered when the worker's orders differ from those numbered `seen`.

    `holding` are the searches whose state it has, and `proving` those for which it has a winner to prove.
    `jobs` are by id, and `policy` is the digest of its weights. It is `stalled` while the ledger keeps it
    from searching. `keys` are those that it has checked since its last poll, by family of fault models.
    `speed` is the part of a core that its searches have lately had.
    """

    stamp: Stamp
    builds: tuple[str, ...]
    shard_address: str
    seen: int
    policy: str = ""
    holding: tuple[int, ...] = ()
    work: dict[int, Work] = {}
    jobs: dict[str, JobReport] = {}
    has_shard: bool = False
    proving: tuple[int, ...] = ()
    progress: dict[str, Any] = {}
    stalled: bool = False
    keys: dict[str, bytes] = {}
    speed: float = 1.0


class Policy(Struct, array_like=True, frozen=True):
    digest: str = ""
    weights: bytes = b""


class Polled(Struct, array_like=True, frozen=True):
    """`orders` is None if they are still those numbered `number`. A worker that is `fenced` joins again.

    `keys` are those that others have checked for the search in its orders. `workers` is how many there are.
    `replica` is the ledger's leader, as the coordinator last found it.
    """

    number: int
    orders: Orders | None = None
    policy: Policy | None = None
    keys: bytes = b""
    fenced: bool = False
    workers: int = 0
    replica: int | None = None


class BorrowHosts(Message, frozen=True):
    """Reserve up to `most` workers as shard hosts, for as long as it keeps asking."""

    worker: str
    most: int


class Publish(Message, frozen=True):
    """The learner's heartbeat, with its weights."""

    status: LearnerStatus
    policy: Policy


class Progress(Struct, array_like=True, frozen=True):
    """What only the active coordinator knows of an open request."""

    effort: Effort
    workers: int
    failures: tuple[str, ...]


class Overview(Struct, array_like=True, frozen=True):
    """The active coordinator's view. `running` has the progress of each job that a worker holds.

    It is `barred` if there are workers, and every one runs a withdrawn build.
    """

    requests: dict[str, Progress] = {}
    running: dict[str, dict[str, Any]] = {}
    workers: tuple[WorkerStatus, ...] = ()
    learner: LearnerStatus | None = None
    searches: int = 0
    jobs: int = 0
    barred: bool = False
    warnings: tuple[str, ...] = ()


class GetOverview(Message, frozen=True):
    """From a standby, which shows progress to its own clients."""


class Hello(Message, frozen=True):
    """Opens a connection before it is needed."""


class Alive(Message, frozen=True):
    """From the active coordinator to a standby."""


class AwaitLead(Message, frozen=True):
    """From a worker to a standby, which answers True as soon as it leads, and False after a while."""


ToCoordinator = Hello | Alive | AwaitLead | Poll | BorrowHosts | Publish | GetOverview
