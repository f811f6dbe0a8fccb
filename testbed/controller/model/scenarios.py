"""The scenarios that must hold, the limits that must show, and the mutants that must be caught."""

from dataclasses import replace
from itertools import combinations

from testbed.controller.model.search import explore
from testbed.controller.model.setting import Epoch, Scenario


def epoch(roster, b=0, c=0, **traits):
    """An epoch that allows b liars and, besides, c crashers."""
    faults = tuple(
        ("".join(liars), "".join(crashers))
        for liars in combinations(roster, b)
        for crashers in combinations([name for name in roster if name not in liars], c)
    )
    return Epoch(roster, faults, **traits)


def sites(*units, liars=""):
    """An epoch in which any one site is down and, if it has a liar, any one member may lie."""
    roster = "".join(units)
    faults = tuple((liar, unit.replace(liar, "")) for unit in units for liar in (roster if liars else [""]))
    return Epoch(roster, faults, liars=liars)


def closing(first):
    """Three epochs of one group, of which the last closes the first."""
    return first, first, replace(first, closed=1)


FOUR = epoch("abcL", b=1, liars="L")
MIXED = epoch("abcdmL", b=1, c=1, liars="L")
SITE = Epoch("abcmnL", tuple((liar, "mn".replace(liar, "")) for liar in "abcmnL"), liars="L")
OVERRUN = (epoch("abKL", b=1, liars="KL", broken=True), epoch("abeK", b=1, liars="K"))
ONLY_L = Epoch("abL", (("L", ""),), liars="L")  # only L can fail
WITHOUT_L = epoch("abcK", b=1, liars="K")
CALM = epoch("abcd", b=1)
PAIR = epoch("ab", c=1)
THREE = epoch("abc", c=2)
UNIFORM = epoch("abc", c=1, uniform=True)

# Each of these must hold. An epoch in capitals is one of those above, and K and L are the members that lie.
SCENARIOS = {
    "overrun": Scenario(OVERRUN, "x1:1 x2:1:x1 y1:1", alike=("ab",), window=2),
    "lost-origin": Scenario((CALM, CALM), "x1:1 y1:1", origin="a", loser="a", asked=True, alike=("bcd",)),
    "lost-voter": Scenario((MIXED, MIXED), "x1:1", loser="m", asked=True, alike=("abcd",)),
    "lost-crash": Scenario((THREE, THREE), "x1:1 y1:1", origin="a", loser="a", asked=True, alike=("bc",)),
    "lost-pruned": Scenario((PAIR, PAIR), "x1:1 x2:1:x1 y1:1", origin="a", loser="a", asked=True),
    "lost-goes-on": Scenario((PAIR, PAIR), "x1:1 y1:1 y2:2:y1", origin="a", loser="a", asked=True, window=2),
    "lost-uniform": Scenario(
        (UNIFORM, UNIFORM), "x1:1 y1:1", origin="a", loser="a", asked=True, alike=("bc",)
    ),
    "lost-after-change": Scenario((PAIR, PAIR), "x1:1 y1:1", origin="a", loser="a", late=True),
    "lost-after-change-4": Scenario((CALM, CALM), "x1:1", origin="a", loser="a", late=True, alike=("bcd",)),
    "lost-reader": Scenario((FOUR, FOUR), "x1:1", origin="a", loser="c"),
    "lost-beside-a-fork": Scenario((FOUR, FOUR), "x1:1 y1:1", loser="c", alike=("ab",)),
    "lost-late": Scenario((FOUR, FOUR, FOUR), "x1:1", origin="a", loser="a", alike=("bc",)),
    "steady": Scenario((FOUR,), "x1:1 x2:1:x1 x3:1:x2 y1:1 y2:1:x1", alike=("abc",)),
    "steady-correct": Scenario((FOUR,), "x1:1 x2:1:x1 x3:1:x2", origin="a", alike=("bc",), window=2),
    "fork": Scenario((FOUR, FOUR), "x1:1 y1:1", alike=("abc",)),
    "fork-pruned": Scenario((FOUR, FOUR), "x1:1 x2:1:x1 y1:1", alike=("abc",)),
    "fork-overrun": Scenario((replace(FOUR, broken=True), FOUR), "x1:1 x2:1:x1 y1:1", alike=("abc",)),
    "fork-goes-on": Scenario((FOUR, FOUR), "x1:1 y1:1 x2:2:x1", alike=("abc",)),
    "fork-twice": Scenario((FOUR, FOUR, FOUR), "x1:1 y1:1", alike=("abc",)),
    "fork-fills": Scenario(
        (FOUR, epoch("abeK", b=1, liars="K")), "x1:1 y1:1", mortal="c", alike=("ab",), fills=True
    ),
    "fork-fills-early": Scenario((FOUR, FOUR), "x1:1 y1:1", asked=True, alike=("abc",), fills=True),
    "correct": Scenario((FOUR, FOUR), "x1:1 x2:1:x1 x3:2:x2 fake:1", origin="a", alike=("bc",)),
    "overtaken": Scenario((FOUR, FOUR), "x1:1 x2:2:x1", origin="a", alike=("bc",), overtaken=True),
    "overtaken-closing": Scenario(closing(ONLY_L), "x1:1 x2:1:x1", origin="a", forgets=True, overtaken=True),
    "overtaken-lost": Scenario((PAIR, PAIR), "x1:1 y1:1", origin="a", loser="a", late=True, overtaken=True),
    "removal": Scenario((FOUR, epoch("abce", b=1)), "x1:1 x2:1:x1 y1:1", alike=("abc",)),
    "more-liars": Scenario(
        (epoch("abcL", c=3, liars="L", broken=True), epoch("bceL", b=1, liars="L")),
        "x1:1 x2:1:x1 fake:1",
        origin="a",
        alike=("bc",),
    ),
    "growth": Scenario(
        (epoch("ab", c=1), epoch("abeL", b=1, liars="L")), "x1:1 x2:1:x1 x3:2:x2", origin="a", window=2
    ),
    "crash": Scenario((THREE, THREE), "x1:1 x2:1:x1", origin="a", mortal="a", alike=("bc",)),
    "uniform": Scenario((UNIFORM, UNIFORM), "x1:1 x2:1:x1", origin="a", mortal="a", alike=("bc",)),
    "two-liars": Scenario((epoch("abcdeKL", b=2, liars="KL"),) * 2, "x1:1 y1:1", alike=("abcde",)),
    "mixed": Scenario((MIXED,), "x1:1 x2:1:x1 y1:1", mortal="m", alike=("abcd",)),
    "mixed-change": Scenario((MIXED, MIXED), "x1:1 y1:1", mortal="m", alike=("abcd",)),
    "site": Scenario((SITE, SITE), "x1:1", mortal="mn", alike=("abc", "mn")),
    "any-site": Scenario(
        (sites("mn", "ab", "cd", "eL", liars="L"),) * 2, "x1:1", mortal="mn", alike=("ab", "cd", "mn")
    ),
    "outage": Scenario((sites("mn", "ab"),) * 2, "x1:1 x2:2:x1", origin="m", mortal="mn", alike=("ab",)),
    "closing": Scenario((FOUR, WITHOUT_L, replace(WITHOUT_L, closed=1)), "x1:1 y1:1", alike=("abc",)),
    "closing-correct": Scenario(closing(FOUR), "x1:1 x2:1:x1", origin="a", alike=("bc",), forgets=True),
    "closing-fork": Scenario(closing(ONLY_L), "x1:1 x2:1:x1 y1:1", alike=("ab",), forgets=True),
    "closing-goes-on": Scenario(closing(ONLY_L), "x1:1 x2:1:x1 y2:3:x1", alike=("ab",), forgets=True),
    "new-key": Scenario(
        (FOUR, epoch("abdL", b=1, liars="L")), "x1:1 x2:1:x1", origin="c", mortal="c", alike=("ab",)
    ),
    # In the last two, L lies and is removed, e joins, and c dies and is replaced by d.
    "all": Scenario((FOUR, epoch("abde", b=1)), "x1:1 x2:1:x1 y1:1", mortal="c", alike=("ab", "de")),
    "all-in-steps": Scenario(
        (FOUR, epoch("abce", b=1), epoch("abde", b=1)), "x1:1", mortal="c", alike=("ab",)
    ),
}

# Each of these must fail. They are limits that the design accepts.
LIMITS = {
    "three-small-sites": Scenario(
        (sites("mn", "ab", "cL", liars="L"),), "x1:1", mortal="mn", alike=("ab", "mn")
    ),
    "closed-and-outgrown": Scenario(
        (PAIR, PAIR, epoch("adeL", b=1, liars="L", closed=1)), "x1:1", origin="a", alike=("de",)
    ),
    "closed-and-restored": Scenario(
        closing(PAIR) + closing(PAIR)[-1:], "x1:1 x2:1:x1", origin="a", loser="b", forgets=True
    ),
}

# Each breaks one rule, and must fail in the scenario that is named beside it.
MUTANTS = {
    "no-signatures": "correct",
    "parent-only-vouched": "mixed",
    "no-following": "fork",
    "vouch-without-holding": "uniform",
    "skipped-is-refused": "fork-fills",
    "old-must-be-held": "fork-goes-on",
    "deliver-on-honest-set": "fork",
    "first-branch-wins": "fork",
    "skip-on-a-peers-word": "steady-correct",
    "old-is-silent": "fork-goes-on",
    "stop-early": "steady",
    "prune-early": "steady",
    "old-heads-dropped": "lost-pruned",
    "old-epoch-runs-on": "fork",
    "name-only-delivered": "uniform",
    "no-word-is-enough": "fork",
    "one-word-in-the-epoch": "steady",
    "first-handover-only": "lost-after-change",
    "full-is-silent": "fork-fills",
    "forgotten-is-new": "closing-goes-on",
    "forgotten-is-silent": "closing-fork",
    "forget-open-epochs": "closing-correct",
    "closing-ignored": "closing",
    "close-early": "closing",
    "origins-never-ask": "lost-origin",
    "deliverers-never-ask": "lost-voter",
    "voters-never-ask": "lost-uniform",
    "trust-the-folder": "lost-reader",
}


def check(name):
    """Explores the scenario, limit or mutant of that name."""
    if name in MUTANTS:
        return explore(SCENARIOS[MUTANTS[name]], name)
    return explore((SCENARIOS | LIMITS)[name])
