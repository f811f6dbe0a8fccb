"""Dials each peer over its link, or through other members if there is none, and gives up routes that fail.

A link that the fault models can cut is the first of a pair's routes, and is given up like any other. A plan
needs only the links that are up, so a bad route can hold up statuses and fetches, but no vote that is needed.
"""

import asyncio
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Mapping
from contextlib import suppress
from random import Random

from rbfoundry.controller.certificates.addresses import split_address
from rbfoundry.controller.certificates.certificate import Certificate, Entry
from rbfoundry.controller.channel import Channel
from rbfoundry.controller.config import Limits
from rbfoundry.controller.detours import Neighbours, draw_detour, neighbours_in
from rbfoundry.controller.keys import Keys
from rbfoundry.controller.relay import Relay, reach
from rbfoundry.controller.routes import cutting, may_be_cut, next_route, price_of
from rbfoundry.controller.streams.member import Machine
from rbfoundry.core.protocol import mask
from rbfoundry.system import names

_TRIES = 4  # connections that are given up before each gets longer

Relays = tuple[bytes, ...]  # their keys, in order


class Router:
    """Members are known by public key. `channels` are the open ones, and the caller keeps that up to date."""

    def __init__(
        self,
        machine: Machine,
        keys: Keys,
        limits: Limits,
        channels: Mapping[bytes, Channel],
        new_channel: Callable[[str, bytes], Channel],
        address_of: Callable[[Entry], str],
    ) -> None:
        self.relay = Relay(keys.public, self._onward)
        self.routes: dict[bytes, Relays] = {}  # of the last connection that this member made to each peer
        self._machine, self._keys, self._limits, self._channels = machine, keys, limits, channels
        self._new_channel, self._address_of = new_channel, address_of
        # When each route failed, by the certificate that it was chosen from. Another's links may not exist.
        self._failed: defaultdict[bytes, dict[tuple[int, Relays], float]] = defaultdict(dict)
        self._unanswered: defaultdict[bytes, set[tuple[int, Relays]]] = defaultdict(set)  # with the peer away
        self._probes: dict[bytes, asyncio.Task[None]] = {}  # of links that have been given up
        self._slowed: set[bytes] = set()  # a failure took long to notice, so another would too
        self._chosen_from: dict[bytes, Certificate] = {}  # for `routes`
        self._given_up: Counter[bytes] = Counter()  # connections, since the peer was last up
        self._wasted: defaultdict[bytes, float] = defaultdict(float)  # seconds of earlier ones, since then

    async def connect(self, key: bytes) -> None:
        """One attempt on each network that may be in place. Votes need the running one's, so it is first."""
        certificates, tried = self._certificates(key), set()
        if not certificates:
            return await self._take_detour(key)
        for certificate in certificates:
            if key in self._channels:
                return
            if (route := self._choose(certificate, key, wary=True)) is None:
                failed = self._failed[key].items()
                self._failed[key] = {each: at for each, at in failed if each[0] != certificate.number}
            elif route in tried:
                self._note_failure(key, certificate, route)
            else:
                tried.add(route)
                await self._try(key, certificate, route, was_away=True)

    async def _take_detour(self, key: bytes) -> None:
        """To a peer that shares no current epoch with this member."""
        chain, peers = self._machine.chain, self._machine.peers
        if chain.are_linked(self._keys.public, key):
            await self._dial(key, ())
        if key in self._channels:
            return
        relays = {peers[relay].name: relay for relay in self._channels.keys() & peers.keys()}
        ends = self._keys.member, chain.name_of(key) or ""
        if route := draw_detour(self._neighbours(), *ends, set(relays), Random()):
            self._chosen_from.pop(key, None)
            await self._dial(key, tuple(relays[name] for name in route))

    async def keep(self, key: bytes) -> None:
        """Returns once the peer's present connection has ended, or has been replaced."""
        channel, up_at = self._channels[key], time.monotonic()
        route, certificate = self.routes.get(key), self._chosen_from.get(key)
        while True:
            with suppress(TimeoutError):
                async with asyncio.timeout(self._limits.timing.heartbeat):
                    await channel.closed.wait()
            if channel.closed.is_set():
                break
            now = time.monotonic()
            if not self._is_held_up(key, channel):
                up_at, self._given_up[key], self._wasted[key] = now, 0, 0
            elif now - up_at > self._limits.silence_seconds * (1 + self._given_up[key] // _TRIES):
                self._given_up[key] += 1
                channel.close()
            if channel.was_dialled and channel.is_open:
                if self.routes.get(key) and key not in self._probes:
                    self._probes[key] = asyncio.create_task(self._probe(key))
                await self._economize(key, now)
        # A relay that hangs up on one end alone has each connection replaced before it is old.
        self._wasted[key] += time.monotonic() - up_at
        has_failed = key not in self._channels or self._wasted[key] > self._limits.silence_seconds
        if channel.was_dialled and has_failed and route is not None and certificate:
            self._note_failure(key, certificate, route)
            self._note_delay(key, time.monotonic() - self._wasted[key])

    async def _probe(self, key: bytes) -> None:
        """Dial over the pair's own link beside the route that goes round it, since it may have been mended.

        A cut link may be silent, so this is a task of its own. A failure changes nothing.
        """
        try:
            running = self._certificates(key)[:1]
            if running and self._links(running[0], key) and await self._dial(key, ()):
                self._chosen_from[key] = running[0]
                self._failed[key].clear()
                self._slowed.discard(key)
        finally:
            del self._probes[key]

    def close(self) -> None:
        for probe in self._probes.values():
            probe.cancel()

    def _is_held_up(self, key: bytes, channel: Channel) -> bool:
        """A relay that lets only a trickle through is not silent, but the peer then seems to lag.

        That says nothing of the route unless some correct neighbour is level.
        """
        route = self.routes.get(key) if channel.was_dialled else None
        certificates = self._certificates(key)[: None if route else 1]
        unsure = (one for one in certificates if not self._has_sure_link(one, key))
        if (certificate := next(unsure, None)) is None:
            return False
        level = self._machine.level_peers()
        up = mask(at for at, name in enumerate(certificate.names) if name in level)
        neighbours = certificate.network.neighbours(certificate.index[self._keys.public])
        return channel.peer not in level and certificate.adversary.is_honest_set(up & neighbours)

    async def _economize(self, key: bytes, now: float) -> None:
        """Move to a cheaper route if there is one, or off a link that the group no longer has.

        While a change is under way, a route that works is left only for a link of the running epoch.
        """
        for each in self._unanswered.pop(key, ()):
            if key not in self._slowed:  # the peer itself may have been down
                self._failed[key].pop(each, None)
        if all(at < now - self._limits.timing.reroute for at in self._failed[key].values()):
            self._failed[key].clear()
            self._slowed.discard(key)
        if not (certificates := self._certificates(key)):
            return
        certificate, present = certificates[0], self.routes.get(key, ())
        if (best := self._choose(certificate, key, key in self._slowed)) is None or best == present:
            return
        if best and len(certificates) > 1:
            return

        def price(route: Relays) -> float:
            return price_of(
                certificate.network, map(certificate.keys.index, (self._keys.public, *route, key))
            )

        if not best or not {*present} <= {*certificate.keys} or price(best) < price(present):
            await self._try(key, certificate, best)

    def _current(self) -> tuple[Certificate, ...]:
        """The running certificate and the coming ones. The links of any of them may be in place."""
        chain = self._machine.chain
        return chain.after(self._machine.epoch - 1)

    def _certificates(self, key: bytes) -> list[Certificate]:
        """The current ones that list both this member and the peer, oldest first."""
        return [one for one in self._current() if {key, self._keys.public} <= one.index.keys()]

    def _links(self, certificate: Certificate, key: bytes) -> bool:
        here, there = certificate.index[self._keys.public], certificate.index[key]
        return certificate.layout is None or certificate.network.links[here][there] is not None

    def _has_sure_link(self, certificate: Certificate, key: bytes) -> bool:
        """Whether the two have a link that no placement cuts."""
        ends = certificate.index[self._keys.public], certificate.index[key]
        return self._links(certificate, key) and not (
            certificate.layout and may_be_cut(certificate.adversary, *ends)
        )

    def _choose(self, certificate: Certificate, key: bytes, wary: bool = False) -> Relays | None:
        """Only a member that can itself be reached is tried as a relay."""
        if self._has_sure_link(certificate, key):
            return ()
        index = certificate.index
        route = next_route(
            certificate.network,
            (*certificate.adversary.liar_sets, *certificate.adversary.faulty_sets),
            index[self._keys.public],
            index[key],
            mask(index[peer] for peer in self._channels.keys() & index.keys() & self._machine.peers.keys()),
            [
                tuple(index[relay] for relay in route)
                for number, route in self._failed[key]
                if number == certificate.number
            ],
            wary,
            cutting(certificate.adversary),
        )
        return None if route is None else tuple(certificate.keys[relay] for relay in route)

    async def _try(self, key: bytes, certificate: Certificate, route: Relays, was_away: bool = False) -> None:
        began = time.monotonic()
        if await self._dial(key, route):
            self._chosen_from[key] = certificate
            self._unanswered[key].discard((certificate.number, route))
            return
        self._note_failure(key, certificate, route)
        self._note_delay(key, began)
        if was_away:
            self._unanswered[key].add((certificate.number, route))

    async def _dial(self, key: bytes, route: Relays) -> bool:
        path, loop, peers = (*route, key), asyncio.get_running_loop(), self._machine.peers
        if not {key, path[0]} <= peers.keys():  # the epoch has changed during an earlier attempt
            return False
        name, (host, port) = peers[key].name, split_address(self._address_of(peers[path[0]]))
        before = self._channels.get(key)

        async def attempt(place: str) -> Channel:
            connection = await reach(place, port, self._keys, path)
            if self._channels.get(key) not in (None, before):
                connection.close()
                raise ConnectionAbortedError("the peer has connected by a quicker way")
            return (await loop.create_connection(lambda: self._new_channel(name, key), sock=connection))[1]

        with suppress(OSError, UnicodeError):
            async with asyncio.timeout(self._limits.silence_seconds):
                channel = await names.connect(host, attempt)
            await channel.greeted.wait()
            if channel.is_open and channel.peer_key == key:  # A replaced key may answer for it.
                self.routes[key] = route
                return True
        return False

    def _note_failure(self, key: bytes, certificate: Certificate, route: Relays) -> None:
        if route or not self._has_sure_link(certificate, key):
            self._failed[key][certificate.number, route] = time.monotonic()

    def _note_delay(self, key: bytes, since: float) -> None:
        if time.monotonic() - since >= self._limits.silence_seconds / 2:
            self._slowed.add(key)

    def _open_certificates(self) -> tuple[Certificate, ...]:
        return self._machine.chain.after(self._machine.closed - 1)

    def _neighbours(self, *keys: bytes) -> Neighbours:
        """On the networks of the open epochs, and of the last epochs of this member and of these keys."""
        last = map(self._machine.chain.last_with, (self._keys.public, *keys))
        return neighbours_in([*self._open_certificates(), *last])

    def serves(self, caller: bytes, end: bytes) -> bool:
        """One of the two may have lost its seat and have yet to hear of that, unless its key is gone."""
        chain, ends = self._machine.chain, {caller, end}
        is_known = all(map(chain.name_of, ends)) and ends.isdisjoint(chain.gone())
        return is_known and not ends.isdisjoint(self._machine.peers)

    def _onward(self, caller: bytes, hop: bytes, end: bytes) -> str | None:
        peers = self._machine.peers
        if not ({hop, end} <= peers.keys() and hop in self._channels and self.serves(caller, end)):
            return None
        epochs = *self._open_certificates(), self._machine.chain.last_with(caller)
        is_linked = peers[hop].name in self._neighbours(caller)[self._keys.member]
        return self._address_of(peers[hop]) if is_linked and any(each.layout for each in epochs) else None
