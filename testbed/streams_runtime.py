"""The real driver, links and relays on the machine with streams.

Each method here replaces the one that it overrides when the product switches to that machine.
journal/controller/streams-runtime.md lists the steps.
"""

import math
from functools import partial
from random import Random

from rbfoundry.controller import traffic
from rbfoundry.controller.controller import Controller
from rbfoundry.controller.detours import draw_detour, neighbours_in
from rbfoundry.controller.keys import SIGNATURE_BYTES
from rbfoundry.controller.links import Links
from rbfoundry.controller.router import Router
from rbfoundry.controller.streams import member, opening, voting, wire
from rbfoundry.controller.streams.batches import Line

_LOOK_SECONDS = 0.1


class StreamsMachine(member.Machine):
    """Has the empty forms of what the runtime still asks of the old machine."""

    former, leaving = {}, None

    def expire_unsent(self, expiry_of):
        """No upgrade leaves it anything to send."""


class StreamsRouter(Router):
    async def connect(self, key):
        """A peer that shares no current epoch with this member is dialled by a detour."""
        await super().connect(key)
        if self._certificates(key) or key in self._channels:
            return
        chain, peers = self._machine.chain, self._machine.peers
        relays = {peers[relay].name: relay for relay in self._channels.keys() & peers.keys()}
        ends = self._keys.member, chain.name_of(key)
        if route := draw_detour(self._neighbours(), *ends, set(relays), Random()):
            self._chosen_from.pop(key, None)
            await self._dial(key, tuple(relays[name] for name in route))

    def _open_certificates(self):
        return self._machine.chain.after(self._machine.closed - 1)

    def _neighbours(self, *keys):
        """On the networks of the open epochs, and of the last epochs of this member and of these keys."""
        last = map(self._machine.chain.last_with, (self._keys.public, *keys))
        return neighbours_in([*self._open_certificates(), *last])

    def serves(self, caller, end):
        """One of the two may have lost its seat and have yet to hear of that, unless its key is gone."""
        chain, ends = self._machine.chain, {caller, end}
        is_known = all(map(chain.name_of, ends)) and ends.isdisjoint(chain.gone())
        return is_known and not ends.isdisjoint(self._machine.peers)

    def _onward(self, caller, hop, end):
        peers = self._machine.peers
        if not ({hop, end} <= peers.keys() and hop in self._channels and self.serves(caller, end)):
            return None
        is_needed = any(
            each.layout for each in (*self._open_certificates(), self._machine.chain.last_with(caller))
        )
        is_linked = peers[hop].name in self._neighbours(caller)[self._keys.member]
        return self._address_of(peers[hop]) if is_needed and is_linked else None


def frame_sizes():
    """For `traffic.py`. A member tells its count of a lone alarm, and later that it is stable."""
    slot, digest, stream, tag = 1000, bytes(32), bytes(wire.STREAM_ID_BYTES), bytes(voting._TAG_BYTES)
    body = wire.pack([Line(bytes(traffic.ALARM_BYTES), slot, 1 << 60)])
    header = wire.Header(
        stream, False, slot, digest, len(body), 1, slot, slot, False, None, bytes(SIGNATURE_BYTES)
    )
    counts = wire.Counts(stream, False, slot, slot, 0, digest[:8])
    frames = [], [counts, counts], [wire.Vote(0, digest, tag)], [wire.Vote(0, header, tag, body)]
    return [*(len(wire.encode(frame)) + traffic._SEAL_BYTES for frame in frames), 0]


class StreamsLinks(Links):
    router_class = StreamsRouter


class StreamsController(Controller):
    links_class = StreamsLinks
    has_run_on = staticmethod(opening.has_run_on)

    @property
    def machine_class(self):
        return partial(StreamsMachine, drained=self._group.drained or ())

    def _begin_run(self):
        super()._begin_run()
        self._stays_until = math.inf

    def _leave(self):
        """It goes on relaying for a while, since other removed members may hear of the closing through it."""
        now = self.surroundings.monotonic()
        self._stays_until = min(self._stays_until, now + self._limits.silence_seconds)
        if self._running and now < self._stays_until and any(self.links.router.relay.open.values()):
            self._timer = self._timer or self._loop.call_later(_LOOK_SECONDS, self._on_timer)
        else:
            super()._leave()

    def _give_files(self, bundle, group):
        self.machine.reconfigure(group.chain, bundle, group.drained or ())
