"""The cluster's health, and what its workers are doing."""

from typing import Any, Literal

from msgspec import Struct

from rbfoundry.api.learning import Learning

TaskKind = Literal["request", "batch", "check", "audit", "atlas", "live-run", "repeated-proof"]
Activity = Literal[
    "preparing",
    "searching",
    "proving",
    "resizing",
    "pricing",
    "shortening",
    "running live",
    "checking",
    "auditing",
    "holding shards",
]


class ReplicaStatus(Struct, frozen=True):
    name: str
    address: str
    state: str
    leader: bool = False
    view: int = 0
    committed: int = 0
    restarts: int = 0  # in the last ten minutes
    started: float | None = None  # when its process began, by its own clock


class CoordinatorStatus(Struct, frozen=True):
    name: str
    address: str
    state: Literal["active", "standby", "unreachable"]


class WorkerStatus(Struct, frozen=True):
    name: str
    doing: str
    lease: int
    silent_seconds: float
    checked: int
    address: str = ""


class Task(Struct, frozen=True):
    """Something that workers are doing, with how many do each part of it. `cancel` takes its `id`.

    The kind "atlas" is work that no request waits for: all that for one size and set of models, or the
    resizing to the sizes that nobody has had searched.
    """

    id: str
    kind: TaskKind
    about: str
    engineer: str | None
    workers: dict[Activity, int]


class Cancellation(Struct, frozen=True):
    """It is not `cancelled` if the task had already ended by itself."""

    id: str
    kind: TaskKind
    cancelled: bool


class LearnerStatus(Struct, frozen=True):
    """`position` is how far into the feed it has read, and `learned` how many verdicts its weights hold."""

    position: int
    learned: int
    behind: int
    silent_seconds: float
    digest: str
    learning: Learning | None = None


class Counts(Struct):
    """The ledger's totals. The five after `inconclusive` count verdicts that changed nothing."""

    verdicts: int = 0
    verified: int = 0
    failed: int = 0
    inconclusive: int = 0
    repeated: int = 0
    expired_lease: int = 0
    earlier_life: int = 0
    withdrawn_build: int = 0
    refused: int = 0
    audited: int = 0
    proven: int = 0
    live_runs: int = 0
    disputes: int = 0
    alarms: int = 0
    requests: int = 0
    open_requests: int = 0


class Build(Struct, frozen=True):
    """A checker or re-checker build, and how many records it made."""

    id: str
    verdicts: int = 0
    rechecks: int = 0
    withdrawn: bool = False


class Status(Struct, frozen=True):
    """The cluster's health. `counts` is None without a quorum; `warnings` then says why and what to do.

    `searches` and `jobs` count all that is queued or running. Idle workers took up `background` of them.
    `silent_workers` have stopped answering without closing their connections. They are not among `workers`.
    """

    writable: bool
    warnings: tuple[str, ...]
    replicas: tuple[ReplicaStatus, ...]
    coordinators: tuple[CoordinatorStatus, ...]
    workers: tuple[WorkerStatus, ...] = ()
    learner: LearnerStatus | None = None
    counts: Counts | None = None
    builds: tuple[Build, ...] = ()
    searches: int = 0
    jobs: int = 0
    sharded_checks: tuple[dict[str, Any], ...] = ()
    background: int = 0
    tasks: tuple[Task, ...] = ()
    silent_workers: tuple[WorkerStatus, ...] = ()
