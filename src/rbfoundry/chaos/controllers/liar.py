"""A member that has been taken over. It runs the real controller, and attacks the runtime beside that."""

import asyncio
import json
import signal
import time
from collections.abc import Callable, Sequence
from random import Random

from rbfoundry.controller.config import MAX_PAYLOAD
from rbfoundry.controller.controller import Controller
from rbfoundry.controller.daemon import Load
from rbfoundry.controller.machine.member import Machine
from rbfoundry.controller.machine.peers import Peer
from rbfoundry.controller.machine.wire import Section, Votes
from rbfoundry.live.liar import Liar

BURST_SECONDS = 0.05
ATTACK_SECONDS = 3.0
"""For each attack in turn, if there are several."""
_SPAM_AHEAD = 8
_REPEAT_BURSTS, _HOLE_BURSTS = 10, 60


class LyingMachine(Machine):
    liar: Liar | None = None
    withholds_votes = False

    def on_section(self, peer: Peer, section: Section) -> None:
        dealt_with = self.liar is not None and self.liar.hear(peer, section)
        if not dealt_with and not (self.withholds_votes and isinstance(section, Votes)):
            super().on_section(peer, section)


class LyingController(Controller):
    machine_class = LyingMachine
    machine: LyingMachine


class _Attacker:
    """The attacks, a burst at a time."""

    def __init__(self, controller: LyingController, liar: Liar, seed: int) -> None:
        self._controller, self._liar, self._rng = controller, liar, Random(seed)
        self._bursts = -1

    def burst(self, attack: str) -> None:
        self._bursts += 1
        if self._bursts % _REPEAT_BURSTS == 0:
            self._liar.repeat()
        ATTACKS[attack](self)

    def flood(self) -> None:
        self._liar.flood(pages=32)
        self._liar.boast()

    def reconnect(self) -> None:
        """A new connection must not bring a new quota."""
        self._liar.flood(pages=16)
        self._controller.links.drop(self._rng.choice(list(self._controller.machine.peers)))

    def fork(self) -> None:
        self._liar.fork()

    def equivocate(self) -> None:
        self._liar.equivocate()
        self._liar.forge()

    def hole(self) -> None:
        """More bytes wait behind the hole than a member keeps for one origin."""
        if self._bursts % _HOLE_BURSTS == 0:
            self._liar.leave_a_hole(behind=20, size=MAX_PAYLOAD)

    def spam(self) -> None:
        for _ in range(_SPAM_AHEAD - self._liar.repeat()):
            self._liar.spam(MAX_PAYLOAD)

    def streams(self) -> None:
        self._liar.open_streams()

    def epochs(self) -> None:
        self._liar.straddle_epochs()


ATTACKS: dict[str, Callable[[_Attacker], None]] = {
    "flood": _Attacker.flood,
    "reconnect": _Attacker.reconnect,
    "fork": _Attacker.fork,
    "equivocate": _Attacker.equivocate,
    "hole": _Attacker.hole,
    "spam": _Attacker.spam,
    "streams": _Attacker.streams,
    "epochs": _Attacker.epochs,
}
_WITHHOLDING = ("flood", "equivocate", "epochs")
"""During these it takes no part in others' broadcasts."""


async def lie(controller: LyingController, load: Load, attacks: Sequence[str], seed: int) -> None:
    """Until SIGTERM. SIGHUP moves it to the epoch that `load` gives. It prints each attack that it begins."""
    stop, reload = asyncio.Event(), asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stop.set)
    asyncio.get_running_loop().add_signal_handler(signal.SIGHUP, reload.set)
    async with controller:
        machine, began = controller.machine, time.monotonic()
        machine.liar = Liar(machine, [controller.health().member], seed)
        attacker = _Attacker(controller, machine.liar, seed)
        announced = None
        while not stop.is_set():
            if reload.is_set():
                reload.clear()
                await controller.reconfigure(*load())
            attack = attacks[int((time.monotonic() - began) / ATTACK_SECONDS) % len(attacks)]
            machine.withholds_votes = attack in _WITHHOLDING
            if (
                sum(peer.listed for peer in machine.peers.connected()) + 1
                >= machine.epochs.newest.config.quorum
            ):
                attacker.burst(attack)
                controller.wake()
                if attack != announced:
                    print(json.dumps({"event": "attacking", "attack": (announced := attack)}), flush=True)
            await asyncio.sleep(BURST_SECONDS)
