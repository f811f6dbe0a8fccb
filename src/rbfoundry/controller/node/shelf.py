"""Keeps ordinary broadcasts that wait for room in nameless files, once their writers have gone."""

import heapq
import os
import shutil
import struct
import tempfile
from contextlib import ExitStack
from pathlib import Path
from typing import IO

import msgspec

from rbfoundry.controller.node.spool import SPARED_BYTES
from rbfoundry.controller.sending import Broadcast
from rbfoundry.controller.streams.signing import Turn
from rbfoundry.controller.streams.wire import MAX_COUNT

_MOST_FILES, _FILE_BYTES = 32, 32 << 20
_HEAD = struct.Struct("QI")  # a ticket, and the length of its broadcast

_Fields = tuple[bytes, int, int | None, bool, Turn]


def _packed(ticket: int, one: Broadcast) -> bytes:
    data = msgspec.msgpack.encode((one.payload, one.time_ns, one.expires_ns, one.confirm, one.turn))
    return _HEAD.pack(ticket, len(data)) + data


def _has_room(file: IO[bytes]) -> bool:
    return os.fstat(file.fileno()).st_size < _FILE_BYTES


def _append(file: IO[bytes], data: bytes) -> None:
    """All of it or nothing. The place at which the file is read stays."""
    end = os.fstat(file.fileno()).st_size
    if os.pwrite(file.fileno(), data, end) < len(data):
        os.ftruncate(file.fileno(), end)
        raise OSError("no room")


class FileShelf:
    """Each file is sorted by ticket, and they are merged as they are read."""

    def __init__(self, folder: Path) -> None:
        self._folder, self._files = folder, list[tuple[int, int, IO[bytes]]]()  # a heap, by their next heads
        self._newest: IO[bytes] | None = None
        self._last = 0  # the highest ticket in it

    @property
    def first_ticket(self) -> int:
        return self._files[0][0] if self._files else MAX_COUNT

    def put(self, broadcasts: dict[int, Broadcast]) -> None:
        """By ticket. Raises OSError if there is no room."""
        data = b"".join(_packed(ticket, one) for ticket, one in sorted(broadcasts.items()))
        if shutil.disk_usage(self._folder).free - len(data) < SPARED_BYTES:
            raise OSError("no room")
        if (file := self._newest) and not file.closed and self._last < min(broadcasts) and _has_room(file):
            _append(file, data)
        elif len(self._files) < _MOST_FILES:
            with ExitStack() as if_failed:
                file = if_failed.enter_context(tempfile.TemporaryFile(dir=self._folder))
                _append(file, data)
                self._wind(file)
                if_failed.pop_all()
        else:
            raise OSError("no room")
        self._newest, self._last = file, max(broadcasts)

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
