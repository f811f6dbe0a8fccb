"""An origin's signature on each value in its slot, and parcels, which take signed values into a later epoch.

The protocol agrees on a value without signatures, and within the model never on a forged one. But a member
that sleeps through a change cannot know that its epoch's keys and thresholds have stopped meaning anything.
So it takes only what the origin has signed, and can show that to members that were not there.
"""

import hashlib
from typing import NamedTuple

import msgspec
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from msgspec.structs import replace

from rbfoundry.controller.config import MAX_PAYLOAD
from rbfoundry.controller.machine.epochs import Epochs
from rbfoundry.controller.machine.wire import (
    CARRY,
    MOST_SLOTS,
    SIGNATURE_BYTES,
    Count,
    Malformed,
    RawValue,
    StreamId,
    StreamName,
    Value,
    encode,
    read_value,
)

_DOUBLED = b"+"  # in the place of a rival
_ARRIVAL = encode("arrival")
_decode_parcel = msgspec.msgpack.Decoder(tuple[StreamId, Count, RawValue, bytes, RawValue]).decode


class Parcel(NamedTuple):
    """A slot of a sealed epoch."""

    stream: bytes
    slot: int
    raw: bytes
    value: Value
    payload: bytes
    rival: bytes = b""  # another value that the origin has signed for the slot, which voids its order
    doubled: bool = False  # its carrier says that the slot had another value, and has pruned that

    def packed(self) -> bytes:
        """As the payload of a value in a carry lane."""
        payload, rival = self.payload if self.value.size else b"", _DOUBLED if self.doubled else self.rival
        return encode((self.stream, self.slot, self.raw, payload, rival))


def unpack(packed: bytes, epoch: int) -> list[Parcel]:
    """What a carry lane of that epoch holds, from the outside in: a parcel may hold another."""
    layers: list[Parcel] = []
    while True:
        try:
            stream, slot, raw, payload, rival = _decode_parcel(packed)
        except (ValueError, msgspec.DecodeError):
            raise Malformed("a parcel that cannot be read") from None
        name, value = StreamName.read(stream), read_value(raw)
        if name.epoch >= epoch or len(payload) != value.size:
            raise Malformed("a parcel of no earlier epoch, or without its payload")
        packed, epoch = payload or value.body, name.epoch
        doubled = rival == _DOUBLED
        layers.append(Parcel(stream, slot, raw, value, packed, b"" if doubled else rival, doubled))
        if name.lane != CARRY:
            return layers


def sign(key: Ed25519PrivateKey, stream: bytes, slot: int, value: Value) -> bytes:
    """Encodes a value. The signature is its last field, and covers every byte before it."""
    signed = encode(replace(value, seal=bytes(SIGNATURE_BYTES)))[:-SIGNATURE_BYTES]
    return signed + key.sign(encode((stream, slot, signed)))


def is_signed(signer: str, stream: bytes, slot: int, raw: bytes) -> bool:
    return _verifies(signer, raw[-SIGNATURE_BYTES:], encode((stream, slot, raw[:-SIGNATURE_BYTES])))


def sign_arrival(key: Ed25519PrivateKey) -> bytes:
    return key.sign(_ARRIVAL)


def is_arrival(signer: str, signature: bytes) -> bool:
    return _verifies(signer, signature, _ARRIVAL)


def _verifies(signer: str, signature: bytes, text: bytes) -> bool:
    try:
        Ed25519PublicKey.from_public_bytes(bytes.fromhex(signer)).verify(signature, text)
    except InvalidSignature:
        return False
    return True


def is_authentic(epochs: Epochs, name: StreamName, slot: int, raw: bytes, value: Value) -> bool:
    """In an epoch that was made without signers, the protocol's or the witnesses' word must do."""
    if not epochs.may_gain(name) or slot >= MOST_SLOTS or (name.lane != CARRY and value.size > MAX_PAYLOAD):
        return False
    roster, newest = epochs.rosters.get(name.epoch), epochs.newest
    if roster is not None and roster.signers:
        return is_signed(roster.signers[name.origin], name.id, slot, raw)
    lone_witness_may_lie = newest.liars < newest.config.liars and epochs.find(name.epoch) is None
    return not lone_witness_may_lie or name.origin == newest.peers[0].name


def is_sound(epochs: Epochs, packed: bytes, epoch: int) -> bool:
    """Whether all that a carry lane of that epoch holds in a slot was signed by its origins."""
    try:
        layers = unpack(packed, epoch)
    except Malformed:
        return False
    for stream, slot, raw, value, payload, rival, _ in layers:
        name = StreamName.read(stream)
        roster = epochs.rosters.get(name.epoch)
        if (
            not (roster and roster.signers and is_authentic(epochs, name, slot, raw, value))
            or (value.size and hashlib.sha256(payload).digest() != value.body)
            or (rival and (rival == raw or not is_signed(roster.signers[name.origin], stream, slot, rival)))
        ):
            return False
    return True
