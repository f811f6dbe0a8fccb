"""A sweep is only a bound: it spares states, and loses not one that shows a violation."""

import random
from typing import NamedTuple

import pytest

from rbfoundry.check import check
from rbfoundry.check.orders import SWEEPING, SWEEPS, Order, everywhere
from rbfoundry.check.space import Space
from rbfoundry.core.model import Model
from rbfoundry.core.problem import Problem
from rbfoundry.core.verdict import Reason
from rbfoundry.language.parse import parse
from rbfoundry.recheck import recheck
from testbed.check.sharp import SHARP, hard_case
from testbed.known import load, source
from testbed.networks.known import FOLDER, problem_of
from testbed.records import RECORDS
from tests.check.tiny import search_on, tiny_protocol

MOST_STATES = 5000


class Compared(NamedTuple):
    violating: int
    spared: int


def compared(protocol, model):
    plain, *sweeps = (
        search_on(Space(protocol, model, orders=everywhere(order)), MOST_STATES)
        for order in (SWEEPING & ~Order.SWEEP, *SWEEPS)
    )
    for swept in sweeps:
        if plain[0] > MOST_STATES:
            assert set(plain[1]) <= set(swept[1]), protocol
        else:
            assert plain[1] == swept[1], protocol
    return Compared(len(plain[1]), plain[0] - sweeps[0][0])


@pytest.mark.parametrize(
    "fault", ["byzantine:1", "byzantine:2", "crash:2", "crash:2,uniform", "byzantine:1,crash:1,uniform"]
)
def test_random_protocols_keep_every_violating_state(fault):
    rng, model = random.Random(fault), Model.parse(4, fault)
    assert sum(compared(tiny_protocol(rng, 4, 2), model).violating for _ in range(100)) > 100


def test_fine_points_keep_every_violating_state():
    assert sum(compared(*load(case)).spared for case in SHARP) > 1000


def test_a_protocol_with_too_many_wires_is_still_searched():
    model = Model(32, 1)
    rings = "".join(f"on WITNESS from 32 of all: relay WITNESS to next {k} of all\n" for k in range(1, 5))
    assert check(parse(source("wrong-one-witness") + rings, model), model, order=SWEEPING).outcome == "failed"


def test_a_plan_with_over_64_wires_and_32_sets_of_senders_is_swept():
    model = Model(13, 2)
    assert check(parse(hard_case("circulant-n13"), model), model, max_states=1000).outcome == "verified"


@pytest.mark.parametrize("line", [160, 305, 335, 370])
def test_such_a_plan_fails_without_a_rule_that_it_needs(line):
    model, lines = Model(13, 2), hard_case("circulant-n13").splitlines()
    text = "\n".join(lines[:line] + lines[line + 1 :])
    assert recheck(text, 13, 2, 0, False, None).outcome == "failed"
    assert check(parse(text, model), model, order=SWEEPING).outcome == "failed"


def test_a_sweep_that_runs_out_of_batches_closes_nothing():
    """Without peers, this vote has over a million outcomes."""
    model = Model(28, 1)
    verdict = check(parse(source("bracha"), model), model, order=SWEEPING, max_states=4)
    assert verdict.reason is Reason.STATE_LIMIT


def test_a_find_for_three_liars_takes_one_state_for_each_search_of_a_placement():
    """Without the sweep it takes two million."""
    model = Model(16, 3)
    verdict = check(parse(hard_case("three-liars-n16"), model), model, max_states=1000)
    assert (verdict.outcome, verdict.states) == ("verified", 176 + 46)


def test_a_limit_on_states_bounds_the_sweeps_too(monkeypatch):
    monkeypatch.setattr("rbfoundry.check.local._LEAST_SWEPT", 0)
    model = Model(28, 1)
    verdict = check(parse(source("bracha"), model), model, order=SWEEPING, max_states=10_000)
    assert verdict.reason is Reason.STATE_LIMIT and verdict.states < 1000


def test_promises_that_only_keep_each_other_leave_no_state_open():
    record = next(record for record in RECORDS if record.name == "byzantine2-n8-76-at-2")
    model = record.models[0]
    assert check(parse(record.source, model), model, order=SWEEPING).states < 100


def test_nodes_that_count_many_sets_of_senders_are_swept_and_keep_every_violating_state():
    rng, model, roles = random.Random(1), Model.parse(5, "byzantine:1,crash:1"), ["origin", *"pqrs"]

    def test(kind):
        senders = rng.sample(roles, rng.randint(2, 4))
        return f"{kind} from {rng.randint(2, len(senders))} of {'+'.join(senders)}"

    results = []
    for _ in range(20):
        lines = ["protocol wide", *(f"role {role} = 1" for role in roles[1:]), "on broadcast: send I to all"]
        lines += ["on I from origin: send A to all", *(f"on {test('A')}: send B to all" for _ in range(3))]
        for action in ["relay A to all", "send B to all", "deliver"] * 4:
            lines.append(f"on {test('A')} and {test('B')}: {action}")
        results.append(compared(parse("\n".join(lines), model), model))
    assert all(sum(counts) > 100 for counts in zip(*results, strict=True))


def test_a_long_plan_is_swept_though_samples_favour_another_order():
    text = (FOLDER / "ring-15.misleading.rbp").read_text()
    faults = problem_of("ring-15").ranked(text.split()[2].split(",")).adversary
    assert check(parse(text, faults), faults, max_states=5000).outcome == "verified"


def test_wires_that_only_forward_are_asked_about_last(monkeypatch):
    monkeypatch.setattr("rbfoundry.check.local._LEAST_SWEPT", 0)
    model = Model(15, 2)
    verdict = check(parse(hard_case("forwarders-n15"), model), model, order=SWEEPING, max_states=20_000)
    assert verdict.outcome == "verified"


def test_a_committees_plan_is_swept_without_asking_about_its_votes(monkeypatch):
    monkeypatch.setattr("rbfoundry.check.local._LEAST_SWEPT", 0)
    text, network = hard_case("site-and-two-liars"), hard_case("site-and-two-liars", ".toml")
    problem = Problem.on_network(network, ["outage:1@site,byzantine:2"]).ranked(text.split()[2].split(","))
    assert check(parse(text, problem.adversary), problem.adversary, max_states=30_000).outcome == "verified"
