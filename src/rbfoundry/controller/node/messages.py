"""The JSON that a node exchanges with programs, on its pipes and on its socket. Does no I/O."""

import base64
from typing import Annotated, Any

import msgspec

from rbfoundry.controller.events import Event, Health, Missed
from rbfoundry.core.errors import InputError

LENGTH_BYTES = 4
MAX_MESSAGE_BYTES = 8 << 20  # a payload of 1 MiB with every byte escaped
UNDATED = "it has an expiry, and was written at an unknown time before this run started, or in an iterator"

_LONGEST_EXPIRY_SECONDS = 10 * 366 * 86_400


class _Request(msgspec.Struct, tag_field="request", forbid_unknown_fields=True, omit_defaults=True):
    pass


class Send(_Request, tag="send"):
    text: str | None = None
    base64: bytes | None = None
    urgent: bool = False
    expires_in: float | None = None
    confirm: bool = False
    time: Annotated[float, msgspec.Meta(ge=0, le=1e12)] | None = None  # when the client made it
    undated: bool = False  # it may have waited for any time before the client had it
    more: Annotated[int, msgspec.Meta(ge=0, le=1 << 28)] = 0  # sends that follow it, and were made with it


class Follow(_Request, tag="follow"):
    after: Annotated[int, msgspec.Meta(ge=0)] | None = None
    reader: str | None = None


class Handled(_Request, tag="handled"):
    """The connection's named reader is done with every event up to this one."""

    position: Annotated[int, msgspec.Meta(ge=0)]


class AskHealth(_Request, tag="health"):
    pass


class Attest(_Request, tag="attest"):
    pass


class Accepted(msgspec.Struct, frozen=True, tag="accepted", tag_field="event"):
    """The broadcast is on the node's disk. `line` counts its writer's broadcasts from 1."""

    line: int
    id: str


class Refused(msgspec.Struct, frozen=True, tag="refused", tag_field="event"):
    """It was not broadcast."""

    line: int
    error: str


class Confirmed(msgspec.Struct, frozen=True, tag="confirmed", tag_field="event"):
    """Members of which one must survive have the broadcast on disk, and its version is right."""

    id: str


class Unconfirmed(msgspec.Struct, frozen=True, tag="unconfirmed", tag_field="event"):
    """It was accepted and may be delivered, but it will never be confirmed."""

    id: str
    error: str


class Error(msgspec.Struct, frozen=True, tag="error", tag_field="event", omit_defaults=True):
    """The node cannot follow a request, and reads no later one from that connection."""

    error: str
    busy: bool = False  # the request may be right, and the client should try again
    superseded: bool = False  # a newer reader has taken this connection's name


Request = Send | Follow | Handled | AskHealth | Attest
Verdict = Confirmed | Unconfirmed
Answer = Accepted | Refused | Verdict
Reply = Answer | Event | Health | Error

encode = msgspec.json.Encoder().encode
decode_request = msgspec.json.Decoder(Request).decode


def checked_expiry(seconds: float) -> float:
    if not 0 < seconds <= _LONGEST_EXPIRY_SECONDS:
        raise InputError(f"the expiry is {seconds}: expected more than 0 seconds, and at most ten years")
    return float(seconds)


def prefixed(message: bytes) -> bytes:
    return len(message).to_bytes(LENGTH_BYTES) + message


def encode_event(event: Event, *, binary: bool = False) -> bytes:
    """A payload becomes `text` if it is UTF-8, and `base64` if it is not or with `binary`."""
    if isinstance(event, Missed):
        return encode(event)
    fields: dict[str, Any] = msgspec.to_builtins(event, builtin_types=[bytes])
    payload = fields.pop("payload")
    try:
        fields["base64" if binary else "text"] = payload if binary else payload.decode()
    except UnicodeDecodeError:
        fields["base64"] = payload
    return encode(fields)


def decode_reply(message: bytes) -> Reply:
    fields = msgspec.json.decode(message, type=dict[str, Any])
    if "text" in fields:
        fields["payload"] = fields["text"].encode()
    elif "base64" in fields:
        fields["payload"] = base64.b64decode(fields["base64"])
    reply: Reply = msgspec.convert(fields, Reply)
    return reply
