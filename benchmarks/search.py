"""x"""

import math
import time
from typing import NamedTuple

from rbfoundry.core.model import Model
from rbfoundry.search.goal import Goal
from rbfoundry.search.searcher import Searcher


class Request(NamedTuple):
    n: int
    faults: str
    max_steps: int | None = None

    @property
    def goal(self) -> Goal:
        return Goal(self.n, tuple(Model.parse(self.n, fault) for fault in self.faults.split()))

    def __str__(self) -> str:
        return f"n={self.n} {self.faults}" + (f" @{self.max_steps}" if self.max_steps else "")


def costs_at(searcher: Searcher, request: Request, moments: list[float]) -> list[int]:
    """The fewest messages handed over by each of these CPU times. None counts as two rounds of all to all."""
    searcher.aim([(0, request.max_steps)])
    started, best, costs = time.process_time(), 2 * request.n**2, []
    for moment in moments:
        harvests = []
        while time.process_time() - started < moment:
            harvests.append(searcher.run(0))
        for harvest in (*harvests, searcher.flush()):
            timely = (
                one
                for one in harvest.found + harvest.oversized
                if one.steps <= (request.max_steps or math.inf)
            )
            best = min([best, *(one.messages for one in timely)])
        costs.append(best)
    return costs
