"""The audit on logs written by hand."""

import pytest

from rbfoundry.live.audit import Record, audit
from rbfoundry.live.orders import Decided, Delivered, Heard, Proposed, read_log


def log(payloads, kind="delivery"):
    """Each letter is an alarm of node 0."""
    return [Delivered(position, "n0", payload, payload, kind) for position, payload in enumerate(payloads)]


def found(*logs, **facts):
    record = Record(["n0", "n1", "n2"], logs, {0: ["a", "b"]}, **facts)
    return {finding.violation for finding in audit(record)}


@pytest.mark.parametrize(
    ("third", "expected"),
    [
        ("ab", set()),
        ("ba", {"order"}),
        ("a", {"validity", "totality"}),
        ("abb", {"duplicate"}),
        ("abx", {"integrity", "totality"}),
    ],
)
def test_a_correct_nodes_log(third, expected):
    assert found(log("ab"), log("ab"), log(third)) == expected


def test_faulty_nodes_are_held_to_less():
    assert found(log("ab"), log("a"), log("a"), crashers=frozenset({0})) == set()
    assert found([], log("xy"), log("yx"), liars=frozenset({0})) == set()
    assert found([], log("xy"), log("x"), liars=frozenset({0})) == {"totality"}


def test_a_liars_id_names_one_payload_and_one_version():
    def got(payload, version, kind="delivery"):
        return Delivered(0, "n0", "id", payload, kind, version)

    low, liar = got("x", "1"), frozenset({0})
    assert found([], [low], [low], liars=liar) == set()
    assert found([], [low], [got("x", "2")], liars=liar) == {"consistency"}
    assert found([], [low], [got("y", "1")], liars=liar) == {"consistency"}
    assert found([], [low, low], [low], liars=liar) == {"duplicate"}
    assert found([], [low, got("x", "1", "replayed")], [low], liars=liar) == {"duplicate"}


def test_an_instance_that_nobody_decides_counts_though_the_programs_may_still_wait():
    begun = [Proposed("n0", "s", 0, "a")]
    assert found([], [], [], held_up=True) == set()
    assert found(begun, [], [], held_up=True) == {"validity"}
    assert found(begun, [], [], held_up=True, crashers=frozenset({0})) == set()
    assert found(log("a"), [], [], held_up=True) == set()
    assert found(log("x"), [], [], held_up=True) == {"integrity"}


@pytest.mark.parametrize(("uniform", "expected"), [(False, set()), (True, {"totality"})])
def test_a_crashers_delivery_counts_only_if_uniform(uniform, expected):
    alone = [Proposed("n0", "s", 0, "a"), Decided("n0", "s", 0, "a")]
    assert found(alone, [], [], crashers=frozenset({0}), uniform=uniform) == expected


def test_a_batch_that_its_origin_did_not_propose():
    begun, other = [Proposed("n0", "s", 0, "a")], [Decided("n0", "s", 0, "b")]
    assert found(begun, other, other, crashers=frozenset({0})) == {"integrity"}


def test_under_a_signed_protocol_a_forgery_may_not_even_be_counted():
    logs = [Proposed("n0", "s", 0, "a")], [Heard("n0", "s", 0, "a")], [Heard("n0", "s", 1, "a")]
    crashed, signed = {"crashers": frozenset({0})}, {"signed": frozenset({"n0"})}
    assert found(*logs, **crashed) == found(*logs[:2], [], **crashed, **signed) == set()
    assert found(*logs, **crashed, **signed) == {"integrity"}
    assert found(*logs, liars=frozenset({0}), **signed) == set()


def test_two_values_in_one_instance():
    decided = [[Decided("n0", "s", 0, batch)] for batch in "xy"]
    assert found([], *decided, liars=frozenset({0})) == {"consistency"}


def test_a_restarted_node_must_catch_up_without_repeating():
    facts = {"crashers": frozenset({2}), "restarted": frozenset({2})}
    assert found(log("ab"), log("ab"), log("a") + log("ab", "replayed"), **facts) == set()
    assert found(log("ab"), log("ab"), log("a") + log("ab"), **facts) == {"duplicate"}
    assert found(log("ab"), log("ab"), log("a"), **facts) == {"catch-up"}


def test_a_line_cut_short_by_a_crash_is_dropped():
    assert len(read_log(b'{"event":"started","disk":"current"}\n{"event":"deci')) == 1
