"""Each reduction keeps the verdict of a case that turns on it, and saves what it should."""

import random
from pathlib import Path

import pytest

import rbfoundry
from rbfoundry.check import check
from rbfoundry.check.conclude import conclude
from rbfoundry.check.orders import ORDERS, SWEEPS, Order, everywhere
from rbfoundry.check.relevance import relevant
from rbfoundry.check.space import Space
from rbfoundry.core.accounts import Reduction
from rbfoundry.core.model import Model
from rbfoundry.core.verdict import Reason
from rbfoundry.language.canonical import canonical
from rbfoundry.language.parse import parse
from testbed.check.plants import PLANTS
from testbed.check.sharp import SHARP, hard_case
from testbed.known import load, source
from testbed.records import RECORDS
from tests.check.tiny import search_on, tiny_protocol

# Nodes a and b have one value each to relay. For p and q to disagree, each must send the other's value before
# it relays its own, and each such send waits for the other's relay.
CROSSED_RELAYS = """protocol crossed-relays
role a = 1
role b = 1
role p = 1
role q = 1
role c = 1
role d = 1
on broadcast: send INIT to c+d
at c on INIT from origin: send X to a
at d on INIT from origin: send X to b
at a on X from c: relay T to b
at b on X from d: relay U to a
at a on U from b: send T to p
at b on T from a: send U to q
at p on T from a: deliver
at q on U from b: deliver
"""


def read(text, n, fault):
    model = Model.parse(n, fault)
    return parse(text, model), model


def states(text, n, fault, reduce=Reduction.FULL):
    verdict = check(*read(text, n, fault), reduce=reduce)
    assert verdict.outcome == "verified"
    return verdict.states


@pytest.mark.parametrize("case", SHARP, ids=[case["name"] for case in SHARP])
def test_fine_point(case):
    protocol, model = load(case)
    expected = (case["verdict"], case["messages"], case["steps"])
    for form in (protocol, canonical(protocol).protocol):
        verdict = check(form, model)
        assert (verdict.outcome, verdict.messages, verdict.steps) == expected, verdict.detail
    for order in (*ORDERS, *SWEEPS):
        assert check(protocol, model, order=order).outcome == case["verdict"], order
    for stage in list(Reduction)[1:-1]:
        verdict = check(protocol, model, reduce=stage, max_states=20_000)
        assert verdict.reason is Reason.STATE_LIMIT or verdict.outcome == case["verdict"], stage


def test_relays_that_wait_for_each_other_give_no_run():
    space = Space(*read(CROSSED_RELAYS, 7, "byzantine:1"))
    verdicts = [conclude(space.protocol, space.model, space.reduce, s) for s in search_on(space, 2000)[1]]
    assert verdicts and all(verdict.outcome == "failed" for verdict in verdicts)
    assert "consistency" not in {verdict.violation for verdict in verdicts if verdict.trace.liars == (0,)}


@pytest.mark.parametrize("fault", ["byzantine:1", "crash:2,uniform", "byzantine:1,crash:1,uniform"])
def test_every_violating_state_has_a_run(fault):
    rng, found = random.Random(fault), 0
    for _ in range(100):
        space = Space(
            tiny_protocol(rng, 4, 2), Model.parse(4, fault), orders=everywhere(ORDERS[found % len(ORDERS)])
        )
        for state in search_on(space, 2000)[1]:
            found += 1
            verdict = conclude(
                space.protocol, space.model, space.reduce, state, key="not needed", space=space
            )
            assert verdict.outcome == "failed", (verdict.detail, space.protocol)
    assert found > 300


def test_fewer_faults_are_tried_when_the_most_would_leave_no_witness():
    protocol, model = read("protocol lonely\non broadcast: deliver", 2, "crash:2")
    assert check(protocol, model).violation in ("validity", "totality")


def test_pinned_states_at_each_stage():
    counts = [states(source("bracha"), 4, "byzantine:1", stage) for stage in list(Reduction)[1:]]
    assert counts == [1862, 1859, 208, 22, 17, 17]


@pytest.mark.parametrize(
    ("name", "n", "fault", "expected"),
    [
        ("bracha", 7, "byzantine:2", 31),
        ("bracha", 16, "byzantine:2", 49),
        ("arx-4f", 16, "byzantine:2", 67),
        ("optimistic", 16, "byzantine:2", 483),
        ("ring", 16, "crash:3", 3290),
    ],
)
def test_pinned_states(name, n, fault, expected):
    assert states(source(name), n, fault) == expected


def test_a_correct_origin_takes_one_state():
    assert states(source("bracha"), 16, "crash:0") == 1


def test_symmetry_survives_next_in_rules_that_are_not_tied_to_the_vote():
    ring_at_the_start = source("bracha").replace("INIT to all", "INIT to all, send INIT to next 1 of all")
    # Each of 15 placements of a lying origin and one more liar is as small as the one that stood for them.
    assert states(ring_at_the_start, 16, "byzantine:2") == 15 * 48 + 105


def test_a_vote_among_nodes_that_all_differ_elsewhere_stays_small():
    """No two of its nodes are interchangeable, but most are alike as voters."""
    protocol, model = read(hard_case("irregular-n16"), 16, "byzantine:2")
    chosen = check(protocol, model, max_states=100_000)
    assert chosen.outcome == "verified"
    assert 3 * chosen.states < check(protocol, model, order=Order.PLAIN).states


def test_a_space_too_vast_to_estimate_is_inconclusive_at_its_limit():
    protocol, model = read(hard_case("vast-n16"), 16, "byzantine:2,crash:1")
    assert check(protocol, model, max_states=1000).outcome == "inconclusive"


@pytest.mark.parametrize("record", RECORDS, ids=lambda record: record.name)
def test_every_record_takes_under_100_000_states(record):
    for model in record.models:
        assert check(parse(record.source, model), model, max_states=100_000).outcome == "verified"


def test_implied_triggers_spare_decisions():
    """A node that is never to pass the message on cannot have heard it, so it cannot deliver either."""
    protocol, _ = read(source("ring"), 16, "crash:3")
    assert relevant(protocol.rules, 1) == list(protocol.rules)  # so relevance has no share in the saving
    assert states(source("ring"), 16, "crash:3", Reduction.BOUNDS) == 8645
    assert states(source("ring"), 16, "crash:3") == 3290


def test_sends_that_matter_to_nobody_are_not_decided():
    chatty = (
        source("bracha") + "on INIT from all: send NOISE to all\non NOISE from 3 of all: relay HUM to all\n"
    )
    assert states(chatty, 7, "byzantine:2") == states(source("bracha"), 7, "byzantine:2")
    assert states(chatty, 7, "byzantine:2", Reduction.BOUNDS) > states(chatty, 7, "byzantine:2")


def test_a_send_that_nobody_reads_still_takes_its_lock():
    text = source("bracha").replace("ECHO to all", "ECHO to others").replace("on ECHO", "at others on ECHO")
    protocol, model = read(text + "on NOISE from all: send ECHO to origin", 7, "byzantine:1")
    assert protocol.rules[-1] in relevant(protocol.rules, len(protocol.types))
    assert check(protocol, model).outcome == "failed"
    assert states(text, 7, "byzantine:1")


def test_every_plant_still_fits_the_source():
    package = Path(rbfoundry.__file__).parent
    assert len({plant.name for plant in PLANTS}) == len(PLANTS) >= 25
    for plant in PLANTS:
        assert plant.applied_to(package) != (package / plant.file).read_text()


def test_rules_of_one_type_are_decided_in_the_order_in_which_they_fire():
    """In the order of the file, this takes over a million states."""
    model = Model(24, 5)
    assert check(parse(hard_case("five-liars-n24"), model), model, max_states=100_000).outcome == "verified"
