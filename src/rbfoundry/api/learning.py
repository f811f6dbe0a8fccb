"""What the learner has read, and what the search's policy has gained by it."""

from typing import Literal

from msgspec import Struct

PolicyStart = Literal["shipped", "tuned", "file", "none"]


class Advantage(Struct, frozen=True):
    """How many `times` as often a trained search wins as an untrained one, with a 95% interval.

    A search wins when a find of its own is proved while other workers search the same problem. The figures
    are None until both kinds have won.
    """

    wins: int = 0
    times: float | None = None
    low: float | None = None
    high: float | None = None


class CurvePoint(Struct, frozen=True):
    """The wins since the point before. By the last of them, this cluster had trained for so many `rounds`."""

    rounds: int
    advantage: Advantage


class PolicyFamily(Struct, frozen=True):
    """A kind of request. While the policy is not `on` for it, its searches run untrained, but for a few."""

    name: str
    on: bool
    switches: int
    advantage: Advantage


class PolicyHead(Struct, frozen=True):
    """One table of the policy. `rounds` includes those that it came with, and the next one is so `full`."""

    name: str
    about: str
    rounds: int
    full: float


class ShapesPoint(Struct, frozen=True):
    """The plans since the point before, by the last of which the cluster had learned from so many `plans`.

    The share `from_shapes` began as a shape. In each of the `races`, two searches of a new problem ran to the
    same price, and only one had the cluster's shapes. It was so many `times` as fast, with a 95% interval.
    Those figures are None while the races are too few.
    """

    plans: int
    from_shapes: float
    races: int = 0
    times: float | None = None
    low: float | None = None
    high: float | None = None


class Shapes(Struct, frozen=True):
    """The proven `plans` on networks that have been learned from, and the `shapes` that they gave."""

    plans: int
    shapes: int
    curve: tuple[ShapesPoint, ...]


class Learning(Struct, frozen=True):
    """`version` is a digest of the policy's tables, and `rounds` counts those that this cluster has closed.

    The searches' `notes` were learned from. Others were `stale`, or `unused` because their request had had
    its share of a round or because they could not be read. `examples` is None if no library is kept, and
    `shapes` if the cluster does not train.
    """

    start: PolicyStart
    version: str
    rounds: int
    notes: int
    stale: int
    unused: int
    examples: int | None
    heads: tuple[PolicyHead, ...]
    families: tuple[PolicyFamily, ...]
    curve: tuple[CurvePoint, ...]
    shapes: Shapes | None = None
