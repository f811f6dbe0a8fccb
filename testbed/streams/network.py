"""Connections between devices: ordered, but slow, stalled, relayed, reset or cut at will.

Frames are lost only with their connection, unless a test sets `drop`. A key has one connection to each
peer, so two copies of a member share out the peers, or take them from each other.
"""

from collections import deque
from dataclasses import dataclass, field
from itertools import combinations, pairwise

REDIAL_SECONDS = 0.02
RETRY_SECONDS = 1  # between two connections of one pair, once it has made several in a row
SILENCE_SECONDS = 10  # after which the runtime closes a connection
BUFFER_SECONDS = 0.1  # a link with more than this waiting is congested


@dataclass
class Route:
    """From one device to another. It outlives their connections."""

    latency: float
    bytes_per_second: float | None = None
    stalled: bool = False


@dataclass(eq=False)
class Pipe:
    """One direction of one connection."""

    sender: object
    receiver: object
    hops: list[Route]
    path: tuple  # of devices, with both ends
    back: "Pipe | None" = None
    waiting: deque = field(default_factory=deque)
    last_arrival: float = 0
    free_at: float = 0
    congested: bool = False
    lost: dict = field(default_factory=dict)  # what a filter has taken out

    @property
    def is_open(self):
        return self.sender.links.get(self.receiver.label) is self


class Network:
    def __init__(self, timeline, random, tap):
        self._timeline, self._random, self._tap = timeline, random, tap
        self.devices = []  # those that run
        self.latencies = (0.001,)  # each route draws one
        self.has_relays = False  # as on a network
        self.lacking = set()  # the pairs of names that have no link
        self.cuts = set()  # pairs of devices. On a network, the two may still connect through others.
        self.sides = None  # of names, if only those that share a side may connect
        self.drop = None  # says of a sender's name, a receiver's and a message whether it is lost
        self.copies_compete = False
        self.frames = self.relayed = 0
        self._routes, self._dialled_at = {}, {}
        self._dialling = False

    def route(self, sender, receiver):
        if (sender, receiver) not in self._routes:
            self._routes[sender, receiver] = Route(self._random.choice(self.latencies))
        return self._routes[sender, receiver]

    def pipes(self):
        return [pipe for device in self.devices for pipe in device.links.values()]

    # Faults.

    def join(self, device):
        self.devices.append(device)
        self.redial()

    def leave(self, device, drains=False):
        """With `drains`, what it has sent still arrives."""
        self.devices.remove(device)
        for pipe in list(device.links.values()):
            self.hang_up(pipe, drains)
        self.reset(lambda pipe: device in pipe.path[1:-1])

    def hang_up(self, pipe, drains=True):
        """The sender closes the connection. The receiver notices a moment later."""
        del pipe.sender.links[pipe.receiver.label]
        if drains:
            self._timeline.at(max(pipe.last_arrival, self._timeline.now), self._close, pipe.back)
        else:
            self._close(pipe.back)
        self.redial()

    def reset(self, condition):
        for pipe in self.pipes():
            if pipe.is_open and condition(pipe):
                self._close_both(pipe)

    def cut(self, pairs):
        self.cuts |= {frozenset(pair) for pair in pairs}
        self.reset(lambda pipe: any(frozenset(hop) in self.cuts for hop in pairwise(pipe.path)))

    def split(self, sides):
        self.sides = sides
        self.reset(lambda pipe: not all(self._is_linked(*hop) for hop in pairwise(pipe.path)))
        self.redial()

    def mend(self):
        """Ends every fault. A connection that has lost something, or has a long queue, is made again."""
        self.cuts, self.sides, self.drop, self.copies_compete = set(), None, None, False
        for route in self._routes.values():
            route.stalled, route.bytes_per_second = False, None
        self.reset(lambda pipe: pipe.lost or pipe.last_arrival > self._timeline.now + 1)
        self.resume()
        self.redial()

    def resume(self):
        """Ends every stall, and keeps the rates."""
        for route in self._routes.values():
            route.stalled = False
        for pipe in self.pipes():
            while pipe.waiting:
                self._launch(pipe, pipe.waiting.popleft())

    def _close_both(self, pipe):
        self._close(pipe)
        self._close(pipe.back)

    def _close(self, pipe):
        if pipe.is_open:
            del pipe.sender.links[pipe.receiver.label]
            pipe.sender.disconnected(pipe.receiver)
            self.redial()

    # Connecting.

    def redial(self, seconds=REDIAL_SECONDS):
        if not self._dialling:
            self._dialling = True
            self._timeline.after(seconds, self._dial)

    def _dial(self):
        self._dialling, must_retry = False, False
        devices = self._random.sample(self.devices, len(self.devices))
        for caller, callee in combinations(devices, 2):
            if caller.label == callee.label or not (caller.dials(callee) or callee.dials(caller)):
                continue
            present = [
                pipe for pipe in (caller.links.get(callee.label), callee.links.get(caller.label)) if pipe
            ]
            is_taken = any(pipe.receiver not in (caller, callee) for pipe in present)
            if present and not (is_taken and self.copies_compete):
                continue
            times = self._dialled_at.setdefault(frozenset((caller.label, callee.label)), deque(maxlen=3))
            if len(times) == times.maxlen and self._timeline.now < times[0] + 3 * RETRY_SECONDS:
                must_retry |= self._timeline.now < times[-1] + RETRY_SECONDS
                if self._timeline.now < times[-1] + RETRY_SECONDS:
                    continue
            if path := self._path(caller, callee):
                times.append(self._timeline.now)
                for pipe in present:
                    self._close_both(pipe)
                self._shake_hands(path)
        if must_retry:
            self._timeline.after(RETRY_SECONDS / 2, self.redial)

    def _is_linked(self, here, there):
        is_stalled = self.route(here, there).stalled or self.route(there, here).stalled
        is_absent = frozenset((here.name, there.name)) in self.lacking
        is_apart = self.sides is not None and not any(
            {here.name, there.name} <= {*side} for side in self.sides
        )
        return not (is_stalled or is_absent or is_apart or frozenset((here, there)) in self.cuts)

    def _path(self, start, end):
        """The fewest relays. Like the router, it mostly finds a way round those that lie."""
        if self._is_linked(start, end):
            return start, end
        if not self.has_relays:
            return None
        is_wary = self._random.random() < 0.7
        relays = [device for device in self.devices if not (is_wary and device.is_lying)]
        paths, seen = deque([(start,)]), {start}
        while paths:
            path = paths.popleft()
            if self._is_linked(path[-1], end):
                return (*path, end)
            for relay in relays:
                if relay not in seen and relay is not end and self._is_linked(path[-1], relay):
                    seen.add(relay)
                    paths.append((*path, relay))
        if is_wary:
            self._timeline.after(RETRY_SECONDS, self.redial)
        return None

    def _shake_hands(self, path):
        """Newer certificates cross first, since they may be what lets the caller in."""
        caller, callee = path[0], path[-1]
        known = {device: device.newest_certificate() for device in (caller, callee)}
        for giver, taker in (caller, callee), (callee, caller):
            taker.take_certificates(giver.certificates_after(known[taker]))
        if not (caller.admits(callee) and callee.admits(caller)):
            return
        forth, back = (
            Pipe(way[0], way[-1], [self.route(*hop) for hop in pairwise(way)], way)
            for way in (path, path[::-1])
        )
        forth.back, back.back = back, forth
        caller.links[callee.label], callee.links[caller.label] = forth, back
        self._tap.connected(path)
        caller.connected(callee, known[callee])
        callee.connected(caller, known[caller])
        self.relayed += len(path) > 2
        if any(relay.is_lying for relay in path[1:-1]):
            self._timeline.after(self._random.choice((0.003, 0.1, 2)), self._close_both, forth)

    # Carrying.

    def send(self, pipe, frame):
        self.frames += 1
        if not (frame := self._tap.overhear(pipe, frame, self.drop)):
            return
        if pipe.waiting or any(hop.stalled for hop in pipe.hops):
            pipe.waiting.append(frame)
            if len(pipe.waiting) == 1:
                self._timeline.after(SILENCE_SECONDS, self._close_if_silent, pipe, frame)
        else:
            self._launch(pipe, frame)

    def _close_if_silent(self, pipe, first):
        if pipe.waiting and pipe.waiting[0] is first:
            self._close_both(pipe)

    def _launch(self, pipe, frame):
        now = leaves = self._timeline.now
        latency, rate = 0, None
        for hop in pipe.hops:
            latency += hop.latency
            rate = hop.bytes_per_second or rate
        if rate:
            leaves = pipe.free_at = max(now, pipe.free_at) + len(frame) / rate
            if leaves > now + BUFFER_SECONDS and not pipe.congested:
                self._congest(pipe, True)
                self._timeline.at(leaves - BUFFER_SECONDS / 2, self._congest, pipe, False)
        pipe.last_arrival = max(pipe.last_arrival, leaves + latency)
        self._timeline.at(pipe.last_arrival, self._arrive, pipe, frame)

    def _congest(self, pipe, congested):
        pipe.congested = congested
        if pipe.is_open:
            pipe.sender.congested(pipe.receiver, congested)

    def _arrive(self, pipe, frame):
        if pipe.back.is_open:
            self._tap.arrived(pipe, frame)
            pipe.receiver.receive(pipe.sender, frame)
