"""One TCP connection between two holders of signing keys: the handshake, then sealed frames in order.

Knows nothing of what frames hold, or of what happens after the connection is lost. Each side sends:

1. A greeting in the clear, with a fresh X25519 key. Each direction's AES-GCM key is derived from the shared
   secret and both greetings, and a frame's nonce is its number. So no later frame can be forged, replayed,
   reflected or moved, and a key that is stolen later opens no recording.
   Whoever is called greets only a caller that knows its name and its group's random id.
2. Its signature of both greetings.
3. The certificates that the other side lacks, if that has now proved a key which one of them names. They
   may be what makes the sender a member, and carry the operator's own signature.
4. Whether it lets the other side in.
"""

import asyncio
import hmac
import time
from collections import deque
from collections.abc import Callable, Iterable
from contextlib import suppress
from typing import Annotated, cast

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from rbfoundry.controller.certificates.certificate import MAX_CERTIFICATE_BYTES
from rbfoundry.controller.datagrams import LENGTH_BYTES, Copies
from rbfoundry.controller.keys import MAX_NAME, Keys, verify

VERSION = 9  # of all that goes over a connection

_PURPOSE = b"link"
_TAG_BYTES = 16
_CERTIFICATES = 64  # in one handshake, of `MAX_CERTIFICATE_BYTES` in all; the next carries more
_MAX_GREETING_BYTES, _MAX_CHAIN_BYTES = 512, MAX_CERTIFICATE_BYTES + 1024
_WELCOME, _UNWELCOME = b"", b"\0"
# One connection may keep the others waiting for a part of the time that it has waited itself, within bounds.
# With a fixed slice, a member whose turns are slow would read less than its peers send.
_SLICE_PART, _LEAST_SLICE_SECONDS, _MOST_SLICE_SECONDS = 0.5, 0.001, 0.05

ANOTHER_GROUP = "it belongs to another group"

_Name = Annotated[str, msgspec.Meta(max_length=MAX_NAME)]


class _Opening(msgspec.Struct, array_like=True, frozen=True):
    """How the greeting of every version begins."""

    version: int
    sender: _Name
    receiver: _Name


class _Greeting(_Opening, frozen=True):
    group: bytes
    certificate: Annotated[int, msgspec.Meta(ge=0, lt=1 << 32)]  # the number of the sender's newest
    key: bytes
    exchange: bytes
    digest: bytes = b""  # of that certificate, so that a rival of it shows even to a stranger


_Certificates = Annotated[list[bytes], msgspec.Meta(max_length=_CERTIFICATES)]


def framed(data: bytes) -> bytes:
    return len(data).to_bytes(LENGTH_BYTES) + data


class Owner:
    """Whoever makes channels, and is told what comes of them.

    By default it lets in those whose `keys` have its own secret, so two programs can simply share one.
    """

    def __init__(self, keys: Keys, group: bytes) -> None:
        self.name, self.keys, self.group = keys.member, keys, group

    def answers(self, channel: "Channel") -> bool:
        return True

    def newest_certificate(self) -> int:
        return 0

    def newest_digest(self) -> bytes:
        return b""

    def certificates_for(self, key: bytes, after: int) -> list[bytes]:
        """Those with higher numbers that the holder of this key may be shown."""
        return []

    def on_certificates(self, channel: "Channel", certificates: list[bytes]) -> None:
        """They may come from anyone."""

    def admits(self, channel: "Channel") -> bool:
        """It may close the channel instead, which is no refusal."""
        return channel.peer_key == self.keys.public

    def on_open(self, channel: "Channel") -> None:
        pass

    def split(self, frame: bytes) -> Iterable[bytes]:
        """The frames that `on_frame` gets for one that has come. Others have their turns between them."""
        return (frame,)

    def on_frame(self, channel: "Channel", frame: bytes) -> None:
        pass

    def on_congestion(self, channel: "Channel", is_congested: bool) -> None:
        pass

    def on_refused(self, channel: "Channel", reason: str) -> None:
        pass

    def on_close(self, channel: "Channel") -> None:
        pass


class Channel(asyncio.Protocol):
    """`peer` is given when dialling. It and `peer_key` are only claims until `is_open`."""

    def __init__(self, owner: Owner, peer: str = "", max_frame: int = 1 << 20) -> None:
        self.peer, self.peer_key, self.was_dialled = peer, b"", bool(peer)
        self.peer_certificate, self.peer_digest = 0, b""  # of the newest that it had
        self.is_open = False
        self.pause_seconds = 0.0  # the owner may ask for a pause after the present frame
        self.heard_at = time.monotonic()
        self.made_at = self.opened_at = time.monotonic()
        self.greeted = asyncio.Event()  # it has opened, or never will
        self.closed = asyncio.Event()
        self.transport: asyncio.Transport | None = None
        self.frames_sent = self.frames_received = self.bytes_sent = self.bytes_received = 0
        self._owner, self._max_frame = owner, LENGTH_BYTES + max_frame + _TAG_BYTES
        self._take: Callable[[bytes], object] = self._take_greeting
        self._longest = _MAX_GREETING_BYTES
        self._exchange: X25519PrivateKey | None = None
        self._greeting = self._to_be_signed = b""
        self._sealing: AESGCM | None = None
        self._opening: AESGCM | None = None
        self._buffer, self._read_at = bytearray(), self.heard_at
        self._pause: asyncio.TimerHandle | None = None
        self._copies: Copies | None = None
        self._parts: deque[bytes] = deque()  # of frames that have come, and wait for their turn

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self.transport.set_write_buffer_limits(0)  # It is congested as soon as the kernel takes no more.
        if self.closed.is_set():
            self.transport.abort()
        elif self.was_dialled:
            self._greet()

    def connection_lost(self, exc: Exception | None) -> None:
        self.close()

    def pause_writing(self) -> None:
        self._owner.on_congestion(self, True)

    def resume_writing(self) -> None:
        self._owner.on_congestion(self, False)

    def close(self) -> None:
        if not self.closed.is_set():
            self.closed.set()
            self.greeted.set()
            self.is_open = False
            if self.transport is not None:
                self.transport.abort()
            if self._copies is not None:
                self._copies.close()
            self._owner.on_close(self)

    def send_copies(self) -> None:
        """From now on short frames also go as datagrams, unless their port is taken."""
        if self.is_open and self.transport is not None and (opening := self._opening) is not None:

            def unseal(number: int, data: bytes) -> bytes:
                if self._parts:
                    raise BlockingIOError("the frame must wait, and so come over TCP")
                return opening.decrypt(number.to_bytes(12), data, None)

            with suppress(OSError):
                copies = self._copies = Copies(self.transport, self.frames_received, unseal, self._give)
                self._take = lambda frame: copies.take(self.frames_received, frame)

    def send(self, *frames: bytes) -> None:
        self._write(b"".join(map(self.seal, frames)))

    def seal(self, frame: bytes) -> bytes:
        """The next frame as it goes on the wire."""
        if self._sealing is None:
            raise RuntimeError("nothing can be sealed before the other side's greeting")
        self.frames_sent += 1
        sealed = framed(self._sealing.encrypt(self.frames_sent.to_bytes(12), frame, None))
        if self._copies is not None:
            self._copies.send(self.frames_sent, sealed)
        return sealed

    def _write(self, data: bytes) -> None:
        if self.transport is not None and not self.transport.is_closing():
            self.bytes_sent += len(data)
            self.transport.write(data)

    def data_received(self, data: bytes) -> None:
        self.bytes_received += len(data)
        self._buffer += data
        if self._pause is None:
            self._read_frames()

    def _read_frames(self) -> None:
        began = time.monotonic()
        if self.is_open:
            self.heard_at = began  # a large frame on a slow line is not silence
        seconds = max(_SLICE_PART * (began - self._read_at), _LEAST_SLICE_SECONDS)
        self._read_until(began + min(seconds, _MOST_SLICE_SECONDS))
        self._read_at = time.monotonic()

    def _read_until(self, deadline: float) -> None:
        buffer = self._buffer
        while (self._parts or len(buffer) >= LENGTH_BYTES) and not self.closed.is_set():
            if self._parts:
                self._owner.on_frame(self, self._parts.popleft())
                if self.pause_seconds or time.monotonic() > deadline:
                    return self._take_turns()
                continue
            end = LENGTH_BYTES + int.from_bytes(buffer[:LENGTH_BYTES])
            if end > self._longest:
                self._refuse("it sent a frame that is too large")
                return
            if len(buffer) < end:
                return
            data = buffer[LENGTH_BYTES:end]
            del buffer[:end]
            if self._opening is None:
                self._take(bytes(data))
                continue
            self.frames_received += 1
            try:
                frame = self._opening.decrypt(self.frames_received.to_bytes(12), data, None)
            except InvalidTag:
                self._refuse("a frame was tampered with")
                return
            self._take(frame)
            if self._pause or self.pause_seconds or (buffer and time.monotonic() > deadline):
                self._take_turns()
                return

    def _take_turns(self) -> None:
        """Stop reading at least until every other connection has had its turn."""
        if self._pause is None and self.transport is not None and not self.transport.is_closing():
            self.transport.pause_reading()
            self._pause = asyncio.get_running_loop().call_later(self.pause_seconds, self._resume)
            self.pause_seconds = 0.0

    def _resume(self) -> None:
        self._pause = None
        self._read_frames()
        if self._pause is None and self.transport is not None and not self.transport.is_closing():
            self.transport.resume_reading()

    # The handshake.

    def _greet(self) -> X25519PrivateKey:
        owner, self._exchange = self._owner, X25519PrivateKey.generate()
        keys = owner.keys.public, self._exchange.public_key().public_bytes_raw(), owner.newest_digest()
        greeting = _Greeting(VERSION, owner.name, self.peer, owner.group, owner.newest_certificate(), *keys)
        self._greeting = framed(msgspec.msgpack.encode(greeting))
        self._write(self._greeting)
        return self._exchange

    def _take_greeting(self, data: bytes) -> None:
        owner = self._owner
        try:
            opening = msgspec.msgpack.decode(data, type=_Opening)
            self.peer = self.peer or opening.sender
            if not owner.answers(self):
                return self.close()
            if opening.version != VERSION:
                return self._turn_away("it runs a version of rbfoundry that cannot be mixed with this one")
            greeting = msgspec.msgpack.decode(data, type=_Greeting)
            if not hmac.compare_digest(greeting.group, owner.group):
                return self._turn_away(ANOTHER_GROUP)
            if (greeting.sender, greeting.receiver) != (self.peer, owner.name) or self.peer == owner.name:
                return self._turn_away("it is not the member that was expected", greeting.group)
            exchange, self._exchange = self._exchange or self._greet(), None
            secret = exchange.exchange(X25519PublicKey.from_public_bytes(greeting.exchange))
        except (ValueError, msgspec.DecodeError, RecursionError):
            return self._refuse("it does not speak this protocol")
        outgoing = self._greeting + framed(data)
        self._to_be_signed = incoming = framed(data) + self._greeting
        self._sealing = AESGCM(hmac.digest(secret, outgoing, "sha256"))
        self._opening = AESGCM(hmac.digest(secret, incoming, "sha256"))
        self.peer_key, self.peer_certificate = greeting.key, greeting.certificate
        self.peer_digest = greeting.digest
        self._take = self._take_signature
        self.send(owner.keys.sign(_PURPOSE, outgoing))

    def _turn_away(self, reason: str, group: bytes = b"") -> None:
        """A caller gets an empty greeting, from which it can tell the reason and nothing else."""
        if not self.was_dialled:
            self._write(framed(msgspec.msgpack.encode(_Greeting(VERSION, "", "", group, 0, b"", b""))))
        self._refuse(reason)

    def _take_signature(self, data: bytes) -> None:
        if not verify(self.peer_key, _PURPOSE, self._to_be_signed, data):
            return self._refuse("it does not hold the key that it shows")
        newer = self._owner.certificates_for(self.peer_key, self.peer_certificate)[:_CERTIFICATES]
        while sum(map(len, newer)) > MAX_CERTIFICATE_BYTES:
            newer.pop()
        self._take, self._longest = self._take_certificates, _MAX_CHAIN_BYTES
        self.send(msgspec.msgpack.encode(newer))

    def _take_certificates(self, data: bytes) -> None:
        try:
            certificates = msgspec.msgpack.decode(data, type=_Certificates)
        except (ValueError, msgspec.DecodeError, RecursionError):
            return self._refuse("it does not speak this protocol")
        if certificates:
            self._owner.on_certificates(self, certificates)
        if not self._owner.admits(self):
            self.send(_UNWELCOME)
            return self._refuse("its key is not that of a member with its name")
        self._take = self._take_welcome
        self.send(_WELCOME)

    def _take_welcome(self, data: bytes) -> None:
        if data != _WELCOME:
            return self._refuse("it does not accept this member's key")
        self._take, self._longest = self._give, self._max_frame
        self.is_open, self.opened_at = True, time.monotonic()
        self.greeted.set()
        self._owner.on_open(self)

    def _give(self, frame: bytes) -> float:
        self._parts += self._owner.split(frame)
        self._owner.on_frame(self, self._parts.popleft())
        pause = self.pause_seconds
        if self._parts:
            self._take_turns()
        return pause

    def _refuse(self, reason: str) -> None:
        if not self.closed.is_set():
            self._owner.on_refused(self, reason)
        self.close()
