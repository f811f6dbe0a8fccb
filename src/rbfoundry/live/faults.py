"""The real runtime on a bad network and machine: delay, reordering, resets, loss and a kill in mid-send."""

import os
import random
import signal
from collections import defaultdict
from collections.abc import Callable

from rbfoundry.controller.instances import Instance, Stream
from rbfoundry.controller.runtime import Runtime
from rbfoundry.controller.wire import TAG_BYTES, Batch, Message, Section, read_head
from rbfoundry.core.protocol import mask, ranks
from rbfoundry.live.drills.plans import draw_part
from rbfoundry.live.drills.player import Player
from rbfoundry.live.drills.wire import MARK, frame_of, messages_in
from rbfoundry.live.orders import Cut, Decided, Disturb, Drills, Park, fingerprint

_RELEASE_SECONDS = 0.002
_PARKED_SHARE = 0.15  # of the instances, at each node
_RELEASE_SHARE = 0.35  # of the held messages, each time


class DisturbedRuntime(Runtime):
    """Behaves exactly like a Runtime until it is given orders."""

    rng: random.Random
    record: Callable[[Decided], None]
    before_death: Callable[[], None]

    def prepare(self, seed: int) -> None:
        self.seed = seed
        self.rng = random.Random(f"{seed} {self.config.me}")
        self._disturbance: Disturb | None = None
        self._held: list[tuple[int, bytes, Message]] = []
        self._parking = "none"
        self._parked: list[tuple[int, bytes, Message]] = []
        self._slow_senders: dict[tuple[bytes, int], int] = {}  # by instance
        self._cut: set[int] = set()
        self._drills_due = False

    @property
    def busy(self) -> bool:
        return super().busy or bool(self._held) or bool(self._cut) or self._drills_due

    def begin_drills(self, order: Drills) -> None:
        protocol, me = self.config.protocol, self.config.me
        lying, crashing = (list(map(int.from_bytes, sets)) for sets in (order.lying, order.crashing))
        self.player = Player(
            protocol, me, draw_part(protocol, me, self.seed, order.count, lying, crashing), order.count
        )

    def enter_phase(self, number: int) -> None:
        self.player.enter(number)
        self._play()

    def on_body(self, peer: int, body: memoryview) -> None:
        if body[:1] != MARK:
            super().on_body(peer, body)
            return
        for message in messages_in(body):
            self.player.receive(peer, message)
        if not self._drills_due:
            self._drills_due = True
            self._loop.call_soon(self._guarded, self._play)

    def _play(self) -> None:
        self._drills_due = False
        for peer, messages in self.player.run().items():
            self.links.send(peer, frame_of(messages))

    def disturb(self, order: Disturb) -> None:
        self._disturbance = order

    def park(self, order: Park) -> None:
        self._parking, parked, self._parked = order.which, self._parked, []
        self._slow_senders.clear()
        self._hold(parked)

    def cut(self, order: Cut) -> None:
        for peer in order.peers:
            self._cut.add(peer)
            if channel := self.links.by_peer[peer].channel:
                channel.close()
        self._loop.call_later(order.seconds, self._cut.clear)

    def on_connect(self, peer: int, own_mark: bytes) -> None:
        super().on_connect(peer, own_mark)
        if peer in self._cut and (channel := self.links.by_peer[peer].channel):
            channel.close()

    def decide(self, stream: Stream, seq: int, instance: Instance, value: bytes) -> None:
        tag, payload = value[:TAG_BYTES].hex(), fingerprint(value[TAG_BYTES:])
        self.record(Decided(stream.head.origin, stream.id.hex(), seq, tag, payload))
        super().decide(stream, seq, instance, value)

    def on_section(self, peer: int, section: Section) -> None:
        if not isinstance(section, Batch) or (self._disturbance is None and self._parking == "none"):
            super().on_section(peer, section)
            return
        held: list[tuple[int, bytes, Message]] = []
        for message in section.items:
            instance = section.stream, message[0]
            if instance not in self._slow_senders:
                self._slow_senders[instance] = self._pick_slow_senders(section.stream)
            (self._parked if self._slow_senders[instance] >> peer & 1 else held).append(
                (peer, section.stream, message)
            )
        self._hold(held)

    def _pick_slow_senders(self, stream: bytes) -> int:
        config = self.config
        if self._parking == "origin":  # one node hears from the origin last of all
            origin = self.instances.stream(stream).origin
            return (
                1 << origin
                if (origin + 1 + (self.seed + origin) % (config.n - 1)) % config.n == config.me
                else 0
            )
        return (
            self.rng.getrandbits(config.n)
            if self._parking == "random" and self.rng.random() < _PARKED_SHARE
            else 0
        )

    def _hold(self, messages: list[tuple[int, bytes, Message]]) -> None:
        if messages and not self._held:
            self._loop.call_later(_RELEASE_SECONDS, self._guarded, self._release)
        self._held += messages

    def _release(self) -> None:
        held = self._held
        for _ in range(1 + int(len(held) * _RELEASE_SHARE)):
            if held:
                pick = int(self.rng.random() * len(held))
                held[pick], held[-1] = held[-1], held[pick]
                peer, stream, message = held.pop()
                self.engine.receive(peer, Batch(stream, [message]))
        self.flush_soon()
        if held:
            self._loop.call_later(_RELEASE_SECONDS, self._guarded, self._release)

    def route(self, receivers: int, batch: Batch) -> None:
        if self._disturbance is None or not self._disturbance.crashers >> self.config.me & 1:
            super().route(receivers, batch)
            return
        survivors: defaultdict[int, list[Message]] = defaultdict(list)
        origin = read_head(batch.stream).origin
        for message in batch.items:
            survivors[self._not_lost(receivers, origin, message[0])].append(message)
        for reached, messages in survivors.items():
            super().route(reached, Batch(batch.stream, messages))

    def _not_lost(self, receivers: int, origin: str, seq: int) -> int:
        """A crasher's message may still be on its way to any of its receivers when it dies.

        All crashers draw the same plan for an instance: the worst runs need them to fail together.
        """
        own, others = receivers & 1 << self.config.me, receivers & ~(1 << self.config.me)
        plan, rng = random.Random(f"{self.seed} {origin} {seq}"), self.rng
        share = plan.choice((0.0, 0.0, 0.15, 0.5, 0.85))
        if origin == self.config.name:
            share = plan.choice((0.15, 0.3, 0.5, 0.8, 1.0))
        crashers = others & self._disturbance.crashers if self._disturbance and plan.random() < 0.5 else 0
        return own | crashers | mask(node for node in ranks(others) if rng.random() < share)

    def transmit(self, peer: int, frame: bytes) -> None:
        order, channel = self._disturbance, self.links.by_peer[peer].channel
        if order is not None and order.die_after is not None and channel and channel.transport:
            order.die_after -= 1
            if order.die_after < 0:
                self.before_death()
                sealed = channel.seal(frame)
                descriptor = channel.transport.get_extra_info("socket").fileno()
                try:
                    os.write(descriptor, sealed[: self.rng.randrange(1, len(sealed))])
                finally:
                    os.kill(os.getpid(), signal.SIGKILL)
        super().transmit(peer, frame)
