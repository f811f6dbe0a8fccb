"""The keys of the rows in a member's store, and its notes, which are rows that exist once."""

import struct
from typing import TypeVar

import msgspec

from rbfoundry.controller.machine.wire import Place, Ref, pack
from rbfoundry.controller.store import Store

# A key is one of these, and then what is named.
NOTE = b"n"  # a name
CERTIFICATE = b"c"  # number
BUNDLE = b"p"  # digest
LANE = b"a"  # lane: its `LaneState`
RECORD = b"r"  # lane, ref: a batch that is kept
STAGED = b"s"  # lane, ref: a batch whose window has not been found yet
BODY = b"b"  # lane, ref
HEAD = b"h"  # lane, ref: the header of a head that is not the lane's highest
MARKS = b"m"  # lane, place of the first: the short hashes of a run of delivered slots
MARK = b"k"  # lane, place, short hash: one that is kept apart from those
FORGOTTEN = b"f"  # lane, first place of an epoch: how many of its slots have lost their short hashes
REPORTED = b"d"  # lane, ref: a batch at such a slot that has been reported as missed
INSTANCE = b"i"  # lane, slot
TIPS = b"t"  # lane: what the member vouches for in this epoch
NAMED = b"v"  # lane, ref in descending order: a batch of an earlier epoch that it vouches for
ENTRY = b"l"  # the number of the entry's last event
RUN = b"g"  # the last position that is reserved for it
OWN = b"o"  # hash: the lane and ref of a batch of the member's own key, or why it will not be confirmed
UNCONFIRMED = b"u"  # lane, ref: an own batch that is not stable yet
STABLE = b"q"  # lane, ref: one that is, and waits to be confirmed
CLAIMS = b"z"  # key: its highest claim, and that of the run before
UNSENT = b"w"  # number: a payload that an upgrade has left for the origin
IMPORTED = b"j"  # origin, lane, number of the last: the numbers and sizes of events from before an upgrade
FORMER = b"e"  # a hash's first bits: the short hashes of the broadcasts from before an upgrade
FETCHED = b"y"  # the same, for those that peers have supplied since
SIGHTED = b"x"  # digest: the keys that have listed such a broadcast, as a mask over their numbers

_PLACE = struct.Struct(">IIQ")
_LANE_PLACE = struct.Struct(">cIIIQ")
_INVERT = bytes(range(255, -1, -1))

Note = TypeVar("Note")


def lane_key(table: bytes, lane: int) -> bytes:
    return table + lane.to_bytes(4)


def place_key(table: bytes, lane: int, place: Place) -> bytes:
    return _LANE_PLACE.pack(table, lane, *place)


def ref_key(table: bytes, lane: int, ref: Ref) -> bytes:
    return _LANE_PLACE.pack(table, lane, ref[0], ref[1], ref[2]) + ref[3]


def read_place(key: bytes) -> Place:
    """From a key that has lost its table and lane."""
    certificate, round, slot = _PLACE.unpack_from(key)
    return certificate, round, slot


def read_ref(key: bytes) -> Ref:
    return Ref(*read_place(key), key[_PLACE.size :])


def descending(ref: Ref) -> bytes:
    """A key's end that sorts the highest ref first."""
    return (_PLACE.pack(*ref.place) + ref.hash).translate(_INVERT)


def read_descending(key: bytes) -> Ref:
    return read_ref(key.translate(_INVERT))


def clear(store: Store, prefix: bytes) -> None:
    for key, _ in store.scan(prefix):
        store.put(prefix + key, None)


def read_note(store: Store, name: str, kind: type[Note], default: Note) -> Note:
    data = store.get(NOTE + name.encode())
    return default if data is None else msgspec.msgpack.decode(data, type=kind)


def write_note(store: Store, name: str, value: object) -> None:
    store.put(NOTE + name.encode(), pack(value))
