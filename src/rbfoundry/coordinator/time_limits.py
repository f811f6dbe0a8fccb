"""How long a problem is searched under default options. Pure arithmetic on costs and effort.

A request that has a protocol waits for a better one in proportion to what it could still gain, which is its
time limit. One that has none waits while the search is young or gaining, and longer if it is nearly met.

On a network, a request's time runs from its arrival, but each origin is also owed CPU time. So a lone request
ends by the clock, and one that has stood in line gets the same least effort however long it stood.
"""

import math

from msgspec.structs import replace

from rbfoundry.api import WHOLE_CORE
from rbfoundry.catalog.records import Aim
from rbfoundry.net import timing

NEAR = 0.06
"""A budget this share below the cheapest protocol is often met long after the last gain."""
FAR = 0.15
"""One that is this far below is out of reach even of a search that still gains, unless that is young."""
MOST_GROUPS = 20
"""A search is owed at most what this many groups could earn. A lone request gets as much on 32 cores."""
STALLED = 4
"""An origin's search may end early once it has had this many times the CPU time of its last gain."""
MOST_OVERTIME = 2
"""If its workers have less than a core each, a plan's time limit grows by at most this factor."""


def for_problem(aim: Aim, cheapest: int, bound: int, roomy: bool) -> float:
    """The seconds after which no request waits for a better protocol, not even a late first one."""
    wanted = timing.TIME_LIMIT + timing.TIME_LIMIT_GROWTH * (cheapest - bound) / max(1, cheapest)
    longest = timing.LONG_TIME_LIMIT if roomy else timing.CROWDED_TIME_LIMIT
    return max(min(wanted, longest), (aim.found_at or 0.0) + timing.TIME_LIMIT)


def for_budget(cheapest: int, budget: int) -> float:
    """A budget near the cheapest protocol says what is good enough, while a loose one says nothing."""
    return timing.TIGHT_TIME_LIMIT + timing.TIME_LIMIT_GROWTH * (budget - cheapest) / max(1, budget)


def left(aim: Aim, time_limit: float) -> float:
    """On a crowded cluster, the time may be up before the search has had a fair share of CPU."""
    return max(time_limit - aim.seconds, timing.PULSE if aim.cpu_seconds < timing.TIME_LIMIT_CPU else 0.0)


def owed_for(seconds: float, has_answer: bool) -> float:
    """The least CPU time for a `--time`. Its clock runs on in a backlog, which must not make it find none."""
    return min(seconds, 1.0) * timing.TIMED_CPU if has_answer else seconds * WHOLE_CORE


def matured(aim: Aim, cheapest: int | None, optimal: bool, improved: bool) -> Aim:
    gaining = aim.gained_at > aim.cpu_seconds / 2
    grown = aim.seconds >= timing.YOUNG and aim.cpu_seconds >= timing.YOUNG_CPU
    stalled, slowed = grown and not gaining, grown and (aim.found_at or 0) <= aim.seconds / 2
    enough = timing.PATIENCE_CPU if gaining or cheapest is None else timing.BARREN_CPU
    tired = aim.seconds >= timing.PATIENCE and aim.cpu_seconds >= enough
    exhausted = stalled and (cheapest is None or aim.cpu_seconds >= timing.NEAR_CPU)
    reach = NEAR if stalled else FAR if slowed else 1
    near = math.floor((1 - reach) * (cheapest or 0))
    return replace(
        aim,
        ripe=aim.ripe or optimal or improved,
        spent=aim.spent or optimal or tired or exhausted,
        hopeless_below=max(aim.hopeless_below, near),
    )


def is_ripe(aim: Aim, nodes: int, groups: float, gap: float, waited: float, cores: float = 1.0) -> bool:
    """Whether a search that has a plan has had enough, for a request that has `waited`.

    Its origins make up so many `groups`, or such a part of one, and a `gap` of the plan's price is above the
    lower bound. It is owed more for each of these, since they say what a cheaper plan could save. Each of its
    workers has had so many `cores`, and on a contended host the time limit grows to make up for that.
    """
    size = min(1, nodes / timing.PLAN_NODES) ** 2
    time_limit = max(timing.TIME_LIMIT, timing.PLAN_TIME_LIMIT * size)
    time_limit /= min(max(cores / WHOLE_CORE, 1 / MOST_OVERTIME), 1)
    most = timing.MOST_PLAN_CPU * min(max(1, groups), MOST_GROUPS)
    owed = min(max(timing.PLAN_CPU * math.sqrt(groups) * gap, timing.TIME_LIMIT_CPU), most)
    owed *= min(1, nodes / timing.PLAN_CPU_NODES) ** 2
    if aim.found_at is None or aim.seconds < aim.found_at + timing.TIME_LIMIT or aim.cpu_seconds < owed:
        return False
    is_stalled = aim.cpu_seconds >= max(STALLED * aim.gained_at, timing.STALLED_CPU * size * min(groups, 1))
    return is_stalled or max(aim.seconds, waited) >= time_limit


def is_spent(aim: Aim, lacking: int, workers: int) -> bool:
    """Whether an origin with no plan has had the CPU time that it would get if its request were alone."""
    alone = min(timing.PATIENCE_CPU * workers, timing.YOUNG_CPU) / max(1, lacking)
    return aim.cpu_seconds >= max(timing.PATIENCE_CPU, alone)
