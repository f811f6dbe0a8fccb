"""A liar with real keys and real links. It is honest until it is told to attack.

Liars collude: all draw the same plan for an instance from the run's seed.
"""

import asyncio
import random
from collections import defaultdict
from contextlib import suppress

from rbfoundry.controller.channel import Channel, Owner
from rbfoundry.controller.group import split_address
from rbfoundry.controller.wire import (
    FIRST_LIFE,
    TAG_BYTES,
    Batch,
    Progress,
    Section,
    StreamHead,
    Want,
    Witness,
    encode,
    read_head,
    stream_id,
)
from rbfoundry.core.protocol import Action, mask, ranks
from rbfoundry.live.faults import DisturbedRuntime
from rbfoundry.live.orders import Attack

_FORGED_AHEAD = 4  # of each honest origin's coming broadcasts
_FLOOD_MESSAGES = 200  # for each peer
_FORKS = 6
_EQUIVOCATIONS = 24


class LyingRuntime(DisturbedRuntime):
    deaf = False  # it no longer follows the protocol

    def prepare(self, seed: int) -> None:
        super().prepare(seed)
        self._liars: list[int] = []
        self._seen: dict[tuple[bytes, int], bytes] = {}  # the first value of each instance
        self._impostor: asyncio.Task[None] | None = None

    def on_section(self, peer: int, section: Section) -> None:
        if isinstance(section, Batch) and peer not in self._liars:
            for seq, _, value in section.items:
                if (section.stream, seq) not in self._seen:
                    self._seen[section.stream, seq] = value
                    if self._liars:
                        self._help_some(section.stream, seq, value)
        if not (self.deaf and isinstance(section, Batch)):
            super().on_section(peer, section)

    def say(self, stream: bytes, seq: int, kind: int, value: bytes, receivers: int) -> None:
        if receivers := receivers & ~(1 << self.config.me):
            self.engine.outgoing[stream, receivers].append((seq, kind, value))
            self.flush_soon()

    def attack(self, order: Attack) -> None:
        self._liars, self.deaf = order.liars, True
        self._victims = [member for member in range(self.config.n) if member not in order.liars]
        if not self._victims:
            return
        rules = self.config.protocol.rules
        self._first_types = {
            rule.type for rule in rules if not rule.tests and rule.action is not Action.DELIVER
        }
        for (stream, seq), value in list(self._seen.items()):
            self._forge(stream, seq, value)
        for number in range(_EQUIVOCATIONS):
            self._equivocate(number)
        self._fork_streams()
        self._flood()
        self._impostor = asyncio.create_task(self._pose())

    def _plan(self, *about: object) -> random.Random:
        return random.Random(repr((self.seed, about)))

    def _stream(self, origin: int, nonce: bytes, after: tuple[tuple[bytes, int], ...] = ()) -> bytes:
        config = self.config
        return encode(
            StreamHead(config.digest, config.names[origin], nonce, (FIRST_LIFE,) * config.n, after, 0)
        )

    def _some(self, plan: random.Random) -> int:
        total = len(self._victims)
        near_half = total // 2 + plan.randint(-1, 1)
        count = plan.choice((1, near_half, total - plan.randint(1, 3), plan.randint(1, total)))
        return mask(plan.sample(self._victims, max(1, min(count, total))))

    def _to_everyone(self, stream: bytes, seq: int, value: bytes, times: int = 1) -> None:
        for kind in list(range(len(self.config.protocol.types))) * times:
            self.say(stream, seq, kind, value, mask(self._victims))

    def _equivocate(self, number: int) -> None:
        """Be an origin that tells two camps different things, and back each camp up in some way."""
        plan = self._plan("equivocate", number)
        stream = self._stream(plan.choice(self._liars), plan.randbytes(16))
        zero, one = plan.randbytes(TAG_BYTES + 16), plan.randbytes(TAG_BYTES + 16)
        everyone, camp = mask(self._victims), self._some(plan)
        for kind in range(len(self.config.protocol.types)):
            helped = camp if kind in self._first_types else plan.choice((camp, self._some(plan), everyone, 0))
            self.say(stream, 0, kind, zero, helped)
            self.say(stream, 0, kind, one, plan.choice((0, everyone & ~helped)))

    def _forge(self, stream: bytes, seq: int, old_value: bytes) -> None:
        """Get ahead of an honest origin with made-up and replayed values, and speak in its name."""
        origin = self.config.names.index(read_head(stream).origin)
        if origin in self._liars:
            return
        for ahead in range(seq + 1, seq + 1 + _FORGED_AHEAD):
            plan = self._plan("forge", origin, ahead)
            forged = plan.choice(
                (old_value, old_value[:TAG_BYTES] + b"forged", plan.randbytes(TAG_BYTES + 16))
            )
            for kind in range(len(self.config.protocol.types)):
                self.say(stream, ahead, kind, forged, plan.choice((0, mask(self._victims), self._some(plan))))
            for victim in self._victims:
                self.send(victim, Witness(stream, [(ahead, forged)], floor=ahead + 1000))
        plan = self._plan("pose", origin)
        times = self.config.n if origin == self._victims[0] else 1  # in case repeats are counted
        self._to_everyone(self._stream(origin, plan.randbytes(16)), 0, plan.randbytes(TAG_BYTES + 16), times)

    def _help_some(self, stream: bytes, seq: int, value: bytes) -> None:
        origin = read_head(stream).origin
        plan = self._plan("help", origin, seq)
        if self.config.names.index(origin) not in self._liars and plan.random() < 0.5:
            for kind in range(len(self.config.protocol.types)):
                self.say(stream, seq, kind, value, plan.choice((0, self._some(plan))))

    def _fork_streams(self) -> None:
        """Lie about incarnations: streams that follow the same point, share tags, repeat, or leave holes."""
        plan = self._plan("fork")
        origin, tags = plan.choice(self._liars), [plan.randbytes(TAG_BYTES) for _ in range(3)]
        made: list[bytes] = []
        for _ in range(_FORKS):
            after = ((stream_id(plan.choice(made)), plan.randint(0, 3)),) if made else ()
            made.append(self._stream(origin, plan.randbytes(16), after))
            for seq in plan.sample(range(3), plan.choice((2, 3, 3))):
                self._to_everyone(made[-1], seq, plan.choice(tags) + plan.choice((b"open", b"close")))

    def _flood(self) -> None:
        rng, types = self.rng, len(self.config.protocol.types)
        streams = [stream for stream, _ in self._seen] + [self._stream(self.config.me, b"flood")]
        junk: defaultdict[bytes, list[int]] = defaultdict(list)
        for _ in range(_FLOOD_MESSAGES if types else 0):
            junk[rng.choice(streams)].append(rng.randrange(1 << 20, 1 << 60))
        for stream, seqs in junk.items():
            for seq in seqs:
                self.say(stream, seq, rng.randrange(types), rng.randbytes(TAG_BYTES), self._some(rng))
        boasts = [(stream_id(stream), read_head(stream).origin, 1 << 40) for stream in streams]
        for victim in ranks(self._some(rng)):
            self.send(victim, Progress(boasts, rng.randbytes(32), complete=True))
            self.send(victim, Want([(stream, 0, count) for stream, _, count in boasts]))

    async def _pose(self) -> None:
        """Connect to one honest node in the name of another, with the only key at hand."""
        if len(self._victims) < 2:
            return
        config = self.config
        target, posed = (config.group.members[index] for index in self.rng.sample(self._victims, 2))
        channel = Channel(_Impostor(config.keys.pairs[target.name]), posed.name, config.digest, target.name)
        with suppress(OSError):
            await self._loop.create_connection(lambda: channel, *split_address(target.address))
            await channel.closed.wait()


class _Impostor(Owner):
    def greeting(self, channel: Channel) -> bytes:
        return encode((b"impostor", FIRST_LIFE, b"", 0, b""))
