"""Each of the re-checker's engines against the twin where links are cut, and bugs planted in them."""

import math
import random
from contextlib import suppress
from functools import cache
from itertools import combinations
from unittest.mock import patch

import pytest
from pysat.solvers import Cadical195

from rbfoundry.core.errors import InputError
from rbfoundry.core.problem import Problem
from rbfoundry.language.parse import parse
from rbfoundry.language.printer import render
from rbfoundry.recheck import bounds, encoding, network, recheck_plan, timing, wiring
from rbfoundry.recheck.export.cnf import claim
from rbfoundry.recheck.network import read_plan
from rbfoundry.recheck.violations import Questions
from rbfoundry.recheck.wiring import Wiring
from testbed.networks import routed
from testbed.networks.cuts import chain, hub_and_spurs, link
from testbed.networks.cuts import network as network_of
from testbed.networks.differential import compare
from testbed.networks.known import COSTS
from testbed.networks.plans import Case, edited, start
from testbed.networks.twin import twin

FLOOD = "protocol flood\non broadcast: send A to all\non A from all: send A to all, deliver\n"
# It fails only if a cut link passes the question and then loses the answer.
HALF_CUT = """protocol half-cut
role x = 1
role y = 1
role z = 1
on broadcast: send A to all, send START to x
on A from all: send A to all, deliver
at x on START from origin: send QUESTION to y
at y on QUESTION from x: send ANSWER to x, deliver
at x on ANSWER from y: send A to all
"""


def half_cut():
    text = network_of(dict.fromkeys("abcd", 1), *(link(*ends) for ends in combinations("abcd", 2)))
    problem = Problem.on_network(text + '[domains]\nfirst = [["a1"]]\n', ["crash:1@first,cut:1", "crash:0"])
    return Case(problem, parse(HALF_CUT, problem.adversary))


def test_all_three_see_that_a_cut_link_may_pass_some_messages():
    result, violating = compare(half_cut(), "0" * 64)
    assert (result.disagreement, violating) == ("", 1)


@cache
def cases():
    """The re-checker's arguments, each with the twin's opinion."""
    rng, drawn = random.Random(0), [half_cut()]
    while len(drawn) < 200:
        first = start(rng, routed)
        for _ in range(8):
            with suppress(InputError):
                drawn.append(edited(rng, first, routed))
    return [
        ((render(protocol), problem.network_text, problem.faults, problem.ranks), twin(protocol, problem))
        for problem, protocol in drawn
    ]


def mistakes(decide):
    return (given for given, opinion in cases() if not decide(given, opinion))


def whole(given, opinion):
    said = recheck_plan(*given)
    return (said.outcome, *(getattr(said, cost) for cost in COSTS)) == (opinion.outcome, *opinion.costs)


def solver_alone(given, opinion):
    parsed, faults, rules = read_plan(*given)
    return bool(Questions(Wiring(parsed.n, rules, faults.cuts), faults).violation(math.inf)) == bool(
        opinion.violating
    )


def bounds_alone(given, opinion):
    """They may leave a placement open, but must not rule out all of a wrong plan's."""
    parsed, faults, rules = read_plan(*given)
    search = bounds.Bounds(Wiring(parsed.n, rules, faults.cuts), faults)
    while search.left:
        if search.try_next():
            return True
    return not opinion.violating


def exported_claim(given, opinion):
    parsed, faults, _ = read_plan(*given)
    with Cadical195(bootstrap_with=claim(given[0], parsed.n, faults)) as solver:
        return solver.solve() == bool(opinion.violating)


def _spans_without_routes(entries):
    return [network.Span(entry.circuits, entry.pairs) for entry in entries if entry.circuits]


def _sites_without_routes(nodes, routes=0, unit=network.Unit):
    return unit(nodes)


def _only_crashers_lose_messages(self, sender, node):
    return self.crasher[sender]


def _no_offers_across_a_cut(self, node, feeds, cell, offered=encoding.Encoding._offered):
    with patch.object(encoding.Encoding, "_may_be_lost", _only_crashers_lose_messages):
        return offered(self, node, feeds, cell)


PLANTS = {
    "the bounds take a cut pair for sure": (bounds, "paired_with", lambda *_: 0, bounds_alone),
    "classes ignore the cuts": (wiring, "paired_with", lambda *_: 0, exported_claim),
    "a cut pair is timed": (timing, "pair", lambda *_: 0, whole),
    "a route outlives its spans": (network, "_spans", _spans_without_routes, whole),
    "a route outlives its sites": (network, "Unit", _sites_without_routes, whole),
    "a cut loses nothing": (encoding.Encoding, "_may_be_lost", _only_crashers_lose_messages, exported_claim),
    "a cut passes nothing": (encoding.Encoding, "_offered", _no_offers_across_a_cut, exported_claim),
}


def test_each_engine_agrees_with_the_twin_and_each_planted_bug_does_not():
    assert {opinion.outcome for _, opinion in cases()} == {"verified", "failed"}
    for decide in whole, solver_alone, bounds_alone, exported_claim:
        assert next(mistakes(decide), None) is None, decide.__name__
    survivors = []
    for name, (owner, attribute, planted, decide) in PLANTS.items():
        with patch.object(owner, attribute, planted):
            survivors += [name] * (next(mistakes(decide), None) is None)
    assert survivors == []


SIX = ["west1", "west2", "hub1", "hub2", "east1", "east2"]


def test_a_route_fails_with_the_site_that_it_passes_through():
    assert recheck_plan(FLOOD, hub_and_spurs(), ["outage:1@site"], SIX).outcome == "verified"
    assert recheck_plan(FLOOD, hub_and_spurs(via=["hub"]), ["outage:1@site"], SIX).outcome == "failed"


@pytest.mark.parametrize(
    ("fault", "outcome"), [("cut:1", "verified"), ("cut:2", "failed"), ("cut:1,cut:1", "failed")]
)
def test_a_span_is_down_once_all_its_circuits_are_cut(fault, outcome):
    assert recheck_plan(FLOOD, chain("ab", circuits=2), [fault, "crash:0"], ["a1", "b1"]).outcome == outcome


@pytest.mark.parametrize(
    "entry",
    [
        link("a", "c", via=["d"]),
        link("a", "c", via=["b1"]),
        link("a", "c", via=["b", "b"]),
        link("a", "c", via=["a"]),
        link("a", "c", via=["b"], circuits=2),
        link("a", "c", circuits=0),
        link("a", "c", via=["b"], absent=True),
    ],
)
def test_a_bad_route_is_never_a_pass(entry):
    def answer(last):
        spans = link("a", "b"), link("b", "c"), link("b", "d"), link("a", "d")
        text = network_of(dict.fromkeys("abcd", 1), *spans, last)
        return recheck_plan(
            "protocol idle\non broadcast: deliver\n", text, ["crash:0"], ["a1", "b1", "c1", "d1"]
        )

    assert answer(link("a", "c", via=["b"])).outcome == "failed"
    assert "cannot read" in answer(entry).reason
