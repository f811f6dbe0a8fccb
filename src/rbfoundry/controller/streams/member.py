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
- *Back-pressure.* A tick gives each link one frame of about 64 KiB, and a congested link none. What waits is
  bounded, and urgent lanes go first. The runtime shares out the processor, by reading a costly peer more
  slowly, and holds the program's broadcasts back while `has_room` is false.
"""

import math
from collections.abc import Container, Iterable
from contextlib import suppress
from typing import NamedTuple

from rbfoundry.controller.bundle import Bundle
from rbfoundry.controller.certificates.certificate import Chain, Entry
from rbfoundry.controller.certificates.closing import Drained
from rbfoundry.controller.config import DEFAULT_READER, Limits
from rbfoundry.controller.effects import Effects, Surroundings
from rbfoundry.controller.events import Health, NotConfirmed
from rbfoundry.controller.keys import Signer
from rbfoundry.controller.storage.store import Store
from rbfoundry.controller.streams import wire
from rbfoundry.controller.streams.facts import facts_of
from rbfoundry.controller.streams.health import Watch
from rbfoundry.controller.streams.reading.readers import Mark, Reader
from rbfoundry.controller.streams.rules import Rules
from rbfoundry.controller.streams.signing import Turn
from rbfoundry.controller.streams.starting.recovering import Verdict
from rbfoundry.controller.streams.wire import Malformed, Message

_DEFAULT_LIMITS = Limits()


class _Commit(NamedTuple):
    effects: Effects
    mark: Mark
    verdict: Verdict
    since: float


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
        drained: Iterable[Drained] = (),
    ) -> None:
        """`bundle` is for the chain's latest certificate, and the caller has checked its proofs.

        `drained` has the group file's signatures for the closings so far. Raises `InputError` if the store
        is another member's or group's, or is not new at a `first_start`.
        """
        super().__init__(keys, chain, store, surroundings, limits, first_start)
        self.give(chain, bundle, drained)
        self.watch = Watch(self.log, surroundings, limits.timing, self.context.alarm)
        self._due = -math.inf  # the next timer, apart from the heartbeat
        self._beat_at = self.context.now + limits.timing.heartbeat
        self._has_input = True
        self._released, self._verdict = Effects(), Verdict()
        self._syncing: _Commit | None = None

    # What the runtime may look at.

    @property
    def chain(self) -> Chain:
        """The stored certificates, with all that it has been given since."""
        return self.context.chain

    @property
    def epoch(self) -> int:
        """The number of the certificate that it has entered."""
        return self.context.entered.number

    @property
    def closed(self) -> int:
        """The epochs before this one are closed."""
        return self.context.folder.closed

    @property
    def drained(self) -> list[Drained]:
        return list(self.changing.signed.values())

    @property
    def peers(self) -> dict[bytes, Entry]:
        """Whoever has a seat in an open or a coming epoch. So a removed member is one until the closing."""
        context = self.context
        entries = {one.key: one for epoch in context.open_epochs() for one in epoch.certificate.members}
        return {
            key: one for key, one in entries.items() if context.peers[key].is_seated and key != context.me.key
        }

    @property
    def removed(self) -> bool:
        """Whether it has left the group, and has nothing more to do."""
        return self.changing.has_exited

    @property
    def deadline(self) -> float:
        """The monotonic time at which `tick` is next due. It is infinite while a sync is under way."""
        if self._syncing or (self.removed and not self._has_input):
            return math.inf
        return self.context.now if self._has_input else min(self._due, self._beat_at, self.readers.deadline)

    @property
    def rows_due(self) -> int:
        """How many the next tick must look at."""
        return len(self.context.dirty)

    def votes_with(self, key: bytes) -> tuple[int, int]:
        """How many it has sent to that peer since the start, and how many it has received."""
        return self.context.peers[key].votes_sent, self.context.peers[key].votes_received

    def health(self) -> Health:
        return self.watch.health(
            facts_of(self, self._verdict, self._syncing.since if self._syncing else math.inf)
        )

    def level_peers(self) -> set[str]:
        """The names of those that are up. If all restart none is, so a start takes those that answer it."""
        context, stream = self.context, self.opening.stream
        if self.recovering.has_started:
            return {name for name, state in self.health().members.items() if state in ("up", "liar")}
        peers = context.listers(stream) if stream else context.answered()
        return {peer.name for peer in peers if peer.link}

    # The operator.

    def reconfigure(self, chain: Chain, bundle: Bundle, drained: Iterable[Drained] = ()) -> None:
        """Take new files. Raises `InputError`, and changes nothing, if they do not follow the last."""
        self._begin_input()
        self.give(chain, bundle, drained)

    def take_certificate(self, data: bytes) -> None:
        """From anyone. One that does not follow the chain is ignored."""
        self._begin_input()
        self.learn_certificate(data)

    def attest(self) -> None:
        """End this run's wait for absent peers, on the operator's word that they know no more of its past."""
        self._begin_input()
        self.opening.attest()
        self.context.recount_all()

    def alarm(self, text: str) -> None:
        self.context.alarm(text)

    # Links.

    def connect(self, peer: bytes, known: int = 0) -> None:
        """Replaces any earlier connection. `known` is the number of the peer's latest certificate.

        A key that has no seat left is shown the proof of that, and then hung up on.
        """
        self._begin_input()
        if (member := self.context.peers.get(peer)) and member is not self.context.me:
            self.disconnect(peer)
            self.open_link(member, known)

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

    def receive(self, peer: bytes, frame: bytes) -> None:
        """Takes any bytes. A peer that sends what no correct member can is ignored until the next epoch."""
        known = self.context.peers.get(peer)
        if known is None or known.link is None or known.liar:
            return
        self._begin_input()
        try:
            messages = wire.decode(frame)
        except Malformed as malformed:
            self.context.convict(known, malformed)
        else:
            for message in messages:
                self.on_message(peer, message)

    def on_message(self, peer: bytes, message: Message) -> None:
        known, self._has_input = self.context.peers[peer], True
        if known.link and not (known.liar or known.link.has_rival or self.changing.has_exited):
            try:
                self.dispatch(known.link, message)
            except Malformed as malformed:
                self.context.convict(known, malformed)

    def say(self, peer: bytes, message: Message) -> None:
        self._begin_input()
        if link := self.context.peers[peer].link:
            link.say(message)

    # The program.

    def check(self, payload: bytes) -> None:
        """Raises `InputError` for a payload that is too long, or that lacks an allowed prefix."""
        self.signing.check(payload)

    def skip_turns(self, count: int) -> int:
        """Returns the first of so many tickets, which the caller may put into turns later."""
        return self.signing.skip_turns(count)

    def has_room(self, urgent: bool) -> bool:
        return self.signing.has_room(urgent)

    def take_turn(self, time_ns: int | None = None, is_alarm: bool = False) -> Turn:
        """Fix the counter of a broadcast that must wait for room. Keep each lane's in the order of turns.

        An alarm is urgent and has no expiry. Only alarms never wait for a strong set.
        """
        self._has_input |= is_alarm
        return self.signing.take_turn(time_ns, is_alarm)

    def is_held_up(self) -> bool:
        """Whether broadcasts have waited for a strong set for a while, and only alarms are sent."""
        self.context.now = self.context.world.monotonic()
        return self.signing.is_held_up

    def withdraw(self, tickets: Container[int]) -> None:
        """`Effects.refused` will answer those of the broadcasts that are not yet signed."""
        self._begin_input()
        self.signing.withdraw(tickets)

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
        turn = turn or self.take_turn(time_ns, is_alarm=urgent and expires_ns is None)
        return self.signing.broadcast(payload, urgent, turn, expires_ns, confirm)

    def is_confirmed(self, id: str) -> bool:
        """Raises `NotConfirmed` if it never will be, and `InputError` for an id that its history lacks."""
        return self.confirming.is_confirmed(id)

    def ask_confirmation(self, id: str) -> None:
        """Ask the peers about an unconfirmed broadcast now, without waiting for their heartbeats."""
        self._begin_input()
        with suppress(NotConfirmed):  # `Effects.unconfirmed` says so
            self.confirming.ask(id)

    def open_reader(
        self, after: int | None, *, from_oldest: bool = False, name: str = DEFAULT_READER
    ) -> Reader:
        """Without `after` it begins `from_oldest`, or after the last position that its name has `handled`.

        Raises `InputError` for a position that this disk cannot have given out.
        """
        self._begin_input()
        return self.readers.open(after, from_oldest, name)

    def handled(self, position: int, name: str = DEFAULT_READER) -> None:
        """The program is done with the events up to here. It may go back. `close` or a timer saves it."""
        self.readers.handled(position, name)

    # Time and the disk.

    def _begin_input(self) -> None:
        self.context.now, self._has_input = self.context.world.monotonic(), True

    def tick(self) -> bool:
        """Do what is due. Returns whether it has committed, so that the store must now be synced."""
        context = self.context
        if self._syncing:
            return False
        context.now, self._has_input = context.world.monotonic(), False
        if beats := context.now >= self._beat_at:
            self._beat_at = context.now + context.timing.heartbeat
        self._due = self.advance(beats)
        if beats:
            self.health()  # which raises the alarms
        return self._commit(closing=False)

    def _commit(self, closing: bool) -> bool:
        context = self.context
        self.save()
        commit = _Commit(context.effects, self.readers.save(closing), self.recovering.verdict(), context.now)
        context.effects = Effects()
        if not context.store.changed:
            self._release(commit)
            return False
        context.store.commit()
        self._syncing = commit
        return True

    def synced(self) -> None:
        if commit := self._syncing:
            self._syncing = None
            self._release(commit)

    def _release(self, commit: _Commit) -> None:
        commit.effects.readable |= self.readers.release(commit.mark)
        self._released.extend(commit.effects)
        self._verdict = commit.verdict

    def effects(self) -> Effects:
        """Each is given out once. Alarms do not wait for the disk."""
        effects, self._released = self._released, Effects()
        if alarms := self.context.new_alarms:
            effects.alarms += alarms
            alarms.clear()
        return effects

    def close(self) -> None:
        """Commit what is left, for the runtime to sync. Not while a sync is under way. Closes no store."""
        self.context.save_folder()
        self._commit(closing=True)
