"""Connections between members: ordered, but slow, stalled, reset or cut at will.

An endpoint is a `Member` or a `Liar`. It has a `label`, a `key`, its `links` by peer, and the handshake's
methods. Frames are lost only with their connection.
"""

from collections import deque
from dataclasses import dataclass, field
from itertools import combinations

from rbfoundry.controller.machine import wire
from testbed.controller.liar import Liar

MOST_DIALS = 20  # of one pair in a second
SILENCE_SECONDS = 10  # after which the runtime closes a connection
BUFFER_SECONDS = 0.1  # a link with more than this waiting is congested


@dataclass
class Throttle:
    """One that several routes share is a shared uplink."""

    bytes_per_second: float
    free_at: float = 0


@dataclass
class Route:
    """From one member to another. It outlives their connections."""

    latency: float
    throttle: Throttle | None = None
    held: bool = False
    trap: object = None  # the route is held from the first message for which this is true
    frames: int = 0
    bytes: int = 0


@dataclass(eq=False)
class Pipe:
    """One direction of one connection."""

    sender: object
    receiver: object
    route: Route
    back: "Pipe | None" = None
    waiting: deque = field(default_factory=deque)
    last_arrival: float = 0
    congested: bool = False


class Network:
    def __init__(self, timeline, tap, latency, shows_frames=False):
        """`latency` is called once for each route."""
        self._timeline, self._tap, self._latency, self._shows_frames = timeline, tap, latency, shows_frames
        self.endpoints = {}  # those that run, by label
        self.routes = {}
        self.cuts = set()
        self.redial_seconds = 0.01
        self._dialled_at = {}  # by pair: its last handshakes
        self._dialling = False

    def route(self, sender, receiver):
        if (sender, receiver) not in self.routes:
            self.routes[sender, receiver] = Route(self._latency())
        return self.routes[sender, receiver]

    def join(self, endpoint):
        self.endpoints[endpoint.label] = endpoint
        self.redial()

    def leave(self, endpoint, drains=False):
        """With `drains`, what it has sent still arrives."""
        del self.endpoints[endpoint.label]
        for pipe in list(endpoint.links.values()):
            self.hang_up(pipe, drains)

    def hang_up(self, pipe, drains=True):
        """The sender closes the connection. The receiver notices a moment later."""
        del pipe.sender.links[pipe.receiver.label]
        if drains and not pipe.route.held:
            self._timeline.at(
                max(pipe.last_arrival, self._timeline.now + pipe.route.latency), self._close, pipe.back
            )
        else:
            self._close(pipe.back)
        self.redial()

    def reset(self, one, other):
        for label, peer in ((one, other), (other, one)):
            if label in self.endpoints and peer in self.endpoints[label].links:
                self._close(self.endpoints[label].links[peer])

    def _close(self, pipe):
        if pipe.sender.links.get(pipe.receiver.label) is pipe:
            del pipe.sender.links[pipe.receiver.label]
            pipe.sender.disconnected(pipe.receiver)
            self.redial()

    def cut(self, one, other):
        self.cuts.add(frozenset((one, other)))
        self.reset(one, other)

    def mend(self, one, other):
        self.cuts.discard(frozenset((one, other)))
        self.redial()
        for sender, receiver in ((one, other), (other, one)):
            self.release(sender, receiver)

    def release(self, sender, receiver):
        route = self.route(sender, receiver)
        route.held, route.trap = False, None
        pipe = self.endpoints[sender].links.get(receiver) if sender in self.endpoints else None
        while pipe and pipe.waiting:
            self._launch(pipe, *pipe.waiting.popleft())

    def lift_throttles(self):
        """A connection with a long queue is reset, since its frames' times are fixed already."""
        for route in self.routes.values():
            route.throttle = None
        for endpoint in list(self.endpoints.values()):
            for peer, pipe in list(endpoint.links.items()):
                if pipe.last_arrival > self._timeline.now + SILENCE_SECONDS:
                    self.reset(endpoint.label, peer)

    def redial(self):
        if not self._dialling:
            self._dialling = True
            self._timeline.after(self.redial_seconds, self._dial)

    def _dial(self):
        self._dialling = False
        for one, other in combinations(list(self.endpoints.values()), 2):
            connected = other.label in one.links and one.label in other.links
            if not connected and frozenset((one.label, other.label)) not in self.cuts:
                self._shake_hands(one, other)

    def _shake_hands(self, one, other):
        """Newer certificates cross first, since they may be what lets the dialler in."""
        stalled = self.route(one.label, other.label).held or self.route(other.label, one.label).held
        if stalled or not (one.dials(other) or other.dials(one)):
            return
        times = self._dialled_at.setdefault((one.label, other.label), deque(maxlen=MOST_DIALS))
        if len(times) == MOST_DIALS and self._timeline.now < times[0] + 1:
            self.redial()
            return
        times.append(self._timeline.now)
        known = {each.label: each.newest_certificate() for each in (one, other)}
        for giver, taker in ((one, other), (other, one)):
            taker.take_certificates(giver.certificates_after(known[taker.label]))
        if one.admits(other) and other.admits(one):
            forth = Pipe(one, other, self.route(one.label, other.label))
            forth.back = Pipe(other, one, self.route(other.label, one.label), forth)
            one.links[other.label], other.links[one.label] = forth, forth.back
            if self._shows_frames:
                self._timeline.note(f"    {one.label} and {other.label} connect")
            one.connected(other, known[other.label])
            other.connected(one, known[one.label])

    def send(self, pipe, frame):
        route = pipe.route
        try:
            messages = wire.decode(frame)
        except wire.Malformed:
            messages = []
        self._tap.overhear(pipe.sender.label, pipe.receiver.label, messages)
        route.frames += 1
        route.bytes += len(frame)
        if route.trap and any(map(route.trap, messages)):
            route.held, route.trap = True, None
            self._timeline.note(f"the link from {pipe.sender.label} to {pipe.receiver.label} stalls")
        if route.held:
            pipe.waiting.append(waiting := (frame, messages))
            if len(pipe.waiting) == 1:
                self._timeline.after(SILENCE_SECONDS, self._close_if_silent, pipe, waiting)
        else:
            self._launch(pipe, frame, messages)

    def _close_if_silent(self, pipe, first):
        if pipe.waiting and pipe.waiting[0] is first and pipe.sender.links.get(pipe.receiver.label) is pipe:
            self.reset(pipe.sender.label, pipe.receiver.label)

    def _launch(self, pipe, frame, messages):
        now = leaves = self._timeline.now
        if throttle := pipe.route.throttle:
            leaves = throttle.free_at = max(now, throttle.free_at) + len(frame) / throttle.bytes_per_second
            if leaves > now + BUFFER_SECONDS and not pipe.congested:
                self._congest(pipe, True)
                self._timeline.at(leaves - BUFFER_SECONDS / 2, self._congest, pipe, False)
        pipe.last_arrival = max(pipe.last_arrival, leaves + pipe.route.latency)
        self._timeline.at(pipe.last_arrival, self._arrive, pipe, frame, messages)

    def _congest(self, pipe, congested):
        pipe.congested = congested
        if pipe.sender.links.get(pipe.receiver.label) is pipe:
            pipe.sender.congested(pipe.receiver, congested)

    def _arrive(self, pipe, frame, messages):
        self._timeline.excused = isinstance(pipe.sender, Liar)
        if pipe.receiver.links.get(pipe.sender.label) is pipe.back:
            if self._shows_frames:
                told = "; ".join(map(self._tap.describe, messages)) or f"{len(frame)} bytes of nothing"
                self._timeline.note(f"    {pipe.sender.label} > {pipe.receiver.label}  {told}")
            pipe.receiver.receive(pipe.sender, frame, messages)
