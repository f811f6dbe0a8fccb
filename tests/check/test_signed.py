"""Protocols that rest on the origin's signature."""

import random
from collections import Counter
from dataclasses import replace

import pytest

from rbfoundry.check import check
from rbfoundry.core.accounts import Reduction
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.core.problem import Problem
from rbfoundry.core.replay import replay
from rbfoundry.core.trace import TraceError
from rbfoundry.language.canonical import canonical, key_of
from rbfoundry.language.cost import floodable
from rbfoundry.language.parse import parse
from rbfoundry.language.printer import render
from rbfoundry.language.refusal import impossible_plans
from rbfoundry.language.theorems import impossible_together, lower_bound
from rbfoundry.proof.prove import check_plan, prove, prove_plan
from rbfoundry.shard.job import draft_job, open_space
from testbed.networks.cuts import near_misses, ring
from testbed.networks.known import problem_of
from testbed.networks.plans import start
from tests.check.cases import ANSWERS, ONE_LIAR, WAYS, outcomes

FOUR = Model(4, liars=1)


def problem_in(case):
    if "network" in case:
        return Problem.on_network(case["network"], [case["fault"]], case["ranks"])
    return Problem.of_size(case["n"], [case["fault"]])


def signed(text, model):
    return parse(text, model)


@pytest.mark.parametrize("case", ANSWERS, ids=range(len(ANSWERS)))
def test_known_answer(case):
    problem = problem_in(case)
    protocol = signed(case["source"], model := problem.models[0])
    if problem.is_threshold:
        verdict = prove(case["source"], model, record=id)
    else:
        verdict, charges = prove_plan(case["source"], problem, record=id)
        assert charges == (case["price"], case["delay"], case["most_sends"])
    found = verdict.outcome, verdict.messages, verdict.steps, floodable(protocol, model)
    assert found == (case["verdict"], case["messages"], case["steps"], case["floodable"])
    assert verdict.violation in (case["violations"] or [None]) and verdict.flaw(protocol) is None
    if problem.n <= 7:
        assert outcomes(protocol, model, WAYS) == {case["verdict"]}
    if case["verdict"] == "verified" and problem.is_threshold:
        assert impossible_together([model], case["messages"], case["steps"], signed=True) is None
    elif case["verdict"] == "verified":
        assert impossible_plans([problem.with_signature()], *charges) is None


def test_the_checkers_agree_on_signed_near_misses_and_no_theorem_rules_out_a_right_one():
    rng, seen = random.Random(0), Counter()
    under_cuts = near_misses(rng)
    for index in range(300):
        problem, plain = next(under_cuts) if index % 3 else start(rng)
        rules = [
            rule._replace(
                tests=tuple(t._replace(count=max(t.count - (rng.random() < 0.4), 1)) for t in rule.tests)
            )
            for rule in plain.rules
        ]
        protocol = replace(plain, rules=tuple(rules), signed=True)
        verdict, charges = prove_plan(render(protocol), problem, record=id)
        assert verdict.rechecked and outcomes(protocol, problem.adversary, WAYS) == {verdict.outcome}
        assert verdict.trace or impossible_plans([problem.with_signature()], *charges) is None
        seen[verdict.outcome, check(replace(protocol, signed=False), problem.adversary).outcome] += 1
    assert set(seen) == {("verified", "verified"), ("verified", "failed"), ("failed", "failed")}


def test_a_value_that_the_origin_has_not_signed_is_no_step():
    protocol = signed(ONE_LIAR, FOUR)
    forged = check(plain := replace(protocol, signed=False), FOUR)
    assert "integrity" in replay(plain, FOUR, forged.trace)
    with pytest.raises(TraceError, match="the origin does not lie, so it has not signed the value 1"):
        replay(protocol, FOUR, forged.trace)


def test_a_trace_keeps_the_lying_origin_even_if_it_sends_nothing():
    text = (
        "protocol gossip\nsigned\non broadcast: send A to all, deliver\nat others on B from others: deliver\n"
    )
    verdict = check(
        signed(text + "at others on A from origin: send B to others", model := Model(5, 2)), model
    )
    assert verdict.outcome == "failed" and 0 in verdict.trace.liars


@pytest.mark.parametrize("stage", Reduction)
def test_a_liar_has_the_origins_value_at_any_time_but_no_other(stage):
    text = "lan = { price = 1, delay = 1 }\n[sites]\na = ['o', 'l', 'v']\n[domains]\nmiddle = [['l']]"
    problem = Problem.on_network(text, ["byzantine:1@middle", "crash:0"])
    source = "protocol p\nsigned\non broadcast: send A to others, deliver\nat others on A from all: deliver"
    for text, outcome in (source, "verified"), (source.replace("signed\n", ""), "failed"):
        assert check_plan(text, problem, reduce=stage).verdict.outcome == outcome


def test_the_flag_is_in_the_text_the_key_and_a_shards_job():
    protocol = signed(ONE_LIAR, FOUR)
    assert signed(render(protocol), FOUR).signed and canonical(protocol).protocol.signed
    assert key_of(protocol, FOUR) != key_of(replace(protocol, signed=False), FOUR)
    assert open_space(draft_job(protocol, FOUR, Reduction.ORDER)).protocol.signed


@pytest.mark.parametrize(
    ("lines", "message"),
    [
        ("signed VOTE", "line 2, .*signed types and certificates are not supported"),
        ("signed\ncertified CERT", "line 3, .*certificates are not supported"),
        ("signed\nsigned", "line 3, .*must come once, right after"),
        ("role a = remaining\nsigned", "must come once, right after"),
    ],
)
def test_bad_declarations(lines, message):
    with pytest.raises(InputError, match=message):
        signed(f"protocol p\n{lines}\non broadcast: deliver", FOUR)


def test_the_words_are_not_reserved():
    text = "protocol signed\nrole signed = remaining\non broadcast: send certified to signed"
    assert not parse(text, FOUR).signed


@pytest.mark.parametrize(
    ("n", "faults", "least"),
    [
        (4, ["byzantine:1"], 8),
        (7, ["byzantine:2"], 27),
        (13, ["byzantine:2", "crash:3"], 64),
        (16, ["byzantine:4"], 125),
        (6, ["byzantine:2"], None),
        (7, ["crash:2,uniform"], 24),
    ],
)
def test_lower_bounds(n, faults, least):
    assert lower_bound(Problem.of_size(n, faults).thresholds, signed=True) == least


def test_a_signature_lifts_the_theorems_that_need_a_forged_value_but_not_those_with_a_lying_origin():
    past_one_site = Problem.on_network(ring() + "[domains]\nweak = [['b']]", ["byzantine:1@weak", "crash:1"])
    assert "N2" in impossible_plans([past_one_site]).reason
    assert impossible_plans([past_one_site.with_signature()]) is None
    lying_site = Problem.on_network(problem_of("ring-15").network_text, ["byzantine:1@site"])
    assert impossible_plans([lying_site.with_signature()])
