"""How many workers each search gets. Pure arithmetic: it knows no worker by name and no clock.

Nobody knows in advance which request is hopeless, but one that has already had much CPU probably is. So a
search's weight falls with the CPU it has had. An engineer has one weight however many searches they have
open, and engineers of equal weight get equal shares over time.
"""

import heapq
import math
from collections import Counter
from collections.abc import Mapping, Sequence
from operator import itemgetter

from msgspec import Struct

GLANCE_SECONDS, TURN_SECONDS, YOUNG_SECONDS = 0.02, 0.08, 0.32
"""The worker-seconds within which most, nine in ten and nearly all of the solvable searches end."""
SETUP_SECONDS = 0.002
"""What a worker spends on a search before its first candidate."""
SEVERAL_SEARCHES, BURST_SEARCHES = 3, 16
HELD_WORKERS, HELD_SECONDS = 4, 32.0
"""While several searches arrive, one with less use than this grows no further. Handing out hundreds of
workers, and taking them back for the next arrivals, would fill the coordinator."""
BURST_WORKERS, SPARE_WORKERS = 16, 16
"""In a burst, requests queue at the coordinator and the ledger, which may share their cores with workers.
So up to the second number of workers stay idle, as long as the first number search."""
FIRST_WORKERS, WORKERS_A_SECOND = 8, 8
"""A search starts on a few workers, and may have more for each worker-second that it has had. Hundreds would
all find an easy answer at once, and their proofs would queue in front of the reply."""
AGES = (TURN_SECONDS, YOUNG_SECONDS, 2.0, 8.0, 32.0, 128.0)
"""The worker-seconds at which a search's weight drops by `AGE_FACTOR`."""
AGE_FACTOR = 3
SATISFIED_FACTOR = 9
"""How much less a search weighs once it only improves on an answer that it has."""
SLICE_SECONDS = 2.0
"""The most worker-seconds by which one search may lead another of the same engineer before they swap."""
STAYING = 0.04
"""The lead in recent workers that one engineer may have over another before a worker moves between them."""


class Claim(Struct, frozen=True):
    """A search that wants workers.

    It is `satisfied` once it only improves on an answer that it has, and `suspect` while its workers die.
    It has been `tried` once a worker has reported on it, which the first does after `GLANCE_SECONDS`.
    """

    search: int
    engineers: frozenset[str]
    used: float
    satisfied: bool = False
    workers: int = 0
    suspect: bool = False
    tried: bool = False


def divide(
    claims: Sequence[Claim], workers: int, recent: Mapping[str, float], arrivals: int = 0
) -> tuple[Counter[int], Counter[str]]:
    """Workers for each search, and the engineers they are charged to.

    `recent` is how many workers each engineer has had lately, on average. It makes engineers take turns when
    they outnumber the workers. `arrivals` is how many searches have just opened.
    """
    owned: dict[str, list[Claim]] = {}
    for claim in claims:
        for engineer in claim.engineers:
            owned.setdefault(engineer, []).append(claim)
    given: Counter[int] = Counter()
    charged: Counter[str] = Counter()

    def need(claim: Claim) -> tuple[float, int, int]:
        # Keeping a worker where it is counts for half a slice, since a move leaves its progress behind.
        staying = given[claim.search] < claim.workers
        length = min(max(claim.used, TURN_SECONDS), SLICE_SECONDS)
        service = claim.used + length * (given[claim.search] + 1 - staying / 2)
        return service * SATISFIED_FACTOR**claim.satisfied, -len(claim.engineers), claim.search

    young = [claim for claim in claims if claim.used < YOUNG_SECONDS and not claim.satisfied]
    for claim in _youngest_first(young)[:workers]:
        given[claim.search] += 1
        charged[min(claim.engineers, key=lambda name: (charged[name], name))] += 1
    # Two workers do not halve a short search's time, so the young are served side by side.
    most = {claim.search: FIRST_WORKERS + int(claim.used * WORKERS_A_SECOND) for claim in claims}
    most |= {claim.search: min(FIRST_WORKERS, math.ceil(workers / len(young))) for claim in young}
    if arrivals >= SEVERAL_SEARCHES:
        for claim in claims:
            if claim.used < HELD_SECONDS:
                most[claim.search] = min(most[claim.search], max(claim.workers, HELD_WORKERS))
    if arrivals >= BURST_SEARCHES and young:
        workers = max(min(workers, BURST_WORKERS), workers - SPARE_WORKERS)
        # Several workers on an easy search would all find, check and prove the same protocol.
        most |= {claim.search: 1 for claim in young if claim.used < TURN_SECONDS and not claim.tried}
    most |= {claim.search: 1 for claim in claims if claim.suspect}

    price = {engineer: _price(own) for engineer, own in owned.items()}
    served = {name: recent.get(name, 0.0) + charged[name] for name in owned}
    turns = [
        ((served[name] + 1 - STAYING * _is_served(own)) * price[name], name) for name, own in owned.items()
    ]
    heapq.heapify(turns)
    free = workers - given.total()
    while free > 0 and turns:
        turn, engineer = heapq.heappop(turns)
        if hungry := [claim for claim in owned[engineer] if given[claim.search] < most[claim.search]]:
            given[min(hungry, key=need).search] += 1
            charged[engineer] += 1
            free -= 1
            heapq.heappush(turns, (turn + price[engineer], engineer))
    return given, charged


def _youngest_first(young: Sequence[Claim]) -> list[Claim]:
    """The order in which young searches get one worker each: by their use, over the shares behind them.

    A first glance is not cut short, and after it a search keeps its worker until it has had twice as much as
    the next. Those of a flood are left out, since together they are not young.
    """
    counts = Counter(engineer for claim in young for engineer in claim.engineers)
    ages = []
    for claim in young:
        shares = sum(1 / counts[engineer] for engineer in claim.engineers)
        if claim.workers and not claim.tried:
            ages.append((0.0, claim))
        elif claim.used + GLANCE_SECONDS / 2 < YOUNG_SECONDS * shares:
            ages.append(((claim.used / (2 if claim.workers else 1) + SETUP_SECONDS) / shares, claim))
    return [claim for _, claim in sorted(ages, key=itemgetter(0))]


def _is_served(claims: Sequence[Claim]) -> bool:
    return any(claim.workers for claim in claims)


def _price(claims: Sequence[Claim]) -> int:
    """The inverse of an engineer's weight.

    Their searches age together, so the youngest one's use times their number is what they have had for the
    work at hand. A flood of requests thus ages as fast as one, and an old request never ages a new one.
    """
    needy = [claim for claim in claims if not claim.satisfied]
    pressing = needy or claims
    used = (min(claim.used for claim in pressing) + GLANCE_SECONDS / 2) * len(pressing)
    price: int = AGE_FACTOR ** sum(used >= age for age in AGES)
    return price if needy else price * SATISFIED_FACTOR
