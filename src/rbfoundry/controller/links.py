"""A reliable, authenticated link to each peer, over connections that come and go.

Knows nothing of what frames hold. Of each pair, the member listed first dials.
"""

import asyncio
import secrets
import socket
import struct
import time
from typing import Protocol

import msgspec

from rbfoundry.controller.channel import Channel, Owner
from rbfoundry.controller.config import Config
from rbfoundry.controller.group import split_address
from rbfoundry.controller.outbox import Outbox
from rbfoundry.controller.scratch import Scratch
from rbfoundry.controller.wire import FIRST_LIFE, Count, Malformed, Mark, Token, encode

_HEADER = struct.Struct("!QQ")  # frames received, and this frame's number (0 if it is not sent again)
_EMPTY_FRAME = encode([])
_ACKNOWLEDGE_BYTES = 256 << 10
_FIRST_RETRY_SECONDS, _LAST_RETRY_SECONDS = 0.02, 1.0
_MAX_STRANGERS = 128  # connections that have not finished the handshake


class Greeting(msgspec.Struct, array_like=True, frozen=True):
    session: Token  # frame numbers count within it
    life: Token
    your_session: Token
    received: Count
    your_mark: Mark


_decode_greeting = msgspec.msgpack.Decoder(Greeting).decode


class Listener(Protocol):
    def on_connect(self, peer: int, own_mark: bytes) -> None: ...

    def on_disconnect(self, peer: int) -> None: ...

    def recall(self, peer: int, session: bytes) -> bytes:
        """The first thing to tell `peer` on a connection. `session` is its last but one."""

    def on_met(self, peer: int, recollection: memoryview) -> None:
        """The first frame of a connection has come, so the peer knows of this life. May raise Malformed."""

    def on_body(self, peer: int, body: memoryview) -> None:
        """Raises Malformed if it shows that the peer lies."""

    def on_loss(self) -> None:
        """A peer restarted: some frames may never come."""

    def on_gap(self, peer: int) -> None:
        """Frames from `peer` will never come: it dropped its backlog, or they went to an earlier life."""

    def alarm(self, text: str) -> None: ...


class Link:
    def __init__(self, outbox: Outbox) -> None:
        self.outbox = outbox
        self.channel: Channel | None = None
        self.session = self.earlier_session = b""
        self.met = False  # a frame has come on this connection
        self.received = 0
        self.unacknowledged_bytes = 0
        self.spoke_at = 0.0
        self.refusal = ""  # why the last connection in its name was refused
        self.declared_faulty = False
        self.convicted = False

    @property
    def state(self) -> str:
        if self.convicted:
            return "liar"
        if self.declared_faulty:
            return "declared faulty"
        if self.channel is None:
            return "refused" if self.refusal else "unreachable"
        return "behind" if self.outbox.spilled else "up"


class Links(Owner):
    def __init__(
        self, config: Config, life: bytes, marks: dict[str, bytes], scratch: Scratch, listener: Listener
    ) -> None:
        self.by_peer = {peer: Link(Outbox(peer, scratch, config.limits)) for peer in config.peers}
        self.refused = 0
        self.session = secrets.token_bytes(16)
        self.lives = tuple(life if member == config.me else FIRST_LIFE for member in range(config.n))
        self._config, self._life, self._marks, self._listener = config, life, marks, listener
        self._index = {config.names[peer]: peer for peer in config.peers}
        self._strangers: dict[Channel, None] = {}
        self._dialers: list[asyncio.Task[None]] = []
        self._server: asyncio.Server | None = None
        self._closed = False

    async def start(self, listening: socket.socket) -> None:
        config = self._config
        self._server = await asyncio.get_running_loop().create_server(self._accept, sock=listening.dup())
        self._dialers = [asyncio.create_task(self._dial(peer)) for peer in config.peers if peer > config.me]

    def close(self) -> None:
        self._closed = True
        if self._server is not None:
            self._server.close()
        for dialer in self._dialers:
            dialer.cancel()
        for channel in self.channels():
            channel.close()

    def channels(self) -> list[Channel]:
        return [*self._strangers, *(link.channel for link in self.by_peer.values() if link.channel)]

    def connected(self) -> list[int]:
        return [peer for peer, link in self.by_peer.items() if link.channel]

    def send(self, peer: int, frame: bytes) -> None:
        link, limit = self.by_peer[peer], self._config.limits.backlog_bytes
        if link.convicted or (link.declared_faulty and link.channel is None):
            link.outbox.abandon()
            return
        link.outbox.add(frame)
        self._write(link)
        if link.outbox.backlog_bytes > limit:
            link.outbox.abandon()
            if not link.declared_faulty:
                self._alarm(peer, f"is declared faulty: its backlog passed {limit:,} bytes and was dropped")
            link.declared_faulty = True

    def convict(self, peer: int, evidence: str) -> None:
        """Ignore a proven liar for as long as this node runs this epoch."""
        link = self.by_peer[peer]
        link.convicted = True
        link.outbox.abandon()
        self._alarm(peer, f"is a liar, and is ignored from now on: it sent {evidence}")
        if link.channel is not None:
            link.channel.close()

    def tick(self, now: float) -> None:
        silence = self._config.limits.silence_seconds
        for channel in self.channels():
            if now - channel.heard_at > silence:
                channel.close()
        for peer, link in self.by_peer.items():
            if link.declared_faulty and link.channel and not link.outbox.backlog_bytes:
                self.send(
                    peer, _EMPTY_FRAME
                )  # its number shows the gap, and its acknowledgement clears the peer
            if link.unacknowledged_bytes or now - link.spoke_at > silence / 10:
                self._acknowledge(link)
                link.spoke_at = now

    def _alarm(self, peer: int, text: str) -> None:
        self._listener.alarm(f"{self._config.names[peer]} {text}")

    def _write(self, link: Link) -> None:
        channel, outbox = link.channel, link.outbox
        while channel is not None and channel.writable and outbox.unwritten:
            frame = outbox.write()
            channel.send(_HEADER.pack(link.received, outbox.written) + frame)
            link.unacknowledged_bytes = 0

    def _acknowledge(self, link: Link) -> None:
        if link.channel is not None and link.channel.writable:
            link.channel.send(_HEADER.pack(link.received, 0))
            link.unacknowledged_bytes = 0

    def _accept(self, peer: str = "") -> Channel:
        if len(self._strangers) >= _MAX_STRANGERS:
            next(iter(self._strangers)).close()
        channel = Channel(self, self._config.name, self._config.digest, peer)
        self._strangers[channel] = None
        if self._closed:
            channel.close()
        return channel

    async def _dial(self, peer: int) -> None:
        link, member = self.by_peer[peer], self._config.group.members[peer]
        loop, pause = asyncio.get_running_loop(), _FIRST_RETRY_SECONDS
        while not link.convicted:
            try:
                async with asyncio.timeout(self._config.limits.silence_seconds):
                    _, channel = await loop.create_connection(
                        lambda: self._accept(member.name), *split_address(member.address)
                    )
            except (OSError, UnicodeError):
                pass
            else:
                began = time.monotonic()
                await channel.closed.wait()
                if time.monotonic() - began > _LAST_RETRY_SECONDS:
                    pause = _FIRST_RETRY_SECONDS
            await asyncio.sleep(pause)
            pause = min(pause * 1.5, _LAST_RETRY_SECONDS)

    # What a channel needs of its owner.

    def key_for(self, peer: str) -> bytes | None:
        known = peer in self._index and not self.by_peer[self._index[peer]].convicted
        return self._config.keys.pairs[peer] if known else None

    def greeting(self, channel: Channel) -> bytes:
        link = self.by_peer[self._index[channel.peer]]
        mark = self._marks.get(channel.peer, b"")
        return encode(Greeting(self.session, self._life, link.session, link.received, mark))

    def on_open(self, channel: Channel, greeting: memoryview) -> None:
        peer = self._index[channel.peer]
        link = self.by_peer[peer]
        self._strangers.pop(channel, None)
        if link.channel is not None:
            link.channel.close()
        link.channel, link.refusal, link.met = channel, "", False
        try:
            said = _decode_greeting(greeting)
        except (ValueError, msgspec.DecodeError):
            self.convict(peer, "a greeting that cannot be read")
            return
        if said.session != link.session:
            if link.session or said.life != FIRST_LIFE:
                self._listener.on_loss()
            link.earlier_session, link.session, link.received = link.session, said.session, 0
            self.lives = (*self.lives[:peer], said.life, *self.lives[peer + 1 :])
        if said.your_session == self.session:
            link.outbox.acknowledge(said.received)
        link.outbox.rewind()
        channel.send(_HEADER.pack(link.received, 0) + self._listener.recall(peer, link.earlier_session))
        self._listener.on_connect(peer, said.your_mark)
        self._write(link)

    def on_frame(self, channel: Channel, frame: memoryview) -> None:
        peer = self._index[channel.peer]
        link = self.by_peer[peer]
        if len(frame) < _HEADER.size:
            self.convict(peer, "a frame without a header")
            return
        acknowledged, number = _HEADER.unpack_from(frame)
        if acknowledged > link.outbox.acknowledged:
            link.outbox.acknowledge(acknowledged)
            link.declared_faulty = False
            if link.outbox.written < link.outbox.last:
                self._write(link)
        if number:
            link.unacknowledged_bytes += len(frame)
        try:
            if not link.met:
                link.met = True
                self._listener.on_met(peer, frame[:0] if number else frame[_HEADER.size :])
            if number > link.received:
                if number > link.received + 1:
                    self._listener.on_gap(peer)
                link.received = number
                self._listener.on_body(peer, frame[_HEADER.size :])
        except Malformed as error:
            self.convict(peer, str(error))
        if link.unacknowledged_bytes > _ACKNOWLEDGE_BYTES:
            self._acknowledge(link)

    def on_writable(self, channel: Channel) -> None:
        if channel.is_open:
            self._write(self.by_peer[self._index[channel.peer]])

    def on_refused(self, channel: Channel, reason: str) -> None:
        self.refused += 1
        peer = self._index.get(channel.peer)
        if peer is not None and not self.by_peer[peer].refusal:
            self.by_peer[peer].refusal = reason
            self._listener.alarm(f"a connection in the name of {channel.peer} was refused: {reason}")

    def on_close(self, channel: Channel) -> None:
        self._strangers.pop(channel, None)
        for peer, link in self.by_peer.items():
            if link.channel is channel:
                link.channel, link.unacknowledged_bytes = None, 0
                self._listener.on_disconnect(peer)
