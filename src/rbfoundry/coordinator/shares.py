"""How many workers each search gets. Pure arithmetic: it knows no worker by name and no clock.

Nobody knows in advance which request is hopeless, but one that has already had much CPU probably is. So a
search's weight falls with the CPU it has had. An engineer has one weight however many searches they have
open, and engineers of equal weight get equal shares over time.
"""

import heapq
from collections import Counter
from collections.abc import Mapping, Sequence

from msgspec import Struct

from rbfoundry.core.problem import ProblemId
from rbfoundry.net import timing

FIRST_WORKERS, WORKERS_A_SECOND = 4, 40
"""A search starts on a few workers, and may have more for each CPU-second that it has had. Most end within
20 ms on one, and hundreds would only all report the same answer."""
AGES = (0.1, 0.5, 2.0, 8.0, 32.0, 128.0)
"""The CPU-seconds at which a search's weight drops by `AGE_FACTOR`."""
AGE_FACTOR = 3
SLICE_SECONDS = 2.0
"""The most CPU-seconds by which one search may lead another of the same engineer before they swap."""
STAYING = 0.04
"""The lead in recent workers that one engineer may have over another before a worker moves between them."""


class Claim(Struct, frozen=True):
    """A problem that wants workers, with those it has and the CPU it has `used`. `suspect` while they die."""

    problem_id: ProblemId
    engineers: frozenset[str]
    used: float
    workers: int = 0
    suspect: bool = False


def divide(
    claims: Sequence[Claim], workers: int, recent: Mapping[str, float]
) -> tuple[Counter[ProblemId], Counter[str]]:
    """Workers for each problem, and the engineers they are charged to.

    Each worker in turn goes to the engineer who has had least for their weight, and there to the problem that
    has had least. `recent` is how many workers each engineer has had lately, on average. It makes engineers
    take turns when they outnumber the workers.
    """
    owned: dict[str, list[Claim]] = {}
    for claim in claims:
        for engineer in claim.engineers:
            owned.setdefault(engineer, []).append(claim)
    given: Counter[ProblemId] = Counter()
    charged: Counter[str] = Counter()

    def need(claim: Claim) -> tuple[float, int, str]:
        # Keeping a worker where it is counts for half a slice, since a move leaves its progress behind.
        staying = given[claim.problem_id] < claim.workers
        length = min(max(claim.used, AGES[0]), SLICE_SECONDS)
        return (
            claim.used + length * (given[claim.problem_id] + 1 - staying / 2),
            -len(claim.engineers),
            claim.problem_id,
        )

    young = sum(claim.used < timing.STRETCH_CPU for claim in claims)
    even_share = max(2, workers // max(1, min(young, len(owned))))

    def has_room(claim: Claim) -> bool:
        most = 1 if claim.suspect else FIRST_WORKERS + int(claim.used * WORKERS_A_SECOND)
        # Each worker starts from the beginning, so a little CPU time is worth more on few of them.
        return given[claim.problem_id] < (min(most, even_share) if claim.used < timing.STRETCH_CPU else most)

    queues = {name: sorted((need(claim), claim) for claim in own) for name, own in owned.items()}

    def neediest(queue: list[tuple[tuple[float, int, str], Claim]]) -> Claim | None:
        """A need only grows as its claim gets workers, so a heap's entries are brought up to date lazily."""
        while queue:
            key, claim = queue[0]
            if not has_room(claim):
                heapq.heappop(queue)
            elif key == need(claim):
                return claim
            else:
                heapq.heapreplace(queue, (need(claim), claim))
        return None

    price = {engineer: _price(own) for engineer, own in owned.items()}
    turns = [
        ((recent.get(name, 0.0) + 1 - STAYING * any(claim.workers for claim in own)) * price[name], name)
        for name, own in owned.items()
    ]
    heapq.heapify(turns)
    free = workers
    while free > 0 and turns:
        turn, engineer = heapq.heappop(turns)
        if chosen := neediest(queues[engineer]):
            given[chosen.problem_id] += 1
            charged[engineer] += 1
            free -= 1
            heapq.heappush(turns, (turn + price[engineer], engineer))
    return given, charged


def _price(claims: Sequence[Claim]) -> int:
    """The inverse of an engineer's weight.

    Their searches age together, so the youngest one's use times their number is what they have had for the
    work at hand. A flood of requests thus ages as fast as one, and an old request never ages a new one.
    """
    used = (min(claim.used for claim in claims) + AGES[0] / 10) * len(claims)
    price: int = AGE_FACTOR ** sum(used >= age for age in AGES)
    return price
