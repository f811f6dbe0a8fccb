"""A member that has been taken over. It runs the real controller, and attacks the runtime beside that."""

import asyncio
import itertools
import json
import signal
from collections.abc import Sequence
from random import Random

from msgspec.structs import replace

from rbfoundry.controller.config import MAX_PAYLOAD
from rbfoundry.controller.controller import Controller
from rbfoundry.controller.node.daemon import Load
from rbfoundry.controller.streams import wire
from rbfoundry.controller.streams.batches import Batch, Line, make_batch, order_of, sign_stream
from rbfoundry.controller.streams.member import Machine
from rbfoundry.controller.streams.state import Row
from rbfoundry.live.liar import Liar

ATTACKS = ("flood", "reconnect", "fork", "equivocate", "hole", "spam", "streams", "epochs", "forge")
_WITHHOLDING = ("flood", "equivocate", "epochs")
"""During these it takes no part in others' broadcasts."""
BURST_SECONDS, BURSTS_AN_ATTACK, BURSTS_A_REPEAT = 0.05, 60, 10
_BEHIND_A_HOLE = 20
"""Payloads of the largest size: more bytes than a member keeps for one origin's open slots."""
_SPAM_AHEAD = 8
_MOST_STREAMS = 32
"""In one process. Past the pace that members allow, they would not list the streams of its later attacks."""


class LyingMachine(Machine):
    liar: "Attacker | None" = None
    withholds_votes = False

    def on_message(self, peer: bytes, message: wire.Message) -> None:
        if self.liar is not None:
            self.liar.hear(message)
        if not (self.withholds_votes and isinstance(message, wire.Vote)):
            super().on_message(peer, message)

    @property
    def can_attack(self) -> bool:
        """Its stream is listed, and it knows one of each member."""
        names = self.context.entered.certificate.names
        return self.opening.is_listed and all(self.context.lanes[name][0].rows for name in names)


class LyingController(Controller):
    machine_class = LyingMachine
    machine: LyingMachine


class Attacker(Liar):
    """The liar of a live run, with the attacks that need time or large payloads."""

    def __init__(self, controller: LyingController, seed: int) -> None:
        super().__init__(controller.machine, [controller.links.keys], seed)
        self._links, self._key = controller.links, controller.links.keys
        self._hole: Batch | None = None
        self._epoch, self._streams = controller.machine.epoch, 0

    def burst(self, attack: str, number: int) -> None:
        if self._epoch != self._machine.epoch:
            self._epoch, self._seen, self._open, self._hole = self._machine.epoch, {}, [], None
        if number % BURSTS_A_REPEAT == 0 or attack == "spam":
            self._repeat()
        row = self._row(self._own, urgent=False)
        unstable = row.at.held - row.at.stable
        has_room = unstable < self._context.limits.slots
        match attack:
            case "flood":
                self.flood(bursts=32)
                self.boast()
                self._offer_what_it_lacks()
            case "reconnect":  # A new connection must not bring a new quota.
                self.flood(bursts=16)
                self._links.hang_up(self._rng.choice(self._victims))
            case "fork" if has_room:
                self.fork()
                self._tie_the_lanes()
            case "equivocate":
                self.equivocate(self._own)
            case "hole" if number == 0 and has_room:
                self._leave_a_hole(row)
            case "spam":
                for _ in range(_SPAM_AHEAD - unstable):
                    self._propose_large(row, b"spam")
            case "streams":
                self._open_stream()
                self.equivocate(self._own)
            case "epochs" if has_room:
                self.straddle_epochs()
            case "forge":
                self._sign_for_another()

    def _propose_large(self, row: Row, word: bytes) -> None:
        batch = self._keep(row, self._sign(row, word.ljust(MAX_PAYLOAD), self._rng))
        self._machine.serving.push(row, batch.header.slot)
        self._propose(batch, self._victims)

    def _leave_a_hole(self, row: Row) -> None:
        """Have batches decided after a slot in which it does not vote, and fill the hole of the last time."""
        if self._hole:
            self._propose(self._hole, self._victims)
        self._hole = self._keep(row, self._sign(row, b"hole", self._rng))
        for _ in range(_BEHIND_A_HOLE):
            self._propose_large(row, b"waiting")

    def _tie_the_lanes(self) -> None:
        """Give one setting two values under one counter, one in each lane, in either order."""
        number, batches = self._rng.getrandbits(32), []
        for urgent, value in enumerate((b"OPEN", b"CLOSED")):
            row = self._row(self._own, urgent=bool(urgent))
            batches.append(self._keep(row, self._sign(row, b"tie%d=%s" % (number, value), Random(number))))
        for victim in self._victims:
            for batch in self._rng.sample(batches, 2):
                self._propose(batch, [victim])

    def _open_stream(self) -> None:
        """Of any rank, so that it may come below those that members have begun to deliver."""
        context, rng = self._context, self._rng
        if self._streams < _MOST_STREAMS:
            self._streams += 1
            highest = self._row(self._own, urgent=False).stream.signed
            unsigned = replace(
                highest, rank=max(highest.rank + rng.randint(-1, 2), 0), nonce=rng.randbytes(16)
            )
            signed = sign_stream(self._key, context.group, unsigned)
            stream = context.add_stream(signed, order_of(context.group, signed))
            stream.mine = True
            self._machine.listing.add(stream)
            row = stream.rows[0]
            self._propose(self._keep(row, self._sign(row, b"stream=%d" % self._streams, rng)), self._victims)

    def _offer_what_it_lacks(self) -> None:
        for row in self._seen:
            offers = wire.Offers(row.stream.id, row.urgent, row.at.count, [self._rng.randbytes(32)] * 8)
            self._say(self._some(self._rng), offers)

    def _sign_for_another(self) -> None:
        """A member ignores it after the first such lie, so each gets one that is drawn at random."""
        rng = self._rng
        row = self._row(rng.choice(self._victims), urgent=False)
        if (true := self._seen.get(row)) is None:
            return
        slot = true.slot + self._context.limits.slots // 4  # ahead of its origin, and inside the window
        batch = make_batch(self._key, row.stream.id, False, slot, [Line(b"forged", true.last + 1)])
        lies = (
            self._vote(batch, 0),
            wire.Piece(batch.header, 0, batch.body),
            wire.Vote(0, replace(true, slot=slot, after=None)),
            wire.Vote(0, replace(true, urgent=True, slot=0)),
            wire.Listed(replace(row.stream.signed, rank=row.stream.signed.rank + 1)),
        )
        self._say([rng.choice(self._victims)], rng.choice(lies))

    def _repeat(self) -> None:
        """Say again what a reset connection may have lost, until it is stable or its epoch is over."""
        batches, self._open = self._open, []
        for batch in dict.fromkeys(batches):
            row = self._context.row(batch.header.stream, batch.header.urgent)
            if row and batch.header.slot >= row.at.stable:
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
            if machine.can_attack:
                attack, number = next(bursts)
                machine.withholds_votes = attack in _WITHHOLDING
                machine.liar.burst(attack, number)
                controller.wake()
                if number == 0:
                    print(json.dumps({"event": "attacking", "attack": attack}), flush=True)
            await asyncio.sleep(BURST_SECONDS)
