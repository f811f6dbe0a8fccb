"""Drills as they are ordered, sent between nodes and logged. Msgpack's integers are too small for a set."""

import msgspec

from rbfoundry.live.drills.player import Message

MARK = b"\xff"  # begins a frame of drills, and no frame of the runtime's

_decode = msgspec.msgpack.Decoder(list[tuple[int, int, bytes]]).decode


def pack(drills: int) -> bytes:
    return drills.to_bytes((drills.bit_length() + 7) // 8)


def frame_of(messages: list[Message]) -> bytes:
    return MARK + msgspec.msgpack.encode([(kind, value, pack(drills)) for kind, value, drills in messages])


def messages_in(frame: memoryview) -> list[Message]:
    return [(kind, value, int.from_bytes(drills)) for kind, value, drills in _decode(frame[len(MARK) :])]
