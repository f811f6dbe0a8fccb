"""What a member seals with its own key, so that a later life can trust it when a peer hands it back.

A vote's *receipt* holds the state that justified the vote. A value's seal says that its origin put it in that
slot. Without seals a liar could hand back what never happened, and so silence a member or use up its streams.
"""

import hashlib
import hmac
import struct

from msgspec.structs import replace

from rbfoundry.controller.machine import signatures
from rbfoundry.controller.machine.streams import Candidate, Instance, Stream
from rbfoundry.controller.machine.wire import SEAL_BYTES, Value, Vote, encode, read_value
from rbfoundry.core.protocol import MAX_TYPES

_IS_LOCK, _IS_BROADCAST = 1, 2
_STATES = [struct.Struct(f"!B{types}I") for types in range(MAX_TYPES + 1)]  # flags, and each type's senders


def make(stream: Stream, slot: int, instance: Instance, candidate: Candidate, kind: int) -> bytes:
    is_lock, is_broadcast = instance.locks[kind] is candidate, instance.broadcast is candidate
    types, fields = stream.program.types, [_IS_LOCK * is_lock | _IS_BROADCAST * is_broadcast]
    for each in range(types):
        fields.append(instance.received.get((each, candidate), 0))
    state = _STATES[types].pack(*fields)
    return state + _seal(stream, slot, kind, candidate.raw, state)


def is_genuine(stream: Stream, vote: Vote) -> bool:
    """An unsigned value's seal is that of a receipt with no state, so the length must be right too."""
    slot, kind, raw, receipt = vote
    if len(receipt) != _STATES[stream.program.types].size + SEAL_BYTES:
        return False
    return hmac.compare_digest(receipt[-SEAL_BYTES:], _seal(stream, slot, kind, raw, receipt[:-SEAL_BYTES]))


def restore(instance: Instance, candidate: Candidate, kind: int, receipt: bytes) -> None:
    """Go back to the state in which an earlier life cast this vote."""
    flags, *received = _STATES[instance.program.types].unpack(receipt[:-SEAL_BYTES])
    for each, ranks in enumerate(received):
        instance.received[each, candidate] = instance.received.get((each, candidate), 0) | ranks
    if flags & _IS_LOCK:
        instance.locks.setdefault(kind, candidate)
    if flags & _IS_BROADCAST:
        instance.broadcast = instance.broadcast or candidate
        instance.disputed |= instance.broadcast is not candidate


def own_value(stream: Stream, slot: int, value: Value) -> bytes:
    """Signs or seals, and encodes, a value that this member puts in a slot."""
    if (key := stream.running_epoch.signing_key) is not None:
        return signatures.sign(key, stream.id, slot, value)
    return encode(replace(value, seal=_seal(stream, slot, 0, encode(value), b"")))


def is_own_value(stream: Stream, slot: int, raw: bytes) -> bool:
    return hmac.compare_digest(raw, own_value(stream, slot, replace(read_value(raw), seal=b"")))


def _seal(stream: Stream, slot: int, kind: int, raw: bytes, state: bytes) -> bytes:
    sealed = encode((stream.id, slot, kind, raw, state))
    return hashlib.blake2b(sealed, key=stream.running_epoch.key, digest_size=SEAL_BYTES).digest()
