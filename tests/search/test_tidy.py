"""Polishing keeps a protocol right and no dearer, and makes it shorter."""

import itertools
import random
from types import SimpleNamespace

import pytest

from rbfoundry.check import check
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.core.protocol import MAX_TESTS, ORIGIN, Action, Rule
from rbfoundry.core.protocol import Test as Count
from rbfoundry.language.cost import cost, floodable
from rbfoundry.language.parse import parse
from rbfoundry.language.printer import render
from rbfoundry.language.roles import with_roles
from rbfoundry.search.tidy import annealing, oracle, polish, shortened
from rbfoundry.search.tidy.edits import Editor
from rbfoundry.search.tidy.lines import lines_of, most_messages, roles_of, rules_of
from testbed.known import ANSWERS, load, source
from testbed.records import RECORDS

NAMED = {record.name: record for record in RECORDS}


@pytest.fixture
def ticks(monkeypatch):
    """Each look at the clock takes a second, so a polish does the same work on any machine."""
    for module in (annealing, oracle):
        monkeypatch.setattr(module, "time", SimpleNamespace(monotonic=_TICKS.__next__))


_TICKS = itertools.count()


def is_as_good(protocol, models, messages, steps):
    for model in models:
        own = cost(protocol, model)
        if own.steps is None or own.steps > steps or own.messages > messages:
            return False
    return all(check(protocol, model).outcome == "verified" for model in models)


def length(protocol):
    return len(render(protocol).splitlines())


@pytest.mark.parametrize("record", RECORDS, ids=lambda record: record.name)
def test_a_polished_record_is_as_good_and_no_longer(record, ticks):
    protocol = parse(record.source, record.models[0])
    polished = polish(protocol, record.models, 1500)
    assert length(polished) <= length(protocol)
    assert is_as_good(parse(render(polished), record.models[0]), *record[2:])
    assert not any(floodable(polished, model) for model in record.models)


@pytest.mark.parametrize("seconds", [0, 30])
def test_polishing_keeps_every_known_pass(seconds, ticks):
    passes = [case for case in ANSWERS if case["verdict"] == "verified"]
    assert len(passes) > 400
    for case in passes:
        protocol, model = load(case)
        assert is_as_good(polish(protocol, [model], seconds), [model], case["messages"], case["steps"]), case


def test_a_record_is_halved_and_its_listeners_are_the_remaining_role(ticks):
    record = NAMED["crash3-uniform-n16-73-at-3"]
    shorter = shortened(record.source, record.models, 40_000)
    assert len(shorter.source.splitlines()) <= len(record.source.splitlines()) / 2
    assert "role listeners = remaining\non broadcast" in shorter.source
    assert is_as_good(parse(shorter.source, record.models[0]), record.models, *shorter[1:])
    assert (shorter.messages, shorter.steps) == (record.messages, record.steps)


def test_a_text_that_cannot_be_shortened_is_left_alone(ticks):
    text = "protocol eager\non broadcast: send A to all\non A from all: send A to all, deliver\n"
    assert shortened(text, [Model(7, crashes=3)], 1000) is None


def test_a_protocol_past_the_kernels_limits_is_refused():
    """The search can build one, and the kernel would end the process."""
    tests = tuple(Count(0, 1, 1 << rank) for rank in range(MAX_TESTS + 1))
    rules = [Rule(ORIGIN, (), Action.SEND, 0, 0xFFF), Rule(0xFFF, tests, Action.DELIVER)]
    with pytest.raises(InputError, match="than the language allows"):
        polish(with_roles(12, rules), [Model(12, 1)], 1)


def test_a_sweep_too_long_to_finish_ends_with_the_time(ticks):
    model = Model(28, 1)
    protocol = parse(source("bracha"), model)
    assert length(polish(protocol, [model], 20)) == length(protocol)


@pytest.mark.parametrize("name", ["byzantine2-n8-49-at-3", "crash3-uniform-n8-40-at-6"])
def test_the_oracle_accepts_only_what_the_checker_passes(name):
    record, rng, answers = NAMED[name], random.Random(name), []
    protocol = with_roles(record.models[0].n, parse(record.source, record.models[0]).rules)
    lines, judge = lines_of(protocol.rules), oracle.Oracle(protocol, record.models, float("inf"))
    assert most_messages(lines) >= record.messages
    for _ in range(400):
        roles = roles_of(lines, protocol.classes())
        assert roles[0] == ORIGIN and sum(roles) == protocol.everyone
        edited = Editor(rng, lines, roles).edited()
        answers.append(judge.accepts(edited))
        if answers[-1]:
            assert is_as_good(with_roles(protocol.n, rules_of(edited)), *record[2:])
            lines = edited
    assert 20 < sum(answers) < 300
