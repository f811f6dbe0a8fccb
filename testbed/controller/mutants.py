"""The machine with one fix taken out, to show that the simulator would notice.

Each mutant gets pytest's `monkeypatch`. It names the promise that must then break, and where to look.
"""

from collections.abc import Callable
from dataclasses import replace
from typing import NamedTuple

from msgspec import structs

from rbfoundry.controller.config import Limits
from rbfoundry.controller.events import Missed
from rbfoundry.controller.machine import outbox, streams, wire
from rbfoundry.controller.machine.catchup import CatchUp
from rbfoundry.controller.machine.doubt import Doubt
from rbfoundry.controller.machine.handover import Handover
from rbfoundry.controller.machine.health import Watch
from rbfoundry.controller.machine.log import Kind, Log
from rbfoundry.controller.machine.member import Machine
from rbfoundry.controller.machine.order import Order
from rbfoundry.controller.machine.voting import Voting
from testbed.controller import shares
from testbed.controller.groups import COMMITTEE_OF_5, Family
from testbed.controller.scenario import Run
from testbed.controller.themes import BRISK, Theme
from testbed.known import source

BRACHA = Family(("byzantine:1",), ((source("bracha"), 4), (source("bracha"), 4), (source("bracha"), 5)), 1)
COMMITTEE = Family(("byzantine:1",), ((COMMITTEE_OF_5, 5),), 1)
UNIFORM = Family(("crash:1,uniform",), ((source("majority-ack"), 3),), 1)
ROOMY = Limits(slots=32, vote_bytes=16_000, payload_bytes=16_000, overlap_seconds=4, timing=BRISK)
TIGHT = replace(ROOMY, slots=4, vote_bytes=3000)


class Mutant(NamedTuple):
    plant: Callable
    promise: str
    family: Family
    limits: Limits
    play: Callable  # takes a Run
    theme: Theme

    def run(self, seed):
        self.play(Run(seed, self.family, self.limits, theme=self.theme))


MUTANTS = {}


def breaks(promise, family=BRACHA, limits=ROOMY, play=Run.play, **theme):
    def register(plant):
        MUTANTS[plant.__name__] = Mutant(plant, promise, family, limits, play, Theme(spare=0, **theme))

    return register


def _after_a_calm_start(trial, *arguments):
    return lambda run: (run.converge(), trial(run, *arguments))


def _with_one_roomier_member(run):
    node = run.judge.correct[0]
    node.stop()
    node.limits = Limits(timing=BRISK)
    run.start(node)
    run.play()


def _wrap(patch, owner, name):
    """The decorated function replaces the method, and gets the original as its first argument."""
    original = getattr(owner, name)
    return lambda wrapper: patch.setattr(owner, name, lambda *arguments: wrapper(original, *arguments))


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


# The judge's other checks.


@breaks("health warns")
def silent_health(patch):
    patch.setattr(Watch, "warnings", lambda *_: [])


@breaks("no old command as fresh")
def fresh_history(patch):
    @_wrap(patch, Doubt, "kind")
    def _(original, doubt, *place):
        return Kind.NEW if doubt._first_start else original(doubt, *place)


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
