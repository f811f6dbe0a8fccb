"""The judge passes a good record, and names the promise that each bad one breaks."""

from contextlib import nullcontext
from itertools import product

import pytest

from testbed.controller.judge.confirmed import order_across_folders, order_on_one_folder
from testbed.controller.judge.faults import Faults
from testbed.controller.judge.record import EXPIRED, REPLAYED, Health, Line, Reading, Sent, Violation, Vote
from testbed.controller.judge.totality import counts_are_true
from tests.controller.simulation.story import Story

STORIES = []


def ends_in(promise):
    def register(story):
        STORIES.append(pytest.param(story, promise, id=story.__name__))
        return story

    return register


@ends_in(None)
def all_get_all(s):
    s.give("abc", *s.chain("a", 3), s.sign("b"))


@ends_in("forgery")
def a_batch_that_nobody_signed(s):
    s.give("abc", s.sign("a"), line=Line(b"other", 0))


@ends_in("forgery")
def another_payload(s):
    s.give("abc", s.sign("a"), payload=b"open the breaker")


@ends_in("forgery")
def another_origin(s):
    s.give("abc", s.sign("a"), origin="b")


@ends_in("signed again")
def one_line_in_two_batches(s):
    first, second = s.chain("a", 2)
    s.a.sent.pop()
    s.give("abc", first, second, payload=b"p0")


@ends_in("one id")
def two_versions(s):
    s.give("ab", batch := s.sign("a"))
    s.give("c", batch, version="v1-9")


@ends_in("one id")
def one_version_for_two_lines(s):
    s.give("abc", s.sign("a"), s.sign("b"), version="v1-9")


@ends_in("once")
def twice_in_one_incarnation(s):
    s.give("abcc", s.sign("a"))


@ends_in("once")
def replayed_in_spite_of_a_position(s):
    s.give("abc", batch := s.sign("a"))
    s.restart("c", after=1)
    s.give("c", batch, kind=REPLAYED)


@ends_in("once")
def a_second_delivery_after_a_lost_folder(s):
    s.give("abc", batch := s.sign("a"))
    s.restart("c", kept_until=-1)
    s.give("c", batch)


@ends_in(None)
def replayed_after_a_lost_folder(s):
    s.give("abc", batch := s.sign("a"))
    s.restart("c", kept_until=-1)
    s.give("c", batch, kind=REPLAYED)


def a_liars_line_again(s, **incarnation):
    s.record.liars, s.correct = {"a"}, "bc"
    s.give("bc", batch := s.sign("a"))
    s.restart("c", kept_until=-1, **incarnation)
    s.give("c", batch)


@ends_in(None)
def a_liars_line_again_after_a_lost_folder(s):
    a_liars_line_again(s)


@ends_in("once")
def a_liars_line_again_though_a_peer_has_shown_it(s):
    a_liars_line_again(s, shown={("a", False): (1, 0, 0)})


@ends_in("confirmed twice")
def a_line_again_after_its_origin_has_lost_its_folder_too(s):
    s.give("abc", batch := s.sign("a"))
    s.restart("a", kept_until=-1)
    s.restart("c", kept_until=-1)
    s.give("c", batch)


@ends_in(None)
def an_unconfirmed_line_again_after_its_origin_has_lost_its_folder_too(s):
    a_line_again_after_its_origin_has_lost_its_folder_too(s)
    s.a.sent[0].confirmed_at = None


@ends_in("once")
def a_liars_line_again_after_a_restart(s):
    s.record.liars, s.correct = {"a"}, "bc"
    s.give("bc", batch := s.sign("a"))
    s.restart("c")
    s.give("c", batch)


@ends_in("order")
def a_silent_gap(s):
    batches = s.chain("a", 4)
    s.give("ab", *batches)
    s.give("c", *batches[2:])


@ends_in("order")
def a_skipped_line_comes_later(s):
    batches = s.chain("a", 3)
    s.give("ab", *batches)
    s.miss("c", "a", 1)
    s.give("c", *batches[1:])
    s.restart("c", after=3)
    s.give("c", batches[0])


@ends_in("accepted")
def an_origin_forks_on_its_own_folder(s):
    s.give("abc", s.sign("a"), s.sign("a"))


@ends_in("order")
def a_restored_origin_passes_its_own_line_by(s):
    lost = s.chain("a", 2)
    s.restart("a", kept_until=-1)
    first, second = s.sign("a", voters="a"), s.sign("a", lost[-1])
    s.give("bc", *lost, second, first)


@ends_in("versions")
def a_version_falls(s):
    first, second = s.chain("a", 2)
    s.give("abc", first)
    s.give("abc", second, version="v1-0")


@ends_in("versions")
def an_old_key_outranks_a_new_one(s):
    s.give("abc", s.sign("a"), version="v9")
    s.certify("bcd")
    s.record.programs["d"].name = "a"
    s.give("bc", s.sign("d"), origin="a")


@ends_in("time")
def not_the_origins_clock(s):
    s.give("abc", s.sign("a"), time=5000)


@ends_in("expiry")
def a_stale_command_looks_fresh(s):
    s.give("abc", s.sign("a", expires=50), expires=50)


@ends_in("expiry")
def a_fresh_command_expires(s):
    s.give("abc", s.sign("a", expires=5000), expires=5000, kind=EXPIRED)


@ends_in(None)
def expired_counts_as_delivered(s):
    s.give("ab", batch := s.sign("a", expires=50), expires=50, clock=40)
    s.give("c", batch, expires=50, kind=EXPIRED)


@ends_in("prefixes")
def a_forbidden_prefix(s):
    s.certify("abc", prefixes={"a": (b"x",)})
    s.give("abc", s.sign("a"))


@ends_in("prefixes")
def an_allowed_line_is_refused(s):
    s.a.sent.append(Sent(1, 0, b"p", False, 0, None, 1, refused=True))


@ends_in("positions")
def a_position_falls(s):
    s.give("abc", *s.chain("a", 2), position=1)


@ends_in("positions")
def a_folder_refuses_its_own_position(s):
    s.give("abc", s.sign("a"))
    s.restart("c", refused=True)


@ends_in("replayed")
def a_needless_replay(s):
    s.give("abc", s.sign("a"), kind=REPLAYED)


@ends_in("replayed")
def a_replay_of_what_followed_its_origins_word(s):
    s.restart("c")
    s.c.incarnations[-1].met["a", False] = s.tick()
    s.give("ab", batch := s.sign("a"))
    s.give("c", batch, kind=REPLAYED)


@ends_in("replayed")
def a_removed_key_commands(s):
    batch = s.sign("a")
    s.certify("bcd")
    s.give("b", batch)


@ends_in("replayed")
def an_old_command_is_new_to_a_new_member(s):
    s.give("abc", batch := s.sign("a"))
    s.certify("abd")
    s.give("d", batch)


@ends_in("closing")
def a_closed_epoch_grows(s):
    s.certify("abc")
    s.certify("abc", closed_before=2)
    s.give("abc", s.sign("a", number=1))


@ends_in("totality")
def an_accepted_line_reaches_nobody(s):
    s.sign("a")
    s.a.sent[0].confirmed_at = None


@ends_in("totality")
def a_liar_splits_the_set(s):
    s.record.liars, s.correct = {"a"}, "bc"
    s.give("b", s.sign("a"))


def a_crasher_delivers_alone(s):
    s.correct, s.states["a"] = "bc", "unreachable"
    s.give("a", s.sign("a"))
    s.a.sent[0].confirmed_at = None


@ends_in("totality")
def only_a_crasher_delivers_under_a_uniform_model(s):
    a_crasher_delivers_alone(s)


@ends_in(None)
def only_a_crasher_delivers_under_another(s):
    s.certify("abc", uniform=False)
    a_crasher_delivers_alone(s)


@ends_in("totality")
def a_confirmed_line_dies_with_its_origin(s):
    s.correct, s.states["a"] = "bc", "unreachable"
    s.sign("a")


@ends_in(None)
def an_unconfirmed_line_dies_with_its_folder(s):
    s.sign("a")
    s.a.sent[0].confirmed_at = None
    s.restart("a", kept_until=-1)


def c_skips(s, lines, told):
    batches = s.chain("a", 4)
    s.give("ab", *batches)
    s.miss("c", "a", told)
    s.give("c", *batches[lines:])


@ends_in(None)
def a_skip_of_what_is_old(s):
    c_skips(s, 2, 2)


@ends_in("needless miss")
def a_skip_inside_the_window(s):
    c_skips(s, 3, 3)


@ends_in("missed count")
def a_count_that_is_short(s):
    c_skips(s, 2, 1)


@ends_in("uncounted")
def a_count_of_confirmed_lines_that_is_short_after_a_fork(s):
    s.sign("a")
    s.a.sent[0].confirmed_at = None
    s.restart("a", kept_until=-1)
    s.record.votes.clear()
    c_skips(s, 2, 1)


@ends_in("missed count")
def a_count_that_is_over(s):
    c_skips(s, 2, 3)


@ends_in("missed count")
def missed_without_a_gap(s):
    c_skips(s, 0, 0)


def c_is_told_of_a_closed_line_that_it_has(s):
    s.give("abc", s.sign("a"))
    s.certify("abcd")
    s.certify("abcd", closed_before=2)
    s.record.liars, s.correct = {"d"}, "ac"
    s.states = dict.fromkeys("ac", "up")
    s.miss("c", "a", 1)


@ends_in("missed count")
def missed_in_a_closed_epoch_without_a_gap(s):
    c_is_told_of_a_closed_line_that_it_has(s)


@ends_in(None)
def too_many_liars_name_a_batch_whose_hash_is_dropped(s):
    c_is_told_of_a_closed_line_that_it_has(s)
    s.record.liars.add("b")


@ends_in("missed count")
def too_many_liars_excuse_no_more_than_the_closed_lines(s):
    c_is_told_of_a_closed_line_that_it_has(s)
    s.record.liars.add("b")
    s.miss("c", "a", 2)


@ends_in("needless miss")
def missed_before_anything_is_old(s):
    s.give("abc", s.sign("a"))
    s.miss("c", "a", 1)


def a_liar_floods(s, forks):
    s.record.liars, s.correct = {"a"}, "bc"
    batches = [s.sign("a", voters="a") for _ in range(forks)]
    s.certify("abc")
    s.give("b", *batches)
    s.miss("c", "a", 1)


@ends_in(None)
def a_flooded_lane_is_given_up(s):
    a_liar_floods(s, 8)


@ends_in("needless miss")
def a_lane_is_given_up_too_early(s):
    a_liar_floods(s, 7)


@ends_in("needless miss")
def one_dead_head_of_a_correct_origin_is_no_flood(s):
    s.sign("a")
    s.restart("a", kept_until=-1)
    batches = [s.sign("a", voters="a")]
    for _ in range(12):
        batches.append(s.sign("a", batches[-1]))
    s.a.sent[0].confirmed_at = None
    s.give("ab", *batches)
    s.miss("c", "a", 13)


@ends_in("answered")
def a_line_is_never_confirmed(s):
    s.give("abc", s.sign("a"))
    s.a.sent[0].confirmed_at = None


@ends_in("answered")
def a_lost_folder_signs_at_an_old_place(s):
    s.give("bc", *(lost := s.chain("a", 4)))
    s.restart("a", kept_until=-1)
    s.sign("a", voters="a")
    s.a.sent[-1].confirmed_at = None
    for member in "abc":
        s.miss(member, "a", 3)
    s.give("a", *lost[2:])


@ends_in(None)
def a_lost_folder_signs_at_an_old_place_and_tells_its_writer(s):
    a_lost_folder_signs_at_an_old_place(s)
    s.a.sent[-1].failed_at = s.tick()


@ends_in("answered")
def a_sound_folder_gives_a_line_up(s):
    a_line_is_never_confirmed(s)
    s.a.sent[-1].failed_at = s.tick()


@ends_in("confirmed and lost")
def a_line_is_confirmed_at_an_old_place(s):
    a_lost_folder_signs_at_an_old_place(s)
    s.a.sent[-1].confirmed_at = s.tick()


@ends_in("confirmed and lost")
def a_removed_member_leaves_with_a_confirmed_line(s):
    s.sign("a")
    s.certify("bcd")
    s.correct, s.states = "bcd", dict.fromkeys("bcd", "up")


@ends_in(None)
def more_of_the_earlier_group_die_than_it_could_bear(s):
    s.sign("a")
    s.certify("cde")
    s.correct, s.states = "cde", dict.fromkeys("cde", "up")
    s.a.incarnations[-1].ended_at = s.b.incarnations[-1].ended_at = s.tick()


@ends_in("confirmed and skipped")
def a_skip_though_every_history_has_room(s):
    c_skips(s, 2, 2)
    s.record.is_cramped = False


def an_older_line_wins(s, **restart):
    first = s.sign("a")
    s.give("abc", first)
    s.restart("a", **restart)
    s.give("abc", s.sign("a", voters="a"), version="v1-0")
    s.a.incarnations[-1].clock_error = -3600


@ends_in("older wins across a lost folder")
def a_confirmed_line_ranks_below_a_lost_folders(s):
    an_older_line_wins(s, kept_until=0)


def test_an_unconfirmed_line_may_rank_lower_only_on_an_old_image_with_the_clock_set_back():
    for empty, went_back in product((False, True), repeat=2):
        an_older_line_wins(s := Story(), kept_until=0, empty=empty)
        s.a.sent[-1].confirmed_at, s.a.incarnations[-1].clock_error = None, -3600 * went_back
        with nullcontext() if went_back and not empty else pytest.raises(Violation):
            order_across_folders(s.record)


def test_not_even_that_once_a_holder_has_spoken():
    an_older_line_wins(s := Story(), kept_until=0)
    s.a.sent[-1].confirmed_at, start = None, s.a.incarnations[-1]
    start.heard["b"] = start.at
    with pytest.raises(Violation):
        order_across_folders(s.record)


@ends_in("older wins across a lost folder")
def a_removal_is_no_fault(s):
    an_older_line_wins(s, kept_until=0)
    s.certify("abd", at=s.a.incarnations[-1].at)
    s.c.events.clear()


@ends_in("confirmed and reversed")
def a_lost_folders_confirmed_line_comes_last(s):
    first = s.sign("a")
    s.restart("a", kept_until=-1)
    s.give("c", s.sign("a", voters="a"), first)


@ends_in("removal")
def a_removed_member_runs_on(s):
    s.certify("abd")
    s.correct, s.states = "abd", dict.fromkeys("abd", "up")


@ends_in("prefixes")
def a_line_is_refused_for_a_removal_that_comes_later(s):
    s.c.sent.append(Sent(s.tick(), 0, b"p", False, 0, None, 1, refused=True, refused_as_removed=True))
    a_removed_member_runs_on(s)


@ends_in("answered")
def a_new_member_accepts_nothing_while_a_peer_is_dead(s):
    s.correct, s.states["c"] = "ab", "unreachable"
    s.a.incarnations[0].first_start, s.a.incarnations[0].empty = False, True
    s.a.sent.append(Sent(s.tick(), 0, b"p", False, 0, None, 1))


@ends_in("answered")
def a_lost_folder_gives_up_a_line_that_nothing_rivals(s):
    s.restart("a", kept_until=-1)
    a_sound_folder_gives_a_line_up(s)


@ends_in("readers")
def a_further_reader_lacks_a_line(s):
    s.c.further.append(Reading(0, 0, []))
    s.give("abc", s.sign("a"))


@ends_in("readers")
def a_further_reader_takes_an_old_line_for_news(s):
    s.give("abc", s.sign("a"))
    s.c.further.append(Reading(0, 1, [*s.c.events]))


@ends_in("old history")
def an_upgrade_loses_what_all_had(s):
    s.a.converted = s.b.converted = s.c.converted = 1


@pytest.mark.parametrize(("past", "place"), [("", (1, 0, 0)), ("a", None)])
def test_a_lane_may_wait_for_a_dead_holder_only_while_its_origin_cannot_tell(past, place):
    s = Story()
    s.give("b" + past, *s.chain("a", 4))
    s.b.incarnations[-1].ended_at = s.tick()
    s.record.healths.append(Health(s.tick(), "c", {}, warnings=("it waits for: b",)))
    assert s.record.awaited_place("c", ("a", False), "ac") == place


def test_no_line_may_rank_lower_on_one_folder():
    an_older_line_wins(s := Story())
    with pytest.raises(Violation, match="across a restart"):
        order_on_one_folder(s.record)


@ends_in("unnamed wait")
def a_restarted_member_waits_in_silence(s):
    s.correct, s.states["c"] = "ab", "unreachable"
    s.restart("a", after=0)
    s.give("ab", s.sign("a"))
    s.a.sent[0].confirmed_at = None


@ends_in("answered")
def a_line_grows_old_unconfirmed_long_after_a_lost_folder(s):
    s.restart("a", kept_until=-1)
    s.give("bc", *(batches := s.chain("a", 4)))
    s.a.sent[0].confirmed_at = None
    s.miss("a", "a", 2)
    s.give("a", *batches[2:])


@ends_in("confirmed")
def a_line_is_confirmed_by_a_quorum_of_an_epoch_that_its_origin_never_ran(s):
    s.give("abc", batch := s.sign("a"))
    s.certify("abc", faults=Faults(((0, 2),)))
    del s.a.entered[2, 0], s.a.ran[-1]
    s.certify("abc")
    s.record.vouches[batch.hash], s.a.sent[0].confirmed_at = {}, s.tick()


@ends_in("confirmed")
def a_line_is_confirmed_alone(s):
    s.give("abc", batch := s.sign("a"))
    s.record.vouches[batch.hash] = {}


@ends_in("decided")
def a_delivery_that_no_votes_allow(s):
    s.give("abc", s.sign("a", voters=""))


@ends_in("decided")
def both_sides_of_a_fork_within_the_epoch(s):
    s.record.liars, s.correct = {"a"}, "bc"
    s.give("b", s.sign("a", voters="a"))
    s.give("c", s.sign("a", voters="a"))


@ends_in(None)
def both_sides_of_a_fork_after_a_change(s):
    s.record.liars, s.correct = {"a"}, "bc"
    batches = s.sign("a", voters="a"), s.sign("a", voters="a")
    s.certify("abc")
    s.give("bc", *batches)


@ends_in("votes")
def a_member_breaks_its_lock(s):
    s.record.liars, s.correct = {"a"}, "bc"
    s.sign("a")
    s.sign("a")


@ends_in("votes")
def a_vote_that_no_rule_allows(s):
    s.give("abc", batch := s.sign("a"))
    s.record.votes.insert(0, Vote(0, "b", "c", batch.hash, 0))


@ends_in("health")
def a_correct_member_is_called_a_liar(s):
    s.record.healths.append(Health(1, "a", {"b": "liar"}))


@ends_in("health")
def up_without_the_lines(s):
    s.give("abc", batch := s.sign("a"))
    del s.record.vouches[batch.hash]["c"]
    s.tick(20)


@ends_in("health")
def behind_for_ever(s):
    s.states["c"] = "behind"


@ends_in("health")
def a_stopped_member_is_up(s):
    s.correct = "ab"


@pytest.mark.parametrize(("tell", "promise"), STORIES)
def test_the_judge(tell, promise):
    story = Story()
    tell(story)
    assert story.verdict() == promise


def test_without_liars_a_count_must_include_a_lost_branch():
    s = Story()
    first = s.sign("a")
    s.restart("a", kept_until=-1)
    s.certify("abc", faults=Faults(((0, 1),)))
    s.give("ab", first, *(batches := s.chain("a", 4)))
    s.miss("c", "a", 2)
    s.give("c", *batches[2:])
    with pytest.raises(Violation, match="c lacks 3 lines of a"):
        counts_are_true(s.record, "abc", forks_too=True)
    s.miss("c", "a", 1)
    counts_are_true(s.record, "abc", forks_too=True)
