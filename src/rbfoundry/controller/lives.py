"""What a node can know about its own past: which start this is, and whether its disk went back in time.

A node cannot tell from its disk that the disk is old. So it hands its peers a sealed mark of how far its log
has got, and they hand the last one back when it connects. A mark beyond the disk proves a loss.
No mark proves that nothing was lost: `doubt` allows for that.
"""

import hmac
import secrets
import struct

import msgspec

from rbfoundry.controller.config import Config
from rbfoundry.controller.doubt import Doubt
from rbfoundry.controller.history import History
from rbfoundry.controller.wire import FIRST_LIFE
from rbfoundry.core.errors import InputError

_MARK = struct.Struct("!8sQ")  # the start that made it, and the log's position
_SEAL_BYTES = 16
_CHECK_SECONDS = 2.0  # twice the longest pause between two attempts to connect
_REMEMBERED_STARTS = 1024


class _Epoch(msgspec.Struct, array_like=True, frozen=True):
    group: str
    member: str
    epoch: int
    digest: bytes


class Lives:
    def __init__(self, history: History, config: Config, first_start: bool) -> None:
        self._history, self._first_start = history, first_start
        self._start = secrets.token_bytes(8)
        starts = history.note("starts", list[tuple[bytes, int]], [])
        if first_start and starts:
            raise InputError(
                "this is not a first start: the data folder has been used. Start without that option"
            )
        # Where each earlier start's log ended, as far as this disk knows.
        ends = [position for _, position in starts[1:]] + [history.position]
        self._ends = {start: end for (start, _), end in zip(starts, ends, strict=False)}
        history.set_note("starts", [*starts[-_REMEMBERED_STARTS:], (self._start, history.position)])
        self.peer_marks = history.note("marks", dict[str, bytes], {})
        self._secret = history.note("secret", bytes, secrets.token_bytes(32))
        history.set_note("secret", self._secret)
        self.disk_lost = False
        self.checked = not starts  # whether the peers have had their say on this disk
        self.met: set[str] = set()  # the peers that know of this start
        self.config = config
        self.doubt = Doubt(history, config, first_start, same_epoch=self.check(config))
        if not starts and not first_start:
            self._lose_disk()

    def check(self, config: Config) -> bool:
        """Refuse a configuration that is stale or someone else's. Returns whether it is the one last run."""
        group = config.group
        last = self._history.note("epoch", _Epoch, _Epoch(group.name, config.name, 0, b""))
        if (last.group, last.member) != (group.name, config.name):
            raise InputError(
                f"the data folder belongs to {last.member} of group {last.group}: "
                f"expected the one of {config.name} of group {group.name}"
            )
        if group.epoch < last.epoch:
            raise InputError(f"the group file is for epoch {group.epoch}: expected {last.epoch} or later")
        if group.epoch == last.epoch and config.digest != last.digest:
            raise InputError(
                f"epoch {group.epoch} has run here with another protocol, roster or keys: "
                "a change needs a new epoch (`rbfoundry keys --after`)"
            )
        return group.epoch == last.epoch

    def enter(self, config: Config) -> bytes:
        """Record that `config` runs from now on. Returns this node's life in its epoch."""
        self.check(config)
        self.config = config
        self._history.set_note(
            "epoch", _Epoch(config.group.name, config.name, config.group.epoch, config.digest)
        )
        life = FIRST_LIFE if self._first_start else secrets.token_bytes(8)
        self.doubt.enter(config, life)
        return life

    def mark(self, position: int) -> bytes:
        body = _MARK.pack(self._start, position)
        return body + b"".join(self._seals(body))

    def finish_check(self, running_seconds: float) -> bool:
        """Any one peer may be the only one to know of the past, so wait for all, or a while and for n - f."""
        config = self.config
        heard = len(self.met.intersection(config.names)) + 1
        waited = heard >= config.n - config.f and running_seconds > _CHECK_SECONDS
        self.checked = heard >= config.n or waited
        return self.checked

    def inspect(self, mark: bytes) -> bool:
        """Take back a mark from a peer. Returns whether it is the first to show that the disk is old."""
        body, rest = mark[: _MARK.size], mark[_MARK.size :]
        seals = rest[:_SEAL_BYTES], rest[_SEAL_BYTES:]
        if self.disk_lost or not any(map(hmac.compare_digest, seals, self._seals(body))):
            return False
        start, position = _MARK.unpack(body)
        if start == self._start or position <= self._ends.get(start, -1):
            return False
        self._lose_disk()
        self._history.sync_now()  # the peers are about to replace the evidence with newer marks
        return True

    def save_marks(self) -> None:
        self._history.set_note("marks", self.peer_marks)

    def _seals(self, body: bytes) -> list[bytes]:
        """Either will do: the key file's survives a lost disk, and the disk's survives a new epoch."""
        keys = self.config.keys.pairs[self.config.name], self._secret
        return [hmac.digest(key, body, "sha256")[:_SEAL_BYTES] for key in keys]

    def _lose_disk(self) -> None:
        self.disk_lost = True
        self.doubt.lose_positions()
