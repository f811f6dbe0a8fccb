"""How a group is judged by its controllers' answers, true and false."""

import random
from pathlib import Path

import pytest

from rbfoundry.core.network_file import parse_network
from rbfoundry.fleet.status.assessment import by_urgency
from rbfoundry.fleet.status.query import Answer
from testbed.certificates import Operator
from tests.fleet.devices import answer, judged

TRIANGLE = parse_network((Path(__file__).parents[3] / "testbed/data/networks/triangle-9.toml").read_text())
SITES = [TRIANGLE.names(nodes) for nodes in TRIANGLE.sites.values()]


def operator_of(names="abcdefg", fault="byzantine:2", epochs=1, **fields):
    operator = Operator()
    for _ in range(epochs):
        operator.certify(names, [fault], **fields)
    return operator


def test_each_member_that_is_down_takes_one_from_the_margin_and_the_worst_group_comes_first():
    groups = [judged(operator_of(), down) for down in ("", "a", "ab", "abc", "abcdefg")]
    assert [(one.verdict, one.margin) for one in by_urgency(groups)] == [
        ("outside model", -1), ("no answer", None), ("no margin", 0), ("degraded", 1), ("ok", 2)
    ]  # fmt: skip


def test_the_margin_follows_the_sites():
    operator = operator_of(TRIANGLE.nodes, "outage:1@site", network=TRIANGLE)
    assert (judged(operator).margin, judged(operator).exposed_sites) == (1, [])
    assert judged(operator, SITES[0]).margin == 0
    assert judged(operator, SITES[0][:1]).exposed_sites == sorted(list(TRIANGLE.sites)[1:])
    assert judged(operator, [SITES[0][0], SITES[1][0]]).verdict == "outside model"


def test_a_broken_link_is_one_fault():
    operator = operator_of()
    status = judged(operator, a=answer(operator, "a", "b"), b=answer(operator, "b", "a"))
    assert (status.margin, status.problems) == (1, ["a is cut off from, or has not caught up with, b"])


def test_a_member_that_only_the_monitor_cannot_reach_is_a_fault_with_a_hint():
    status = judged(operator_of(), a=Answer("is silent"))
    assert (status.margin, status.problems) == (1, ["a is silent, though its peers show it as up"])


def test_a_liar_cannot_speak_for_a_member_that_is_down_or_for_itself():
    operator = operator_of()
    assert judged(operator, "a", b=answer(operator, "b")).margin == 1
    assert judged(operator, "a", a=answer(operator, "a")).margin == 1
    assert judged(operator, a=answer(operator, "b")).margin == 1


def test_liars_that_accuse_everyone_count_only_as_themselves():
    operator = operator_of()
    status = judged(operator, **{name: answer(operator, name, "cdefg") for name in "ab"})
    assert [member.name for member in status.members if not member.up] == ["a", "b"]


@pytest.mark.parametrize("on_sites", [False, True])
def test_no_accusation_raises_the_margin(on_sites):
    operator = (
        operator_of(TRIANGLE.nodes, "crash:1,outage:1@site", network=TRIANGLE) if on_sites else operator_of()
    )
    names, rng = operator.chain.latest.names, random.Random(1)
    for _ in range(300):
        liar, *others = rng.sample(names, rng.randint(1, 4))
        truths = {name: answer(operator, name, rng.sample(names, 1)) for name in others}
        lie = {liar: answer(operator, liar, rng.sample(names, rng.randint(1, 3)))}
        assert judged(operator, **truths, **lie).margin <= max(judged(operator, **truths).margin, -1)


def test_liars_cannot_make_an_epoch_look_begun():
    operator = operator_of(epochs=2)
    status = judged(operator, **{name: answer(operator, name, epoch=1) for name in "cdefg"})
    assert (status.epoch, status.rollout_epoch, status.margin) == (1, 2, 0)


@pytest.mark.parametrize("faults", [("crash:3", "byzantine:1"), ("byzantine:1", "crash:3")])
def test_a_liar_cannot_raise_the_margin_by_claiming_an_epoch_that_allows_more_faults(faults):
    operator, running = Operator(), faults.index("byzantine:1") + 1
    for fault in faults:
        operator.certify("abcd", [fault])
    for down in "", "c", "bc":
        truths = {name: answer(operator, name, down, running) for name in "abcd" if name not in down}
        lie = {"d": answer(operator, "d", down, 3 - running)}
        assert judged(operator, down, **truths | lie).margin <= judged(operator, down, **truths).margin


def test_a_member_in_an_earlier_epoch_is_a_fault():
    operator = operator_of(epochs=2)
    status = judged(operator, a=answer(operator, "a", epoch=1))
    assert (status.margin, status.problems) == (1, ["a still runs epoch 1"])


def test_only_the_operators_signature_shows_that_a_rollout_is_stale():
    operator = operator_of()
    rollout, second = operator.group, operator.certify("abcdefg", ["byzantine:2"])
    rng, true = random.Random(1), second.to_bytes()
    flips = [(rng.randrange(len(true)), 1 << rng.randrange(8)) for _ in range(200)]
    damaged = [true[:at] + bytes([true[at] ^ bit]) + true[at + 1 :] for at, bit in flips]
    others = {name: answer(operator, name, epoch=1) for name in "bcdefg"}
    for shown in b"", second.signed(operator.keys("a").signing_key).to_bytes(), *damaged, true:
        status = judged(operator, rollout=rollout, a=answer(operator, "a", certificates=(shown,)), **others)
        assert status.verdict == ("rollout stale" if shown == true else "degraded")


def test_a_rollout_that_has_another_epoch_of_the_same_number_is_stale():
    ours, theirs = operator_of(epochs=2), operator_of()
    rival = theirs.certify("abcdefg", ["crash:2"])
    status = judged(ours, a=answer(theirs, "a", certificates=(rival.to_bytes(),)))
    assert (status.verdict, status.margin) == ("rollout stale", 1)


@pytest.mark.parametrize("fault", ["outage:1@site", "byzantine:1,outage:1@site", "crash:1@site"])
def test_the_last_of_a_site_is_named_if_only_the_loss_of_all_of_it_is_proven(fault):
    *down, last = SITES[0]
    down += SITES[1][: "byzantine" in fault]
    status = judged(operator_of(TRIANGLE.nodes, fault, network=TRIANGLE), down)
    named = [each.name for each in status.members if not each.up and "does not cover" in each.problem]
    assert (named, status.margin) == ([last] * ("outage" in fault), 0)


@pytest.mark.parametrize(
    ("accusers", "down", "margin"), [("abcde", "f", 0), ("a", "", 0), ("abcd", "ef", -1)]
)
def test_a_known_liar_leaves_only_the_models_that_allow_one(accusers, down, margin):
    (operator := Operator()).certify("abcdef", ["byzantine:1", "crash:2"])
    answers = {name: answer(operator, name, down) for name in accusers}
    for each in answers.values():
        each.report.members["f"] = "liar"
    assert judged(operator, down, **answers).margin == margin


def test_a_liar_that_calls_crashed_members_liars_counts_only_as_itself():
    operator = operator_of("abcdefgh", "byzantine:1,crash:2")
    (lie := answer(operator, "a", "gh")).report.members.update(g="liar", h="liar")
    assert judged(operator, "gh", a=lie).margin == 0
