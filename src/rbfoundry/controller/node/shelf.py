"""Keeps ordinary broadcasts that wait for room in nameless files, once their writers have gone."""

import heapq
import shutil
import struct
import tempfile
from pathlib import Path
from typing import IO

import msgspec

from rbfoundry.controller.node.spool import SPARED_BYTES
from rbfoundry.controller.sending import Broadcast
from rbfoundry.controller.streams.signing import Turn
from rbfoundry.controller.streams.wire import MAX_COUNT

_MOST_FILES = 32
_HEAD = struct.Struct("QI")  # a ticket, and the length of its broadcast

_Fields = tuple[bytes, int, int | None, bool, Turn]


class FileShelf:
    """Each file is sorted by ticket, and they are merged as they are read."""

    def __init__(self, folder: Path) -> None:
        self._folder, self._files = folder, list[tuple[int, int, IO[bytes]]]()  # a heap, by their next heads

    @property
    def first_ticket(self) -> int:
        return self._files[0][0] if self._files else MAX_COUNT

    def put(self, broadcasts: dict[int, Broadcast]) -> None:
        """By ticket. Raises OSError if there is no room."""
        size = sum(len(one.payload) for one in broadcasts.values())
        if len(self._files) >= _MOST_FILES or shutil.disk_usage(self._folder).free - size < SPARED_BYTES:
            raise OSError("no room")
        file = tempfile.TemporaryFile(dir=self._folder)  # noqa: SIM115 - `take` closes it
        try:
            for ticket, one in sorted(broadcasts.items()):
                data = msgspec.msgpack.encode(
                    (one.payload, one.time_ns, one.expires_ns, one.confirm, one.turn)
                )
                file.write(_HEAD.pack(ticket, len(data)) + data)
            file.seek(0)
            self._wind(file)
        except OSError:
            file.close()
            raise

    def take(self) -> Broadcast:
        _, length, file = heapq.heappop(self._files)
        payload, time_ns, expires_ns, confirm, turn = msgspec.msgpack.decode(file.read(length), type=_Fields)
        self._wind(file)
        return Broadcast(payload, False, time_ns, expires_ns, confirm, lambda *_: None, 0, turn)

    def _wind(self, file: IO[bytes]) -> None:
        if head := file.read(_HEAD.size):
            ticket, length = _HEAD.unpack(head)
            heapq.heappush(self._files, (ticket, length, file))
        else:
            file.close()

    def close(self) -> None:
        while self._files:
            self._files.pop()[2].close()
