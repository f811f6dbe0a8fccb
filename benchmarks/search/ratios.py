"""Sums up how many times as fast one arm of a comparison is as another, over many requests."""

import math
from collections import defaultdict
from collections.abc import Iterable, Sequence
from random import Random
from statistics import fmean, quantiles

Pair = tuple[float, float]
"""One request's seconds in the control arm, and in the other."""


def speed_up(pairs: Sequence[Pair]) -> str:
    """The geometric mean of the ratios, and its 95% interval by a bootstrap over the requests."""
    logs, random = [math.log(control / other) for control, other in pairs], Random(0)
    low, *_, high = quantiles((fmean(random.choices(logs, k=len(logs))) for _ in range(2000)), n=40)
    return f"{math.exp(fmean(logs)):.2f} [{math.exp(low):.2f}, {math.exp(high):.2f}]"


def by_family(rows: Iterable[tuple[str, float, float]]) -> str:
    """A Markdown table. The ratio of the totals gives the slow requests more weight."""
    families, everything = defaultdict[str, list[Pair]](list), []
    for family, control, other in rows:
        families[family].append((control, other))
        everything.append((control, other))
    lines = ["| Family | Requests | Times as fast | Of the totals |", "|---|---|---|---|"]
    for family, pairs in [*sorted(families.items()), ("all", everything)]:
        control, other = map(sum, zip(*pairs, strict=True))
        lines.append(f"| {family} | {len(pairs)} | {speed_up(pairs)} | {control / other:.2f} |")
    return "\n".join(lines)
