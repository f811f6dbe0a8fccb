"""The kernel's literal search against a naive twin, and every reduced stage against the literal search."""

import copy
import random
from collections import Counter
from dataclasses import replace
from itertools import product

import pytest

from rbfoundry.check import check
from rbfoundry.check.conclude import conclude
from rbfoundry.check.space import Space
from rbfoundry.core.accounts import Reduction
from rbfoundry.core.model import Model
from rbfoundry.core.protocol import Role, ranks
from rbfoundry.core.replay import Run
from rbfoundry.core.trace import Deliver, Receive, Send, TraceError
from rbfoundry.core.verdict import Reason
from rbfoundry.language.parse import parse
from testbed.known import source
from tests.check.doubts import Editor
from tests.check.tiny import search_on, tiny_protocol

FAULTS = ("crash:0", "crash:1", "crash:1,uniform", "crash:2", "byzantine:1", "byzantine:1,crash:1,uniform")


def naive_search(protocol, model):
    """Tries every step on the replayer. Counts the states, and lists what each violating one violates."""
    group, states, violating = range(model.n), 0, []
    steps = [Deliver(node, value) for node, value in product(group, (0, 1))]
    for node, peer, kind, value in product(group, group, protocol.types, (0, 1)):
        steps += [Receive(node, peer, kind, value), Send(node, (peer,), kind, value)]
    for liars, crashers in product(range(1 << model.n), repeat=2):
        if liars & crashers or liars.bit_count() > model.liars or crashers.bit_count() > model.crashes:
            continue
        frontier, seen = [Run(protocol, model, tuple(ranks(liars)), tuple(ranks(crashers)))], set()
        while frontier:
            run = frontier.pop()
            nodes = run.nodes.values()
            state = repr(
                [
                    (*map(sorted, (n.received.items(), n.sent.items(), n.locks.items())), n.delivered)
                    for n in nodes
                ]
            )
            if state in seen:
                continue
            seen.add(state)
            violating += filter(None, [run.violations()])
            frontier += filter(None, (after(run, step) for step in steps))
        states += len(seen)
    return states, violating


def after(run, step):
    successor = copy.copy(run)
    successor.nodes = dict(run.nodes)
    if step.node in run.nodes:
        node = successor.nodes[step.node] = copy.copy(run.nodes[step.node])
        node.received, node.sent, node.locks = dict(node.received), dict(node.sent), dict(node.locks)
    try:
        successor.take(step)
    except TraceError:
        return None
    return successor


@pytest.mark.parametrize("fault", FAULTS[:-1])
def test_the_literal_search_visits_what_the_replayer_allows(fault):
    rng, outcomes = random.Random(fault), Counter()
    while outcomes.total() < 15:
        model = Model.parse(rng.choice((2, 2, 3)), fault)
        protocol = tiny_protocol(rng, model.n, 1)
        states, violating = search_on(Space(protocol, model, Reduction.NONE), 400)
        if states <= 400:
            naive_states, naive_violating = naive_search(protocol, model)
            assert (states, len(violating)) == (naive_states, len(naive_violating)), protocol
            outcome = "failed" if violating else "verified"
            assert check(protocol, model, reduce=Reduction.NONE).outcome == outcome, protocol
            outcomes[outcome] += 1
    assert outcomes["failed" if "uniform" in fault else "verified"]


@pytest.mark.parametrize("fault", FAULTS[1:])
def test_every_stage_agrees_with_the_literal_search(fault):
    rng, outcomes = random.Random(fault), Counter()
    for _ in range(150):
        model = Model.parse(rng.choice((2, 3, 3)), fault)
        protocol = tiny_protocol(rng, model.n, rng.randint(1, 2))
        literal = check(protocol, model, reduce=Reduction.NONE, max_states=50_000)
        if literal.reason is not Reason.STATE_LIMIT:
            outcomes[literal.outcome] += 1
            for stage in list(Reduction)[1:]:
                assert check(protocol, model, reduce=stage).outcome == literal.outcome, (stage, protocol)
    assert outcomes["failed"] and not outcomes["inconclusive"] and outcomes.total() >= 75
    assert outcomes["verified"] or "uniform" in fault


@pytest.mark.parametrize(("name", "outcome"), [("majority-ack", "verified"), ("eager", "failed")])
def test_uniform_at_every_stage(name, outcome):
    """Random rules almost never make a uniform broadcast, so the tests above see only failures of it."""
    model = Model.parse(3, "crash:1,uniform")
    for stage in Reduction:
        assert check(parse(source(name), model), model, reduce=stage).outcome == outcome


@pytest.mark.parametrize(
    ("senders", "shown"),
    [("origin", {"consistency", "totality"}), ("all", {"integrity", "consistency", "totality"})],
)
def test_the_literal_search_sees_what_a_liar_can_do_to_two_nodes(senders, shown):
    """Random cases against a liar fit the naive search only at n=2, where no two correct nodes can differ."""
    model = Model.parse(3, "byzantine:1")
    text = (
        f"protocol trusting\non broadcast: send M to others, deliver\nat others on M from {senders}: deliver"
    )
    protocol = parse(text, model)
    space = Space(protocol, model, Reduction.NONE)
    states, violating = search_on(space, 10_000)
    naive_states, naive_violating = naive_search(protocol, model)
    assert (states, len(violating)) == (naive_states, len(naive_violating))
    assert {(name,) for name in shown} <= set(naive_violating)  # each is some state's only violation
    assert all(conclude(protocol, model, space.reduce, s, space=space).outcome == "failed" for s in violating)


def test_every_stage_agrees_with_the_literal_search_near_a_uniform_pass():
    rng, outcomes, model = random.Random(0), Counter(), Model.parse(3, "crash:1,uniform")
    roles = (Role("origin", 1), Role("left", 2), Role("right", 4))
    current = replace(parse(source("majority-ack"), model), types=("A", "B", "C", "D", "E"), roles=roles)
    for _ in range(150):
        mutant = Editor(rng, current).mutant(Editor.anything)
        literal = check(mutant, model, reduce=Reduction.NONE, max_states=100_000)
        if literal.reason is not Reason.STATE_LIMIT:
            outcomes[literal.outcome] += 1
            for stage in list(Reduction)[1:]:
                assert check(mutant, model, reduce=stage).outcome == literal.outcome, (stage, mutant)
            if literal.outcome == "verified":
                current = mutant
    assert min(outcomes["verified"], outcomes["failed"]) >= 20 and not outcomes["inconclusive"], outcomes
