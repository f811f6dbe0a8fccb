"""How records become bytes, and the digests that name texts."""

import hashlib
import re
import zlib
from collections.abc import Callable
from functools import cache
from typing import Any, TypeVar

import msgspec
import zstandard
from msgspec import Struct

from rbfoundry.core.errors import InputError
from rbfoundry.core.verdict import Verdict
from rbfoundry.ledger.application import MAX_COMMAND_BYTES

FORMAT = 1
_T = TypeVar("_T")
_HEX = re.compile(r"[0-9a-f]{1,64}")
_MAX_BODY = 16 << 20
_LARGE_BODY = 16 << 10
_LARGE_MESSAGE = 4 << 10


class Record(Struct, array_like=True, frozen=True):
    """Stored by position, so a new field goes last and has a default."""


_FORMAT_BYTE = bytes([FORMAT])
_encoder = msgspec.msgpack.Encoder()
_decode_body = msgspec.json.Decoder(dict[str, Any]).decode


@cache
def _decoder(kind: Any) -> msgspec.msgpack.Decoder[Any]:
    return msgspec.msgpack.Decoder(kind)


def encode(value: object) -> bytes:
    """The format version, then the value."""
    return _FORMAT_BYTE + _encoder.encode(value)


def packed(message: bytes) -> bytes:
    """A command or a reply, compressed if it is large. `decode` takes either form."""
    return zstandard.compress(message, 1) if _LARGE_MESSAGE < len(message) <= MAX_COMMAND_BYTES else message


def _unpacked(data: bytes) -> bytes:
    try:
        if not 0 <= zstandard.frame_content_size(data) <= MAX_COMMAND_BYTES:
            raise InputError(f"expected a record of at most {MAX_COMMAND_BYTES} bytes")
        return zstandard.decompress(data)
    except zstandard.ZstdError as error:
        raise InputError(f"a record is malformed: {error}") from None


def decode(data: bytes, kind: Any) -> Any:
    if data[:4] == zstandard.FRAME_HEADER:
        data = _unpacked(data)
    if not data or data[0] != FORMAT:
        raise InputError(
            f"a record has format {data[:1].hex() or 'none'}: this version reads format {FORMAT}"
        )
    try:
        return _decoder(kind).decode(memoryview(data)[1:])
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InputError(f"a record is malformed: {error}") from None


class _Tagged(Struct, array_like=True, gc=False):
    tag: str


def kind_of(command: bytes) -> str:
    """The name of its type, without reading the rest. Empty if it is malformed."""
    try:
        tagged: _Tagged = decode(command, _Tagged)
    except InputError:
        return ""
    return tagged.tag


def pack_body(verdict: dict[str, Any]) -> bytes:
    """A verdict's JSON form. A small one is left plain: it compresses far better among its neighbours."""
    text = msgspec.json.encode(verdict)
    return text if len(text) < _LARGE_BODY else zlib.compress(text, 1)


def unpack_body(body: bytes) -> dict[str, Any]:
    return _unpacked_body(body, _decode_body)


def _unpacked_body(body: bytes, read: Callable[[bytes], _T]) -> _T:
    try:
        return read(body if body.startswith(b"{") else zlib.decompressobj().decompress(body, _MAX_BODY))
    except (zlib.error, msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InputError(f"a verdict's body is malformed: {error}") from None


def unpack_verdict(body: bytes) -> Verdict:
    return Verdict.from_json(unpack_body(body))


class Figures(Struct, frozen=True, gc=False):
    """What the two checkers must agree on, and the states. The rest of a body takes far longer to read."""

    outcome: str = msgspec.field(name="verdict")
    messages: int
    steps: int | None
    states: int
    build: str


_decode_figures = msgspec.json.Decoder(Figures).decode


def unpack_figures(body: bytes) -> Figures:
    return _unpacked_body(body, _decode_figures)


def is_hex(text: str, least: int) -> bool:
    return len(text) >= least and _HEX.fullmatch(text) is not None


def text_digest(source: str) -> str:
    return hashlib.sha256(source.encode()).hexdigest()


def plan_digest(key: str, source: str) -> str:
    """A plan's text means another plan under other placements, so it is kept once for each key."""
    return text_digest(f"{key}\n{source}")
