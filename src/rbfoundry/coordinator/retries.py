"""Which worker gets a job that others did not finish, and when a failure must stand. Pure; knows no job."""

from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, field

from rbfoundry.net.messages import Setback

RETRY_SECONDS = 1.0
"""How long a worker waits before it gets the same job again."""
PATIENCE_SECONDS = 30.0
"""If every worker is unable to do a job for this long, that is its result."""


@dataclass(slots=True)
class _History:
    since: float
    workers: dict[str, float] = field(default_factory=dict)
    machines: set[str] = field(default_factory=set)
    crashed: bool = False


class Retries:
    def __init__(self) -> None:
        self._jobs: dict[str, _History] = {}

    def note(self, job: str, worker: str, machine: str, setback: Setback | None, now: float) -> None:
        """`setback` is None for a try that the ledger has counted."""
        history = self._jobs.setdefault(job, _History(now))
        history.workers[worker] = now
        history.machines.add(machine)
        history.crashed |= setback == "crashed"

    def keep(self, is_open: Callable[[str], bool]) -> None:
        self._jobs = {job: history for job, history in self._jobs.items() if is_open(job)}

    def choose(self, job: str, free: Mapping[str, str], now: float) -> str | None:
        """`free` gives each worker's machine, best worker first. One that has not had the job goes before."""
        history = self._jobs.get(job)
        if history is None:
            return next(iter(free))
        if fresh := [worker for worker in free if worker not in history.workers]:
            return min(fresh, key=lambda worker: free[worker] in history.machines)
        rested = min(free, key=history.workers.__getitem__)
        return rested if now >= history.workers[rested] + RETRY_SECONDS else None

    def final(self, job: str, workers: Iterable[str], now: float) -> tuple[Setback, ...]:
        """The setbacks that the next try must save as the job's result."""
        history = self._jobs.get(job)
        if history is None:
            return ()
        if now >= history.since + PATIENCE_SECONDS and history.workers.keys() >= set(workers):
            return "crashed", "unable"
        return ("crashed",) if history.crashed else ()
