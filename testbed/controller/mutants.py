"""The machine with one fix taken out, to show that the simulator would notice.

Each mutant gets pytest's `monkeypatch`. It names the promise that must then break, and where to look.
"""

import statistics
import struct
from collections.abc import Callable
from dataclasses import replace
from typing import NamedTuple

from msgspec import structs

from rbfoundry.controller.config import Limits
from rbfoundry.controller.events import Missed
from rbfoundry.controller.machine import epochs, log, outbox, receipts, signatures, streams, summaries, wire
from rbfoundry.controller.machine.bookmark import Bookmark
from rbfoundry.controller.machine.by_time import ByTime
from rbfoundry.controller.machine.catchup import CatchUp
from rbfoundry.controller.machine.doubt import Doubt
from rbfoundry.controller.machine.epochs import Epoch, Epochs
from rbfoundry.controller.machine.handover import Handover
from rbfoundry.controller.machine.health import Watch
from rbfoundry.controller.machine.log import Kind, Log
from rbfoundry.controller.machine.lone_word import LoneWord
from rbfoundry.controller.machine.member import Machine
from rbfoundry.controller.machine.order import Order
from rbfoundry.controller.machine.origin import Origin
from rbfoundry.controller.machine.payloads import Payloads
from rbfoundry.controller.machine.recovery import Recovery
from rbfoundry.controller.machine.reporter import Reporter
from rbfoundry.controller.machine.sealing import Sealing
from rbfoundry.controller.machine.skipping import Skipping
from rbfoundry.controller.machine.store import ENTRY, VALUE
from rbfoundry.controller.machine.voting import Voting
from testbed.controller import shares
from testbed.controller.changes import ChangingRun
from testbed.controller.disk import Disk
from testbed.controller.groups import COMMITTEE_OF_5, Family
from testbed.controller.judge import Violation
from testbed.controller.scenario import Run
from testbed.controller.schemes import SchemingRun
from testbed.controller.themes import BRISK, Theme
from testbed.known import source

BRACHA = Family(("byzantine:1",), ((source("bracha"), 4), (source("bracha"), 4), (source("bracha"), 5)), 1)
COMMITTEE = Family(("byzantine:1",), ((COMMITTEE_OF_5, 5),), 1)
UNIFORM_BRACHA = Family(("byzantine:1,uniform",), ((source("bracha"), 4),), 1)
UNIFORM = Family(("crash:1,uniform",), ((source("majority-ack"), 3),), 1)
CRASH = Family(("crash:1",), ((source("ring"), 4), (source("eager"), 4)), 1)
FRAIL = Family(("crash:2",), ((source("ring"), 4),), 1)
SMALL = Family(("crash:1",), ((source("eager"), 3),), 1)
ROOMY = Limits(slots=32, vote_bytes=16_000, payload_bytes=16_000, overlap_seconds=4, timing=BRISK)
SHORT = replace(ROOMY, history_bytes=12_000)
TIGHT = replace(ROOMY, slots=4, vote_bytes=3000)


class Mutant(NamedTuple):
    plant: Callable
    promise: str
    family: Family
    limits: Limits
    play: Callable  # takes a Run
    theme: Theme
    kind: type

    def run(self, seed):
        try:
            self.play(self.kind(seed, self.family, self.limits, theme=self.theme))
        except (struct.error, OverflowError, wire.Malformed) as error:
            raise Violation("no crash", str(error)) from error


MUTANTS = {}


def breaks(promise, family=BRACHA, limits=ROOMY, play=Run.play, kind=Run, **theme):
    def register(plant):
        MUTANTS[plant.__name__] = Mutant(
            plant, promise, family, limits, play, Theme(**{"spare": 0, "unsigned": 0} | theme), kind
        )

    return register


def _after_a_calm_start(trial, *arguments):
    return lambda run: (run.converge(), trial(run, *arguments))


def _with_one_roomier_member(run):
    node = run.judge.correct[0]
    node.stop()
    node.limits = Limits(timing=BRISK)
    run.start(node)
    run.play()


def _through(*steps):
    return lambda run: run.follow(steps)


def _by_plan(*steps):
    return lambda run: (run.take(*steps), run.finish())


def _wrap(patch, owner, name):
    """The decorated function replaces the method, and gets the original as its first argument."""
    original = getattr(owner, name)
    return lambda wrapper: patch.setattr(
        owner, name, lambda *given, **named: wrapper(original, *given, **named)
    )


# The nine faults of release 0.3.0.


@breaks("accepted everywhere", limits=TIGHT)
def lost_alarm(patch):
    """What did not fit between two correct members is gone."""
    patch.setattr(Voting, "on_again", lambda *_: None)


@breaks("same sets", COMMITTEE, play=_with_one_roomier_member, tricks=("leave_a_hole", "broadcast"))
def split_sets(patch):
    """A flow with too many decided values that wait gets no more, even in a stream that could deliver."""

    @_wrap(patch, Order, "decide")
    def _(original, order, stream, *place):
        siblings = [each for each in order._streams if each.flow == stream.flow]
        waiting = sum(bool(instance.decided) for each in siblings for instance in each.instances.values())
        if waiting < order._payloads._limits.slots // 4 or stream.own:
            original(order, stream, *place)


@breaks("one id, one payload", tricks=("fork_order", "broadcast"))
def forked_id(patch):
    patch.setattr(wire.Value, "id", lambda value, flow: value.tag + wire.digest(flow))


@breaks("same settings")
def forked_setting(patch):
    """Of an origin's two settings, the one that arrives last wins."""

    @_wrap(patch, Log, "_event")
    def _(original, log, position, entry):
        event = original(log, position, entry)
        return (
            event
            if isinstance(event, Missed)
            else structs.replace(event, version=f"{event.origin}{position:09}")
        )


@breaks("same sets", steps=("lie", "begin_epoch", "roll", "ambush"), tricks=("tip", "fall_silent"))
def epoch_split(patch):
    """A member leaves the old epoch as soon as it has the new one, and carries nothing over."""

    @_wrap(patch, Machine, "reconfigure")
    def _(original, machine, config):
        original(machine, config)
        machine.epochs.seal(config.group.epoch)
        machine._on_epochs_changed(0)

    patch.setattr(Handover, "_carry", lambda *_: None)


@breaks("a share of the history", limits=replace(ROOMY, history_bytes=40_000))
def evicted_history(patch):
    """The oldest values go, whoever has filled the history."""

    def prune(log):
        while log.too_large:
            rows = [row for stream in log._streams for row in log._oldest(stream, stream.base, 1)]
            row = min(rows, key=lambda row: streams.VALUE_ROW.unpack_from(row.data)[0])
            log._remove(row.stream, row.slot, row.data)
        return []

    patch.setattr(Log, "prune", prune)


@breaks("no throttling", play=_after_a_calm_start(shares.race))
def stall(patch):
    """All peers draw on one quota for an origin, so a liar can spend the others'."""
    patch.setattr(Voting, "_near", lambda voting, stream: stream.base + 1)

    @_wrap(patch, Machine, "connect")
    def _(original, machine, name, epoch):
        machine.peers[name].introduced = machine.peers[min(machine.peers)].introduced
        return original(machine, name, epoch)


@breaks(
    "a share of memory and disk",
    shares.BESIEGED,
    shares.SIEGE_LIMITS,
    _after_a_calm_start(shares.siege, "open_streams", 600_000),
)
def many_streams(patch):
    patch.setattr(streams, "GENERATIONS", 1 << 64)


@breaks("same sets", UNIFORM, steps=("ambush",))
def restarts_add_up(patch):
    """A vote leaves before it is on disk, so a restart forgets it."""

    @_wrap(patch, streams.Stream, "attach")
    def _(original, stream, epoch):
        original(stream, epoch)
        stream.saves_votes = False


@breaks("no throttling", play=_after_a_calm_start(shares.slow_uplinks))
def slow_link(patch):
    """A file is handed to the link whole."""
    patch.setattr(outbox, "_SHARED_WINDOW", 1 << 30)


# The kinds of fault of release 0.4.0.


@breaks("no forgery", FRAIL, play=_through("oversleep"), kind=ChangingRun)
def void_keys_forge(patch):
    """A member that has slept through a change believes what its old epoch's keys and thresholds allow."""
    patch.setattr(signatures, "is_signed", lambda *_: True)


@breaks("old keys are void", FRAIL, play=_through("oversleep"), kind=ChangingRun)
def removed_member_is_fresh(patch):
    patch.setattr(Epochs, "is_stale", lambda *_: False)


@breaks(
    "old keys are void",
    play=_through("lie", "lie", "lie", "migrate"),
    kind=ChangingRun,
    tricks=("booby_trap",),
)
def removed_member_fires(patch):
    """A value may wait for any stream, and is then as fresh as any."""

    def awaited(order, stream, slot, value):
        for earlier, count in value.after:
            known = order._streams.by_id.get(earlier)
            if count > (slot if known is stream else known.delivered if known else 0):
                return earlier
        return None

    patch.setattr(Order, "_awaited", awaited)


@breaks("old keys are void", CRASH, kind=ChangingRun, steps=("get_ahead",))
def ahead_never_seals(patch):
    """Only the peers that have a member's newest epoch count toward a seal."""

    @_wrap(patch, Sealing, "step")
    def _(original, sealing, now):
        newest = sealing._epochs.newest
        return 1 + len(newest.present()) >= newest.quorum and original(sealing, now)


@breaks(
    "no crash",
    play=_through("lie", "blackout", "talk", "lie", "wait", "talk", "lie"),
    tricks=("false_receipts", "change_mood"),
    unsigned=1,
)
def seal_as_receipt(patch):
    def is_genuine(stream, vote):
        *place, receipt = vote
        return receipt[-wire.SEAL_BYTES :] == receipts._seal(stream, *place, receipt[: -wire.SEAL_BYTES])

    patch.setattr(receipts, "is_genuine", is_genuine)


@breaks(
    "a share of memory and disk",
    limits=shares.SIEGE_LIMITS,
    play=_after_a_calm_start(shares.siege, "shadow", 400_000),
)
def payload_leak(patch):
    """A loser's payload is kept if the winner has the same body, though that may be no digest."""

    @_wrap(patch, Payloads, "release")
    def _(original, payloads, stream, slot, candidate, taken):
        same = taken is not None and taken.value.body == candidate.value.body
        original(payloads, stream, slot, candidate, candidate if same else taken)


@breaks("same sets", play=_through("doze", "lie", "ambush", "migrate"), kind=ChangingRun, tricks=("tip",))
def nothing_is_carried(patch):
    """What too few members had when its epoch was sealed stays with them."""
    patch.setattr(Handover, "_carry", lambda *_: None)


@breaks("accepted everywhere", SMALL, play=_through("talk", "wait", "kill", "migrate"), kind=ChangingRun)
def too_few_witnesses(patch):
    """A group that grows into more liars must believe its history from more holders than it has."""
    patch.setattr(Epochs, "build_bridges", lambda *_: False)
    patch.setattr(Handover, "_carry", lambda *_: None)


@breaks("no throttling", CRASH, kind=ChangingRun, steps=("glide",))
def new_member_seals(patch):
    """A member that never had the old epoch says that it has sealed it."""

    @_wrap(patch, Reporter, "status")
    def _(original, reporter, arrivals):
        status = original(reporter, arrivals)
        return structs.replace(status, oldest_open=max(status.oldest_open, status.oldest))


@breaks("no throttling", CRASH, replace(ROOMY, overlap_seconds=30), kind=ChangingRun, steps=("glide",))
def blip_seals(patch):
    """Peers that have shown the new keys count toward a seal, connected or not."""
    patch.setattr(Epoch, "present", lambda epoch: [peer for peer in epoch.members() if peer.status])

    @_wrap(patch, Sealing, "_is_ready")
    def _(original, sealing, epoch, now):
        alone = 1 + len(epoch.present()) >= epoch.quorum and not any(peer.outbox for peer in epoch.peers)
        return alone or original(sealing, epoch, now)


@breaks("accepted everywhere", limits=SHORT, play=_through("absence"))
def never_skips(patch):
    """Each report of a peer that claims the next value buys it more time."""

    @_wrap(patch, CatchUp, "on_report")
    def _(original, catch_up, peer, report):
        catch_up._skipping._spent.pop((peer, True), None)
        catch_up._skipping._spent.pop((peer, False), None)
        original(catch_up, peer, report)


@breaks("no needless miss", CRASH, None, _through("absence"), histories=(3000, 40_000), unequal=1)
def blip_skips(patch):
    """A member skips to the highest floor when nothing has arrived for a while."""

    @_wrap(patch, Skipping, "target")
    def _(original, skipping, stream, now):
        late = now > stream.moved_at + 2 * skipping._timing.ask_again
        return stream.overtaken if late and skipping.is_waiting(stream) else original(skipping, stream, now)


@breaks("no needless miss", BRACHA, None, _through("absence"), histories=(3000, 40_000), unequal=1)
def pruned_values_have_no_witness(patch):
    """What f peers hold, and the rest have pruned, can be neither believed nor kept."""
    patch.setattr(streams.Streams, "digests", lambda *_: [])
    patch.setattr(summaries, "read", lambda *_: None)


@breaks("in order", FRAIL, SHORT, _through("two_absences"))
def skip_breaks_order(patch):
    """A skip passes the value that says which streams come first."""
    patch.setattr(ByTime, "older", lambda *_: None)


@breaks("accepted everywhere", CRASH, SHORT, steps=("absence", "stop_reading"))
def missed_undercounts(patch):
    """A `missed` that is pruned before the program has read it counts as one broadcast."""
    patch.setattr(
        Log, "_keep_miss", lambda log, _, position: log._store.put(ENTRY + position.to_bytes(8), None)
    )


@breaks("a true count", CRASH, SHORT, _through("two_absences"))
def missed_overcounts(patch):
    @_wrap(patch, Log, "miss")
    def _(original, log, stream, start, stop):
        original(log, stream, start - 2, stop)


@breaks("accepted everywhere", CRASH, steps=("talk", "stop_reading", "blackout", "wait"))
def handled_too_early(patch):
    """An event counts as handled once it is on disk, whether or not the program has had it."""

    @_wrap(patch, Machine, "synced")
    def _(original, machine):
        original(machine)
        machine.bookmark.handled = machine.log.durable


@breaks("one id, one payload", CRASH, steps=("talk", "stop_reading", "rot"), spare=1)
def rot_is_served(patch):
    """Rows have no checksum."""
    patch.setattr(
        Disk,
        "checked",
        lambda disk, key, row: (
            row.replace(b"=", b"?") if key == disk.rotten and key.startswith(VALUE) else row
        ),
    )


@breaks("health warns", limits=SHORT, play=_through("absence"))
def stuck_shows_up(patch):
    """A member that cannot skip compares itself only with what is stable, and gives no warning."""
    patch.setattr(Skipping, "target", lambda *_: None)
    patch.setattr(Watch, "_is_offered", lambda *_: False)
    patch.setattr(Watch, "_is_with_peers", lambda *_: False)


@breaks("honest health", CRASH, kind=ChangingRun, steps=("talk", "talk", "wait", "join"))
def new_member_is_up_early(patch):
    """A member that connects is level until the next check, and a new one is never `recovering`."""
    patch.setattr(Recovery, "finished", property(lambda recovery: recovery._voting.recovered))

    @_wrap(patch, Watch, "_state")
    def _(original, watch, peer):
        watch._links[peer.name] = peer.outbox
        return original(watch, peer)


@breaks("a void position", CRASH, steps=("talk", "talk", "lose_disk", "restart"))
def void_position_accepted(patch):
    """A new disk gives out the positions that the lost one did."""
    patch.setattr(Bookmark, "_jump", lambda *_: None)


@breaks("same sets", SMALL, SHORT, _through("outgrow"), SchemingRun)
def history_is_outgrown(patch):
    """New members believe the history only by the new threshold, and the seal does not wait for them."""
    patch.setattr(Epochs, "build_bridges", lambda *_: False)
    patch.setattr(Sealing, "_has_history", lambda *_, **__: True)


# Faults that came with the handover.


@breaks("health warns", FRAIL, play=_through("rewrite_history"), kind=SchemingRun)
def sleeper_keeps_other_value(patch):
    patch.setattr(Handover, "on_overslept", lambda *_: None)


@breaks("same sets", FRAIL, play=_through("rewrite_history"), kind=SchemingRun)
def void_keys_make_a_skip(patch):
    """A skip rests on counts alone."""
    patch.setattr(CatchUp, "_real_slots", lambda _, stream: stream.witnessed)
    patch.setattr(streams.Streams, "ends_in_a_skip", lambda *_: False)


@breaks("same sets", play=_through("feign_gap"), kind=SchemingRun)
def gap_told_to_one(patch):
    """A member skips what it has endorsed, as if all had."""

    @_wrap(patch, LoneWord, "_claim")
    def _(original, word, stream, peer):
        return max(original(word, stream, peer), word._own_claim(stream))


@breaks(
    "same sets",
    play=_by_plan("doze", "mark_by_tipping", "keep_carrying", "wake_up", "carry_seconds"),
    kind=SchemingRun,
)
def parcel_lands_at_one(patch):
    """A parcel need not wait at a member that has another value in its slot."""

    @_wrap(patch, Handover, "_may_land")
    def _(original, handover, carrier, parcel):
        stream = handover._streams.by_id.get(parcel.stream)
        waits = stream is not None and stream.epoch is None and stream.delivered == parcel.slot < stream.taken
        return original(handover, carrier, parcel) or (
            waits and handover._streams.value(stream, parcel.slot) != parcel.raw
        )


@breaks("same sets", limits=SHORT, play=_through("fill_twice"), kind=SchemingRun)
def pruned_slot_hides_parcel(patch):
    """A slot without a digest is taken to have held the parcel's value."""

    @_wrap(patch, Handover, "_place")
    def _(original, handover, carrier, parcel):
        stream = handover._streams.by_id[parcel.stream]
        is_hidden = parcel.slot < stream.floor and not (parcel.rival or handover._digest(stream, parcel.slot))
        return is_hidden or original(handover, carrier, parcel)


@breaks(
    "a share of the history",
    limits=replace(ROOMY, history_bytes=40_000),
    play=_by_plan("doze", "talk", "mark_by_filling", "keep_carrying", "carry_seconds", "wait"),
    kind=SchemingRun,
)
def answers_evict_lines(patch):
    """Parcels count in their carrier's share."""
    patch.setattr(log, "_account", lambda stream: (stream.name.origin, False))


@breaks(
    "a share of memory and disk",
    limits=shares.SIEGE_LIMITS,
    play=lambda run: (run.keep_carrying(), shares.siege(run, "feign_streams", 1 << 20)),
    kind=SchemingRun,
)
def lone_word_opens_streams(patch):
    patch.setattr(epochs, "GENERATIONS", 1 << 64)


@breaks(
    "no crash",
    limits=SHORT,
    play=_by_plan("keep_carrying", *["feign_streams"] * 40, *["spam"] * 6),
    kind=SchemingRun,
)
def missed_overflows(patch):
    """A liar is believed about gaps of any length, in any number of streams, and they are added up."""
    patch.setattr(epochs, "GENERATIONS", 1 << 64)
    patch.setattr(signatures, "MOST_SLOTS", 1 << 64)
    patch.setattr(log, "_MOST_MISSED", 1 << 128)


@breaks(
    "no crash",
    UNIFORM_BRACHA,
    play=_through("migrate", "lie", "lie", "lie", "migrate"),
    kind=ChangingRun,
    tricks=("smuggle",),
)
def parcel_kept_as_vote(patch):
    """Under a uniform model a member carries whatever it has voted for, even a parcel that is none."""

    @_wrap(patch, Handover, "keep_votes")
    def _(original, handover, stream):
        original(handover, stream)
        for slot, instance in stream.instances.items() if stream.name.lane == wire.CARRY else ():
            for voted in (each for _, each in instance.sent if each.held and slot >= stream.taken):
                handover._keep(handover._parcel(stream, slot, voted.raw), b"v")


# The judge's other checks.


@breaks("health warns")
def silent_health(patch):
    patch.setattr(Watch, "warnings", lambda *_: [])


@breaks("no old command as fresh")
def fresh_history(patch):
    @_wrap(patch, Doubt, "kind")
    def _(original, doubt, *place):
        return Kind.NEW if doubt._first_start else original(doubt, *place)


@breaks("true versions", CRASH, steps=("talk", "lose_disk", "wait"))
def clock_set_back(patch):
    """An origin that has lost its disk has only its own clock for what no peer has heard of."""
    patch.setattr(Origin, "_clock_at_start", lambda _: 0)


@breaks("true versions", CRASH, steps=("talk", "lose_disk", "wait"))
def versions_settled_early(patch):
    """An origin sends nothing until its peers have answered, but settles its versions before."""

    @_wrap(patch, Origin, "propose")
    def _(original, origin):
        if not origin.ready:
            origin.ready = True
            origin._settle_versions([each for each in origin._streams if each.own])
        original(origin)


@breaks("no wrong clock spreads", SMALL, steps=("talk", "restart", "restart", "kill", "wait"))
def one_clock_spreads(patch):
    """A start follows the median of the peers that have answered, which may be one."""

    def median(origin):
        clocks = [peer.clock_at_start for peer in origin._epochs.newest.peers if peer.past is not None]
        return statistics.median_low(clocks or [0])

    patch.setattr(Origin, "_clock_at_start", median)


@breaks("no duplicate")
def trusted_disk(patch):
    patch.setattr(Doubt, "kind", lambda *_: Kind.NEW)


@breaks("no forgery", steps=("talk", "lie", "restart", "partition"), tricks=("change_mood",))
def one_witness(patch):
    patch.setattr(CatchUp, "_is_proven", lambda *arguments: bool(arguments[-1].witnesses))
    patch.setattr(Order, "_is_authentic", lambda *_: True)


@breaks(
    "a share of the streams", steps=("talk", "lie", "partition", "wait"), tricks=("dispute", "fall_silent")
)
def unsealed_dispute(patch):
    """An origin believes anyone who says that its slot holds another value."""

    def find_disputes(voting, recall):
        stream = voting._streams.by_id.get(recall.stream)
        for slot, *_ in recall.items:
            if stream and stream.own and slot in stream.instances:
                stream.instances[slot].disputed = True

    patch.setattr(Voting, "find_disputes", find_disputes)
