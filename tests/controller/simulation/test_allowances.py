"""What the judge lets off, it lets off only so far."""

from contextlib import nullcontext

import pytest

from testbed.controller.judge import confirmed, safety, totality
from testbed.controller.judge.clocks import has_lost_time
from testbed.controller.judge.faults import Faults
from testbed.controller.judge.record import REPLAYED, Health, Sent, Violation
from testbed.controller.outages import Outages
from testbed.controller.relapses import Relapses
from tests.controller.simulation.story import Story


def two_runs(*, back=3600, heard="", peers_back=0):
    """Among three without liars, a signs, loses its folder, hears those peers and signs again."""
    s = Story()
    s.certify("abc", faults=Faults(((0, 1),)))
    s.sign("a")
    s.restart("a", kept_until=-1, clock_error=-back)
    for peer in heard:
        s.record.programs[peer].clock_errors.append((0, -peers_back))
        s.a.incarnations[-1].heard[peer] = s.tick()
    s.sign("a")
    return s


@pytest.mark.parametrize(
    ("story", "is_lost"),
    [
        ({}, True),
        ({"heard": "b"}, True),
        ({"heard": "bc"}, False),
        ({"heard": "bc", "peers_back": 3600}, True),
        ({"back": 1}, False),
    ],
)
def test_time_is_lost_only_behind_an_earlier_start_and_without_two_right_clocks(story, is_lost):
    s = two_runs(**story)
    assert has_lost_time(s.record, "a", *s.a.sent) == is_lost


def test_a_clock_that_goes_back_later_excuses_nothing():
    s = two_runs(back=0)
    s.a.clock_errors.append((s.tick(), -3600))
    assert not has_lost_time(s.record, "a", *s.a.sent)


@pytest.mark.parametrize(("reunites", "loses"), [(False, False), (False, True), (True, True)])
def test_a_pairs_old_key_is_lost_only_if_the_partner_fails_before_the_pair_is_whole(reunites, loses):
    s = Story()
    s.certify("ab")
    s.certify("ad")
    s.record.programs["d"].name = "b"
    s.b.incarnations[-1].ended_at, s.b.incarnations[-1].left = s.tick(), True
    s.record.reunions += [s.tick()] * reunites
    s.restart("a", kept_until=-1 if loses else None)
    assert s.record.is_lost("b") == (loses and not reunites)


def test_an_image_beside_a_removed_holder_that_runs_on_excuses_no_loss():
    s = Story()
    s.sign("a")
    s.certify("abd")
    s.restart("a", kept_until=0)
    s.certify("abd", closed_before=2)
    s.correct, s.states = "abd", dict.fromkeys("abd", "up")
    assert s.verdict() == "confirmed and lost in a closed epoch"


def test_a_warning_names_only_the_members_that_it_lists():
    s = Story()
    text = "do not close yet: a broadcast waits for: b (removed, until closing), c"
    s.record.healths.append(Health(1, "a", {}, warnings=(text, "overdue: a quorum lacks it")))
    assert [s.record.names_any("a", each) for each in "abc"] == [False, True, True]


@pytest.mark.parametrize(("ready", "promise"), [("b", "prefixes"), ("ab", None)])
def test_a_liar_alone_cannot_make_a_member_refuse_lines_as_removed(ready, promise):
    s = Story()
    s.certify("abd")
    s.record.liars, s.correct, s.states = {"b"}, "ad", dict.fromkeys("ad", "up")
    s.record.readies[2, 0] = dict.fromkeys(ready, s.tick())
    s.c.sent.append(Sent(s.tick(), 0, b"p", False, 0, None, 1, refused=True, refused_as_removed=True))
    for member in "abd":
        s.record.programs[member].ran[-1] = s.tick(), 2
    assert s.verdict() == promise


def test_what_a_liar_has_only_signed_brings_no_closed_batch_and_makes_nothing_old():
    s = Story()
    s.record.liars, s.correct = {"a"}, "bc"
    s.certify("abc")
    s.certify("abc", closed_before=2)
    s.give("bc", batch := s.sign("a", number=1))
    for _ in range(4):
        batch = s.sign("a", batch, voters="")
        del s.record.vouches[batch.hash]
    assert s.record.first_recent_place(batch.lane) == ()
    assert s.verdict() == "closing"


def test_folders_that_are_lost_later_do_not_excuse_giving_up_a_closed_line():
    s = Story()
    s.give("abc", s.sign("a"))
    s.certify("abc")
    s.certify("abc", closed_before=2)
    s.a.sent[0].confirmed_at, s.a.sent[0].failed_at = None, s.tick()
    for member in "bc":
        s.restart(member, kept_until=-1)
    assert s.verdict() == "answered"


@pytest.mark.parametrize(("failed", "is_awaited"), [("", False), ("a", False), ("ab", True)])
def test_a_member_that_has_left_may_be_awaited_only_if_nobody_has_its_will(failed, is_awaited):
    s = Story()
    s.certify("abd")
    s.record.wills["c"] = [(heir, s.tick()) for heir in "ab"]
    s.c.incarnations[-1].ended_at, s.c.incarnations[-1].left = s.tick(), True
    for member in failed:
        s.restart(member, kept_until=-1)
    assert (s.record.looks_cut_off("c"), s.record.is_lost("c")) == (is_awaited, False)


@pytest.mark.parametrize("goes_back", [False, True])
def test_old_files_excuse_a_second_delivery_only_if_the_origin_has_run_them(goes_back):
    s = Story()
    s.certify("abc", faults=Faults(((0, 2),)))
    s.give("abc", batch := s.sign("a"))
    s.restart("a", kept_until=-1, known=1)
    s.restart("c", kept_until=-1)
    s.a.ran += [(s.tick(), 1)] * goes_back
    s.give("c", batch)
    with nullcontext() if goes_back else pytest.raises(Violation, match="confirmed twice"):
        confirmed.confirmed_comes_once(s.record)


@pytest.mark.parametrize("first", "bd")
def test_only_a_new_member_may_be_the_first_to_take_a_thiefs_closed_batch(first):
    s, faults = Story(), Faults(((0, 2),))
    s.certify("abc", faults=faults, closed_before=2)
    s.certify("bcd", faults=faults, closed_before=2)
    s.record.liars = {"a"}
    s.give(first + "c", s.sign("a", number=1))
    with nullcontext() if first == "d" else pytest.raises(Violation, match="closing"):
        safety.closing_is_final(s.record)


def test_confirmed_lines_keep_their_order_through_faults_that_only_the_new_model_allows(monkeypatch):
    (run := Relapses(910002381)).run()
    monkeypatch.setattr(confirmed, "within_the_models", lambda *_: True)
    confirmed.confirmed_in_order(run.world.record)


@pytest.mark.parametrize(
    ("holders", "count", "has_cause"), [("a", 2, True), ("a", 3, False), ("ab", 2, False)]
)
def test_old_history_may_be_missed_only_if_its_holders_could_all_be_liars(holders, count, has_cause):
    s = Story()
    for member in holders:
        s.record.programs[member].converted = 2
    s.miss("c", None, count)
    with nullcontext() if has_cause else pytest.raises(Violation, match="no cause"):
        totality.missed_has_a_cause(s.record)


def test_a_rightful_report_of_old_history_excuses_no_later_one():
    s = Story()
    s.record.programs["a"].converted = 2
    s.miss("c", None, 2)
    s.miss("c", None, 3)
    with pytest.raises(Violation, match="no cause"):
        totality.missed_has_a_cause(s.record)


@pytest.mark.parametrize("seed", [600430968, 620001075])
def test_a_new_member_may_report_old_history_that_too_few_attest(seed):
    assert Relapses(seed).run()["missed"]


@pytest.mark.parametrize("has_rested", [False, True])
def test_an_origin_that_never_gives_its_word_excuses_no_replay_after_a_rest(has_rested):
    s = Story()
    s.restart("b")
    s.record.reunions += [s.tick()] * has_rested
    s.give("b", s.sign("a"), kind=REPLAYED)
    with pytest.raises(Violation, match="replayed") if has_rested else nullcontext():
        safety.replays(s.record)


@pytest.mark.parametrize("short", ["", "b", "d"])
def test_a_removed_keys_closed_line_may_be_dropped_only_by_a_holder_with_a_short_history(short):
    s = Story()
    s.give("abc", s.sign("c"))
    s.certify("abc"), s.certify("abe"), s.certify("abd", closed_before=3)
    for member, program in s.record.programs.items():
        program.has_short_history = member == short
    with nullcontext() if short == "b" else pytest.raises(Violation, match="confirmed and lost"):
        confirmed.confirmed_arrives(s.record, "abd")


@pytest.mark.parametrize("is_agreed", [False, True])
def test_only_an_agreed_share_excuses_the_lack_of_a_confirmed_line(is_agreed):
    s = Story()
    first, *later = s.chain("a", 3)
    s.give("ab", first)
    for batch, sent in () if is_agreed else zip(later, s.a.sent[1:], strict=True):
        del s.record.vouches[batch.hash]
        sent.confirmed_at = None
    s.give("abc" * is_agreed, *later)
    with nullcontext() if is_agreed else pytest.raises(Violation, match="confirmed and lost"):
        confirmed.confirmed_arrives(s.record, "abc")


@pytest.mark.parametrize("run", [lambda: Outages(910000117), lambda: Relapses(600430661)])
def test_a_first_start_that_is_a_quorum_alone_may_doubt_as_it_enters_its_epoch(run):
    assert run().run()["replayed"]


@pytest.mark.parametrize(("is_confirmed", "has_heard"), [(False, False), (True, False), (False, True)])
def test_an_earlier_loss_of_a_runs_claim_excuses_outranking_only_while_it_matters(is_confirmed, has_heard):
    s = Story()
    s.certify("abc", faults=Faults(((0, 1),)))
    s.restart("b", kept_until=-1)
    if has_heard:
        s.record.programs["b"].incarnations[-1].heard["a"] = s.tick()
    s.give("a", s.sign("a"), version="2")
    s.certify("ade", faults=Faults(((0, 1),)))
    s.restart("a", kept_until=-1, clock_error=-3600)
    s.give("a", s.sign("a"), version="1")
    s.a.sent[0].confirmed_at = s.a.sent[0].at if is_confirmed else None
    with pytest.raises(Violation, match="older wins") if is_confirmed or has_heard else nullcontext():
        confirmed.order_across_folders(s.record)


@pytest.mark.parametrize("runs", [False, True])
def test_a_confirmed_line_is_owed_after_too_many_faults_while_a_removed_holder_runs(runs):
    s = Story()
    s.give("abc", s.sign("a"))
    s.certify("def")
    s.record.healths += [Health(s.tick(), member, {}) for member in "def"]
    for member in "ab" if runs else "abc":
        s.record.programs[member].incarnations[-1].ended_at = s.tick()
    with pytest.raises(Violation, match="confirmed and lost") if runs else nullcontext():
        confirmed.confirmed_arrives(s.record, "def")
