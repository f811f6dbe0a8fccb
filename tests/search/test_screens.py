"""The native screens against their slow twins: the checker and the language's own cost."""

import json
from pathlib import Path

import numpy as np
import pytest

from rbfoundry.check import check
from rbfoundry.language.canonical import canonical
from rbfoundry.language.cost import cost, floodable
from rbfoundry.language.parse import parse
from rbfoundry.search.roles import codec, rows
from rbfoundry.search.roles._native import ffi
from rbfoundry.search.roles.editing import edits
from rbfoundry.search.roles.rows import ACTION, OFF, Kind
from rbfoundry.search.roles.screens import Screens, trials_for
from tests.search.support import CROSSED_RELAYS, screened, shop_for

DATA = Path(__file__).parents[2] / "testbed" / "data"
MODELS = [
    (7, "byzantine:2"),
    (5, "byzantine:1"),
    (7, "crash:3"),
    (6, "crash:2,uniform"),
    (7, "byzantine:1,crash:1"),
]


def text(name):
    return (DATA / "protocols" / f"{name}.rbp").read_text()


def mutants(shop, parents, count):
    children = rows.take(parents, shop.dice.below(count, len(parents)))
    shop.edit(children, shop.descending)
    shop.screens.cost(children)
    return children


def test_numpy_and_c_lay_an_entry_out_alike():
    assert ffi.sizeof("Entry") == rows.ENTRY.itemsize
    for name, _ in ffi.typeof("Report").fields:
        assert rows.ENTRY.fields[name][1] == ffi.offsetof("Entry", "report", name)


@pytest.mark.parametrize(
    ("old", "new", "kind"),
    [
        ("", "", Kind.PASSED),
        ("(n+f)/2+1", "(n+f)/2", Kind.TOTALITY),
        ("2*f+1 of all", "2*f of all", Kind.TOTALITY),
        ("2*f+1 of all", "2*f+2 of all", Kind.VALIDITY),
        ("from f+1 of all", "from f of all", Kind.INTEGRITY),
        ("on READY from 2", "at others on READY from 2", Kind.QUIET),
    ],
)
def test_the_report_names_the_trial_that_failed(old, new, kind):
    assert screened(shop_for(7, "byzantine:2"), text("bracha").replace(old, new))["kind"] == kind


def test_a_floodable_candidate_is_dropped():
    source = text("bracha") + "on ECHO from 2 of all: relay PING to all\non PING from 7 of all: deliver\n"
    assert screened(shop_for(7, "byzantine:2"), source)["kind"] == Kind.FLOOD


def test_a_relay_that_needs_two_different_liars_is_not_floodable_by_one():
    source = text("bracha").replace("protocol bracha", "protocol p\nrole a = 1\nrole rest = remaining")
    source += "on INIT from origin and ECHO from a: relay PING to all\n"
    source += "on PING from 4 of all: send ECHO to all\n"
    assert screened(shop_for(4, "byzantine:1"), source)["kind"] == Kind.PASSED


def test_near_misses_are_told_apart_as_the_checker_does():
    passed = {"verified": [], "failed": []}
    for line in (DATA / "known-answers.jsonl").read_text().splitlines():
        case = json.loads(line)
        shop = shop_for(case["n"], case["fault"])
        model, entry = shop.goal.models[0], screened(shop, case["source"])
        if len(entry) and not floodable(pruned := codec.decode(entry), model):
            passed[check(pruned, model).outcome].append(entry["kind"][0] == Kind.PASSED)
    assert min(map(len, passed.values())) > 400
    assert all(passed["verified"])
    assert np.mean(passed["failed"]) < 0.03


@pytest.mark.parametrize(("n", "fault"), MODELS)
def test_costs_are_the_languages_and_no_right_candidate_is_dropped(n, fault):
    shop = shop_for(n, fault)
    model = shop.goal.models[0]
    starts = [screened(shop, text(name)) for name in ("bracha", "ring", "majority-ack")]
    children = mutants(shop, rows.join(*starts), 400)
    shop.survivors(children, 2)
    passed = 0
    for index in range(len(children)):
        entry = children[index : index + 1]
        protocol = codec.decode(entry)
        if not protocol.rules:
            continue
        assert entry["messages"] == cost(protocol, model).messages
        verdict = check(protocol, model)
        if entry["kind"] == Kind.PASSED:
            passed += 1
            assert not floodable(protocol, model)
            assert protocol.uses_next or entry["steps"] == verdict.steps
        else:
            assert verdict.outcome == "failed" or floodable(protocol, model)
    assert passed > 10


@pytest.mark.parametrize("seed", range(8))
def test_a_candidate_that_relies_on_a_relay_taking_an_empty_lock_passes(seed):
    shop = shop_for(6, "byzantine:1", seed)
    model, wrong = shop.goal.models[0], CROSSED_RELAYS.replace("from x: send", "from x and A from v: relay")
    assert check(parse(CROSSED_RELAYS, model), model).outcome == "verified"
    assert screened(shop, CROSSED_RELAYS)["kind"] == Kind.PASSED
    trace = check(parse(wrong, model), model).trace
    shop.screens.learn(trace, model, {"A": 1, "B": 2})
    assert screened(shop, wrong)["kind"] == Kind.TOTALITY
    assert screened(shop, CROSSED_RELAYS)["kind"] == Kind.PASSED


def test_a_checkers_trace_becomes_an_attack_on_other_candidates():
    shop = shop_for(7, "byzantine:2")
    shop.screens = Screens(7, trials_for(shop.goal.models), 0, probes=False)
    model = shop.goal.models[0]
    wrong = text("bracha").replace("2*f+1 of all: deliver", "2*f of all: deliver")
    neighbour = wrong.replace("INIT to all", "INIT to all, deliver")
    entry = screened(shop, wrong)
    assert entry["kind"] == screened(shop, neighbour)["kind"] == Kind.PASSED
    shop.screens.learn(check(codec.decode(entry), model).trace, model, codec.TYPE_NUMBERS)
    assert screened(shop, wrong, effort=1)["kind"] == screened(shop, neighbour)["kind"] == Kind.TOTALITY
    assert screened(shop, text("bracha"))["kind"] == Kind.PASSED


def test_a_flaw_is_found_in_any_role_when_the_placements_are_too_many_to_try():
    """Only the last role can silence the listeners, and listing the placements never gets that far."""
    roles = "".join(f"role {name} = 5\n" for name in "abcd") + "role e = 7\nrole rest = remaining\n"
    source = (
        f"protocol p\n{roles}on broadcast: send A to all, deliver\n"
        + "".join(f"at {name} on A from all: send A to others\n" for name in ("a", "b", "c", "d", "e"))
        + "at e on A from all: send B to rest\nat a+b+c+d+e on A from all: deliver\n"
        + "at rest on B from e: deliver\n"
    )
    shop = shop_for(32, "crash:7")
    assert check(parse(source, shop.goal.models[0]), shop.goal.models[0]).outcome == "failed"
    assert screened(shop, source)["kind"] == Kind.VALIDITY


def test_the_quota_stops_a_batch():
    shop = shop_for(7, "crash:1")
    entries = mutants(shop, screened(shop, text("ring")), 300)
    tried = shop.screens.attack(entries, np.flatnonzero(entries["level"]), quota=3, effort=2)
    assert tried < np.count_nonzero(entries["level"])
    assert np.count_nonzero(entries["level"] == shop.screens.top_level) == 3


def test_pruning_drops_what_cannot_lead_to_a_delivery():
    shop = shop_for(7, "byzantine:2")
    padded = text("bracha") + "on ECHO from 2 of all: send NOISE to all\non NEVER from all: deliver\n"
    pruned = codec.decode(screened(shop, padded))
    assert canonical(pruned).text == canonical(parse(text("bracha"), shop.goal.models[0])).text


@pytest.mark.parametrize("n", [2, 3, 9, 32])
def test_long_chains_of_edits_keep_every_field_in_range(n):
    """The native code indexes its tables by these fields without checking them."""
    shop = shop_for(n, "crash:1")
    entries = shop.sampler.candidates(2000)
    shop.screens.cost(entries)
    for _ in range(60):
        alive = np.flatnonzero((entries["pruned"][:, :, ACTION] != OFF).any(axis=1))
        entries = mutants(shop, rows.take(entries, alive), 2000)
        lines = entries["rules"]
        limits = {
            ACTION: 4,
            rows.TYPE: rows.TYPES,
            rows.TO: 1 << rows.ROLES,
            rows.AT: 1 << rows.ROLES,
            rows.NEXT: 64,
        }
        for shift in (0, rows.TEST_WIDTH):
            limits |= {rows.TESTED + shift: rows.TYPES, rows.SENDERS + shift: 1 << rows.ROLES}
        for column, limit in limits.items():
            assert lines[:, :, column].min() >= 0
            assert lines[:, :, column].max() < limit
        assert (entries["pruned_sizes"][:, : rows.ROLES].sum(axis=1) == n).all()
        sending = np.isin(entries["pruned"][:, :, ACTION], (rows.SEND, rows.RELAY))
        assert entries["pruned"][:, :, rows.TYPE][sending].all()


@pytest.mark.parametrize("edit", range(len(edits.NAMES)), ids=edits.NAMES)
def test_every_edit_can_change_a_candidate(edit):
    shop = shop_for(9, "crash:2")
    parents = mutants(shop, rows.join(*(screened(shop, text(name)) for name in ("bracha", "ring"))), 600)
    children = parents.copy()
    live = children["pruned"][:, :, ACTION] != OFF
    slots = (live * shop.dice.generator.random(live.shape)).argmax(axis=1)
    edits.apply(children, slots, np.full(len(children), edit), shop.dice, shop.sampler)
    shop.screens.cost(children)
    assert ((children["digest"] != parents["digest"]) & (children["level"] > 0)).any()
