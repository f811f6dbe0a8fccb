"""Drills as they are ordered, sent between nodes and logged. Msgpack's integers are too small for a set."""

import msgspec

from rbfoundry.controller.machine.wire import MAX_FRAME_BYTES, encode
from rbfoundry.live.drills.player import Message

MARK = b"\xff"  # begins a frame of drills, and no frame of the runtime's
_OVERHEAD_BYTES = 16  # at most, for one message

_decode = msgspec.msgpack.Decoder(list[tuple[int, int, bytes]]).decode


def pack(drills: int) -> bytes:
    return drills.to_bytes((drills.bit_length() + 7) // 8)


def frames_of(messages: list[Message]) -> list[bytes]:
    items = [(kind, value, pack(drills)) for kind, value, drills in messages]
    count = MAX_FRAME_BYTES // (max(len(drills) for *_, drills in items) + _OVERHEAD_BYTES)
    return [MARK + encode(items[start : start + count]) for start in range(0, len(items), count)]


def messages_in(frame: bytes | memoryview) -> list[Message]:
    return [(kind, value, int.from_bytes(drills)) for kind, value, drills in _decode(frame[len(MARK) :])]
