"""The judge, on records that are written out and then spoilt in one way each. No machine runs here."""

from math import inf

import pytest

from testbed.streams.judge import judge, judge_at_rest
from testbed.streams.judge.bounds import Idle, judge_folder, judge_idle
from testbed.streams.judge.faults import Faults
from testbed.streams.judge.record import (
    DELIVERY,
    EMPTY,
    EXPIRED,
    IMAGE,
    MISSED,
    NEW,
    REPLAYED,
    SOUND,
    Call,
    Event,
    Folder,
    Health,
    Reading,
    Record,
    Rest,
    Run,
    Session,
    Terms,
    Violation,
)

SHARE = 10_000


class Story:
    """A group in which a has sent two broadcasts, which all have delivered. Time moves with each fact."""

    def __init__(self, names="abcd", liars=1, crashers=0):
        self.record, self.now, self.thresholds = Record(SHARE, is_roomy=False), 0, ((liars, crashers),)
        self.runs, self.versions, self.healths = {}, {}, {}
        self.certify(names)
        self.first, self.second = self.send("a"), self.send("a")

    def tick(self):
        self.now += 1
        return self.now

    def certify(self, labels, **terms):
        number, faults = len(self.record.certificates) + 1, Faults(frozenset(labels), self.thresholds)
        self.record.certificates[number] = Terms(number, self.tick(), faults, **terms)
        for label in labels:
            if label not in self.runs:
                self.start(label, Folder(), NEW)

    def start(self, label, folder, start):
        if label in self.runs:
            self.runs[label].ended = self.tick()
        if start in (EMPTY, IMAGE):
            self.record.forgetting.append((label, self.now))
        self.runs[label] = Run(label, folder, start, self.tick())
        self.record.runs.append(self.runs[label])

    def send(self, label, to=None, *, size=0, version=None, confirmed=True, urgent=False):
        run, number = self.runs[label], len(self.record.calls) + 1
        call = Call(
            run, self.tick(), (b"<p%d>" % number).ljust(size, b"."), urgent, f"id{number}", self.tick()
        )
        call.epoch = self.record.newest.number
        self.record.calls[call.payload], self.versions[call] = call, version or f"x{number:03}"
        run.folder.calls.append(call)
        self.deliver(call, self.runs if to is None else to)
        if confirmed:
            call.confirmed_at, call.holders = self.tick(), frozenset(self.runs)
            for each in self.runs.values():
                each.has_met_a_strong_set = True
        return call

    def deliver(self, call, labels, **fields):
        usual = {"origin": call.name, "id": call.id, "version": self.versions[call], "payload": call.payload}
        for label in labels:
            self.log(label, **{"kind": DELIVERY} | usual | fields)

    def log(self, label, **fields):
        log = self.runs[label].folder.log
        log.append(Event(self.tick(), self.runs[label], **{"position": len(log) + 1} | fields))

    def miss(self, label, call, count=1):
        version = self.versions[call]
        self.log(label, kind=MISSED, origin=call.name, version=version, last=version, count=count)

    def lie(self, label, payload, to):
        self.record.liars.setdefault(label, self.tick())
        self.record.lies[payload] = label, self.tick()
        for receiver in to:
            self.log(
                receiver, kind=DELIVERY, origin=label[0], id="false", version="x00000001", payload=payload
            )

    def read(self, label, events, after=None, reading=None):
        if reading is None:
            self.record.readings.append(reading := Reading())
        run = self.runs[label]
        events = [event._replace(run=run) for event in events]
        reading.sessions.append(Session(run, self.tick(), after, events=events))
        return reading

    def events(self, label):
        return self.runs[label].folder.log

    def have_peace(self):
        self.record.rests.append((self.tick(), tuple(self.runs.values())))
        self.record.peace.append([self.now, inf])

    def judge(self):
        newest = self.record.newest
        runs = [run for run in self.runs.values() if run.ended == inf and run.label not in self.record.liars]
        states = {
            label[0]: "up" if self.runs[label].ended == inf else "unreachable" for label in newest.roster
        }
        faults_left = newest.faults.most - sum(state != "up" for state in states.values())
        usual = Health(newest.number, states, faults_left, closed=newest.number)
        healths = {run.label: usual._replace(**self.healths.get(run.label, {})) for run in runs}
        judge(self.record)
        return judge_at_rest(self.record, Rest(self.tick(), tuple(runs), healths))


PLANTS = []


def breaks(promise, **group):
    def add(plant):
        PLANTS.append(pytest.param(plant, promise, group, id=plant.__name__))
        return plant

    return add


@breaks("same set")
def a_member_lacks_a_confirmed_broadcast(story):
    story.send("a", to="abc")


@breaks("same set")
def an_accepted_broadcast_reaches_nobody(story):
    story.send("a", to="", confirmed=False)


@breaks("same set")
def a_confirmed_broadcast_dies_with_its_origin(story):
    story.send("a", to="a")
    story.runs["a"].ended = story.tick()


@breaks("same set")
def a_lie_reaches_only_some(story):
    story.lie("d", b"<x1>", to="ab")


@breaks("same set")
def force_loses_a_confirmed_broadcast(story):
    story.send("a", to="ab")
    story.certify("abcd", force=True)


@breaks("split")
def members_deliver_rival_batches(story):
    story.lie("d", b"<x1>", to="ab")
    story.lie("d", b"<x2>", to="c")


@breaks("split", names="abcdefg", liars=2)
def an_old_image_splits_a_slot_within_the_model(story):
    story.lie("g", b"<x1>", to="abc")
    story.lie("g", b"<x2>", to="def")
    story.record.second_votes[b"<x2>"] = {"a"}


@breaks("forged")
def nobody_has_signed_it(story):
    story.log("b", kind=DELIVERY, origin="a", id="false", version="x9", payload=b"<x1>")


@breaks("forged")
def it_comes_under_another_name(story):
    story.deliver(story.send("a", to=""), "abcd", origin="b")


@breaks("forged")
def a_retired_key_adds_to_history(story):
    story.record.retired["d"] = story.tick()
    story.lie("d", b"<x1>", to="abc")


@breaks("missed", names="ab")
def a_retired_key_excuses_no_gap_in_a_pair(story):
    story.certify(["a2", "b"], gone=frozenset("a"))
    story.record.retired["a"] = story.tick()
    story.record.liars["a"] = story.tick()
    story.log("a2", kind=MISSED, origin="a", version="x00000001", last="x00000001", count=1)


@breaks("late")
def a_delivery_is_called_late_after_another_origins_gap(story):
    old = story.send("c", to="acd")
    story.send("c", size=SHARE)
    story.miss("b", old)
    story.deliver(story.send("a", to="acd"), "b", late=True)


@breaks("order across folders")
def an_image_overtakes_a_confirmed_broadcast(story):
    image = story.runs["a"].folder.copy()
    earlier = story.send("a", to="abc")
    story.start("a", image, IMAGE)
    story.deliver(earlier, "a", kind=REPLAYED)
    story.send("a")
    story.deliver(earlier, "d", late=True)


@breaks("once")
def a_folder_has_it_twice(story):
    story.deliver(story.first, "b")


@breaks("positions")
def positions_go_back(story):
    story.deliver(story.send("a", to="acd"), "b", position=1)


@breaks("expiry")
def an_expired_command_is_a_delivery(story):
    story.deliver(story.send("a", to="acd"), "b", overdue=True)


@breaks("expiry")
def a_fresh_command_is_expired(story):
    story.deliver(story.send("a", to="acd"), "b", kind=EXPIRED)


@breaks("refused")
def a_refused_broadcast_is_delivered(story):
    story.first.refused_at = story.tick()


@breaks("refused")
def a_broadcast_is_refused_for_no_reason(story):
    story.send("a", to="", confirmed=False).refused_at = story.tick()


@breaks("accepted")
def a_call_gets_no_answer(story):
    story.send("a", to="", confirmed=False).accepted_at = inf
    story.runs["a"].folder.calls.pop()


@breaks("saved")
def too_few_hold_what_is_confirmed(story):
    story.first.holders = frozenset("ab")


@breaks("verdicts")
def a_broadcast_gets_no_verdict(story):
    story.send("a", confirmed=False)


@breaks("verdicts")
def a_broadcast_is_given_up_for_no_reason(story):
    story.send("a", confirmed=False).unconfirmed_at = story.tick()


@breaks("refused")
def a_broadcast_is_refused_though_its_stream_goes_on(story):
    refused = story.send("a", to="", confirmed=False)
    story.send("a", urgent=True)
    refused.refused_at = story.tick()


@breaks("verdicts")
def a_broadcast_is_given_up_because_a_folder_was_once_lost(story):
    story.start("a", Folder(), EMPTY)
    story.send("a", confirmed=False).unconfirmed_at = story.tick()


@breaks("verdicts", names="abcdefg", liars=0, crashers=3)
def a_run_stops_confirming_because_a_folder_was_once_lost(story):
    story.start("a", story.runs["a"].folder.copy(), IMAGE)
    story.send("a")
    story.runs["f"].ended = story.runs["g"].ended = story.tick()
    story.send("a", confirmed=False)
    story.healths["a"] = {"warnings": ("it waits for: f, g",)}


@breaks("verdicts", names="abcdefg", liars=0, crashers=3)
def a_run_stops_confirming_beside_two_dead(story):
    story.runs["f"].ended = story.runs["g"].ended = story.tick()
    story.send("a", confirmed=False)


@breaks("health", names="abcdefg", liars=0, crashers=3)
def a_wait_names_nobody(story):
    story.runs["f"].ended = story.runs["g"].ended = story.tick()
    story.start("a", story.runs["a"].folder, SOUND)
    story.send("a", confirmed=False)


@breaks("versions")
def the_versions_of_one_folder_fall(story):
    story.send("a", version="x000", urgent=True)


@breaks("versions")
def a_new_folder_confirms_below_the_old(story):
    story.start("a", Folder(), EMPTY)
    story.send("a", version="x000")


@breaks("versions")
def an_unconfirmed_broadcast_outranks_a_later_confirmed_one(story):
    story.send("a", version="x900", confirmed=False, urgent=True)
    story.start("a", Folder(), EMPTY)
    story.send("a")


@breaks("order")
def one_folder_is_reversed(story):
    early = story.send("a", to="acd")
    story.send("a")
    story.deliver(early, "b", late=True)


@breaks("order")
def a_renewed_key_overtakes_its_folders_unconfirmed_broadcast(story):
    early = story.send("a", to="acd", confirmed=False)
    story.runs["a"].ended = story.tick()
    story.start("a2", story.runs.pop("a").folder, SOUND)
    story.certify(["a2", *"bcd"], gone=frozenset("a"))
    story.send("a2")
    story.deliver(early, "b", late=True)


@breaks("order across folders")
def an_empty_folder_overtakes_its_past(story):
    early = story.send("a", to="acd")
    story.start("a", Folder(), EMPTY)
    story.send("a").heard = frozenset("cd")
    story.deliver(early, "b", late=True)


@breaks("order across folders")
def an_old_image_overtakes_what_peers_have_told_of(story):
    early = story.send("a", to="acd")
    story.start("a", Folder(), IMAGE)
    story.deliver(story.send("a", to="acd"), "b", reach=frozenset("cd"))
    story.deliver(early, "b", late=True)


@breaks("late")
def an_overtaken_broadcast_is_not_marked(story):
    early = story.send("a", to="acd", confirmed=False)
    story.start("a", Folder(), EMPTY)
    story.send("a")
    story.deliver(early, "b")


@breaks("missed")
def less_than_a_share_has_followed(story):
    story.miss("b", story.send("a", to="acd"))


@breaks("missed")
def the_share_was_in_the_other_lane(story):
    lost = story.send("a", to="acd")
    story.send("a", size=SHARE, urgent=True)
    story.miss("b", lost)


@breaks("missed")
def it_is_missed_with_no_fault(story):
    story.have_peace()
    lost = story.send("a", to="acd")
    story.send("a", size=SHARE)
    story.miss("b", lost)


@breaks("missed", names="abc", liars=0, crashers=1)
def it_is_missed_though_every_quorum_has_it(story):
    story.record.is_roomy = True
    lost = story.send("a", to="ac")
    story.send("a", size=SHARE)
    story.miss("b", lost)


@breaks("missed")
def the_count_is_too_high(story):
    lost = story.send("a", to="acd")
    story.send("a", size=SHARE)
    story.miss("b", lost, count=2)


@breaks("missed")
def another_member_had_a_slow_link(story):
    story.record.slow.append(["c", story.now, inf])
    it_is_missed_with_no_fault(story)


@breaks("missed")
def its_origin_has_lied_since(story):
    less_than_a_share_has_followed(story)
    story.lie("a", b"<x1>", to="bcd")


@breaks("same set")
def an_open_range_hides_what_no_share_has_followed(story):
    lost = story.send("a", to="acd")
    story.send("a", to="acd", size=SHARE)
    story.log("b", kind=MISSED, origin="a", version=story.versions[lost], last="x" + "f" * 16, count=1)


@breaks("replayed")
def a_restore_repeats_a_delivery(story):
    reading = story.read("b", story.events("b"))
    story.start("b", Folder(), IMAGE)
    story.deliver(story.first, "b")
    story.read("b", story.events("b"), reading=reading)


@breaks("replayed")
def a_restore_repeats_a_lie_that_all_others_had(story):
    story.lie("d", b"<x1>", to="abc")
    reading = story.read("b", story.events("b"))
    story.start("b", Folder(), IMAGE)
    story.lie("d", b"<x1>", to="b")
    story.read("b", story.events("b"), reading=reading)


@breaks("replayed")
def a_new_broadcast_is_replayed(story):
    story.have_peace()
    story.deliver(story.send("a", to="acd"), "b", kind=REPLAYED)


@breaks("readers")
def a_position_skips_an_event(story):
    story.send("a")
    reading = story.read("b", story.events("b")[:1])
    story.read("b", story.events("b")[2:], after=1, reading=reading)


@breaks("readers")
def a_reader_never_gets_an_event(story):
    story.read("b", story.events("b")[1:])


@breaks("positions")
def an_old_image_takes_a_later_position(story):
    reading = story.read("b", story.events("b"))
    story.start("b", Folder(story.events("b")[:1]), IMAGE)
    story.read("b", [], after=2, reading=reading)


@breaks("health")
def a_dead_member_is_up(story):
    story.runs["d"].ended = story.tick()
    story.healths["a"] = {"states": dict.fromkeys("abcd", "up")}


@breaks("health")
def a_correct_member_is_called_a_liar(story):
    story.healths["a"] = {"states": dict.fromkeys("abc", "up") | {"d": "liar"}, "faults_left": 0}


@breaks("health")
def a_member_recovers_for_ever(story):
    story.healths["a"] = {"states": dict.fromkeys("bcd", "up") | {"a": "recovering"}, "faults_left": 0}


@breaks("health")
def a_sound_folder_recovers_until_an_absent_peer_answers(story):
    story.runs["d"].ended = story.tick()
    states = {"a": "recovering", "b": "up", "c": "up", "d": "unreachable"}
    story.healths["a"] = {"states": states, "faults_left": -1, "warnings": ("it waits for: d",)}


@breaks("health")
def a_fault_is_not_counted(story):
    story.runs["d"].ended = story.tick()
    story.healths["a"] = {"faults_left": 1}


@breaks("change")
def a_member_stays_in_the_old_epoch(story):
    story.certify("abcd")
    story.healths["b"] = {"epoch": 1}


@breaks("closing")
def an_epoch_stays_open(story):
    story.certify("abcd")
    story.healths = {label: {"closed": 1} for label in "abcd"}


@breaks("exits")
def a_removed_member_runs_on(story):
    story.certify("abce")
    for call in story.first, story.second:
        story.deliver(call, "e")


@pytest.mark.parametrize(("plant", "promise", "group"), PLANTS)
def test_the_judge_finds_what_is_planted(plant, promise, group):
    story = Story(**group)
    assert story.judge() == []
    plant(story)
    with pytest.raises(Violation) as raised:
        story.judge()
    assert raised.value.promise == promise, raised.value


def test_a_member_that_was_away_may_miss_what_a_share_has_followed():
    story = Story()
    lost = story.send("a", to="acd")
    story.send("a", size=SHARE)
    story.miss("b", lost)
    assert story.judge() == []


def test_a_restart_beside_two_of_seven_dead_may_wait_for_attest():
    story = Story("abcdefg", liars=0, crashers=3)
    story.runs["f"].ended = story.runs["g"].ended = story.tick()
    story.start("a", story.runs["a"].folder, SOUND)
    story.send("a", confirmed=False)
    story.healths["a"] = {"warnings": ("it waits for: f, g",)}
    assert story.judge() == [story.runs["a"]]


@pytest.mark.parametrize("idle", [Idle(5, 0, 0), Idle(0, 1, 0), Idle(0, 0, 100_000)])
def test_an_idle_member_is_quiet_and_small(idle):
    record = Story().record
    judge_idle(record, "b", Idle(1 / 3, 0, 50_000))
    with pytest.raises(Violation, match="while idle"):
        judge_idle(record, "b", idle)


def test_rows_and_history_are_bounded():
    story = Story()
    kept = {call.id.encode(): call.payload for call in [story.send("a", size=SHARE // 2) for _ in range(9)]}
    judge_folder(story.record, "b", dict(list(kept.items())[-3:]), 1, story.now)
    for rows in kept, {b"%d" % number: b"" for number in range(1000)}:
        with pytest.raises(Violation, match="bounds"):
            judge_folder(story.record, "b", rows, 1, story.now)


def test_an_earlier_share_excuses_no_unconfirmed():
    story = Story()
    story.send("a", size=SHARE)
    story.send("a", to="", confirmed=False).unconfirmed_at = story.tick()
    with pytest.raises(Violation, match="unconfirmed for no reason"):
        judge(story.record)


def test_a_range_that_nobody_has_delivered_needs_a_share_too():
    story = Story()
    story.miss("b", story.send("a", to="", confirmed=False))
    with pytest.raises(Violation, match="less than a share"):
        judge(story.record)


def test_a_slow_link_excuses_nothing_while_no_history_is_full():
    story = Story()
    story.have_peace()
    story.record.slow.append(["b", story.now, inf])
    lost = story.send("a", to="acd")
    story.send("a", size=SHARE)
    story.miss("b", lost)
    judge(story.record)
    story.record.is_roomy = True
    with pytest.raises(Violation, match="with no fault"):
        judge(story.record)


def test_nothing_is_missed_that_an_honest_set_in_reach_has():
    story = Story()
    story.record.is_roomy = True
    lost = story.send("a", to="acd")
    story.send("a", size=SHARE)
    version = story.versions[lost]
    story.log("b", kind=MISSED, origin="a", version=version, last=version, count=1, reach=frozenset("ac"))
    with pytest.raises(Violation, match="in its reach"):
        judge(story.record)
