"""Frames on a TLS stream. Owns their layout and their bounds, and knows nothing of calls."""

import asyncio
import enum
import logging
import struct
from typing import cast

import msgspec

MAX_FRAME_BYTES = 32 << 20
MAX_UNSENT_BYTES = 32 << 20
MAX_CORKED_BYTES = 16 << 10

_HEADER = struct.Struct("!IBQ")  # payload bytes, kind, call number
_encode_into = msgspec.msgpack.Encoder().encode_into
_log = logging.getLogger(__name__)


class Kind(enum.IntEnum):
    MESSAGE = 1
    CALL = 2
    REPLY = 3
    REFUSAL = 4


class Refused(Exception):
    """The call was turned down, and sending it again will not help. A handler raises it to say why."""


class Connection(asyncio.Protocol):
    """Cuts a TLS stream into bounded frames."""

    transport: asyncio.Transport

    def __init__(self) -> None:
        self._buffer = bytearray()
        self._corked: bytearray | None = None
        self.writable = asyncio.Event()
        self.writable.set()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self.transport.set_write_buffer_limits(MAX_UNSENT_BYTES)

    def pause_writing(self) -> None:
        self.writable.clear()

    def resume_writing(self) -> None:
        self.writable.set()

    def data_received(self, data: bytes) -> None:
        buffer = self._buffer
        buffer += data
        while len(buffer) >= _HEADER.size and not self.transport.is_closing():
            size, kind, number = _HEADER.unpack_from(buffer)
            if size > MAX_FRAME_BYTES:
                self.drop(f"a frame of {size} bytes is over the limit of {MAX_FRAME_BYTES}")
                return
            end = _HEADER.size + size
            if len(buffer) < end:
                return
            payload = buffer[_HEADER.size : end]
            del buffer[:end]
            self.frame_received(kind, number, payload)

    def frame_received(self, kind: int, number: int, payload: bytearray) -> None:
        raise NotImplementedError

    def write(self, frame: bytearray) -> None:
        """The first frame of a turn of the loop leaves at once, and small ones after it share a write."""
        if self._corked is None:
            self._corked = frame
            self._flush()
            asyncio.get_running_loop().call_soon(self._uncork)
        else:
            self._corked += frame
            if len(self._corked) > MAX_CORKED_BYTES:
                self._flush()

    def abort(self) -> None:
        self._flush()
        self.transport.abort()

    def _flush(self) -> None:
        if frames := self._corked:
            self._corked = bytearray()
            if not self.transport.is_closing():
                self.transport.write(frames)

    def _uncork(self) -> None:
        self._flush()
        self._corked = None

    def drop(self, reason: str) -> None:
        _log.warning("closing the connection with %s: %s", self.transport.get_extra_info("peername"), reason)
        self.abort()


def framed(kind: Kind, number: int, content: object) -> bytearray:
    frame = bytearray(_HEADER.size)
    _encode_into(content, frame, _HEADER.size)
    if (size := len(frame) - _HEADER.size) > MAX_FRAME_BYTES:
        raise Refused(f"a message of {size} bytes is over the limit of {MAX_FRAME_BYTES}")
    _HEADER.pack_into(frame, 0, size, kind, number)
    return frame
