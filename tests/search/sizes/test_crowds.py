"""The walk over crowds is held to the checker, and its circuits to the protocols that they stand for."""

from collections import Counter
from random import Random

import pytest

from rbfoundry.check import check
from rbfoundry.language.cost import cost, floodable
from rbfoundry.language.parse import parse
from rbfoundry.search.crowds.archive import Archive, Lineage
from rbfoundry.search.crowds.circuit import Circuit
from rbfoundry.search.crowds.convert import to_circuit, to_protocol
from rbfoundry.search.crowds.tactics import TABLE, draw, during
from rbfoundry.search.crowds.walk import Walk, degree_of, ring_of
from rbfoundry.search.shares import Shares
from testbed.known import source
from tests.search.for_sizes import finds
from tests.search.support import goal_for

REQUESTS = [
    (7, "byzantine:2", None),
    (12, "byzantine:2", 3),
    (11, "byzantine:2 crash:3", None),
    (8, "byzantine:1,crash:1", None),
    (8, "byzantine:1,crash:1,uniform", 4),
    (8, "crash:3,uniform", None),
    (9, "crash:2", None),
    (3, "crash:3", None),
]


def walk_for(goal, vector_bytes=64, **changes):
    walk = Walk(goal, goal.max_steps, 1, vector_bytes)
    walk.steer(draw(TABLE, degree_of(goal), Random(1)) | {"proof_states": 1e6} | changes)
    return walk


def is_right(circuit, goal):
    protocol = to_protocol(circuit, ring_of(goal.models))
    verdicts = [check(protocol, model) for model in goal.models]
    return all(one.outcome == "verified" and goal.admits(one.messages, one.steps) for one in verdicts)


def bracha(goal):
    return to_circuit(parse(source("bracha"), goal.models[0]))


@pytest.mark.parametrize(("n", "faults", "steps"), REQUESTS)
def test_every_find_is_right_and_costs_what_the_walk_says(n, faults, steps):
    goal = goal_for(n, faults, 10_000, steps)
    for found, messages in finds(goal, 30):
        circuit = found.circuit.resized(n, Random(1))
        protocol = to_protocol(circuit, ring_of(goal.models))
        assert is_right(circuit, goal), circuit
        assert not any(floodable(protocol, model) for model in goal.models)
        price = cost(protocol, max(goal.models, key=lambda model: model.f))
        assert price.messages <= messages
        assert price.steps == found.steps or (found.nodes > n and price.steps < found.steps)


@pytest.mark.parametrize(("n", "faults", "steps"), REQUESTS[:-2])
def test_a_proof_passes_no_mutant_that_the_checker_fails_and_most_that_it_passes(n, faults, steps):
    goal, random, outcomes = goal_for(n, faults, 10_000, steps), Random(2), Counter()
    for found, _ in finds(goal, 10):
        circuit = found.circuit.resized(n, random)
        for slot, (first, *others) in circuit.gates.items():
            changes = {"least": first.least + random.choice((-1, 0, 1)), "relay": random.random() < 0.5}
            walk = walk_for(goal)
            if walk.start(
                Circuit(circuit.sizes, {**circuit.gates, slot: (first._replace(**changes), *others)})
            ):
                outcomes[walk.prove(), is_right(walk.best.circuit, goal)] += 1
    assert not outcomes[True, False]
    assert outcomes[False, False] >= 5
    assert outcomes[True, True] >= 4 * outcomes[False, True]


def test_every_width_of_vector_gives_the_same_walk():
    goal, ends = goal_for(12, "byzantine:2,crash:1", 10_000, 5), set()
    for vector_bytes in (16, 32, 64):
        walk = walk_for(goal, vector_bytes)
        walk.start(bracha(goal))
        walk.run(30_000)
        assert walk.panel.attacks
        ends.add((str(walk.best.circuit), walk.panel.accepted, walk.panel.states))
    assert len(ends) == 1


def test_a_circuit_whose_proof_is_too_long_is_not_proved():
    goal = goal_for(25, "byzantine:8", 10_000)
    for states, proved in ((20, False), (1e6, True)):
        walk = walk_for(goal, proof_states=states)
        assert walk.start(bracha(goal))
        assert walk.prove() == walk.has_best == proved


def test_like_nodes_of_a_seed_become_one_crowd():
    goal = goal_for(10, "byzantine:3", 10_000)
    assert bracha(goal).sizes == {0: 1, 1: 9}
    assert is_right(bracha(goal), goal)


def test_resizing_adds_and_drops_listeners_but_never_senders():
    circuit, random = bracha(goal_for(7, "byzantine:2", 0)), Random(1)
    grown = circuit.resized(12, random)
    assert (grown.nodes, grown.senders) == (12, 7)
    assert is_right(grown, goal_for(12, "byzantine:2", 10_000))
    assert grown.resized(7, random) == circuit
    assert grown.resized(6, random) is None


def test_a_slow_circuit_is_hurried_to_two_steps_in_the_smallest_group_that_allows_it():
    goal = goal_for(8, "byzantine:2", 10_000, 2)
    [(found, _), *_] = finds(goal, 1)
    assert found.steps == 2
    assert is_right(found.circuit, goal)


def test_an_archive_forgets_a_refuted_circuit_and_starts_again_when_it_stalls():
    (found, messages), archive = finds(goal_for(7, "byzantine:1", 0), 1)[0], Archive(7)
    archive.add(found, messages, Lineage())
    archive.remove(found)
    assert not archive
    archive.add(found, messages, Lineage())
    for remains in (True, True, False):
        archive.age(60, patience=100)
        assert bool(archive) == remains


def test_each_phase_replaces_only_values_that_the_table_has():
    tactics = draw(TABLE, 5, Random(1))
    for phase in ("climb", "coarse", "hurry", "mend", "mature", "simplify"):
        assert during(phase, tactics).keys() == tactics.keys()
        assert during(phase, tactics) != tactics


def test_time_follows_the_shares_and_an_idle_task_earns_no_credit():
    shares = Shares()
    for weights, expected in (({"a": 1, "b": 0}, {"a": 400}), ({"a": 1, "b": 3}, {"a": 100, "b": 300})):
        turns = Counter()
        for _ in range(400):
            turns[shares.choose(weights)] += 1
            shares.charge(1)
        assert turns == pytest.approx(expected, abs=2)
