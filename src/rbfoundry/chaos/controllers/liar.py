"""A member that has been taken over. It runs the real controller, and attacks the runtime beside that."""

import asyncio
import itertools
import json
import signal
from collections.abc import Sequence

from rbfoundry.controller.config import MAX_PAYLOAD
from rbfoundry.controller.controller import Controller
from rbfoundry.controller.daemon import Load
from rbfoundry.controller.machine import wire
from rbfoundry.controller.machine.batches import Line, Signed, make_batch
from rbfoundry.controller.machine.lane import Lane
from rbfoundry.controller.machine.member import Machine
from rbfoundry.live.liar import Liar

ATTACKS = ("flood", "reconnect", "fork", "equivocate", "hole", "spam", "rounds", "epochs", "forge")
_WITHHOLDING = ("flood", "equivocate", "epochs")
"""During these it takes no part in others' broadcasts."""
BURST_SECONDS, BURSTS_AN_ATTACK, BURSTS_A_REPEAT = 0.05, 60, 10
_BEHIND_A_HOLE = 20
"""Payloads of the largest size: more bytes than a member keeps for one origin's open slots."""
_SPAM_AHEAD = 8


class LyingMachine(Machine):
    liar: "Attacker | None" = None
    withholds_votes = False

    def on_message(self, peer: bytes, message: wire.Message) -> None:
        if self.liar is not None:
            self.liar.hear(message)
            if isinstance(message, wire.Fetch) and (forgery := self.liar.forgeries.get(message.ref)):
                self.say(peer, wire.Batch(forgery.header, len(forgery.body), 0, forgery.body))
        if not (self.withholds_votes and isinstance(message, wire.Vote)):
            super().on_message(peer, message)


class LyingController(Controller):
    machine_class = LyingMachine
    machine: LyingMachine


class Attacker(Liar):
    """The liar of a live run, with the attacks that need time or large payloads."""

    def __init__(self, controller: LyingController, seed: int) -> None:
        super().__init__(controller.machine, [controller.links.keys], seed)
        self._links, self._own = controller.links, controller.links.keys
        self._hole: Signed | None = None
        self.forgeries: dict[wire.Ref, Signed] = {}  # not on its disk, or they would spoil later attacks
        self._epoch = controller.machine.epoch

    def burst(self, attack: str, number: int) -> None:
        if self._epoch != self._machine.epoch:
            self._epoch, self._seen, self._open, self._hole = self._machine.epoch, {}, [], None
        if number % BURSTS_A_REPEAT == 0 or attack == "spam":
            self._repeat()
        lane, slots = self._context.own_lane(False), self._context.limits.slots
        match attack:
            case "flood":
                self.flood(bursts=32)
                self.boast()
                self._name_orphans()
            case "reconnect":  # A new connection must not bring a new quota.
                self.flood(bursts=16)
                self._links.hang_up(self._rng.choice(self._victims))
            case "fork" if self._unstable(lane) < slots:
                self.fork()
            case "equivocate":
                self.equivocate(self._own.public)
                self.forge()
            case "hole" if number == 0 and self._unstable(lane) < slots:
                self._leave_a_hole(lane)
            case "spam":
                for _ in range(_SPAM_AHEAD - self._unstable(lane)):
                    self._propose(self._sign_large(lane, b"spam"), self._victims)
            case "rounds":  # Each round brings in both sides of its forks.
                self.equivocate(self._own.public)
                self._say(self._victims, wire.Ask(*self._machine.epochs.next_round))
            case "epochs" if self._unstable(lane) < slots:
                self.straddle_epochs()
            case "forge":
                self._sign_for_another()

    def _unstable(self, lane: Lane) -> int:
        """How many of the slots that it has filled in this epoch are not stable yet."""
        tip = self._tip(lane)
        filled = tip.slot + 1 if tip and (tip.certificate, tip.round) == self._epoch else 0
        return filled - self._machine.vouching.tally(lane).saved.stable_slots

    def _sign_large(self, lane: Lane, word: bytes) -> Signed:
        return self._sign(lane, self._tip(lane), word.ljust(MAX_PAYLOAD), self._rng)

    def _leave_a_hole(self, lane: Lane) -> None:
        """Have batches decided after a slot in which it does not vote, and fill the hole of the last time."""
        if self._hole:
            self._propose(self._hole, self._victims)
        self._hole = self._sign(lane, self._tip(lane), b"hole", self._rng)
        for _ in range(_BEHIND_A_HOLE):
            self._propose(self._sign_large(lane, b"waiting"), self._victims)

    def _name_orphans(self) -> None:
        """Hand over batches that it will not serve."""
        if earlier := self._earlier_epoch():
            headers = [self._orphan(self._context.own_lane(True), earlier).header for _ in range(8)]
            self._say(self._some(self._rng), wire.Handover(headers, [], complete=True))

    def _sign_for_another(self) -> None:
        """In a vote, or in a handover, where one member's word is enough. Its peers then ignore it."""
        rng, earlier = self._rng, self._earlier_epoch()
        lane, epoch = self._lane(rng.choice(self._victims), urgent=True), rng.choice((earlier, self._epoch))
        if epoch:
            batch = make_batch(self._own, self._context.group, lane.id, epoch, None, [Line(b"forged", 0)])
            self.forgeries[batch.ref] = batch
            lie = wire.Handover([batch.header], [], True) if epoch == earlier else self._vote(batch, 0)
            self._say([rng.choice(self._victims)], lie)

    def _repeat(self) -> None:
        """Say again what a reset connection may have lost, until it is stable or its epoch is over."""
        batches, self._open = self._open, []
        for batch in batches:
            lane = self._context.lane(batch.header.lane)
            if batch.ref.slot >= self._machine.vouching.tally(lane).saved.stable_slots:
                self._propose(batch, self._victims)


async def lie(controller: LyingController, load: Load, attacks: Sequence[str], seed: int) -> None:
    """Until SIGTERM. SIGHUP moves it to the epoch that `load` gives. It prints each attack that it begins."""
    stop, reload = asyncio.Event(), asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stop.set)
    asyncio.get_running_loop().add_signal_handler(signal.SIGHUP, reload.set)
    bursts = itertools.cycle(itertools.product(attacks, range(BURSTS_AN_ATTACK)))
    async with controller:
        machine = controller.machine
        machine.liar = Attacker(controller, seed)
        while not stop.is_set():
            if reload.is_set():
                reload.clear()
                await controller.reconfigure(*load())
            if machine.started and machine.context.has_quorum():
                attack, number = next(bursts)
                machine.withholds_votes = attack in _WITHHOLDING
                machine.liar.burst(attack, number)
                controller.wake()
                if number == 0:
                    print(json.dumps({"event": "attacking", "attack": attack}), flush=True)
            await asyncio.sleep(BURST_SECONDS)
