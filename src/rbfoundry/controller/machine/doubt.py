"""Which broadcasts an earlier life of this member may have handed to its program.

No disk is trusted to be current, since a copy may lack only its last moment. The program's own position
settles the matter, and so does a clean stop if every peer says that no life came after it. Otherwise the
member is *blind*, and whatever its disk lacks is `replayed` until one of these shows it to be new:

- It comes at or after a value that greets a life which began since. That life's name was random.
- This very life has accepted it.
- Its slot is beyond all that any peer had told the earlier lives about. Every peer must say so, from memory.
- It is a repeat, which its origin accepted after it had answered a life that began since. That is only the
  origin's word, so where it may lie, the stream must have greeted such a life too.

A liar may send an old id again in another stream, as if it were new. So none counts while the member
still lacks a part of the same flow that its peers had when they answered, unless it has been level since.

A member that joins a group is blind to the epochs before its own, so that old commands never look fresh.
"""

import hmac
import struct
from collections.abc import Callable

from msgspec import Struct

from rbfoundry.controller.machine.epochs import Epochs
from rbfoundry.controller.machine.log import Kind, Log
from rbfoundry.controller.machine.store import Commits, Store, read_note, write_note
from rbfoundry.controller.machine.streams import Stream, Streams
from rbfoundry.controller.machine.wire import LIFE_BYTES, TAG, Value
from rbfoundry.core.errors import InputError

_MARK = struct.Struct(f"!{LIFE_BYTES}sQI")  # a life, how far its log had got, and its disk's era
_SEAL_BYTES = 12
_REMEMBERED_LIVES, _LIVES_OF_A_PEER = 1024, 8


class Trust(Struct, array_like=True):
    """In which streams this disk has every entry that the program can have had."""

    lives: list[bytes]  # since the member was last blind
    from_epoch: int | None  # all streams of this epoch and later ones
    greeted: list[bytes] = []  # and the streams and flows that have greeted one of those lives
    unsettled: bool = False  # a program came without a position before the peers had answered
    # By peer and life: how many broadcasts it had accepted when it first answered one of `lives`.
    accepted: dict[str, dict[bytes, int]] = {}
    # The flows that have not been level with the peers since. None stands for all.
    unfilled: list[bytes] | None = None


class _Closing(Struct, array_like=True, frozen=True):
    life: bytes = b""
    settled: bool = False  # that life knew its disk to be current, or had allowed for an old one
    greeted: list[bytes] = []


class Doubt:
    def __init__(
        self, store: Store, commits: Commits, epochs: Epochs, log: Log, life: bytes, first_start: bool
    ) -> None:
        self._store, self._commits, self._epochs, self._log = store, commits, epochs, log
        self._life, self._first_start, self._epoch = life, first_start, epochs.newest
        starts = read_note(store, "starts", list[tuple[bytes, int]], [])
        if first_start and starts:
            raise InputError(
                "this is not a first start: the data folder has been used. Start without that option"
            )
        # Where each earlier life's log ended, as far as this disk knows.
        ends = [position for _, position in starts[1:]] + [log.position]
        self._ends = {start: end for (start, _), end in zip(starts, ends, strict=False)}
        write_note(store, "starts", [*starts[-_REMEMBERED_LIVES:], (life, log.position)])
        self._closing = read_note(store, "closing", _Closing, _Closing())
        write_note(store, "closing", _Closing())
        # A false first start cannot be shown up if the lost disk ran only earlier epochs.
        config = self._epoch.config
        self.may_have_run = first_start and any(config.name in each.names for each in config.group.earlier)
        self.closed_cleanly = False  # as every peer has confirmed
        self.positioned = False  # the program has given its position
        self._era = read_note(store, "era", int, 0)  # above that of every lost disk that it knows of
        self._recovered = self.blinded = self._disk_is_old = False
        self.on_blind: Callable[[], None] = lambda: None
        self._lacking: dict[bytes, dict[Stream, int]] = {}  # by flow: what the peers had, and this disk not
        self._among_liars = False  # a peer has answered in an epoch that allows them
        self.greeted: set[bytes] = set()  # the streams and flows that have greeted this very life
        self._accepted: dict[str, dict[bytes, int]] = {}  # as in Trust, for this very life
        self._trust = read_note(store, "trust", Trust, Trust([], self._epoch.number if first_start else None))
        self._trust.lives = [*self._trust.lives[-_REMEMBERED_LIVES:], life]
        self._trusted = set(self._trust.greeted)
        if self._trust.unsettled or not (starts or first_start):
            self._blind()
        self._save()

    def kind(self, stream: Stream, slot: int, value: Value) -> Kind:
        """Called for each value in its turn."""
        kind = self._kind_by_itself(stream, slot, value)
        may_be_old = self._among_liars and kind is not Kind.REPLAYED and stream.flow in self._lacking
        if may_be_old and self._lacks_beside(stream):
            unfilled = self._trust.unfilled
            is_filled = unfilled is not None and stream.flow not in unfilled
            return Kind.UNSURE if is_filled or self._trust.from_epoch is not None else Kind.REPLAYED
        return kind

    def tick(self) -> None:
        """Once a flow has all that the peers had, this disk knows each id that a lost one can have had."""
        trust, epoch = self._trust, self._epochs.newest
        if trust.from_epoch is not None or trust.unfilled == []:
            return
        unfilled = [
            flow
            for flow, lacking in self._lacking.items()
            if any(stream.delivered < count for stream, count in lacking.items())
            and (trust.unfilled is None or flow in trust.unfilled)
        ]
        has_heard_all = self._recovered and all(peer.answered == epoch.number for peer in epoch.peers)
        if has_heard_all and unfilled != trust.unfilled:
            trust.unfilled = unfilled
            self._save()

    @property
    def accepted(self) -> int:
        return self._log.accepted_by(self._life)

    def note_accepted(self, peer: str, life: bytes, count: int) -> None:
        for known in self._accepted, self._trust.accepted:
            if life not in (lives := known.get(peer, {})):
                known[peer] = dict([*lives.items(), (life, count)][-_LIVES_OF_A_PEER:])
                write_note(self._store, "trust", self._trust)

    def note_lacking(self, streams: Streams) -> None:
        """Also without liars, since a later epoch may allow them."""
        self._among_liars |= self._epochs.newest.config.liars > 0
        for stream in streams:
            if stream.witnessed > stream.delivered and not stream.own:
                self._lacking.setdefault(stream.flow, {})[stream] = stream.witnessed

    def _lacks_beside(self, stream: Stream) -> bool:
        """What is not stable in an epoch that has been dropped may never come."""
        lacking = self._lacking[stream.flow]
        for done in [each for each, count in lacking.items() if each.delivered >= count]:
            del lacking[done]
        if not lacking:
            del self._lacking[stream.flow]
        return any(each is not stream and (each.epoch or each.stable > each.delivered) for each in lacking)

    def _kind_by_itself(self, stream: Stream, slot: int, value: Value) -> Kind:
        if not value.repeat and stream.flow in self.greeted and stream.id in self.greeted and not stream.own:
            return Kind.NEW
        if value.greets or (stream.id in self._trusted and not value.repeat):
            self._note_greetings(stream, value)
        if value.repeat and self._came_later(self._accepted, self.greeted, stream, value):
            return Kind.NEW
        if value.repeat and self._came_later(self._trust.accepted, self._trusted, stream, value):
            return Kind.UNSURE
        shown, from_epoch = stream.flow if value.repeat else stream.id, self._trust.from_epoch
        covered = from_epoch is not None and stream.name.epoch >= from_epoch
        if stream.own and (life := TAG.unpack(value.tag)[1]) == self._life:
            return Kind.NEW
        if stream.own:
            # A lost life may have delivered it after a value whose slot this life has filled with a greeting.
            return Kind.UNSURE if covered or life in self._trust.lives else Kind.REPLAYED
        if stream.id in self.greeted and shown in self.greeted:
            return Kind.NEW
        if not value.repeat and self.was_never_sent(stream, slot):
            return Kind.NEW
        if covered and from_epoch and from_epoch > 1:  # a repeat may be of a command from before it joined
            if value.repeat and stream.flow not in self._trusted:
                return Kind.REPLAYED
            if stream.flow not in self._trusted:
                self._trusted.add(stream.flow)
                self._save()
        if covered:
            return Kind.NEW if self._first_start else Kind.UNSURE
        return Kind.UNSURE if stream.id in self._trusted and shown in self._trusted else Kind.REPLAYED

    def _came_later(
        self, accepted: dict[str, dict[bytes, int]], greeted: set[bytes], stream: Stream, value: Value
    ) -> bool:
        if self._epochs.newest.config.liars and stream.id not in greeted:
            return False
        _, life, number = TAG.unpack(value.tag)
        return bool(number > accepted.get(stream.name.origin, {}).get(life, number))

    def _note_greetings(self, stream: Stream, value: Value) -> None:
        """A repeat may be of something old, until its origin has followed a greeting with something new."""
        shown = (stream.id,) if value.repeat else (stream.id, stream.flow)
        if self._life in value.greets or stream.id in self.greeted:
            self.greeted.update(shown)
        if not self._trusted.issuperset(shown) and (
            stream.id in self._trusted or any(life in self._trust.lives for life in value.greets)
        ):
            self._trusted.update(shown)
            self._save()

    def was_never_sent(self, stream: Stream, slot: int) -> bool:
        """Its own broadcasts need no peer to reach it, and another epoch had members that cannot be asked."""
        epoch = self._epoch
        if stream.epoch is not epoch or not self._epochs.unchanged or stream.own:
            return False
        return all(
            peer.past is not None and slot >= peer.sent.get(stream.id, 0 if peer.past.complete else slot + 1)
            for peer in epoch.peers
        )

    def lose_position(self) -> None:
        """The program's position is not known, so it cannot settle any doubt."""
        if self._settled:
            return
        if self._recovered:
            self._blind()
        else:
            self._trust.unsettled = True
        self._save()

    def on_recovered(self) -> None:
        config, peers = self._epoch.config, self._epoch.peers
        # A life hands nothing over before n - f - 1 peers have met it. A correct one must be among them.
        met = config.quorum - 1 > config.liars
        last = all(peer.past is not None and peer.past.life == self._closing.life for peer in peers)
        self.closed_cleanly = bool(self._closing.life) and self._epochs.unchanged and met and last
        self._recovered = True
        if self._trust.unsettled:
            self._trust.unsettled = False
            self._save()
            self.lose_position()

    def close(self) -> None:
        settled = self._settled or self.blinded or self.positioned
        write_note(self._store, "closing", _Closing(self._life, settled, sorted(self.greeted)))

    @property
    def disk_is_current(self) -> bool:
        return self._first_start or self.closed_cleanly

    @property
    def _settled(self) -> bool:
        return self._first_start or (self.closed_cleanly and self._closing.settled)

    def _blind(self) -> None:
        if not self.blinded:
            self.blinded, self._trust, self._trusted = True, Trust([self._life], None), set(self.greeted)
            self._trust.accepted = dict(self._accepted)
            self._log.give_up_unsure()
            self.on_blind()
            if self.closed_cleanly:  # this disk lacks nothing from that life on
                self._trust.lives.append(self._closing.life)
                self._trusted.update(self._closing.greeted)

    def _save(self) -> None:
        self._trust.greeted = sorted(self._trusted)
        write_note(self._store, "trust", self._trust)
        self._commits.want()

    # A member hands its peers a sealed mark of how far its log has got, and they hand the last one back.

    def mark(self) -> bytes:
        if not self._commits.durable:
            return b""  # the disk does not know of this life yet
        body = _MARK.pack(self._life, self._log.durable, self._era)
        return body + _seal(self._epochs.newest.key, body)

    def inspect(self, mark: bytes) -> bool:
        """Returns whether it is the first mark to prove that the disk is old. No mark proves the opposite."""
        return not self._first_start and self._is_of_a_lost_life(mark) and self._on_old_disk()

    def refutes_first_start(self, mark: bytes) -> bool:
        return self._first_start and self._is_of_a_lost_life(mark) and self._on_old_disk()

    def _is_of_a_lost_life(self, mark: bytes) -> bool:
        """A liar can keep a lost disk's marks, so those count only until this disk has allowed for it."""
        body, seal = mark[: _MARK.size], mark[_MARK.size :]
        if not any(hmac.compare_digest(seal, _seal(epoch.key, body)) for epoch in self._epochs.open):
            return False
        life, position, era = _MARK.unpack(body)
        if life == self._life or era < self._era or position <= self._ends.get(life, -1):
            return False
        self._era = era + 1
        write_note(self._store, "era", self._era)
        self._commits.want()
        return True

    def _on_old_disk(self) -> bool:
        """Returns whether that is news. An empty disk is blind already, unless it claims a first start."""
        if self._disk_is_old or not (self._ends or self._first_start):
            return False
        self._disk_is_old = True
        self._blind()
        self._save()
        return True


def _seal(key: bytes, body: bytes) -> bytes:
    return hmac.digest(key, b"mark" + body, "sha256")[:_SEAL_BYTES]
