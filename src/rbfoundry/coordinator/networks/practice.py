"""Idle workers search a fleet's origins once more, for longer. Pure; knows no worker.

A cheaper plan enters the atlas, and its shape the library, so the fleet's next groups start from it. Nothing
here is stored: a new coordinator has only the batches that it serves.
"""

import math
from collections.abc import Iterable

from rbfoundry.catalog.records import PRACTICE, Part, TaskJob
from rbfoundry.coordinator.backlog import Backlog, Want
from rbfoundry.core.problem import ProblemId

IDLE_SECONDS = 60.0
"""A fleet that is solved again at once gets the plans that it has just had."""
CPU_SECONDS = 8.0
MOST_ORIGINS = 1000
"""Those that were searched last."""
_STREAM = 1 << 32  # beyond those of the requests' own searches


class Practice:
    def __init__(self, backlog: Backlog, epoch: int) -> None:
        self._backlog, self._epoch = backlog, epoch
        self._origins: dict[ProblemId, str] = {}
        """Each with a request that has it."""
        self._jobs: dict[ProblemId, TaskJob] = {}
        self._busy_at, self._cut = -math.inf, 0

    def add(self, request_id: str, searched: Iterable[ProblemId]) -> None:
        self._origins.update(dict.fromkeys(searched, request_id))
        while len(self._origins) > MOST_ORIGINS:
            del self._origins[next(iter(self._origins))]

    def cancel(self) -> None:
        self._origins.clear()

    def plan(self, now: float, workers: int, generation: int) -> None:
        """It may have so many `workers`, which is none unless the cluster is idle."""
        self._busy_at = self._busy_at if workers else now
        most, jobs = workers if now >= self._busy_at + IDLE_SECONDS else 0, dict[ProblemId, TaskJob]()
        for problem_id, job in self._jobs.items():
            if self._backlog.get(job.id) is None:
                self._origins.pop(problem_id, None)
            elif problem_id in self._origins and len(jobs) < most:
                jobs[problem_id] = job
        for problem_id, request_id in reversed(self._origins.items()):
            if len(jobs) >= most:
                break
            if problem_id not in jobs:
                self._cut += 1
                part = Part(problem_id, False, CPU_SECONDS, persists=True, stream=_STREAM + self._cut)
                name = f"{PRACTICE}/{self._epoch}.{self._cut}"
                jobs[problem_id] = TaskJob(name, request_id, self._epoch, generation, (part,), math.inf, True)
        if jobs != self._jobs:
            self._backlog.want(PRACTICE, map(Want, jobs.values()))
        self._jobs = jobs
