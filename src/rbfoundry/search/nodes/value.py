"""Gives the per-node walks the weights of the motifs, and notes where their descents were proved to end.

Among nets of one cost, the trainer favours the motifs of those whose descents ended cheaper.
"""

import math
from collections.abc import Callable, Sequence

from rbfoundry.search.nodes.walk import LATE, Walk
from rbfoundry.search.policy.guide import Guide
from rbfoundry.search.policy.notes import Sample, fixed
from rbfoundry.search.policy.threshold_heads import NETS
from rbfoundry.search.policy.weights import Policy

_SAMPLES = 8  # of one descent

Stop = tuple[int, bytes]
"""The messages and the motifs of a net that a descent passed through."""


class Value:
    def __init__(self, guide: Guide, context: Callable[[], Sequence[float]]) -> None:
        self._guide, self._context = guide, context
        self._made_for: tuple[Policy | None, Sequence[float]] = None, ()
        self._prices = b""

    @property
    def takes_notes(self) -> bool:
        return bool(self._guide.period)

    def prices(self) -> bytes:
        """Of the motifs, in messages, as native floats. It is empty if all are 0."""
        policy, context = self._guide.policy, self._context()[: NETS.contexts]
        if policy is not self._made_for[0] or context != self._made_for[1]:
            weights, self._made_for = self._guide.weights(NETS, context), (policy, context)
            self._prices = (-weights).astype("f").tobytes() if weights.any() else b""
        return self._prices

    def note_descent(self, walk: Walk, stops: Sequence[Stop], *, is_symmetric: bool) -> None:
        """One that proved nothing within the limit on steps teaches nothing, so wrong nets earn no credit."""
        if not 0 < (end := walk.lows[1]) < LATE:
            return
        n = walk.group.models[0].n
        [target] = fixed([100 * math.log((n - 1) * walk.group.degree / end)])
        sort = 2 * is_symmetric + (walk.progress.last.senders > n)
        for messages, motifs in stops[:: len(stops) // _SAMPLES + 1]:
            sample = Sample(motifs, b"", target, 4 * messages + sort)
            self._guide.record(NETS, self._context()[: NETS.contexts], sample)
