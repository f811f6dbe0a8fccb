"""How long a problem is searched under default options. Pure arithmetic on costs and effort.

A request that has a protocol waits for a better one in proportion to what it could still gain, which is its
stretch. One that has none waits while the search is young or gaining, and longer if it is nearly met.
"""

import math

from msgspec.structs import replace

from rbfoundry.catalog.records import Aim
from rbfoundry.net import timing

NEAR = 0.06
"""A budget this share below the cheapest protocol is often met long after the last gain."""


def for_problem(aim: Aim, cheapest: int, bound: int, roomy: bool) -> float:
    """The seconds after which no request waits for a better protocol, not even a late first one."""
    wanted = timing.STRETCH + timing.STRETCH_GROWTH * (cheapest - bound) / max(1, cheapest)
    longest = timing.LONG_STRETCH if roomy else timing.CROWDED_STRETCH
    return max(min(wanted, longest), (aim.found_at or 0.0) + timing.STRETCH)


def for_budget(cheapest: int, budget: int) -> float:
    """A budget near the cheapest protocol says what is good enough, while a loose one says nothing."""
    return timing.TIGHT_STRETCH + timing.STRETCH_GROWTH * (budget - cheapest) / max(1, budget)


def left(aim: Aim, stretch: float) -> float:
    """On a crowded cluster, the time may be up before the search has had a fair share of CPU."""
    return max(stretch - aim.seconds, timing.PULSE if aim.cpu_seconds < timing.STRETCH_CPU else 0.0)


def matured(aim: Aim, cheapest: int | None, optimal: bool, improved: bool) -> Aim:
    gaining = aim.gained_at > aim.cpu_seconds / 2
    stalled = not gaining and aim.seconds >= timing.YOUNG and aim.cpu_seconds >= timing.YOUNG_CPU
    enough = timing.PATIENCE_CPU if gaining or cheapest is None else timing.BARREN_CPU
    tired = aim.seconds >= timing.PATIENCE and aim.cpu_seconds >= enough
    exhausted = stalled and (cheapest is None or aim.cpu_seconds >= timing.NEAR_CPU)
    near = math.floor((1 - NEAR) * cheapest) if stalled and cheapest else 0
    return replace(
        aim,
        ripe=aim.ripe or optimal or improved,
        spent=aim.spent or optimal or tired or exhausted,
        hopeless_below=max(aim.hopeless_below, near),
    )
