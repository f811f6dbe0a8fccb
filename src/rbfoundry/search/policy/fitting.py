"""Fits one head to a round of samples. The same samples give the same bytes on any machine.

It uses only arithmetic that IEEE 754 rounds exactly, and adds in a fixed order. So it calls no BLAS, no
`exp` and no `sum` of an array, whose results depend on the processor and the number of threads.
"""

import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from rbfoundry.search.policy.head import Head
from rbfoundry.search.policy.notes import UNIT, Lesson
from rbfoundry.search.policy.weights import ONE, Table

Vector = NDArray[np.float64]
_GRADIENT_STEPS = 30
_MATURE_PACE = 0.45  # its square is a factor in a mature table's steps
_FREEDOM = 0.93  # the share of a table's distance from its anchor that a round leaves


def fitted(
    head: Head, old: Table | None, lessons: Sequence[tuple[str, Lesson]], anchor: Table | None = None
) -> Table:
    """Each lesson comes with its request. With an `anchor`, the table stays within a few steps of that."""
    rows, size = _Rows(head, lessons), head.contexts * head.features
    step = head.step
    start = head.keep * np.array(old.weights, np.float64) / ONE if old else np.zeros(size)
    if old and anchor:
        start = (_FREEDOM * np.array(old.weights) + (1 - _FREEDOM) * np.array(anchor.weights)) / ONE
        step = head.step * _MATURE_PACE * _MATURE_PACE
    change = _solved(rows, head.damping, rows.pull(rows.weights * rows.targets))
    weights = np.clip(np.nan_to_num(start + step * change), -head.limit, head.limit)
    return Table(old.rounds + 1 if old else 1, tuple(np.rint(weights * ONE).astype(np.int64).tolist()))


class _Rows:
    """The samples as a sparse matrix, with a column for each pair of a context and a feature."""

    def __init__(self, head: Head, lessons: Sequence[tuple[str, Lesson]]) -> None:
        samples = [sample for _, lesson in lessons for sample in lesson.samples]
        sizes, one = [len(sample.features) // 2 for sample in samples], UNIT.to_bytes(2, "little")
        values = b"".join(sample.values or one * size for sample, size in zip(samples, sizes, strict=True))
        self._head, self._rows = head, np.repeat(np.arange(len(samples)), sizes)
        self._columns = np.frombuffer(b"".join(one.features for one in samples), "<u2").astype(np.intp)
        self._values = np.frombuffer(values, "<i2") / UNIT
        self._contexts = np.array([lesson.context for _, lesson in lessons for _ in lesson.samples]).T / UNIT
        self.targets: Vector = np.array([sample.target for sample in samples]) / UNIT
        self.weights: Vector = np.array([sample.weight for sample in samples]) / UNIT
        numbers: dict[tuple[str, int], int] = {}
        groups = ((request, sample.group) for request, lesson in lessons for sample in lesson.samples)
        self._groups = np.array([numbers.setdefault(group, len(numbers)) for group in groups])
        self._crossed = [context[self._rows] * self._values for context in self._contexts]
        if head.least_spread:
            gaps = self._centred(self.targets)
            self.targets = gaps / np.sqrt(self._means(gaps * gaps) + head.least_spread * head.least_spread)

    def scores(self, table: Vector) -> Vector:
        terms = np.zeros(len(self._rows))
        for crossed, weights in zip(self._crossed, table.reshape(self._head.contexts, -1), strict=True):
            terms += crossed * weights[self._columns]
        return self._centred(_totals(self._rows, terms, len(self.targets)))

    def pull(self, errors: Vector) -> Vector:
        """The transpose of `scores`."""
        spread = self._centred(errors)[self._rows]
        return self._by_column([crossed * spread for crossed in self._crossed])

    def diagonal(self) -> Vector:
        spread = self.weights[self._rows]
        return self._by_column([crossed * crossed * spread for crossed in self._crossed])

    def _by_column(self, terms: list[Vector]) -> Vector:
        return np.concatenate([_totals(self._columns, some, self._head.features) for some in terms])

    def _centred(self, numbers: Vector) -> Vector:
        return numbers - self._means(numbers)

    def _means(self, numbers: Vector) -> Vector:
        return np.take(_totals(self._groups, numbers, 0) / np.bincount(self._groups), self._groups)


def _solved(rows: _Rows, damping: float, slope: Vector) -> Vector:
    """A damped Newton step, by conjugate gradients with a diagonal preconditioner."""
    scale = rows.diagonal() + damping
    step, way = np.zeros(len(slope)), slope / scale
    size = first = _dot(slope, way)
    for _ in range(_GRADIENT_STEPS):
        if size <= first * 1e-8:
            break
        bent = damping * way + rows.pull(rows.weights * rows.scores(way))
        stride = size / _dot(way, bent)
        step, slope = step + stride * way, slope - stride * bent
        before, size = size, _dot(slope, slope / scale)
        way = slope / scale + size / before * way
    return step


def _totals(places: NDArray[np.intp], terms: Vector, size: int) -> Vector:
    return np.bincount(places, terms, size).astype(np.float64)


def _dot(left: Vector, right: Vector) -> float:
    return math.fsum((left * right).tolist())
