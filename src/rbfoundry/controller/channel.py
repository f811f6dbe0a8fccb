"""One TCP connection between two holders of a key: the handshake, then sealed frames in order.

Knows nothing of what frames hold, or of what happens after the connection is lost.

Each side sends a hello with a fresh nonce. Each direction's AES-GCM key is derived from the pair's key and
both hellos, and a frame's nonce is its number. So no frame can be forged, replayed, reflected or moved.
"""

import asyncio
import hmac
import secrets
import time
from typing import Annotated, cast

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from rbfoundry.controller.machine.wire import Name, encode

VERSION = 4  # of all that goes over a connection
_LENGTH_BYTES, _TAG_BYTES = 4, 16
_MAX_GREETING_BYTES = 512  # until the other side has shown that it holds the key
_SLICE_SECONDS = 0.001  # how long one connection may keep the others waiting


Token = Annotated[bytes, msgspec.Meta(max_length=16)]


class Hello(msgspec.Struct, array_like=True, frozen=True):
    version: int
    sender: Name
    receiver: Name
    digest: Token
    nonce: Token


_decode_hello = msgspec.msgpack.Decoder(Hello).decode


def framed(data: bytes) -> bytes:
    return len(data).to_bytes(_LENGTH_BYTES) + data


class Owner:
    """Whoever makes channels, and is told what comes of them. By default it has one `key` for every peer."""

    def __init__(self, key: bytes) -> None:
        self._key = key

    def speaks(self, channel: "Channel", digest: bytes) -> bool:
        return digest == channel.digest

    def key_of(self, channel: "Channel") -> bytes | None:
        return self._key

    def on_open(self, channel: "Channel", greeting: memoryview) -> None:
        pass

    def on_frame(self, channel: "Channel", frame: memoryview) -> None:
        pass

    def on_refused(self, channel: "Channel", reason: str) -> None:
        pass

    def on_close(self, channel: "Channel") -> None:
        pass


class Channel(asyncio.Protocol):
    """`peer` is given when dialling. When accepting it is only a claim until `is_open`."""

    def __init__(
        self, owner: Owner, name: str, digest: bytes, peer: str = "", max_frame: int = 1 << 20
    ) -> None:
        self.peer, self.digest = peer, digest
        self.is_open = False
        self.pause_seconds = 0.0  # the owner may ask for a pause after the present frame
        self.heard_at = time.monotonic()
        self.greeted = asyncio.Event()  # it has opened, or never will
        self.closed = asyncio.Event()
        self.transport: asyncio.Transport | None = None
        self._owner, self._name, self._max_frame = owner, name, _LENGTH_BYTES + max_frame + _TAG_BYTES
        self._hello = b""
        self._ciphers: tuple[AESGCM, AESGCM] | None = None  # sealing, opening
        self._sealed = self._opened = 0
        self._buffer = bytearray()
        self._pause: asyncio.TimerHandle | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        if self.closed.is_set():
            self.transport.abort()
        elif self.peer:
            self._say_hello()

    def connection_lost(self, exc: Exception | None) -> None:
        self.close()

    def close(self) -> None:
        if not self.closed.is_set():
            self.closed.set()
            self.greeted.set()
            self.is_open = False
            if self.transport is not None:
                self.transport.abort()
            self._owner.on_close(self)

    @property
    def unread_bytes(self) -> int:
        return self.transport.get_write_buffer_size() if self.transport else 0

    def send(self, *frames: bytes) -> None:
        self._write(b"".join(map(self.seal, frames)))

    def seal(self, frame: bytes) -> bytes:
        """The next frame as it goes on the wire."""
        if self._ciphers is None:
            raise RuntimeError("nothing can be sealed before the other side's hello")
        self._sealed += 1
        return framed(self._ciphers[0].encrypt(self._sealed.to_bytes(12), frame, None))

    def _write(self, data: bytes) -> None:
        if self.transport is not None and not self.transport.is_closing():
            self.transport.write(data)

    def data_received(self, data: bytes) -> None:
        self._buffer += data
        if self._pause is None:
            self._read_frames()

    def _read_frames(self) -> None:
        buffer = self._buffer
        began = time.monotonic()
        while len(buffer) >= _LENGTH_BYTES and not self.closed.is_set():
            end = _LENGTH_BYTES + int.from_bytes(buffer[:_LENGTH_BYTES])
            if end > (self._max_frame if self.is_open else _MAX_GREETING_BYTES):
                self._refuse("it sent a frame that is too large")
                return
            if self.is_open:
                self.heard_at = began  # a large frame on a slow line is not silence
            if len(buffer) < end:
                return
            frame = buffer[_LENGTH_BYTES:end]
            del buffer[:end]
            self._take(frame)
            if self.pause_seconds or (buffer and time.monotonic() - began > _SLICE_SECONDS):
                self._take_turns()
                return

    @property
    def is_paused(self) -> bool:
        return self._pause is not None

    def _take_turns(self) -> None:
        """Stop reading at least until every other connection has had its turn."""
        if self.transport is not None and not self.transport.is_closing():
            self.transport.pause_reading()
            self._pause = asyncio.get_running_loop().call_later(self.pause_seconds, self._resume)
            self.pause_seconds = 0.0

    def _resume(self) -> None:
        self._pause = None
        self._read_frames()
        if not self.is_paused and self.transport is not None and not self.transport.is_closing():
            self.transport.resume_reading()

    def _take(self, frame: bytearray) -> None:
        if self._ciphers is None:
            self._take_hello(bytes(frame))
            return
        self._opened += 1
        try:
            plain = memoryview(self._ciphers[1].decrypt(self._opened.to_bytes(12), frame, None))
        except InvalidTag:
            self._refuse("it does not hold the pair's key, or a frame was tampered with")
            return
        if self.is_open:
            self._owner.on_frame(self, plain)
        else:
            self.is_open = True
            self.greeted.set()
            self._owner.on_open(self, plain)

    def _say_hello(self) -> None:
        self._hello = encode(Hello(VERSION, self._name, self.peer, self.digest, secrets.token_bytes(16)))
        self._write(framed(self._hello))

    def _take_hello(self, data: bytes) -> None:
        try:
            hello = _decode_hello(data)
        except (ValueError, msgspec.DecodeError):
            self._refuse("it does not speak this protocol")
            return
        if not self._hello:
            self.peer = hello.sender
            if self._owner.speaks(self, hello.digest):
                self.digest = hello.digest
            self._say_hello()
        key = self._owner.key_of(self)
        if hello.version != VERSION:
            self._refuse("it runs a version of rbfoundry that cannot be mixed with this one")
        elif hello.digest != self.digest or not self._owner.speaks(self, self.digest):
            self._refuse("it runs another protocol, roster or epoch")
        elif key is None or (hello.sender, hello.receiver) != (self.peer, self._name):
            self._refuse("it is not the member that was expected")
        else:
            sealing, opening = (
                hmac.digest(key, both, "sha256") for both in (self._hello + data, data + self._hello)
            )
            self._ciphers = AESGCM(sealing), AESGCM(opening)
            self.send(b"")  # shows that this side holds the key

    def _refuse(self, reason: str) -> None:
        self._owner.on_refused(self, reason)
        if self.transport is not None and not self.is_open:
            self.transport.close()  # our hello still goes out, so that the other side can say why too
            self.transport = None
        self.close()
