"""This node's own broadcasts: saved before they are sent, and kept until n - f nodes have them.

Whenever any node has started again, this one included, the rest are sent again in a new stream that names
every node's present life. An alarm keeps its tag in every stream, so nobody delivers it twice.
"""

import secrets
import time
from collections import deque

from rbfoundry.controller.config import Config
from rbfoundry.controller.engine import Engine
from rbfoundry.controller.history import History
from rbfoundry.controller.links import Links
from rbfoundry.controller.wire import FIRST_LIFE, TAG, TAG_BYTES, StreamHead, encode, stream_id

_LAST_TIME = (1 << 64) - 1
_SWITCH_SECONDS = 0.1  # between new streams, and longer while a peer keeps restarting
_LONGEST_SWITCH_SECONDS = 5.0
_RECOVERY_SECONDS = 30.0  # a liar can report a stream, and then not serve it
_REPORTED_STREAMS = 8
_RECOVERED_STREAMS = 3

After = tuple[tuple[bytes, int], ...]


class Origin:
    def __init__(self, config: Config, history: History, links: Links, engine: Engine) -> None:
        self._config, self._history, self._links, self._engine = config, history, links, engine
        self._unstable = deque(history.outgoing())
        self._unstable_bytes = sum(map(len, self._unstable))
        # Counts of values from the start of `_unstable` as it was then: stable <= sent <= saved <= accepted.
        self._stable = 0
        self._sent = self._saved = self.accepted = len(self._unstable)
        self._after: After = tuple(history.note("after", list[tuple[bytes, int]], []))
        self._new_incarnation(
            max((history.note("last tag", bytes, bytes(TAG_BYTES)), *self._unstable))[:TAG_BYTES]
        )
        self._head: StreamHead | None = None
        self._name = self._id = b""
        self._first = 0  # the count at which the present stream begins
        self._switched_at, self._switch_seconds = 0.0, _SWITCH_SECONDS
        self._reports: dict[int, dict[bytes, int]] = {member: {} for member in range(config.n)}
        self._progress = [0] * config.n  # in the present stream
        self._informed_at = 0.0
        self._informants: set[int] = set()  # peers that have listed all their streams

    @property
    def recovering(self) -> bool:
        return self._head is None

    @property
    def unstable(self) -> int:
        return len(self._unstable)

    @property
    def busy(self) -> bool:
        return self._head is None or self._head.lives != self._links.lives or self._sent < self.accepted

    @property
    def full(self) -> bool:
        limits = self._config.limits
        return len(self._unstable) >= limits.window or self._unstable_bytes >= limits.window_bytes

    def accept(self, payload: bytes) -> bytes:
        """Queue an alarm. Returns its tag. It is sent once `on_saved` covers it."""
        self._number += 1
        tag = TAG.pack(*self._incarnation, self._number)
        self._history.add_outgoing(tag, payload)
        self._unstable.append(tag + payload)
        self._unstable_bytes += TAG_BYTES + len(payload)
        self.accepted += 1
        return tag

    def on_saved(self, accepted: int) -> None:
        self._saved = accepted
        self._send()

    def on_progress(self, member: int, items: list[tuple[bytes, str, int]], complete: bool) -> None:
        for stream, origin, count in items:
            if stream == self._id:
                self._progress[member] = max(self._progress[member], count)
            elif self._head is None and origin == self._config.name:
                reports = self._reports[member]
                reports[stream] = count
                if len(reports) > _REPORTED_STREAMS:
                    del reports[next(iter(reports))]
        if complete:
            self._informants.add(member)

    def tick(self, now: float) -> None:
        if self._head is None:
            if self._recover(now):
                self._open(now)
            return
        self._drop_stable()
        waited = now - self._switched_at
        if waited >= self._switch_seconds and self._head.lives != self._links.lives:
            often = waited < 2 * self._switch_seconds
            self._switch_seconds = (
                min(1.5 * self._switch_seconds, _LONGEST_SWITCH_SECONDS) if often else _SWITCH_SECONDS
            )
            self._open(now)

    def rise_above(self, tag: bytes) -> None:
        """`tag` is one of this node's. Tags must rise across restarts, even if the clock went back."""
        if tag > TAG.pack(*self._incarnation, self._number) and self._incarnation[0] < _LAST_TIME:
            self._new_incarnation(tag)

    def _new_incarnation(self, known: bytes) -> None:
        began = min(max(time.time_ns(), TAG.unpack(known)[0] + 1), _LAST_TIME)
        life = self._links.lives[self._config.me] or secrets.token_bytes(8)
        self._incarnation, self._number = (began, life), 0

    def _recover(self, now: float) -> bool:
        """Learn from the peers what this node broadcast before, in case its disk has forgotten."""
        config = self._config
        if self._links.lives[config.me] == FIRST_LIFE and config.group.epoch == 1:
            return True
        informants = self._informants.intersection(self._links.connected())
        if len(informants) < config.n - config.f - 1:
            return False
        reports = [self._reports[peer] for peer in informants]
        self._informed_at = self._informed_at or now
        found = []
        for stream in set().union(*reports):
            counts = sorted((report.get(stream, 0) for report in reports), reverse=True)[config.liars :]
            if counts and counts[0]:
                saved = self._history.stream(stream)
                if saved is not None and saved.delivered >= counts[0]:
                    found.append((saved.row, stream, counts[0]))
                elif now < self._informed_at + _RECOVERY_SECONDS:
                    return False
        self._after += tuple((stream, count) for _, stream, count in sorted(found)[-_RECOVERED_STREAMS:])
        self.rise_above(self._history.highest_tag(config.name))
        return True

    def _open(self, now: float) -> None:
        config, repeats = self._config, self._sent - self._stable
        self._head = StreamHead(
            config.digest, config.name, secrets.token_bytes(16), self._links.lives, self._after, repeats
        )
        self._name = encode(self._head)
        self._id, self._switched_at = stream_id(self._name), now
        self._first = self._sent = self._stable
        self._progress = [0] * config.n
        self._send()

    def _send(self) -> None:
        if self._head is not None:
            for count in range(self._sent, self._saved):
                self._engine.broadcast(self._name, count - self._first, self._unstable[count - self._stable])
            self._sent = self._saved

    def _drop_stable(self) -> None:
        config = self._config
        quorum = sorted(self._progress, reverse=True)[max(config.n - config.f - 1, 0)]
        # Its own copy is the one that this node can always vouch for.
        stable = min(self._first + min(quorum, self._progress[config.me]), self._sent)
        if stable <= self._stable:
            return
        dropped = [self._unstable.popleft() for _ in range(stable - self._stable)]
        self._unstable_bytes -= sum(map(len, dropped))
        self._stable, tag = stable, dropped[-1][:TAG_BYTES]
        self._after = ((self._id, self._stable - self._first),)
        self._history.drop_outgoing(tag)
        self._history.set_note("after", self._after)
        self._history.set_note("last tag", tag)
