"""A check's limits cover the work before and after its search too."""

import tracemalloc
from importlib import import_module

import pytest

from rbfoundry.check import check
from rbfoundry.check.conclude import conclude
from rbfoundry.check.placements import placements
from rbfoundry.check.relevance import relevant
from rbfoundry.core.deadline import Deadline
from rbfoundry.core.model import Model
from rbfoundry.core.protocol import Rule
from rbfoundry.core.verdict import Reason
from rbfoundry.language.parse import parse
from testbed.known import ANSWERS, load, source

costs = import_module("rbfoundry.language.cost")
SEVEN = Model.parse(7, "byzantine:2")


def test_time_runs_out_while_the_orders_are_chosen():
    model = Model.parse(32, "byzantine:2")
    vote = source("bracha").replace("send ECHO to all", "send ECHO to next n of all")
    verdict = check(parse(vote, model), model, seconds=0, max_states=1000)
    assert (verdict.reason, verdict.states) == (Reason.TIME_LIMIT, 0)


def test_a_search_that_ends_with_no_time_to_count_steps_is_no_pass():
    protocol = parse(source("bracha"), SEVEN)
    whole = check(protocol, SEVEN)
    late = conclude(protocol, SEVEN, whole.reduction, whole.accounts, deadline=Deadline(-1))
    assert (late.reason, late.messages, late.steps) == (Reason.TIME_LIMIT, whole.messages, None)


def test_a_stopped_check_does_not_go_on_counting_steps(monkeypatch):
    protocol = parse(source("bracha"), SEVEN)
    monkeypatch.setattr(import_module("rbfoundry.check.conclude"), "SECONDS_FOR_IDLE_STEPS", -1)
    verdict = check(protocol, SEVEN, max_states=1)
    assert (verdict.reason, verdict.steps) == (Reason.STATE_LIMIT, None)


def test_costs_are_the_same_in_runs_of_few_placements(monkeypatch):
    cases = [load(answer) for answer in ANSWERS]
    whole = [costs.cost(*case) for case in cases]
    monkeypatch.setattr(costs, "LANES", 3)
    monkeypatch.setattr(costs, "_lanes", costs._lanes.__wrapped__)
    assert [costs.cost(*case) for case in cases] == whole
    assert [costs.messages_of(protocol) for protocol, _ in cases] == [one.messages for one in whole]


def test_listing_placements_takes_little_more_memory_than_the_list():
    tracemalloc.start()
    try:
        listed = placements.__wrapped__(tuple(1 << r for r in range(24)), Model(24, 0, 4), only_full=True)
        _, peak = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak < 8 * len(listed.tobytes())


@pytest.mark.parametrize("step", [1, -1])
def test_relevance_follows_each_link_of_a_chain_once(step):
    looks = 0

    class Counted(Rule):
        @property
        def to(self):
            nonlocal looks
            looks += 1
            return super().to

    lines = [f"at r{i} on T from r{i - 1}: send T to r{i + 1}" for i in range(2, 31)]
    lines = ["on broadcast: send T to r1", "at r1 on T from origin: send T to r2", *lines]
    roles = [f"role r{i} = 1" for i in range(1, 32)]
    text = "\n".join(["protocol p", *roles, *[*lines, "at r31 on T from r30: deliver"][::step]])
    rules = [Counted(*rule) for rule in parse(text, Model(32, 0, 1)).rules]
    assert relevant(rules, 1) == rules
    assert looks <= 2 * len(rules) ** 2
