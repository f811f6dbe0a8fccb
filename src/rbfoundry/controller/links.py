"""Keeps a connection to each peer, under the newest keys that both have. Knows nothing of what frames hold.

Of each pair, the member listed first dials. Each peer may use a share of this member's processor time,
whatever it sends and however often it connects. Past that it is read more slowly, which loses nothing.
Connections that have not yet shown a key are bounded by the gate.
"""

import asyncio
import socket
import time
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress

from rbfoundry.controller.channel import Channel, Owner
from rbfoundry.controller.config import Config
from rbfoundry.controller.group import split_address
from rbfoundry.controller.machine.member import Machine
from rbfoundry.controller.machine.wire import MAX_FRAME_BYTES
from rbfoundry.system import names
from rbfoundry.system.gate import Entrant, Gate

_FIRST_RETRY_SECONDS = 0.005
_MAX_STRANGERS = 128  # accepted connections that have not finished the handshake
_UNREAD_BYTES = 4 << 20  # more than any window: a peer that leaves this much unread is disconnected
_SHARE = 0.15  # of a core, for each peer; more in a small group
_BURST_SECONDS = 0.5  # how much of its share a peer can save up
# Charged besides the machine's time: for a connection, and for a frame.
_CONNECTION_SECONDS, _FRAME_SECONDS = 0.002, 1e-5


class Links(Owner):
    """`run` makes a call that changes the machine, and sees to its effects and to its failure."""

    def __init__(self, machine: Machine, run: Callable[..., None]) -> None:
        self.channels: dict[str, Channel] = {}  # the open one for each peer
        self.blocked: set[str] = set()  # peers that are neither dialled nor let in
        self.refused = 0
        self._machine, self._run = machine, run
        self._dialled: set[Channel] = set()  # until they have finished the handshake
        self._dialers: dict[str, asyncio.Task[None]] = {}
        self._pokes: defaultdict[str, asyncio.Event] = defaultdict(asyncio.Event)
        self._pauses: dict[str, float] = {}  # before each peer is next dialled
        self._paid_until: defaultdict[str, float] = defaultdict(float)
        self._gate: Gate | None = None
        self._closed = False

    def start(self, listening: socket.socket) -> None:
        self._gate = Gate(listening.dup(), self._new_channel, None, _MAX_STRANGERS)
        self.on_new_epoch()

    def on_new_epoch(self) -> None:
        newest = self._machine.epochs.newest.config
        for name in self._machine.peers:
            self._pauses[name] = _FIRST_RETRY_SECONDS
            self._pokes[name].set()
            if name in newest.names[: newest.me]:
                self.drop(name)  # it dials again at once, with the new keys if it has them
            if name not in self._dialers and any(_dials(config, name) for config in self._configs()):
                self._dialers[name] = asyncio.create_task(self._dial(name))

    def close(self) -> None:
        if self._gate is not None and not self._closed:
            self._gate.close()
        self._closed = True
        for dialer in self._dialers.values():
            dialer.cancel()
        for channel in [*self._dialled, *self.channels.values()]:
            channel.close()

    def drop(self, name: str) -> None:
        if name in self.channels:
            self.channels[name].close()

    def send(self, name: str, frames: list[bytes]) -> None:
        if (channel := self.channels.get(name)) is not None:
            channel.send(*frames)

    def charge_for(self, served: dict[str, float]) -> None:
        for name, seconds in served.items():
            self._charge(name, seconds)

    def tick(self) -> None:
        silent_since = time.monotonic() - self._machine.limits.silence_seconds
        for channel in [*self._dialled, *self.channels.values()]:
            if channel.heard_at < silent_since or channel.unread_bytes > _UNREAD_BYTES:
                channel.close()

    def _configs(self) -> list[Config]:
        """Of the open epochs, newest first."""
        return [epoch.config for epoch in reversed(self._machine.epochs.open)]

    def _config(self, digest: bytes) -> Config | None:
        return next((config for config in self._configs() if config.digest == digest), None)

    def _charge(self, name: str, seconds: float) -> float:
        """Returns how long the peer must wait before it is read again."""
        now, share = time.monotonic(), max(_SHARE, 1.5 / max(len(self._machine.peers), 1))
        self._paid_until[name] = max(self._paid_until[name], now - _BURST_SECONDS) + seconds / share
        return max(self._paid_until[name] - now, 0.0)

    def _new_channel(self, peer: str = "", digest: bytes = b"") -> Channel:
        digest = digest or self._machine.epochs.newest.config.digest
        channel = Channel(self, self._machine.name, digest, peer, MAX_FRAME_BYTES)
        if peer:
            self._dialled.add(channel)
        if self._closed:
            channel.close()
        return channel

    async def _dial(self, name: str) -> None:
        poke, longest = self._pokes[name], self._machine.limits.timing.redial
        while name in self._machine.peers:
            poke.clear()
            for config in self._better_than_present(name):
                if name not in self.blocked and await self._connect(config, name):
                    break
            began = time.monotonic()
            with suppress(TimeoutError):
                async with asyncio.timeout(self._pauses[name] if self._better_than_present(name) else None):
                    await poke.wait()
            # A connection that ends at once counts as an attempt that failed.
            waited = time.monotonic() - began
            if waited > longest and poke.is_set():
                self._pauses[name] = _FIRST_RETRY_SECONDS
            else:
                await asyncio.sleep(max(self._pauses[name] - waited, 0))
                if name not in self.blocked:
                    self._pauses[name] = min(1.5 * self._pauses[name], longest)
        del self._dialers[name]

    def _better_than_present(self, name: str) -> list[Config]:
        peer = self._machine.peers.get(name)
        present = peer.epoch if peer and name in self.channels else 0
        better = (
            config for config in self._configs() if config.group.epoch > present and _dials(config, name)
        )
        return [config for config in better if self._machine.admits(name, config.group.epoch)]

    async def _connect(self, config: Config, name: str) -> bool:
        host, port = split_address(config.group.members[config.names.index(name)].address)
        loop = asyncio.get_running_loop()

        async def dial(address: str) -> Channel:
            return (
                await loop.create_connection(lambda: self._new_channel(name, config.digest), address, port)
            )[1]

        try:
            async with asyncio.timeout(config.limits.silence_seconds):
                channel = await names.connect(host, dial)
        except (OSError, UnicodeError):
            return False
        await channel.greeted.wait()
        return channel.is_open

    # What a channel needs of its owner.

    def speaks(self, channel: Channel, digest: bytes) -> bool:
        return self._config(digest) is not None

    def key_of(self, channel: Channel) -> bytes | None:
        config, name = self._config(channel.digest), channel.peer
        if config is None or name in self.blocked or not self._machine.admits(name, config.group.epoch):
            return None
        return config.keys.pairs[name]

    def on_open(self, channel: Channel, greeting: memoryview) -> None:
        config, name = self._config(channel.digest), channel.peer
        if config is None or self.key_of(channel) is None or self._charge(name, 0) > _BURST_SECONDS:
            channel.close()
            return
        if channel in self._dialled:
            self._dialled.remove(channel)
        elif channel.transport is not None:
            Entrant.of(channel.transport).sign_in()
        self.drop(name)
        self.channels[name] = channel
        channel.pause_seconds = self._charge(name, _CONNECTION_SECONDS)
        self._run(self._machine.connect, name, config.group.epoch)

    def on_frame(self, channel: Channel, frame: memoryview) -> None:
        began = time.thread_time()
        self._run(self._machine.receive, channel.peer, frame)
        channel.pause_seconds = self._charge(channel.peer, time.thread_time() - began + _FRAME_SECONDS)

    def on_refused(self, channel: Channel, reason: str) -> None:
        self.refused += 1
        if channel.peer not in self.blocked:
            self._run(self._machine.refuse, channel.peer, reason)

    def on_close(self, channel: Channel) -> None:
        self._dialled.discard(channel)
        if self.channels.get(channel.peer) is channel:
            del self.channels[channel.peer]
            self._pokes[channel.peer].set()
            self._run(self._machine.disconnect, channel.peer)


def _dials(config: Config, name: str) -> bool:
    return name in config.names[config.me + 1 :]
