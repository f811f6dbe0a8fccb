"""One member of a group: messages and time in, effects out. It does no I/O and starts no thread.

The runtime that drives it owns the sockets, the handshake, the disk's syncs and the one timer:

    machine = Machine(keys, chain, bundle, store, surroundings)
    after any call that gives it input, and whenever `machine.deadline` has come:
        if machine.tick():          # does the work that is due, and commits
            store.sync()            # in any thread; input may go on meanwhile, and `tick` then does nothing
            machine.synced()
        perform(machine.effects())

- *Syncs.* `effects` and readers give out only what is on disk, so the runtime needs no care of its own.
- *Links* are ordered and authenticated, and outlive epochs. The runtime keeps one to each of `peers`, names
  it by the peer's public key, and closes one that falls silent. Any frames may be lost with a connection,
  because each begins by repeating the current state.
- *Certificates.* The handshake passes newer ones to `take_certificate`, so that a new key can be let in.
  After that the machine passes them on itself.
- *Back-pressure.* A tick gives each link one frame of about 64 KiB, or its part of 2 MiB of bodies, and a
  congested link none. What waits is bounded, and urgent lanes go first. The runtime shares out the processor,
  by reading a costly peer more slowly, and holds the program's broadcasts back while `has_room` is false.
- *Positions.* A reader's position is in its `Reader`. The machine saves only those given to `handled`.
"""

import math
from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple

from rbfoundry.controller.bundle import Bundle
from rbfoundry.controller.certificate import Chain, Entry
from rbfoundry.controller.config import DEFAULT_READER, Limits
from rbfoundry.controller.effects import Effects, Surroundings, Traffic
from rbfoundry.controller.events import Health, NotConfirmed
from rbfoundry.controller.machine import wire
from rbfoundry.controller.machine.batches import Signer
from rbfoundry.controller.machine.origin import Turn
from rbfoundry.controller.machine.outbox import Peer
from rbfoundry.controller.machine.reader import Reader
from rbfoundry.controller.machine.rules import Rules
from rbfoundry.controller.machine.wire import EpochId, Malformed, Message
from rbfoundry.controller.store import Store

__all__ = ["Machine", "Reader"]

_DEFAULT_LIMITS = Limits()


class Machine(Rules):
    def __init__(
        self,
        keys: Signer,
        chain: Chain,
        bundle: Bundle,
        store: Store,
        surroundings: Surroundings,
        limits: Limits = _DEFAULT_LIMITS,
        *,
        first_start: bool = False,
    ) -> None:
        """`bundle` is for the chain's latest certificate, and the caller has checked its proofs.

        Raises `InputError` if the store is another member's or group's, or is not new at a `first_start`.
        """
        super().__init__(keys, chain, bundle, store, surroundings, limits, first_start)
        self.resume()
        self._due = -math.inf  # the next timer, apart from the heartbeat
        self._beat_at = self.context.now + limits.timing.heartbeat
        self._has_input = True
        self._released = Effects()
        self._syncing: _Commit | None = None

    # What the runtime may look at.

    @property
    def chain(self) -> Chain:
        """The stored certificates, with all that it has been given since."""
        return self.context.chain

    @property
    def epoch(self) -> EpochId:
        """(0, 0) until it has entered one."""
        return self.context.epoch.id if self.context.epoch else (0, 0)

    @property
    def peers(self) -> dict[bytes, Entry]:
        """Of the running epoch and the coming ones."""
        return self.roster

    @property
    def former(self) -> dict[bytes, Entry]:
        """The removed members of open epochs. They may not know that, or be unable to dial, so dial them."""
        return self.leaving.exits.neighbours if self.leaving else self.context.former()

    @property
    def started(self) -> bool:
        """Whether it has heard from its peers and caught up."""
        return self.watch.started

    @property
    def deadline(self) -> float:
        """The monotonic time at which `tick` is next due. It is infinite while a sync is under way."""
        if self._syncing or (self.removed and not self._has_input):
            return math.inf
        return self.context.now if self._has_input else min(self._due, self._beat_at)

    @property
    def busy(self) -> bool:
        """Whether anything but the heartbeat is due, now or later."""
        return self._has_input or self._due < math.inf

    @property
    def traffic(self) -> dict[bytes, Traffic]:
        return {key: peer.traffic for key, peer in self.context.peers.items()}

    def health(self) -> Health:
        self.context.now = self.context.world.monotonic()
        return self.watch.health()

    # The operator.

    def reconfigure(self, chain: Chain, bundle: Bundle) -> None:
        """Take new files. Raises `InputError`, and changes nothing, if they do not follow the last."""
        self._begin_input()
        self.epochs.give(chain, bundle)
        self.regroup()

    def take_certificate(self, data: bytes) -> None:
        """From anyone. One that does not follow the chain is ignored."""
        self._begin_input()
        self.epochs.take_certificate(data)
        self.regroup()

    def attest(self) -> None:
        """End this run's wait for absent peers, on the operator's word that they know no more of its past."""
        self._begin_input()
        self.holdings.attest()
        self.settling.attest()

    def alarm(self, text: str) -> None:
        self.context.alarm(text)

    # Links.

    def connect(self, peer: bytes, known: int = 0) -> None:
        """Replaces any earlier connection. `known` is the number of the peer's latest certificate.

        A key that has been removed is shown the proof of that, and then hung up on.
        """
        self._begin_input()
        if peer in self.context.peers:
            self.disconnect(peer)
            self.open_link(self.context.peers[peer], known)

    def disconnect(self, peer: bytes) -> None:
        self._begin_input()
        if (known := self.context.peers.get(peer)) and known.link:
            self.close_link(known.link)
        for effects in (
            self._released,
            self.context.effects,
            *([self._syncing.effects] if self._syncing else []),
        ):
            effects.frames = [each for each in effects.frames if each[0] != peer]
            effects.hang_up = [key for key in effects.hang_up if key != peer]

    def refuse(self, peer: bytes, reason: str) -> None:
        """A handshake in this peer's name has failed. Only health shows it."""
        if (known := self.context.peers.get(peer)) and not known.refused and known.link is None:
            known.refused = True
            self.context.alarm(f"a connection in the name of {known.name} was refused: {reason}")

    def set_congested(self, peer: bytes, congested: bool) -> None:
        if (known := self.context.peers.get(peer)) and (link := known.link) and link.congested != congested:
            link.congested = congested
            if not congested:
                self._begin_input()
                link.wake()

    def receive(self, peer: bytes, frame: bytes) -> None:
        """Takes any bytes. A peer that sends what no correct member can is ignored until the next epoch."""
        known = self.context.peers.get(peer)
        if known is None or known.link is None or known.liar:
            return
        self._begin_input()
        known.traffic.frames_received += 1
        known.traffic.bytes_received += len(frame)
        try:
            messages = wire.decode(frame)
        except Malformed as malformed:
            self._convict(known, malformed)
        else:
            for message in messages:
                self.on_message(peer, message)

    def on_message(self, peer: bytes, message: Message) -> None:
        known = self.context.peers[peer]
        self._has_input = True
        if known.link and not (known.liar or known.link.closing or self.removed):
            try:
                self.dispatch(known.link, message)
            except Malformed as malformed:
                self._convict(known, malformed)

    def _convict(self, peer: Peer, malformed: Malformed) -> None:
        peer.liar = True
        self.context.alarm(f"{peer.name} has sent {malformed}, and is ignored until the next epoch")
        self.on_links_changed()

    def say(self, peer: bytes, message: Message) -> None:
        self._begin_input()
        if link := self.context.peers[peer].link:
            link.say(message)

    def send_status(self) -> None:
        """Tell every peer of any new vouches now, without waiting for the heartbeat."""
        self._begin_input()
        self.vouching.tell_all()

    # The program.

    def check(self, payload: bytes) -> None:
        """Raises `InputError` for a payload that is too long, or that lacks an allowed prefix."""
        self.origin.check(payload)

    def has_room(self, urgent: bool) -> bool:
        return self.origin.has_room(urgent)

    def take_turn(self, time_ns: int | None = None) -> Turn:
        """Fix the version of a broadcast that must wait for room. Keep each lane's in the order of turns."""
        return self.origin.take_turn(time_ns)

    def drop_turn(self, turn: Turn) -> None:
        self.origin.drop_turn(turn)

    def broadcast(
        self,
        payload: bytes,
        urgent: bool = False,
        *,
        time_ns: int | None = None,
        expires_ns: int | None = None,
        confirm: bool = False,
        turn: Turn | None = None,
    ) -> int:
        """Returns a ticket, which `Effects.accepted` or `Effects.refused` will answer.

        `time_ns` is when the program handed the payload over. `confirm` says that it waits for `confirmed`.
        """
        self._begin_input()
        return self.origin.broadcast(payload, urgent, turn or self.take_turn(time_ns), expires_ns, confirm)

    def expire_unsent(self, expiry_of: Callable[[bytes], float | None]) -> None:
        """Before the first tick: what an upgrade has left to send expires so many seconds after its time."""
        self.origin.expire_unsent(expiry_of)

    def is_confirmed(self, id: str) -> bool:
        """Raises `NotConfirmed` if it never will be, and `InputError` for an id that its history lacks."""
        self._begin_input()
        lane, ref, record = self.confirming.find(id)
        tally = self.vouching.tallies.get(lane)
        is_stable = bool(record.entry) and not (tally and ref in tally.unsettled)
        return self.confirming.is_confirmed(lane, ref, record, is_stable)

    def ask_confirmation(self, id: str) -> None:
        """Ask the peers about an unconfirmed broadcast now, without waiting for their heartbeats."""
        with suppress(NotConfirmed):  # `Effects.unconfirmed` says so
            if not self.is_confirmed(id):
                lane, ref, _ = self.confirming.find(id)
                if ref.epoch == self.epoch:
                    self.vouching.ask_about(lane, ref)

    def open_reader(
        self, after: int | None, *, from_oldest: bool = False, name: str = DEFAULT_READER
    ) -> Reader:
        """Without `after` it begins `from_oldest`, or after the last position that `name` has `handled`.

        Raises `InputError` for a position that this disk cannot have given out.
        """
        self._begin_input()
        return self.readers.open(after, from_oldest, name)

    def handled(self, position: int, name: str = DEFAULT_READER) -> None:
        """The reader is done with the events up to here. It may go back. `close` or a timer saves it."""
        self.context.now = self.context.world.monotonic()
        self._due = min(self._due, self.readers.handled(position, name))

    # Time and the disk.

    def _begin_input(self) -> None:
        self.context.now, self._has_input = self.context.world.monotonic(), True

    def tick(self) -> bool:
        """Do what is due. Returns whether it has committed, so that the store must now be synced."""
        context = self.context
        if self._syncing:
            return False
        context.now, self._has_input = context.world.monotonic(), False
        beats = context.now >= self._beat_at
        if beats:
            self._beat_at = context.now + context.timing.heartbeat
        self._due = self.advance(beats)
        return self._commit()

    def _commit(self) -> bool:
        context = self.context
        self.save()
        commit = _Commit(context.effects, self.log.last, self.readers.positions.writes)
        context.effects = Effects()
        if not context.store.changed:
            self._release(commit)
            return False
        context.store.commit()
        self._syncing, self.watch.syncing_since = commit, context.now
        return True

    def synced(self) -> None:
        if commit := self._syncing:
            self._syncing, self.watch.syncing_since = None, math.inf
            self._release(commit)

    def _release(self, commit: "_Commit") -> None:
        log, positions = self.log, self.readers.positions
        commit.effects.readable |= (log.durable, positions.durable) != (commit.events, commit.runs)
        log.durable, positions.durable = commit.events, commit.runs
        self._released.extend(commit.effects)

    def effects(self) -> Effects:
        """Each is given out once. Alarms do not wait for the disk."""
        effects, self._released = self._released, Effects()
        if alarms := self.context.new_alarms:
            effects.alarms += alarms
            alarms.clear()
        return effects

    def close(self) -> None:
        """Commit what is left, for the runtime to sync. Not while a sync is under way. Closes no store."""
        self.readers.advance(closing=True)
        self._commit()


class _Commit(NamedTuple):
    effects: Effects
    events: int  # how many the log has
    runs: int  # how many times one has been saved
