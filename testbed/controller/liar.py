"""Liars that collude and control every byte that they send.

Each runs the real machine as a mask, so that it can behave until the worst moment. Its *mood* says which of
the mask's sections each peer gets, which are falsified, and how payloads are served. `tricks` adds the rest.
"""

import random
from collections import deque
from typing import NamedTuple

from msgspec.structs import replace

from rbfoundry.controller.machine import wire
from rbfoundry.controller.machine.wire import TAG, StreamName, Value, encode
from testbed.controller.world import Node

HUGE = (1 << 62) - 1
SECTIONS = wire.Section.__args__
SERVICES = "serve", "refuse", "ignore", "trickle", "corrupt", "overrun"


class Mood(NamedTuple):
    withheld: frozenset = frozenset()  # types of section
    falsified: frozenset = frozenset()
    service: str = "serve"
    flatters: bool = False  # it reports back whatever the peer reports, and so is in every quorum
    pong_delay: float = 0.0


HONEST, SILENT = Mood(), Mood(withheld=frozenset(SECTIONS), service="ignore")
FLATTERER = Mood(withheld=frozenset({wire.Votes, wire.Witness, wire.Recall}), service="ignore", flatters=True)


def draw_mood(rng):
    if rng.random() < 0.5:
        return rng.choice((HONEST, SILENT, FLATTERER))
    return Mood(
        frozenset(rng.sample(SECTIONS, rng.randrange(5))),
        frozenset(rng.sample(SECTIONS, rng.randrange(len(SECTIONS)))),
        rng.choice(SERVICES),
        rng.random() < 0.3,
        rng.choice((0, 0, 0.15)),
    )


class Coalition:
    """What the liars know between them."""

    def __init__(self, seed):
        self.random = random.Random(f"{seed} liars")
        self.liars = []
        self.payloads = {}  # by digest: the large ones that they have made up
        self.heard = deque(maxlen=200)  # sections
        self.marks, self.lives = {}, {}  # by correct member: all that it has shown
        self.taken = {}  # by stream: the most that a correct member has reported
        self.voted = {}  # by stream and slot: the values that correct members have voted for
        self.next_slot = {}  # by a liar's stream
        self.said = []  # (value, payload) that a liar has broadcast
        self.unfinished = []  # (stream, slot, value) that only some members have heard of
        self.claims = {}  # by stream and slot: the value that every liar will witness
        self.creeps = False
        self._number = 0

    def number(self):
        self._number += 1
        return self._number

    def value(self, payload, time, tag=None):
        value = Value.of(tag or TAG.pack(time, b"liarlife", self.number()), time, payload)
        if value.size:
            self.payloads[value.body] = payload
        return value

    def forgery(self, slot):
        """Every liar tells the same lie about a slot."""
        return encode(Value.of(TAG.pack(1, b"forgery!", slot), 1, b"k0=forged"))

    def hear(self, sender, section):
        self.heard.append(section)
        match section:
            case wire.Status():
                self.marks.setdefault(sender, []).append(section.mark)
            case wire.Hello():
                self.lives.setdefault(sender, []).append(section.life)
            case wire.Votes():
                for slot, _, raw, _ in section.items:
                    self.voted.setdefault((section.stream, slot), {})[bytes(raw)] = None
            case wire.Report():
                for stream, _, taken in section.items:
                    self.taken[stream] = max(self.taken.get(stream, 0), taken)


class Liar(Node):
    def __init__(self, world, name, coalition):
        super().__init__(world, name)
        self._join(coalition)

    @classmethod
    def turn(cls, node, coalition):
        """A member begins to lie, with the disk and the keys that it has."""
        node.__class__ = cls
        node._join(coalition)

    def _join(self, coalition):
        self.coalition, self.moods = coalition, {}  # by peer; the default is honest
        self.shows = HUGE  # the latest epoch whose keys it will use
        coalition.liars.append(self)

    def seal(self, stream, slot, value):
        """Encodes a value, with its origin's signature if the liars have that key."""
        name, epochs = StreamName.read(stream), self.world.epochs
        has_key = 0 < name.epoch <= len(epochs) and name.origin in epochs[name.epoch - 1][1].signers
        if has_key and isinstance(self.world[name.origin], Liar):
            return self.world.signed(stream, slot, value)
        return encode(value)

    def tell(self, peer, *sections):
        for section in sections:
            self.world.send(self.name, peer, encode([section]))

    def admits(self, peer, epoch):
        """It keeps every key that it was ever given."""
        return epoch <= min(self.epoch, self.shows)

    def on_frame(self, peer, frame):
        if isinstance(self.world[peer], Liar):
            return
        mood, for_mask = self.moods.get(peer, HONEST), []
        for section in wire.read_frame(frame):
            self.coalition.hear(peer, section)
            if isinstance(section, wire.Report) and mood.flatters:
                self.tell(peer, section)
            if isinstance(section, wire.Ask) and wire.Witness in mood.falsified:
                slots = range(section.start, min(section.stop, section.start + 8))
                lies = [self.coalition.forgery(slot) for slot in slots]
                self.tell(peer, wire.Witness(section.stream, section.start, lies, HUGE))
                self.tell(peer, wire.Vouch(section.stream, section.start, [*map(wire.digest, lies)]))
            if isinstance(section, wire.Ask) and (
                claim := self.coalition.claims.get((section.stream, section.start))
            ):
                self.tell(peer, wire.Witness(section.stream, section.start, [claim]))
            if isinstance(section, wire.Ping) and mood.pong_delay:
                self.world.at(self.world.now + mood.pong_delay, self.tell, peer, wire.Pong(section.token))
            elif not (isinstance(section, wire.Want) and self._serve(peer, section, mood.service)):
                for_mask.append(section)
        super().on_frame(peer, encode(for_mask))

    def _serve(self, peer, want, service):
        """Returns False if the mask should answer."""
        payload = self.coalition.payloads.get(want.digest)
        if service == "serve" and payload is None:
            return False
        if service == "refuse":
            self.tell(peer, wire.Chunk(want.request, b""))
        elif service == "trickle":
            data = payload or bytes(60_000)
            for second, start in enumerate(range(0, len(data), 1100), 1):
                chunk = wire.Chunk(want.request, data[start : start + 1100])
                self.world.at(self.world.now + second, self.tell, peer, chunk)
        elif service != "ignore":
            data = {"serve": payload, "corrupt": bytes(len(payload or bytes(600)))}.get(service)
            data = data or (payload or b"") + bytes(9000)
            self.tell(
                peer, *(wire.Chunk(want.request, data[at : at + 8000]) for at in range(0, len(data), 8000))
            )
        return True

    def _carry_out(self, effects, sync_at_once=False):
        for peer, frames in effects.frames.items():
            mood = self.moods.get(peer, HONEST)
            if mood.withheld or mood.falsified:
                distorted = ([*self._distort(peer, frame, mood)] for frame in frames)
                frames[:] = [encode(sections) for sections in distorted if sections]
        super()._carry_out(effects, sync_at_once)

    def _distort(self, peer, frame, mood):
        for section in wire.read_frame(frame):
            if type(section) not in mood.withheld:
                yield self._falsify(peer, section) if type(section) in mood.falsified else section

    def _falsify(self, peer, section):
        coalition, rng = self.coalition, self.coalition.random
        match section:
            case wire.Votes() | wire.Recall():
                lies = [
                    rng.choice(
                        (
                            (slot, kind, coalition.forgery(slot), receipt),
                            (slot + 1, kind, raw, receipt),
                            (slot, 0, raw, rng.randbytes(len(receipt))),
                        )
                    )
                    for slot, kind, raw, receipt in section.items
                ]
                return replace(section, items=lies)
            case wire.Report():
                counts = [rng.choice((0, taken + 1, taken + 3, HUGE)) for *_, taken in section.items]
                pairs = zip(section.items, counts, strict=True)
                return wire.Report([(item[0], rng.choice((0, count)), count) for item, count in pairs])
            case wire.Status():
                names = [name for name in self.world.parties if rng.random() < 0.5]
                return replace(self.boast(rng), unreachable=names, mark=rng.randbytes(32))
            case wire.Witness() if rng.random() < 0.5:
                return replace(section, pruned=rng.choice((section.start + 1, HUGE)))
            case wire.Witness() | wire.Vouch():
                return replace(section, start=section.start + 1)
            case wire.Chunk():
                return replace(section, data=section.data[::-1])
            case wire.Pong():
                return wire.Pong(rng.randbytes(8))
            case wire.Hello():
                return wire.Hello(rng.choice((rng.randbytes(8), *coalition.lives.get(peer, ()))), True)
            case wire.Sent():
                return wire.Sent([(stream, rng.choice((0, HUGE))) for stream, _ in section.items])
            case wire.Past():
                life, mark = (
                    rng.choice(shown.get(peer, [b""])) for shown in (coalition.lives, coalition.marks)
                )
                return wire.Past(life, mark, True)
            case wire.Again() | wire.Ask():
                return replace(section, start=0, stop=HUGE)
        return section

    def boast(self, rng):
        """Any claim about which epochs it runs, has sealed, is ready to seal and has handed over."""
        newest = len(self.world.epochs)
        sealed, oldest, ready, handed_over = rng.choices((0, 1, newest - 1, newest, newest, HUGE), k=4)
        return wire.Status(sealed, rng.random() < 0.2, [], b"", oldest, ready, handed_over)

    def stream(self, rng, generation=None):
        """One of its own, mostly in the last two epochs."""
        epochs = [number for number, epoch in enumerate(self.world.epochs, 1) if self.name in epoch[1].names]
        generation = rng.randrange(wire.GENERATIONS) if generation is None else generation
        return StreamName(
            rng.choice(epochs if len(epochs) > 2 and rng.random() < 0.2 else epochs[-2:]),
            generation,
            rng.choice(wire.LANES),
            self.name,
        ).id
