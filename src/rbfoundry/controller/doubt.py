"""Which broadcasts an earlier life of this node may have handed to its program. Knows nothing of sockets.

No disk is trusted to be current, since a copy may lack only its last moment. After a start, a broadcast is
in doubt until it is shown to be new, in one of three ways:

- Its stream names a life of this process, and it is not a repeat.
- Its tag is above all that any peer had sent when it lost the earlier life. Every peer must say so.
- The disk was closed cleanly, and every peer says that the session which closed it is the last it has met.

A peer speaks from its memory alone, because its disk may be old too.
"""

from collections import defaultdict

import msgspec

from rbfoundry.controller.config import Config
from rbfoundry.controller.history import History, Kind
from rbfoundry.controller.wire import TAG_BYTES, Recollection, StreamHead

_ABOVE_ALL = b"\xff" * (TAG_BYTES + 1)

Bounds = dict[str, bytes]  # by origin: only the tags below this are meant


class _Closing(msgspec.Struct, array_like=True, frozen=True):
    session: bytes
    bounds: Bounds


_NOT_CLOSED = _Closing(b"", {})


class Doubt:
    """One for each process, whatever epochs it runs. `same_epoch` says that the disk last ran `config`."""

    def __init__(self, history: History, config: Config, first_start: bool, same_epoch: bool) -> None:
        self.closed_cleanly = False  # as every peer has confirmed
        self._history, self._config, self._first_start = history, config, first_start
        self._closing = history.note("closing", _Closing, _NOT_CLOSED)
        history.set_note("closing", _NOT_CLOSED)
        self._lives: set[bytes] = set()
        self._bounds: Bounds = {}  # on what earlier lives can have got from the peers
        self._first_new: Bounds = {}
        # Another epoch may have had members that cannot be asked.
        self._recollections: dict[int, Recollection] | None = {} if same_epoch else None
        self._sent: Bounds = defaultdict(bytes)
        self._sent_when_lost: dict[str, Bounds] = {}  # by peer
        # Without a program's position to go by: the origins that have since sent something new.
        lost = history.note("lost", bool, False)
        self._trusted = set(history.note("trusted", list[str], [])) if lost else None
        self._blind = False
        self._weigh_recollections()

    def enter(self, config: Config, life: bytes) -> None:
        self._lives.add(life)
        if config.digest != self._config.digest:
            self._recollections = None

    def close(self, config: Config, session: bytes) -> None:
        bounds = {name: b"" if self._first_start else self._tightest(name) for name in config.names}
        self._history.set_note("closing", _Closing(session, bounds))

    def lose_positions(self) -> None:
        """The program's position is not known, or is of another disk, so it cannot settle any doubt."""
        if not self._blind and not self._first_start:
            self._blind, self._trusted = True, set()
            self._history.set_note("lost", True)
            self._history.set_note("trusted", [])
            self._history.give_up_unsure()

    def judge(self, head: StreamHead, seq: int, tag: bytes, kind: Kind, is_highest: bool) -> Kind:
        """What becomes of an entry that is of this `kind` as far as the disk knows."""
        if self._first_start:
            return kind
        origin, named = head.origin, not self._lives.isdisjoint(head.lives)
        if named and seq >= head.repeats:
            if is_highest:
                self._first_new.setdefault(origin, tag)
            if self._trusted is not None and origin not in self._trusted:
                self._trusted.add(origin)
                self._history.set_note("trusted", self._trusted)
            return kind
        bound = self._tightest(origin) if named else self._bounds.get(origin, _ABOVE_ALL)
        if kind is Kind.REPEAT or tag >= bound:
            return kind
        trusted = not self._blind and (self._trusted is None or origin in self._trusted)
        return Kind.UNSURE if trusted and kind is Kind.DELIVERY else Kind.REPLAYED

    def _tightest(self, origin: str) -> bytes:
        return min(self._bounds.get(origin, _ABOVE_ALL), self._first_new.get(origin, _ABOVE_ALL))

    def on_recollection(self, peer: int, recollection: Recollection) -> None:
        if self._recollections is not None and len(recollection.bounds) == self._config.n:
            self._recollections[peer] = self._recollections.get(peer, recollection)
            self._weigh_recollections()

    def _weigh_recollections(self) -> None:
        config, closing = self._config, self._closing
        if self._recollections is None or len(self._recollections) < len(config.peers):
            return
        said, self._recollections = list(self._recollections.values()), None
        # Its own broadcasts need no peer to reach it.
        self._bounds = {config.names[i]: max(one.bounds[i] for one in said) for i in config.peers}
        # A life hands nothing over before n - f - 1 peers have met it. An honest one must be among them.
        witnessed = config.n - config.f - 1 > config.liars or not config.peers
        if closing.session and witnessed and all(one.session == closing.session for one in said):
            self.closed_cleanly = True
            for origin, bound in closing.bounds.items():
                self._bounds[origin] = min(bound, self._bounds.get(origin, _ABOVE_ALL))

    # The same, for the peers.

    def on_send(self, origin: str, value: bytes) -> None:
        if (tag := value[:TAG_BYTES]) >= self._sent[origin]:
            self._sent[origin] = tag + b"\0"

    def on_disconnect(self, peer: str) -> None:
        self._sent_when_lost[peer] = dict(self._sent)

    def recall(self, config: Config, peer: int, session: bytes) -> Recollection:
        """What this node, in any of its lives, can have sent to `peer` before their present connection."""
        sent, earlier = self._sent_when_lost.get(config.names[peer], {}), self._first_new
        unknown = b"" if self._first_start else _ABOVE_ALL
        bounds = (max(sent.get(origin, b""), earlier.get(origin, unknown)) for origin in config.names)
        return Recollection(session, tuple(bounds))
