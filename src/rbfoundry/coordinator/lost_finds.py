"""Finds that were lost before their proofs, with a coordinator and the worker that made them. Pure.

The effort that led to a find is saved, so the find's costs are too. A request that it would have served is
searched for again, and is not told that its effort gave nothing.
"""

import math
from collections.abc import Callable, Collection, Iterable
from operator import le

from rbfoundry.api import Question
from rbfoundry.catalog.records import SearchRecord
from rbfoundry.net import timing

Costs = tuple[int, ...]
"""Messages and steps, or a plan's price, delay and sends."""


class LostFinds:
    def __init__(self, record: SearchRecord) -> None:
        """`record` is the ledger's. Whatever was unproven then is lost until a worker reports it again."""
        self._lost_at = dict.fromkeys(record.unproven, record.effort.seconds)

    def forget(self, known: Collection[Costs], searched: float, longest: float) -> None:
        """Those that something `known` makes up for, and those that have been sought for the `longest`."""
        self._lost_at = {
            costs: at
            for costs, at in self._lost_at.items()
            if searched < at + longest and not _is_beaten(costs, known)
        }

    def unproven(self, finds: Iterable[Costs], proven: Collection[Costs]) -> tuple[Costs, ...]:
        """What to save, given the finds that await their proofs now."""
        return tuple(costs for costs in sorted({*self._lost_at, *finds}) if not _is_beaten(costs, proven))

    def seconds_left(
        self, question: Question, fits: Callable[..., bool], has_answer: bool, searched: float
    ) -> float:
        """In which to find them again for one request."""
        lost_at = [at for costs, at in self._lost_at.items() if fits(*costs)]
        if question.seconds == 0 or not lost_at:
            return 0.0
        if not has_answer:
            return math.inf
        again = 0.0 if question.first else question.seconds or timing.LONG_TIME_LIMIT
        return max(0.0, max(lost_at) + again - searched)


def _is_beaten(costs: Costs, others: Iterable[Costs]) -> bool:
    return any(all(map(le, other, costs)) for other in others)
