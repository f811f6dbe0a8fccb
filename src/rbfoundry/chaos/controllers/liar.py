"""A member that has been taken over. It runs the real controller, and attacks the runtime beside that."""

import asyncio
import hashlib
import itertools
import json
import signal
from collections.abc import Sequence
from random import Random

from msgspec.structs import replace

from rbfoundry.controller.config import MAX_PAYLOAD
from rbfoundry.controller.controller import Controller
from rbfoundry.controller.daemon import Load
from rbfoundry.controller.machine import wire
from rbfoundry.controller.machine.member import Machine
from rbfoundry.controller.machine.peers import Peer
from rbfoundry.controller.machine.wire import LANES, ORDINARY, PAGE, StreamName
from rbfoundry.live.liar import DIVIDED, FORKED, HOLED, JUNK, SPAMMED, Liar

ATTACKS = ("flood", "reconnect", "fork", "equivocate", "hole", "spam", "streams", "epochs")
_WITHHOLDING = ("flood", "equivocate", "epochs")
"""During these it takes no part in others' broadcasts."""
BURST_SECONDS, BURSTS_AN_ATTACK, BURSTS_A_REPEAT = 0.05, 60, 10
_BEHIND_A_HOLE = 20
"""Payloads of the largest size: more bytes than a member keeps for one origin."""
_SPAM_AHEAD, _CHUNK_BYTES = 8, 8 << 10


class LyingMachine(Machine):
    liar: "_Attacker | None" = None
    withholds_votes = False

    def on_section(self, peer: Peer, section: wire.Section) -> None:
        if self.liar is not None:
            self.liar.hear(peer, section)
            if isinstance(section, wire.Want) and self.liar.serves(peer, section):
                return
        if not (self.withholds_votes and isinstance(section, wire.Votes)):
            super().on_section(peer, section)


class LyingController(Controller):
    machine_class = LyingMachine
    machine: LyingMachine


class _Attacker(Liar):
    """The liar of a live run, with the attacks that need time or large payloads."""

    def __init__(self, controller: LyingController, seed: int) -> None:
        super().__init__(controller.machine, [controller.machine.epochs.newest.config.keys], seed)
        self._links = controller.links
        self._hole: tuple[bytes, int] | None = None
        self._payloads: dict[bytes, bytes] = {}  # the large ones that it will serve, by digest

    def burst(self, attack: str, number: int) -> None:
        if number % BURSTS_A_REPEAT == 0 or attack == "spam":
            self._repeat()
        match attack:
            case "flood":
                self.flood(pages=32)
                self.boast()
            case "reconnect":  # A new connection must not bring a new quota.
                self.flood(pages=16)
                self._links.drop(self._rng.choice(list(self._machine.peers)))
            case "fork":
                self.fork()
            case "equivocate":
                self.equivocate()
                self.forge()
            case "hole" if number == 0:
                self._leave_a_hole()
            case "spam":
                spammed = StreamName(self._config.group.epoch, SPAMMED, ORDINARY, self._config.name).id
                for _ in range(_SPAM_AHEAD - sum(stream == spammed for stream, _ in self._open)):
                    self._broadcast(SPAMMED, b"spam", size=MAX_PAYLOAD)
            case "streams":
                self._open_streams()
            case "epochs":
                self.straddle_epochs()

    def serves(self, peer: Peer, want: wire.Want) -> bool:
        if (payload := self._payloads.get(want.digest)) and peer.outbox is not None:
            starts = range(0, len(payload), _CHUNK_BYTES)
            chunks = (wire.Chunk(want.request, payload[start : start + _CHUNK_BYTES]) for start in starts)
            peer.outbox.serve(want.stream, want.digest, chunks)
        return payload is not None

    def _leave_a_hole(self) -> None:
        """Have values decided after a slot that stays empty, and fill the hole of the last time."""
        if self._hole:
            self._propose(*self._hole, self._value(self._plan(*self._hole), b"hole"))
        self._hole = self._next_slot(HOLED)[:2]
        for _ in range(_BEHIND_A_HOLE):
            self._broadcast(HOLED, b"waiting", size=MAX_PAYLOAD)

    def _open_streams(self) -> None:
        """Broadcast in every stream that it may have, and in some that cannot exist."""
        for generation in (*FORKED, *DIVIDED, HOLED, JUNK):
            self._broadcast(generation, b"stream", lane=LANES[-1])
        rng, config = self._rng, self._config
        for _ in range(PAGE):
            epoch, generation = (
                rng.randrange(config.group.epoch + 2),
                rng.randrange(wire.GENERATIONS, 1 << 60),
            )
            stream, value = StreamName(epoch, generation, ORDINARY, config.name).id, self._value(rng, b"none")
            self._vote_for(stream, 0, value, self._victims)
            self._say(
                self._victims, wire.Report([(stream, 0, 1)]), wire.Witness(stream, 0, [wire.encode(value)])
            )

    def _broadcast(self, generation: int, word: bytes, *, lane: int = ORDINARY, size: int = 0) -> None:
        stream, slot, plan = self._next_slot(generation, lane=lane)
        payload = (b"%b %d" % (word, slot)).ljust(size)
        if size:
            self._payloads[hashlib.sha256(payload).digest()] = payload
            while len(self._payloads) > PAGE:
                del self._payloads[next(iter(self._payloads))]
        self._propose(stream, slot, self._value(plan, payload))

    def _value(self, plan: Random, payload: bytes) -> wire.Value:
        """It names each member's present life. Otherwise, after restarts, all would come as `replayed`."""
        lives = tuple(peer.life for peer in self._machine.peers.values() if peer.life)
        return replace(super()._value(plan, payload), greets=lives)

    def _repeat(self) -> None:
        """Say again what a reset connection may have lost, until all have it or its epoch is over."""
        epochs = self._machine.epochs
        for (stream, slot), value in list(self._open.items()):
            is_over = epochs.find(StreamName.read(stream).epoch) is None
            if is_over or slot < min(self._reported(stream), default=0):
                del self._open[stream, slot]
            else:
                self._vote_for(stream, slot, value, self._victims)


async def lie(controller: LyingController, load: Load, attacks: Sequence[str], seed: int) -> None:
    """Until SIGTERM. SIGHUP moves it to the epoch that `load` gives. It prints each attack that it begins."""
    stop, reload = asyncio.Event(), asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stop.set)
    asyncio.get_running_loop().add_signal_handler(signal.SIGHUP, reload.set)
    bursts = itertools.cycle(itertools.product(attacks, range(BURSTS_AN_ATTACK)))
    async with controller:
        machine = controller.machine
        machine.liar = _Attacker(controller, seed)
        while not stop.is_set():
            if reload.is_set():
                reload.clear()
                await controller.reconfigure(*load())
            heard = 1 + sum(peer.listed for peer in machine.peers.connected())
            if heard >= machine.epochs.newest.config.quorum:
                attack, number = next(bursts)
                machine.withholds_votes = attack in _WITHHOLDING
                machine.liar.burst(attack, number)
                controller.wake()
                if number == 0:
                    print(json.dumps({"event": "attacking", "attack": attack}), flush=True)
            await asyncio.sleep(BURST_SECONDS)
