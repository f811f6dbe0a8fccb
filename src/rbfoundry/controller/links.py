"""Keeps one connection to each peer, whatever the epoch. Knows nothing of what frames hold.

Of each pair, the member listed first dials at once, and the other a moment later. So a member that has
started need not wait for its peers' next try, and a new one finds those that have never heard of it.

Each peer may use a share of this member's processor time, whatever it sends and however often it connects.
Past that it is read more slowly, which loses nothing. The gate bounds connections that have shown no key, and
their handshakes parse nothing that the operator has not signed.
"""

import asyncio
import math
import socket
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from rbfoundry.controller.certificates.certificate import Entry
from rbfoundry.controller.channel import Channel, Owner
from rbfoundry.controller.config import Limits
from rbfoundry.controller.group import Group, Keys
from rbfoundry.controller.queries import MONITOR, Queries, Report, report_of
from rbfoundry.controller.relay import Arrival
from rbfoundry.controller.router import Router
from rbfoundry.controller.streams.member import Machine
from rbfoundry.controller.streams.wire import MAX_FRAME_BYTES, split
from rbfoundry.system.gate import Entrant, Gate

_RACE_SECONDS = 1.0
_FIRST_RETRY_SECONDS = 0.005
_MAX_STRANGERS = 128  # accepted connections that have not finished the handshake
_TCP_NOTSENT_LOWAT = 25  # Linux has it, but a Python that was built against old headers lacks the name
_UNSENT_BYTES = 32 << 10  # that the kernel takes ahead of the network; an urgent vote waits behind no more
_SHARE = 0.15  # of a core, for each peer; more in a small group
_BURST_SECONDS = 0.5  # how much of its share a peer can save up
# Charged besides the machine's time: for a connection, for a frame, and for each byte that it is served.
_CONNECTION_SECONDS, _FRAME_SECONDS, _BYTE_SECONDS = 0.002, 1e-5, 5e-9
_ROW_SECONDS = 2e-5  # for each row that a frame gives the next turn to look at
_SERVED_BYTES = 4 << 10  # a shorter frame costs too little to count
_COUNTERS = "frames_sent", "frames_received", "bytes_sent", "bytes_received"


class Links(Owner):
    """Peers are known by public key. `run` makes a call that changes the machine, and sees to its effects."""

    second_dial_seconds = 0.1  # how long the member that is listed later waits; with inf it never dials

    def __init__(
        self, machine: Machine, group: Group, keys: Keys, limits: Limits, run: Callable[..., None]
    ) -> None:
        super().__init__(keys, group.certificate.group)
        self.addresses = group  # as this member spells them
        self._started_epoch = group.epoch
        self._spelled: dict[bytes, str] = {}  # the last such address of each key
        self.channels: dict[bytes, Channel] = {}  # the open one for each peer
        self.blocked: set[str] = set()  # names that are neither dialled nor let in
        self.refused = 0
        self.router = Router(machine, keys, limits, self.channels, self._new_channel, self._address_of)
        self._machine, self._limits, self._run = machine, limits, run
        self._dialled: dict[Channel, bytes] = {}  # until they have finished the handshake, with whom
        self._dialers: dict[bytes, asyncio.Task[None]] = {}
        self._paid_until: defaultdict[bytes, float] = defaultdict(float)
        self._senders = defaultdict[bytes, float](float)  # the seconds of their frames, since the last turn
        self._prepaid = 0.0  # the seconds of this turn that have been charged already
        self._earlier_traffic: defaultdict[str, Counter[str]] = defaultdict(Counter)
        self._queries = Queries()
        self._gate: Gate | None = None
        self._watch: asyncio.TimerHandle | None = None
        self._closed = False

    def start(self, listening: socket.socket) -> None:
        arrival = partial(Arrival, self.router.relay, self._new_channel)
        self._gate = Gate(listening.dup(), arrival, None, _MAX_STRANGERS)
        self.regroup()
        self._close_silent_channels()

    def regroup(self) -> None:
        """Follow a change of the machine's peers."""
        for one in self.addresses.certificate.members:
            self._spelled[one.key] = self.addresses.address_of(one)
        self.router.relay.keep_only(self.router.serves)
        peers = self._to_dial()
        for key in self._dialers.keys() - peers.keys():
            self._dialers.pop(key).cancel()
        for key in peers.keys() - self._dialers.keys():
            self._dialers[key] = asyncio.create_task(self._keep_connected(key))

    def _address_of(self, member: Entry) -> str:
        """New files no longer list a member that they remove, which has yet to drain."""
        listed = self.addresses.address_of(member)
        return (
            listed
            if member.key in self.addresses.certificate.index
            else self._spelled.get(member.key, listed)
        )

    def _to_dial(self) -> dict[bytes, Entry]:
        """Not another key of its own name."""
        return {key: one for key, one in self._machine.peers.items() if one.name != self.name}

    def close(self) -> None:
        if self._gate is not None and self._watch is not None and not self._closed:
            self._gate.close()
            self._watch.cancel()
        self._closed = True
        for dialer in self._dialers.values():
            dialer.cancel()
        self.router.close()
        for channel in [*self._dialled, *self.channels.values()]:
            channel.close()

    def send(self, key: bytes, frame: bytes) -> None:
        if (channel := self.channels.get(key)) is not None:
            channel.send(frame)
            if len(frame) > _SERVED_BYTES:
                self._prepay(key, len(frame) * _BYTE_SECONDS)

    def end_turn(self, seconds: float, *, has_delivered: bool) -> None:
        """Each peer pays for what was written to it, and they share the rest as they shared its frames' time.

        In a turn that delivers, the rules pace that rest.
        """
        while self._machine.written:
            self._prepay(*self._machine.written.popitem())
        total = sum(self._senders.values())
        for key, part in () if has_delivered else self._senders.items():
            self._charge(key, max(seconds - self._prepaid, 0.0) * part / total)
        self._senders.clear()
        self._prepaid = 0.0

    def _prepay(self, key: bytes, seconds: float) -> None:
        self._prepaid += seconds
        self._charge(key, seconds)

    def hang_up(self, key: bytes) -> None:
        if (channel := self.channels.get(key)) is not None:
            channel.close()

    def drop(self, name: str) -> None:
        for channel in [channel for channel in self.channels.values() if channel.peer == name]:
            channel.close()

    def traffic(self) -> dict[str, Counter[str]]:
        """Frames and bytes since the start, by the peer's name."""
        total = {
            entry.name: self._earlier_traffic[entry.name].copy() for entry in self._machine.peers.values()
        }
        for channel in self.channels.values():
            if channel.peer in total:
                total[channel.peer].update(_traffic_of(channel))
        return total

    def _close_silent_channels(self) -> None:
        silence = max(self._limits.silence_seconds, 2 * self._limits.timing.heartbeat)  # or idle links drop
        self._watch = asyncio.get_running_loop().call_later(silence / 10, self._close_silent_channels)
        for channel in [*self._dialled, *self.channels.values()]:
            if channel.heard_at < time.monotonic() - silence:
                channel.close()

    def _charge(self, key: bytes, seconds: float) -> float:
        """Returns how long the peer must wait before it is read again."""
        now, share = time.monotonic(), max(_SHARE, 1.5 / (len(self._dialers) or 1))
        paid_until = self._paid_until[key] = (
            max(self._paid_until[key], now - _BURST_SECONDS) + seconds / share
        )
        return max(paid_until - now, 0.0)

    def _new_channel(self, name: str = "", key: bytes = b"") -> Channel:
        channel = Channel(self, name, MAX_FRAME_BYTES)
        if name:
            self._dialled[channel] = key
        if self._closed:
            channel.close()
        return channel

    async def _keep_connected(self, key: bytes) -> None:
        pause, longest = 0.0, self._limits.timing.redial
        while True:
            if key in self.channels:
                began = time.monotonic()
                await self.router.keep(key)
                if time.monotonic() - began > longest:  # One that ends at once is an attempt that failed.
                    pause = 0.0
            index = self._machine.chain.latest.index
            is_first = index.get(self.keys.public, -1) <= index.get(key, -1)
            await asyncio.sleep(pause if is_first else max(pause, min(self.second_dial_seconds, 1.0)))
            if (entry := self._to_dial().get(key)) is None:
                del self._dialers[key]
                return
            if entry.name in self.blocked:
                pause = max(pause, _FIRST_RETRY_SECONDS)
                continue
            if key not in self.channels and (is_first or self.second_dial_seconds < math.inf):
                await self.router.connect(key)
            pause = min(max(1.5 * pause, _FIRST_RETRY_SECONDS), longest)

    # What a channel needs of its owner.

    def answers(self, channel: Channel) -> bool:
        return (
            self._queries.has_room(channel) if channel.peer == MONITOR else channel.peer not in self.blocked
        )

    def newest_certificate(self) -> int:
        return self._machine.chain.latest.number

    def newest_digest(self) -> bytes:
        return self._machine.chain.latest.digest

    def certificates_for(self, key: bytes, after: int) -> list[bytes]:
        last = self._machine.chain.last_shown_to(key)
        return [each.to_bytes() for each in self._machine.chain.after(after) if each.number <= last]

    def on_certificates(self, channel: Channel, certificates: list[bytes]) -> None:
        for certificate in () if channel.peer == MONITOR else certificates:
            before = self.newest_certificate()
            self._run(self._machine.take_certificate, certificate)
            if self.newest_certificate() == before:
                break  # A stranger's junk costs one check.

    def admits(self, channel: Channel) -> bool:
        """A former member too, which the machine tells of its removal."""
        name, key = channel.peer, channel.peer_key
        if name == MONITOR:
            return key == self._machine.chain.latest.monitor
        is_member = self._machine.chain.name_of(key) == name
        # While a key is being replaced, both are dialled at one address. Afterwards only the new one is,
        # and the old one may never have heard of the closing.
        if is_member and key in self._machine.peers and self._dialled.get(channel, key) != key:
            channel.close()
        return is_member and not channel.closed.is_set()

    def report(self, after: int = 0) -> Report:
        dialled = ((key, channel) for key, channel in self.channels.items() if channel.was_dialled)
        relayed = (channel.peer for key, channel in dialled if self.router.routes.get(key))
        health, drained = self._machine.health(), self._machine.drained
        return report_of(health, self.addresses.epoch, relayed, drained, self._started_epoch, after)

    def on_open(self, channel: Channel) -> None:
        if channel.peer == MONITOR:
            return self._queries.answer(channel, self.report(channel.peer_certificate))
        key, transport = channel.peer_key, channel.transport
        is_long_gone = self._machine.chain.last_shown_to(key) < self.newest_certificate()
        is_barred = is_long_gone or channel.peer in self.blocked
        if transport is None or is_barred or self._charge(key, 0) > _BURST_SECONDS:
            channel.close()
            return
        channel.pause_seconds = self._charge(key, _CONNECTION_SECONDS)
        if (old := self.channels.get(key)) is not None:
            # If both dial at once, both keep the one that the lower key made. A peer that dials later has
            # lost the old one, though a slow relay may not have said so yet.
            is_race = (
                old.was_dialled != channel.was_dialled and channel.made_at < old.opened_at + _RACE_SECONDS
            )
            if is_race and old.was_dialled == (self.keys.public < key):
                channel.close()
                return
            old.close()
        if self._dialled.pop(channel, None) is None:
            Entrant.of(transport).sign_in()
        with suppress(OSError):  # it has been reset
            connection = transport.get_extra_info("socket")
            connection.setsockopt(socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, _UNSENT_BYTES)
        if self._limits.datagrams:
            channel.send_copies()
        self.channels[key] = channel
        self._run(self._machine.connect, key, channel.peer_certificate)

    def split(self, frame: bytes) -> list[bytes]:
        return split(frame)

    def on_frame(self, channel: Channel, frame: bytes) -> None:
        if channel.peer == MONITOR:
            return channel.close()
        began, rows = time.thread_time(), self._machine.rows_due
        self._run(self._machine.receive, channel.peer_key, frame)
        self._prepay(channel.peer_key, (self._machine.rows_due - rows) * _ROW_SECONDS)
        self._senders[channel.peer_key] += (seconds := time.thread_time() - began + _FRAME_SECONDS)
        channel.pause_seconds = self._charge(channel.peer_key, seconds)

    def on_congestion(self, channel: Channel, is_congested: bool) -> None:
        if self.channels.get(channel.peer_key) is channel:
            self._run(self._machine.set_congested, channel.peer_key, is_congested)

    def on_refused(self, channel: Channel, reason: str) -> None:
        self.refused += 1
        for key, entry in list(self._machine.peers.items()):
            if entry.name == channel.peer and key not in self.channels:
                self._run(self._machine.refuse, key, reason)

    def on_close(self, channel: Channel) -> None:
        self._dialled.pop(channel, None)
        if self.channels.get(channel.peer_key) is channel:
            del self.channels[channel.peer_key]
            self._earlier_traffic[channel.peer].update(_traffic_of(channel))
            self._run(self._machine.disconnect, channel.peer_key)


def _traffic_of(channel: Channel) -> dict[str, int]:
    return {counter: getattr(channel, counter) for counter in _COUNTERS}
