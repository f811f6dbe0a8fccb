"""Tidying keeps a protocol right and no dearer, and makes it shorter."""

import pytest

from rbfoundry.check import check
from rbfoundry.language.cost import cost, floodable
from rbfoundry.language.parse import parse
from rbfoundry.language.roles import written
from rbfoundry.search.tidy import length, tidy
from testbed.known import ANSWERS, load
from testbed.records import RECORDS

NAMED = {record.name: record for record in RECORDS}


def is_as_good(protocol, models, messages, steps):
    for model in models:
        own = cost(protocol, model)
        if own.steps is None or own.steps > steps or own.messages > messages:
            return False
    return all(check(protocol, model).outcome == "verified" for model in models)


@pytest.mark.parametrize("record", [r for r in RECORDS if r.steps > 2], ids=lambda record: record.name)
def test_restating_a_record_needs_no_oracle(record):
    protocol = parse(record.source, record.models[0])
    tidied = tidy(protocol)
    assert length(tidied) <= length(protocol)
    again = parse(written(tidied, cost(tidied, record.models[0])), record.models[0])
    assert is_as_good(again, *record[2:])
    assert not any(floodable(again, model) for model in record.models)


def test_restating_keeps_every_known_pass():
    passes = [case for case in ANSWERS if case["verdict"] == "verified"]
    assert len(passes) > 400
    for case in passes:
        protocol, model = load(case)
        assert is_as_good(tidy(protocol), [model], case["messages"], case["steps"]), case


def test_an_oracle_halves_a_record_and_its_listeners_are_the_remaining_role():
    record = NAMED["crash3-uniform-n16-73-at-3"]
    model = record.models[0]
    tidied = tidy(parse(record.source, model), lambda protocol: is_as_good(protocol, *record[2:]))
    text = written(tidied, cost(tidied, model))
    assert len(text.splitlines()) <= len(record.source.splitlines()) * 2 / 3
    assert "role listeners = remaining" in text
    assert is_as_good(parse(text, model), *record[2:])


def test_nothing_that_the_oracle_refuses_is_kept():
    record = NAMED["byzantine2-n8-49-at-3"]
    protocol = parse(record.source, record.models[0])
    assert tidy(protocol, lambda _: False) == tidy(protocol)
