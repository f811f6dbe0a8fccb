"""Which worker gets a job that others did not finish, and when the fault is the job's. Pure; knows no job.

A worker's own trouble never counts against a job, however long it lasts. Only crashes of the computation do,
and deaths that follow the job from worker to worker while no other worker dies. A rolling restart may follow
it too, but ends each worker only once.
"""

import math
from collections import Counter
from collections.abc import Collection, Iterator, Mapping
from dataclasses import dataclass, field

from rbfoundry.cluster.messages import Setback

RETRY_SECONDS, LONGEST_RETRY_SECONDS = 1.0, 5.0
"""How long a worker waits before it gets the same job again: a second more each time, up to the longest."""
MOST_CRASHES = 2
SUSPECT_DEATHS, MOST_DEATHS = 2, 8
LONGEST_REST_SECONDS = 30.0
"""A suspect job rests a second for each death, and this long once it has had the most."""
GROWTH = 1.001
"""Each time that a sharded check expands this many times its most states, one death is forgiven."""
BEYOND = 0.02
"""So is a death once the check gets past its place by this share of its most states, as after lost work.

Deaths for want of memory recur at about one place, so those near its top are never passed and add up.
"""
TOGETHER_SECONDS = 1.0
"""Hosts that come back within this of each other were lost to one fault."""
TROUBLED_SECONDS = 3.0
"""A job that has been failing for this long is worth a warning."""


@dataclass(slots=True)
class _History:
    since: float
    why: str = ""
    tries: Counter[str] = field(default_factory=Counter)
    workers: dict[str, float] = field(default_factory=dict)
    """When each may have it again."""
    machines: set[str] = field(default_factory=set)
    crashes: list[tuple[str, str]] = field(default_factory=list)
    deaths: list[tuple[str, str]] = field(default_factory=list)
    """The workers and machines of each. These deaths had no other job beside them."""
    places: list[int] = field(default_factory=list)
    """The states that its sharded check had expanded before each."""
    may_be_restarts: bool = True
    """Each of those was the end of another worker."""
    suspicion: int = 0
    rest_until: float = -math.inf
    host_died_at: float = -math.inf

    def add_death(self, worker: str, machine: str, place: int, may_be_restart: bool = False) -> None:
        self.may_be_restarts = may_be_restart and (self.may_be_restarts or not self.deaths)
        self.deaths = [*self.deaths[-MOST_DEATHS:], (worker, machine)]
        self.places = [*self.places[-MOST_DEATHS:], place]

    def forgive(self, at: int) -> None:
        del self.deaths[at : at + 1], self.places[at : at + 1]
        self.suspicion = max(self.suspicion - 1, 0)


class Retries:
    def __init__(self) -> None:
        self._jobs: dict[str, _History] = {}
        self._peaks: dict[str, int] = {}
        """Since the last death. The count dips before a death is noticed."""
        self._most_states: dict[str, int] = {}

    def note(
        self, job: str, worker: str, machine: str, now: float, setback: Setback | None = None, why: str = ""
    ) -> None:
        """A try has ended without a result."""
        history = self._jobs.setdefault(job, _History(now))
        history.tries[worker] += 1
        history.workers[worker] = now + min(RETRY_SECONDS * history.tries[worker], LONGEST_RETRY_SECONDS)
        history.machines.add(machine)
        history.why = why or history.why
        if setback == "crashed":
            history.crashes = [*history.crashes[-MOST_DEATHS:], (worker, machine)]
        elif setback == "killed":
            history.add_death(worker, machine, self._peaks.pop(job, 0))

    def died(self, jobs: Collection[str], worker: str, machine: str, now: float) -> None:
        """A worker's process has ended while it held these. If none is suspect, workers die anyway."""
        if not any(map(self.is_suspect, jobs)):
            for job in self._jobs.keys() - set(jobs):
                self._jobs[job].deaths, self._jobs[job].places, self._jobs[job].suspicion = [], [], 0
        for job in jobs:
            self.note(job, worker, machine, now)
            history = self._jobs[job]
            if len(jobs) == 1:
                is_new = (worker, machine) not in history.deaths
                history.add_death(worker, machine, self._peaks.pop(job, 0), may_be_restart=is_new)
            history.suspicion += 1
            if self.is_suspect(job):
                history.why = f"{history.suspicion} workers in a row died while they held it"
                most = history.suspicion >= MOST_DEATHS
                history.rest_until = now + (LONGEST_REST_SECONDS if most else history.suspicion)

    def host_died(self, job: str, worker: str, machine: str, born: float, now: float) -> None:
        """A worker's process, begun at `born`, has ended while it held a large shard of another's job.

        All the hosts may be restarted once, or lose one machine, for reasons of their own.
        """
        is_first = job not in self._jobs
        history = self._jobs.setdefault(job, _History(now))
        if (is_first or born >= history.since) and now >= history.host_died_at + TOGETHER_SECONDS:
            history.add_death(worker, machine, self._peaks.pop(job, 0))
            history.host_died_at = now
            if len(history.deaths) >= SUSPECT_DEATHS:
                history.why = (
                    f"{len(history.deaths)} workers died with its shards: lower their --shard-memory"
                )

    def grew(self, job: str, states: int) -> None:
        """Its sharded check has expanded that many states."""
        self._peaks[job] = max(self._peaks.get(job, 0), states)
        history, most = self._jobs.get(job), self._most_states.get(job, 0)
        if states > GROWTH * most:
            self._most_states[job] = states
            if history:
                history.forgive(0)
        while history and history.places and states > min(history.places) + BEYOND * most:
            history.forgive(history.places.index(min(history.places)))

    def is_suspect(self, job: str) -> bool:
        return job in self._jobs and self._jobs[job].suspicion >= SUSPECT_DEATHS

    def has_failed(self, job: str) -> bool:
        return job in self._jobs

    def forget(self, job: str) -> None:
        self._jobs.pop(job, None)
        self._peaks.pop(job, None)
        self._most_states.pop(job, None)

    def choose(self, job: str, free: Mapping[str, str], now: float, ending: bool = False) -> str | None:
        """`free` gives each worker's machine, best worker first. One that has not had the job goes before.

        A job that is `ending` is not computed again, so it need not rest.
        """
        history = self._jobs.get(job)
        if history is None or not free:
            return next(iter(free), None)
        if now < history.rest_until and not ending:
            return None
        if history.may_be_restarts and len(history.deaths) >= MOST_DEATHS - 1:
            for worker in (worker for worker, _ in history.deaths if worker in free):
                return worker
        if fresh := [worker for worker in free if worker not in history.workers]:
            return min(fresh, key=lambda worker: free[worker] in history.machines)
        rested = min(free, key=history.workers.__getitem__)
        return rested if now >= history.workers[rested] else None

    def fault(self, job: str, workers: Mapping[str, str]) -> str:
        """Why the job itself cannot be done, if that is so. `workers` gives each one's machine."""
        history = self._jobs.get(job)
        if history is None:
            return ""
        deaths = [] if history.may_be_restarts else history.deaths
        for failures, most in ((history.crashes, MOST_CRASHES), (deaths, MOST_DEATHS)):
            machines = len({machine for _, machine in failures})
            if len(failures) >= most and machines >= min(2, len(set(workers.values()))):
                return f"it was given up after {len(failures)} tries: {history.why}"
        return ""

    def troubles(self, now: float) -> Iterator[tuple[str, str]]:
        """The jobs that have been failing for a while, each with the latest reason."""
        for job, history in self._jobs.items():
            if history.why and now >= history.since + TROUBLED_SECONDS:
                yield job, history.why
