"""Plans under routed paths and cut links."""

import json
import random
from collections import Counter
from dataclasses import replace
from itertools import islice

import pytest

from rbfoundry.check import check
from rbfoundry.core.accounts import Reduction
from rbfoundry.core.pairs import listed, pairs_of
from rbfoundry.core.problem import Problem
from rbfoundry.core.protocol import mask
from rbfoundry.core.replay import replay
from rbfoundry.core.trace import Trace, TraceError
from rbfoundry.core.verdict import Verdict
from rbfoundry.explain.story import by_name, story
from rbfoundry.language.canonical import canonical, key_of
from rbfoundry.language.parse import parse
from rbfoundry.language.roles import moved
from rbfoundry.proof.prove import check_plan, prove_plan
from rbfoundry.shard.job import draft_job
from testbed.networks.bundles import BOTH_WAYS
from testbed.networks.cuts import hub_and_spurs, link, near_misses, network, ring
from testbed.networks.known import FOLDER
from testbed.shard.storm import keyed_storm, storm, totals
from tests.check.cases import ALONG_A_TREE, ROUND_THE_RING, WAYS, outcomes

FINE_POINTS = [json.loads(line) for line in (FOLDER / "cut-points.jsonl").read_text().splitlines()]
FLOOD = "protocol flood\non broadcast: send A to all\non A from all: send A to all, deliver"
DIRECT = "protocol direct\non broadcast: send A to all\non A from origin: deliver"


def on_the_ring(*faults, **spans):
    return Problem.on_network(ring(**spans), faults, ROUND_THE_RING)


def load(case):
    problem = Problem.on_network(case["network"], case["faults"], case["ranks"])
    return problem, parse(case["source"], problem.adversary)


def test_a_flood_along_a_spanning_tree_fails_with_a_trace_that_replays_only_under_its_cut():
    problem = on_the_ring("cut:1", "crash:0")
    protocol = parse(ALONG_A_TREE, adversary := problem.adversary)
    verdict, charges = prove_plan(ALONG_A_TREE, problem)
    assert (verdict.violation, verdict.rechecked, verdict.steps, charges.delay) == (
        "validity",
        True,
        None,
        None,
    )
    trace = verdict.trace
    assert trace.cut in [((0, 1),), ((0, 2),), ((1, 3),)] and not trace.liars + trace.crashers
    assert Verdict.from_json(json.loads(json.dumps(verdict.to_json()))) == verdict
    assert replay(protocol, adversary, trace) == ("validity", "totality")
    assert replay(protocol, adversary, replace(trace, cut=())) == ()
    for cut, faults in (((0, 3),), adversary), (trace.cut, on_the_ring("crash:1").adversary):
        with pytest.raises(TraceError, match=r"with the cut pairs .* are not a placement"):
            replay(protocol, faults, replace(trace, cut=cut))
    told = story(protocol, adversary, trace, "validity", by_name(problem.ranks))
    assert "These links are cut: from node " in told[0] and "lost on a cut link" in told[-1]
    assert prove_plan(ALONG_A_TREE, on_the_ring("cut:1", "crash:0", circuits=2)).verdict.outcome == "verified"


@pytest.mark.parametrize("cut", [[0, 1], [[0]], [[0, True]], [[0, 4]], [[-1, 0]], [[1, 1]], {}])
def test_a_trace_with_a_bad_cut_is_refused(cut):
    adversary = on_the_ring("cut:1", "crash:0").adversary
    with pytest.raises(TraceError):
        trace = Trace.from_json({"liars": [], "crashers": [], "steps": [], "cut": cut})
        replay(parse(ALONG_A_TREE, adversary), adversary, trace)


def test_a_cut_pair_carries_nothing_for_steps_and_delay():
    for faults, costs in (["crash:0"], (2, 10)), (["cut:1", "crash:0"], (3, 15)):
        verdict, charges = check_plan(BOTH_WAYS, on_the_ring(*faults))
        assert (verdict.outcome, verdict.messages, charges.price) == ("verified", 6, 60)
        assert (verdict.steps, charges.delay) == costs


def test_a_plan_that_leans_on_a_route_fails_with_the_site_that_it_passes_through():
    for route, outcome in ({}, "verified"), ({"via": ["hub"]}, "failed"):
        verdict = prove_plan(FLOOD, Problem.on_network(hub_and_spurs(**route), ["outage:1@site"])).verdict
        assert (verdict.outcome, verdict.rechecked) == (outcome, True)
    assert (verdict.trace.crashers, verdict.trace.cut) == ((2, 3), ((0, 4), (0, 5), (1, 4), (1, 5)))


@pytest.mark.parametrize("case", FINE_POINTS, ids=range(len(FINE_POINTS)))
def test_fine_point_of_cuts(case):
    problem, protocol = load(case)
    assert outcomes(protocol, problem.adversary, WAYS) == {case["verdict"]}
    assert prove_plan(case["source"], problem, record=id).verdict.rechecked


def test_every_stage_and_order_agrees_with_the_rechecker_on_near_misses():
    seen = Counter()
    for case in islice(near_misses(random.Random(0)), 240):
        problem, protocol = case
        verdict = prove_plan(case.source, problem, record=id).verdict
        ways = WAYS + [{"reduce": Reduction.NONE}] * (problem.n == 3)
        assert verdict.rechecked and outcomes(protocol, problem.adversary, ways) == {verdict.outcome}, case
        if trace := verdict.trace:
            assert problem.adversary.placement(mask(trace.liars), mask(trace.crashers), pairs_of(trace.cut))
        seen[verdict.outcome, bool(trace and trace.cut)] += 1
    assert len(seen) == 3 and min(seen.values()) > 10


def test_the_literal_stage_lets_a_message_on_a_cut_link_arrive_or_not():
    problem = Problem.on_network(network({"a": 1, "b": 1}, link("a", "b")), ["cut:1", "crash:0"])
    verdict = check(parse(DIRECT, problem.adversary), problem.adversary, reduce=Reduction.NONE)
    assert (verdict.violation, verdict.trace.cut) == ("validity", ((0, 1),))


@pytest.mark.parametrize("weather", [storm, keyed_storm])
@pytest.mark.parametrize("case", FINE_POINTS[-2:], ids=["verified", "failed"])
def test_shards_come_to_the_same_verdict(weather, case):
    problem, protocol = load(case)
    alone = check(protocol, problem.adversary, reduce=Reduction.ORDER)
    verdict = weather(draft_job(protocol, problem.adversary, Reduction.ORDER), 1).run()
    assert (verdict.outcome, verdict.key, verdict.faults) == (case["verdict"], alone.key, alone.faults)
    assert verdict.trace or totals(verdict.accounts) == totals(alone.accounts)


def test_a_key_covers_the_cut_pairs_and_is_the_old_one_if_there_are_none():
    def key(source, problem):
        return key_of(parse(source, problem.adversary), problem.adversary)

    plain = key(BOTH_WAYS, on_the_ring("crash:1"))
    assert plain == "1ea9eec424cbe27b08f0dd721258c5b178af98a042204a690a9c1747f323fb7b"
    assert key(BOTH_WAYS, on_the_ring("crash:1,cut:1", circuits=2)) == plain
    models = ["crash:1,cut:1"], ["crash:1", "cut:1"], ["crash:1", "cut:2"]
    assert len({plain, *(key(BOTH_WAYS, on_the_ring(*faults)) for faults in models)}) == 4
    across = Problem.on_network(ring(), ["crash:1", "cut:1"], ["a1", "b1", "c1", "d1"])
    assert key(BOTH_WAYS, across) != key(BOTH_WAYS, on_the_ring("crash:1", "cut:1"))


def test_new_ranks_keep_the_key_and_a_trace_carries_over():
    rng, carried = random.Random(1), 0
    for problem, protocol in islice(near_misses(rng), 150):
        if protocol.uses_next:
            continue
        order = [0, *rng.sample(range(1, problem.n), problem.n - 1)]
        other = problem.ranked([problem.ranks[rank] for rank in order])
        mirrored = replace(protocol, rules=tuple(moved(protocol.rules, order)))
        forms = canonical(protocol, problem.adversary), canonical(mirrored, other.adversary)
        assert forms[0].key(problem.adversary) == forms[1].key(other.adversary)
        assert (problem.id, problem.family) == (other.id, other.family)
        verdict = check(protocol, problem.adversary, key="none")
        if verdict.trace and verdict.trace.cut:
            trace = forms[1].trace_from_canonical(forms[0].trace_to_canonical(verdict.trace))
            assert verdict.violation in replay(mirrored, other.adversary, trace)
            assert trace.cut == listed(pairs_of(trace.cut))
            carried += 1
    assert carried > 20


def test_as_many_cuts_in_other_places_have_another_key():
    seen = {}
    for weak in ("ab", "bc", "cd", "da"):
        spans = (link(*ends, circuits=1 if ends == weak else 2) for ends in ("ab", "bc", "cd", "da"))
        problem = Problem.on_network(
            network(dict.fromkeys("abcd", 1), *spans), ["cut:1", "crash:0"], ROUND_THE_RING
        )
        verdict = check_plan(ALONG_A_TREE, problem).verdict
        seen[verdict.key] = verdict.outcome
    assert list(seen.values()) == ["failed", "failed", "verified", "failed"]
