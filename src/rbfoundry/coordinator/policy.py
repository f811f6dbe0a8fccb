"""How long a problem is searched, and when its candidates are proved. Pure arithmetic, in seconds.

There is one stopping rule: a search goes on until it is optimal or has had its `Allowance`. A request that
has an answer allows more the more a better one could save. One that has none allows a fixed time, which a
large cluster may cut short once the search has stopped gaining.
"""

import math
from typing import NamedTuple

from rbfoundry.api import WHOLE_CORE, Effort
from rbfoundry.catalog.records import Aim
from rbfoundry.coordinator.timing import PULSE

# Every search
TIME_LIMIT, TIME_LIMIT_CPU = 1.0, 1.5
"""The least time for which a first answer is improved, and the least CPU time of a search."""
PATIENCE, PATIENCE_CPU = 24.0, 20.0
"""How long a search runs for limits that nothing meets, and the least CPU time for that."""
YOUNG, YOUNG_CPU = 5.0, 240.0
"""After this much of both, a size's search goes on only if it has gained in the second half."""
TIMED_CPU = 0.25
"""The least CPU time that a `--time` of a second or more is given."""
ROOMY_WORKERS = 8
"""With fewer for each problem, longer searches and early live runs would hold up the runs that count."""
GAIN = 0.01
"""A cost must fall by this share for the search to count as gaining."""

# The search of a size
TIGHT_TIME_LIMIT = 0.5
"""The least time for a request whose budget the cheapest protocol only just meets."""
TIME_LIMIT_GROWTH = 10.0
"""A second is added for each 10% by which the cheapest is above the lower bound, or below the budget."""
LONG_TIME_LIMIT, CROWDED_TIME_LIMIT = 3.5, 2.0
"""The longest time limit on a cluster with workers to spare, and on one without."""
BARREN_CPU = 5.0
"""It takes the place of `PATIENCE_CPU` once a search has a protocol and has stopped gaining."""
NEAR, NEAR_CPU = 0.06, 750.0
"""A budget this share below the cheapest protocol is often met late, and is allowed this much CPU time."""
FAR = 0.15
"""A budget this far below is out of reach even of a search that still gains, unless that is young."""

# The search of an origin on a network
TURN, FIRST_TURN = 3.0, 0.5
"""The most CPU time for which a task searches one origin. The turns of a `--time` grow from the first."""
BATCH_TURN = 12.0
"""A batch's default turns are longer, since a search that moves to another worker begins its wait anew."""
HANDING_CPU = 1.0
"""A batch's search ends with its turn, and has this much longer to write out and check its last plan."""
PLAN_CPU, SEED_CPU = 24.0, 12.0
"""A search ends after the first times the root of the groups that it serves, or the second for each seed."""
LEAST_PROOF_CPU, PROOF_CPU, MOST_PROOF_CPU = 3.0, 60.0, 12.0
"""In a batch, a find's proof gets the first, plus the second times the share that it would save."""
MOST_SEEDS, MOST_OWED_SEEDS = 16, 4
"""The workers that begin a search together, each with its own seed: if they are idle, and in any case."""
SPARE_WORTH, SPARE_CPU = 2.5, 2.5
"""The groups that a lone request counts as on workers that would be idle, and their most CPU time. The
request waits for the slowest of them, which is often one that began badly."""
SIDE_BY_SIDE = 2
"""With so many workers for each open origin, every seed of a lone request has at most that CPU time."""
SEEDS_A_SECOND = 2
"""A search that goes on may have so many more workers for each CPU-second that it has had."""

# Proofs
HEAD_START = 0.5
"""With workers to spare, the best protocol so far is proved and run this long before its search ends."""
SAVE, SAVE_CPU, BACKLOG_SAVE_CPU = 1.0, 1.0, 10.0
"""The time and the CPU time between two proofs of a size's best finds, while nobody needs them yet. Under a
backlog, most default searches have only their last finds proved."""
LONG_PROOF = 10.0
"""A request that has waited for one proof for this long says so. A batch without a plan searches again."""

# Work that nobody waits for
CALM = 1.0
"""It starts once nobody has waited for this long, so that it never slows a command that is about to exit."""
OVERDUE = 10.0
"""A live run that was promised starts after this even if there is no calm."""
POLISH = 0.3, 1.0, 8.0
"""The CPU time of each try at shortening a protocol. The first ones end within a request's time limit."""
FIRST_ROUND, FIRST_REST, LONGEST_REST = 30.0, 60.0, 86_400.0
"""Idle workers run a search until it has gone this long without a gain, and then leave it for a rest. Each
further round doubles the time without a gain, and is followed by four times the rest."""


class Allowance(NamedTuple):
    """A search must have had both. On a crowded cluster, its time may be up before it has had the CPU."""

    seconds: float
    cpu_seconds: float

    def left(self, spent: Aim | Effort) -> float:
        """In seconds, as far as anyone can tell."""
        return max(self.seconds - spent.seconds, PULSE if spent.cpu_seconds < self.cpu_seconds else 0.0)


def as_asked(seconds: float, has_answer: bool) -> Allowance:
    """For a `--time`. Its clock runs on in a backlog, which must not make it find nothing."""
    return Allowance(seconds, min(seconds, 1.0) * TIMED_CPU if has_answer else seconds * WHOLE_CORE)


def for_better_protocol(aim: Aim, gap: float, roomy: bool) -> Allowance:
    """A `gap` of the cheapest protocol's messages is above the lower bound."""
    wanted = min(TIME_LIMIT + TIME_LIMIT_GROWTH * gap, LONG_TIME_LIMIT if roomy else CROWDED_TIME_LIMIT)
    return Allowance(max(wanted, (aim.found_at or 0.0) + TIME_LIMIT), TIME_LIMIT_CPU)


def for_tight_budget(cheapest: int, budget: int) -> Allowance:
    """A budget near the cheapest protocol says what is good enough, while a loose one says nothing."""
    return Allowance(
        TIGHT_TIME_LIMIT + TIME_LIMIT_GROWTH * (budget - cheapest) / max(1, budget), TIME_LIMIT_CPU
    )


def for_first_protocol(aim: Aim, has_any: bool) -> Allowance:
    """For a budget that nothing meets. The search `has_any` protocol if one is merely over the budget."""
    if _is_gaining(aim):
        return Allowance(PATIENCE, PATIENCE_CPU)
    early = Allowance(YOUNG, NEAR_CPU if has_any else YOUNG_CPU)
    return Allowance(PATIENCE, BARREN_CPU if has_any else PATIENCE_CPU) if early.left(aim) else early


def hopeless_below(aim: Aim, cheapest: int) -> int:
    """Lower budgets are given up before the search has had that allowance."""
    if Allowance(YOUNG, YOUNG_CPU).left(aim):
        return 0
    reach = NEAR if not _is_gaining(aim) else FAR if (aim.found_at or 0) <= aim.seconds / 2 else 1
    return math.floor((1 - reach) * cheapest)


def _is_gaining(aim: Aim) -> bool:
    return aim.gained_at > aim.cpu_seconds / 2


def seeds_for(worth: float) -> int:
    """How many searches an origin is owed that serves so many groups."""
    return min(max(1, math.isqrt(round(worth))), MOST_OWED_SEEDS)


def most_turns(aim: Aim) -> int:
    """At a time. Hundreds of first turns would only each save a plan that another beats."""
    return MOST_SEEDS + int(SEEDS_A_SECOND * aim.cpu_seconds)


def for_better_plan(aim: Aim, worth: float) -> Allowance:
    """The most, for an origin that serves so many groups. Nearly all stop gaining sooner, and so end."""
    most = min(PLAN_CPU * math.sqrt(worth), SEED_CPU * seeds_for(worth))
    return Allowance((aim.found_at or 0.0) + TIME_LIMIT, most)


def for_proof(price: int, found: int) -> float:
    """The CPU time of the proof of a plan that was `found`, in a batch that has one at this `price`."""
    return min(LEAST_PROOF_CPU + PROOF_CPU * max(0.0, 1 - found / max(1, price)), MOST_PROOF_CPU)


def for_first_plan(lacking: int, workers: int) -> Allowance:
    """The CPU time is what each of the origins that are `lacking` would get if their request were alone."""
    return Allowance(PATIENCE, max(PATIENCE_CPU, min(PATIENCE_CPU * workers, YOUNG_CPU) / max(1, lacking)))
