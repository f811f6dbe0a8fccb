"""Drills as they are ordered, sent between nodes and logged. Msgpack's integers are too small for a set."""

import msgspec

from rbfoundry.controller.streams.wire import MAX_FRAME_BYTES
from rbfoundry.controller.streams.wire import pack as encode
from rbfoundry.live.drills.player import Message

MARK = b"\xff"  # begins a frame of drills, and no frame of the runtime's
_OVERHEAD_BYTES = 16  # at most, for one piece
_PIECE_BYTES = MAX_FRAME_BYTES // 2 - _OVERHEAD_BYTES

_decode = msgspec.msgpack.Decoder(list[tuple[int, int, int, bytes]]).decode


def pack(drills: int) -> bytes:
    return drills.to_bytes((drills.bit_length() + 7) // 8)


def frames_of(messages: list[Message]) -> list[bytes]:
    """A long set goes in pieces, each with the number of bytes that follow it. A receiver unites them."""
    items = [
        (kind, value, max(len(data) - start - _PIECE_BYTES, 0), data[start : start + _PIECE_BYTES])
        for kind, value, drills in messages
        for data in [pack(drills)]
        for start in range(0, len(data), _PIECE_BYTES)
    ]
    count = MAX_FRAME_BYTES // (max(len(drills) for *_, drills in items) + _OVERHEAD_BYTES)
    return [MARK + encode(items[start : start + count]) for start in range(0, len(items), count)]


def messages_in(frame: bytes | memoryview) -> list[Message]:
    pieces = _decode(frame[len(MARK) :])
    return [(kind, value, int.from_bytes(data) << 8 * after) for kind, value, after, data in pieces]
