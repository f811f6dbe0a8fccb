"""Carrying a protocol to another size."""

from dataclasses import replace

import pytest

from rbfoundry.check import check
from rbfoundry.core.model import Model
from rbfoundry.language.canonical import canonical
from rbfoundry.language.parse import parse
from rbfoundry.language.resize import resized
from rbfoundry.language.theorems import lower_bound
from testbed.known import DATA, source
from testbed.records import RECORDS

NAMED = {record.name: record for record in RECORDS}


def cheapest_right(text, n, models):
    for one in resized(text, n, models):
        verdicts = [check(parse(one.source, model), model) for model in models]
        assert (verdicts[0].messages, max(verdict.steps for verdict in verdicts)) == one[:2]
        if all(verdict.outcome == "verified" for verdict in verdicts):
            return one
    return None


@pytest.mark.parametrize(
    ("name", "size", "messages", "steps"),
    [
        ("byzantine2-n16-80-at-3", 20, 100, 3),
        ("byzantine2-n16-80-at-3", 12, 60, 3),
        ("byzantine2-n8-43-at-5", 16, 83, 5),
        ("byzantine2-n9-45-at-4", 10, 50, 5),
        ("byzantine1-crash1-n9-37-at-4", 8, 33, 4),
        ("crash3-uniform-n7-36-at-4", 32, 136, 5),
    ],
)
def test_a_listener_costs_what_the_bound_says(name, size, messages, steps):
    record = NAMED[name]
    models = [replace(model, n=size) for model in record.models]
    assert cheapest_right(record.source, record.models[0].n, models)[:2] == (messages, steps)


def test_a_protocol_for_two_models_grows():
    record = NAMED["byzantine2-or-crash3-n9-93-at-3"]
    grown = cheapest_right(record.source, 9, [replace(model, n=11) for model in record.models])
    assert grown.messages <= 93 + 2 * 7


@pytest.mark.parametrize("size", [5, 8, 10, 32])
def test_a_ring_stays_optimal(size):
    models = [Model(size, crashes=3)]
    ring = cheapest_right((DATA / "optimal/ring.rbp").read_text(), 9, models)
    assert (ring.messages, ring.steps) == (lower_bound(models), 1)


def test_voters_are_never_dropped():
    assert resized(source("bracha"), 8, [Model(7, 2)]) == []


def test_a_grown_file_fits_larger_groups_as_it_is():
    grown, larger = resized(source("bracha"), 4, [Model(6, 1)])[0], Model(9, 1)
    assert "role listeners = remaining" in grown.source
    again = resized(grown.source, 6, [larger])[0]
    assert canonical(parse(grown.source, larger)).text == canonical(parse(again.source, larger)).text
