"""The groups that the simulator draws from: fault models, each with protocols that are right under it."""

from collections.abc import Callable
from itertools import combinations
from typing import NamedTuple

from rbfoundry.core.model import Model
from testbed.known import DATA, source
from testbed.records import RECORDS

BRACHA, RING, EAGER, MAJORITY = source("bracha"), source("ring"), source("eager"), source("majority-ack")
ECHOES = (DATA / "optimal" / "three-echoes.rbp").read_text()
COMMITTEE = """protocol committee
role voters = 4
role listeners = remaining
on broadcast: send A to voters
at voters on A from origin: send B to all
on B from 3 of voters: deliver
"""
COMMITTEE_OF_5 = COMMITTEE.replace("role listeners = remaining\n", "")
# One voter's word is enough to make the last node vote, so a liar can put words in a correct mouth.
HEARSAY = """protocol hearsay
role first = 1
role second = 2
role last = 1
on broadcast: send A to first+second, send A to origin
at origin+first+second on A from origin: send B to origin+first+second
at origin+first+second on B from 3 of origin+first+second: send C to all
at origin+first+second on C from 2 of origin+first+second: send C to all
at last on C from 1 of first: send D to second
at second on D from 1 of last and C from 2 of origin+first+second: send C to all
on C from 3 of origin+first+second: deliver
"""
CORE_OF_FOUR = """protocol core-of-four
role core = 3
role rest = remaining
on broadcast: send INIT to origin+core
at origin+core on INIT from origin: send ECHO to origin+core
at origin+core on ECHO from 3 of origin+core: send READY to all
at origin+core on READY from 2 of origin+core: send READY to all
on READY from 3 of origin+core: deliver
"""
THROUGH_THE_CORE = """protocol through-the-core
role core = 4
role rest = remaining
on broadcast: send INIT to core
at core on INIT from origin: send ECHO to core
at core on ECHO from 3 of core: send READY to all
at core on READY from 2 of core: send READY to all
on READY from 3 of core: deliver
"""
THROUGH_THE_HUB = """protocol through-the-hub
role hub = 1
role rest = remaining
on broadcast: send A to hub
at hub on A from origin: send B to all
on B from hub: deliver
"""
FROM_THE_HUB = """protocol from-the-hub
on broadcast: send A to all
on A from origin: deliver
"""


def mixed(n, liars, crashers):
    """Bracha's protocol, with thresholds for crashers beside the liars."""
    return f"""protocol mixed
on broadcast: send INIT to all
on INIT from origin: send ECHO to all
on ECHO from {(n + liars) // 2 + 1} of all: send READY to all
on READY from {liars + 1} of all: send READY to all
on READY from {2 * liars + crashers + 1} of all: deliver
"""


def ring(crashers):
    return RING.replace("next f", f"next {crashers}")


class Design(NamedTuple):
    """It has either `faults` or `placements`. Members are given by their place in the roster."""

    n: int
    sources: tuple[str, ...]  # each origin may run any of them, with any ranks
    faults: tuple[str, ...] = ()
    placements: tuple[tuple[tuple[int, ...], tuple[int, ...]], ...] = ()  # liars and crashers
    plan: Callable[[int], tuple[tuple[int, ...], str]] | None = None  # an origin's ranks and text, if fixed
    uniform: bool = False  # of placements
    weight: float = 0  # large groups cost more, so they are drawn less often

    @property
    def models(self):
        return [Model.parse(self.n, fault) for fault in self.faults]


def _thresholds(n, faults, *sources, weight):
    records = tuple(
        each.source
        for each in RECORDS
        if [(model.n, model.fault) for model in each.models] == [(n, fault) for fault in faults.split()]
    )
    return Design(n, sources + records, tuple(faults.split()), weight=weight)


def _first(origin, n):
    return (origin, *(each for each in range(n) if each != origin))


def _sites(sites, liars=()):
    """Any one site is down, and any one of `liars` lies besides."""
    lying = [(liar,) for liar in liars] or [()]
    return tuple((liar, tuple(set(site) - set(liar))) for site in sites for liar in lying)


def _hub(n, liars, weight):
    """Member 0 never fails, so it can stand more liars than any threshold."""
    placements = tuple((lying, ()) for lying in combinations(range(1, n), liars))

    def plan(origin):
        return _first(origin, n), THROUGH_THE_HUB if origin else FROM_THE_HUB

    return Design(n, (FROM_THE_HUB,), (), placements, plan, uniform=True, weight=weight)


def _outpost_plan(origin):
    return _first(origin, 6), CORE_OF_FOUR if origin < 4 else THROUGH_THE_CORE


FOUR_SITES = ((0, 1), (2, 3), (4, 5), (6, 7))
DESIGNS = {
    "alone": _thresholds(1, "crash:0", FROM_THE_HUB, weight=0.5),
    "pair": _thresholds(2, "crash:1", EAGER, weight=6),
    "lying-pair": _thresholds(2, "byzantine:1", EAGER, weight=0.5),
    "crash-3": _thresholds(3, "crash:1", RING, EAGER, weight=6),
    "two-crashes-3": _thresholds(3, "crash:2", EAGER, weight=6),
    "uniform-3": _thresholds(3, "crash:1,uniform", MAJORITY, weight=10),
    "crash-4": _thresholds(4, "crash:1", RING, weight=4),
    "three-crashes-4": _thresholds(4, "crash:3", EAGER, weight=3),
    "liar-4": _thresholds(4, "byzantine:1", BRACHA, weight=30),
    "uniform-liar-4": _thresholds(4, "byzantine:1,uniform", BRACHA, weight=3),
    "two-crashes-5": _thresholds(5, "crash:2", RING, weight=3),
    "uniform-5": _thresholds(5, "crash:2,uniform", MAJORITY, weight=4),
    "liar-5": _thresholds(5, "byzantine:1", COMMITTEE_OF_5, HEARSAY, CORE_OF_FOUR, ECHOES, weight=10),
    "liar-6": _thresholds(6, "byzantine:1", COMMITTEE, ECHOES, source("imbs-raynal"), weight=1),
    "mixed-6": _thresholds(6, "byzantine:1,crash:1", mixed(6, 1, 1), weight=3),
    "two-liars-7": _thresholds(7, "byzantine:2", BRACHA, weight=2),
    "three-crashes-7": _thresholds(7, "crash:3", RING, EAGER, weight=0),
    "uniform-7": _thresholds(7, "crash:3,uniform", weight=0.5),
    "two-liars-8": _thresholds(8, "byzantine:2", weight=0.2),
    "mixed-9": _thresholds(9, "byzantine:1,crash:1", weight=0.2),
    "either-9": _thresholds(9, "byzantine:2 crash:3", weight=0.1),
    "two-liars-16": _thresholds(16, "byzantine:2", weight=0.01),
    "hub-3": _hub(3, 1, weight=4),
    "hub-4": _hub(4, 2, weight=4),
    "outage-4": Design(4, (ring(2), EAGER), placements=_sites([(0, 1), (2, 3)]), weight=3),
    "outpost-6": Design(
        6, (THROUGH_THE_CORE,), placements=_sites([(4, 5)], range(6)), plan=_outpost_plan, weight=2
    ),
    "any-site-8": Design(8, (mixed(8, 1, 2),), placements=_sites(FOUR_SITES, range(8)), weight=0.2),
}
