"""Members level an earlier release's history while it changes, and learn what that release had pruned."""

import pytest

from rbfoundry.controller.events import Delivery, Missed, Replayed
from rbfoundry.controller.machine.log import Import
from rbfoundry.controller.machine.wire import MAX_COUNT, HasImported
from rbfoundry.controller.store import MemoryStore
from tests.controller.machine.rig import Rig
from tests.controller.machine.test_imported import converted, four, missed, replayed, settings


def pruned(gone, last, blanks=0):
    """An earlier release spent `blanks` of its positions on repeats."""
    log = Import(store := MemoryStore())
    if gone:
        log.note_pruned({("a", False): gone.to_bytes(24)})
        log.add(Missed(gone + blanks, None, gone + blanks), False)
    for number in range(gone + 1, last + 1):
        log.add(Delivery(number + blanks, "a", f"{number:048x}", b"%d" % number, False, "0", 0.0), False)
    log.finish(last + blanks)
    return store


@pytest.mark.parametrize(
    ("own", "lacks"), [(None, [60]), ((0, 20), [40]), ((10, 20), [40]), ((0, 70), []), ((80, 100), [])]
)
def test_what_the_peers_had_pruned_before_the_upgrade_is_reported_once(own, lacks):
    rig = Rig("abcd", "byzantine:1", "bracha")
    for name in "abc":
        rig.start(name, pruned(60, 100, blanks=0 if lacks else 5))
    rig.start("d", pruned(*own) if own else None)
    rig.connect("abcd")
    rig.run(30)
    assert missed(rig, "d") == lacks
    rig.restart("d")
    rig.connect("abcd")
    rig.run(30)
    assert (missed(rig, "d"), missed(rig, "b")) == (lacks, [])


def test_a_liars_word_that_it_had_pruned_more_counts_for_nothing():
    rig = Rig("abcd", "byzantine:1", "bracha")
    for name, store in zip("abcd", [pruned(900, 901), pruned(60, 100), pruned(60, 100), None], strict=True):
        rig.start(name, store)
    rig.connect("abcd")
    rig.run(30)
    assert [missed(rig, name) for name in "bcd"] == [[], [], [60]]


@pytest.mark.parametrize("steps", range(12))
def test_a_peer_that_gets_an_earlier_lane_between_its_list_and_its_page_is_no_liar(steps):
    rig = Rig()
    rig.start("a", converted([("b", b"listed", False)]))
    rig.start("b")
    rig.connect("ab")
    for _ in range(steps):
        rig.step()
    rig["a"].log.add_earlier(Replayed(0, "a", "99" * 24, b"fetched", "0", 0.0), False)
    rig.run(30)
    assert rig["b"].health().members["a"] != "liar"
    assert b"listed" in replayed(rig, "b")


def three(stores):
    rig = Rig("abc", "crash:1")
    for name, store in zip("abc", stores, strict=True):
        rig.start(name, store)
    rig.connect("abc")
    rig.run(30)
    return rig


def lose_folder(rig, name, seconds):
    rig.events[name].clear()
    rig.start(name)
    rig.connect("abc")
    rig.run(seconds)


@pytest.mark.parametrize("seconds", [2, 30])
def test_the_count_outlasts_all_converted_folders(seconds):
    rig = three(pruned(60, 100) for _ in "abc")
    for name in "abc":
        lose_folder(rig, name, seconds)
    rig.run(30)
    assert [(len(replayed(rig, name)), missed(rig, name)) for name in "abc"] == [(40, [60])] * 3


def test_what_a_member_had_pruned_and_has_fetched_again_counts_once():
    lose_folder(rig := three([pruned(60, 100), pruned(60, 100), pruned(0, 70)]), "c", 30)
    assert (len(replayed(rig, "c")), missed(rig, "c")) == (100, [])


UPGRADED = 2  # the first certificate's number, after an earlier release's epoch 1


def test_old_history_that_too_few_hold_is_reported_once():
    rig = four({"a": settings(3)}, epoch=UPGRADED)
    for _ in range(2):
        rig.run(60)
        assert [(replayed(rig, name), missed(rig, name)) for name in "bcd"] == [([], [3])] * 3
        rig.restart("d")
        rig.connect("abcd")
    assert not missed(rig, "a")


def test_what_only_one_of_two_holders_has_is_reported():
    rig = four({"a": settings(5), "b": settings(2)}, epoch=UPGRADED)
    rig.run(60)
    assert (len(replayed(rig, "d")), missed(rig, "d")) == (2, [3])


def test_the_report_outlasts_the_lone_holder():
    rig = four({"a": settings(3)}, epoch=UPGRADED)
    for name in "abcd":
        rig.run(60)
        rig.events[name].clear()
        rig.start(name)
        rig.connect("abcd")
    rig.run(60)
    assert [missed(rig, name) for name in "abcd"] == [[3]] * 4


def test_a_start_reports_a_lone_holder_that_has_gone():
    rig = four({"a": settings(3)}, epoch=UPGRADED)
    rig.run(4)
    rig.cut("a")
    rig.restart("d")
    rig.connect("bcd")
    rig.run(60)
    assert missed(rig, "d") == [3]


def test_what_was_reported_still_comes_once_a_second_holder_is_back():
    rig = four(dict.fromkeys("ab", settings(3)), epoch=UPGRADED)
    rig.cut("b")
    rig.run(60)
    rig.connect("abcd")
    rig.run(60)
    assert (len(replayed(rig, "d")), missed(rig, "d")) == (3, [3])


@pytest.mark.parametrize(("epoch", "holders"), [(1, ""), (UPGRADED, "bc")])
def test_a_liar_causes_no_report_beside_enough_holders_or_without_an_upgrade(epoch, holders):
    rig = four({"a": [("a", b"forged", False)] * 50, **dict.fromkeys(holders, settings(3))}, epoch=epoch)
    rig.run(60)
    assert not any(missed(rig, name) for name in "bcd")


def test_a_liars_growing_claims_cause_one_report_that_a_frame_can_hold():
    rig = four({}, epoch=UPGRADED)
    rig.run(5)
    rig.say("a", "c", HasImported(MAX_COUNT, MAX_COUNT))
    for total in 1, 2, 3:
        rig.say("a", "d", HasImported(total))
        rig.run(15)
    assert (missed(rig, "c"), missed(rig, "d")[:1]) == ([MAX_COUNT], [1])
    assert len(missed(rig, "d")) <= 2  # c's word makes an honest set of the liar's
    assert rig["b"].health().members["c"] != "liar"


def test_the_count_is_passed_on_by_members_that_got_none_of_the_history():
    rig = three([pruned(60, 60), None, None])
    for name in "abc":
        lose_folder(rig, name, 30)
    assert [missed(rig, name) for name in "abc"] == [[60]] * 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/epoch-one-hides-old-history.md")
def test_old_history_that_too_few_hold_is_delivered_or_reported_under_a_first_certificate():
    rig = four({"a": settings(3)})
    rig.run(60)
    assert replayed(rig, "d") or missed(rig, "d")
