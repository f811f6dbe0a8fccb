"""What liars send of their own accord. Each method in `Tricks.ALL` is one move of the whole coalition."""

from msgspec.structs import replace

from rbfoundry.controller.machine import wire
from rbfoundry.controller.machine.signatures import Parcel
from rbfoundry.controller.machine.wire import LAST_TIME, StreamName, encode
from testbed.controller.liar import FLATTERER, HONEST, HUGE, SILENT, Liar, Mood, draw_mood

SIZES = (0, 600, 20_000, 200_000), (60, 20, 18, 2)  # and their weights


class Tricks:
    FLOODS = (
        "spam",
        "leave_a_hole",
        "forge",
        "crowd_out",
        "open_streams",
        "list_streams",
        "pull",
        "reconnect",
        "vouch",
        "replay",
        "dispute",
        "shadow",
    )
    ALL = (
        *FLOODS,
        *("broadcast", "equivocate", "whisper", "tip", "finish", "change_mood") * 3,
        *("fork_order", "twins", "forge", "garble", "fall_silent"),
        *("creep", "false_receipts", "haunt", "smuggle", "smuggle", "boast", "booby_trap", "hide_keys"),
    )

    def __init__(self, world, coalition):
        self.world, self.coalition = world, coalition
        self.target = None  # the correct origin to crowd out, if not any

    def play(self, name, rng):
        self.rng, self.liar = rng, rng.choice(self.coalition.liars)
        self.victims = [node.name for node in self.world.nodes if node.up and not isinstance(node, Liar)]
        if self.victims:
            getattr(self, name)()

    # As an origin.

    def broadcast(self):
        stream = self.liar.stream(self.rng)
        self._vote(self.victims, stream, [(self._slot(stream), self._value())])

    def equivocate(self):
        """Each liar gives each member its own choice of values, for each type of message."""
        stream, rng = self.liar.stream(self.rng), self.rng
        slot, values = self._slot(stream), [self._value() for _ in range(rng.choice((2, 2, 2, 3, 12)))]
        for victim in self.victims:
            favourite = rng.choice(values)
            for liar in self.coalition.liars:
                chosen = [
                    (kind, value)
                    for kind in range(self._types(stream))
                    for value in (
                        [favourite] if rng.random() < 0.7 else rng.sample(values, rng.randint(0, len(values)))
                    )
                ]
                liar.tell(
                    victim,
                    wire.Votes(
                        stream, [(slot, kind, liar.seal(stream, slot, value), b"") for kind, value in chosen]
                    ),
                )
        self.coalition.unfinished += [(stream, slot, value) for value in values]

    def whisper(self):
        """Bring a broadcast close to a quorum, so that `finish` can tip one member over later."""
        stream, rng = self.liar.stream(self.rng), self.rng
        slot, value = self._slot(stream), self._value()
        told = rng.sample(self.victims, rng.randint(len(self.victims) // 2, len(self.victims)))
        self._vote(told, stream, [(slot, value)], kinds=rng.choice((1, 1, 2)))
        self.coalition.unfinished.append((stream, slot, value))
        if rng.random() < 0.5:
            self._vote(self._some(), stream, [(slot, value)])

    def tip(self):
        """Everybody gets the first types of message, and one member alone the rest, for each such cut."""
        name = StreamName.read(self.liar.stream(self.rng))
        generations = self.rng.sample(range(wire.GENERATIONS), self._types(name.id))
        for kinds, generation in enumerate(generations):
            stream = name._replace(generation=generation).id
            values = [(self._slot(stream), self.coalition.value(self._payload(0), 1))]
            told = self.rng.sample(self.victims, max(len(self.victims) - self.rng.randrange(2), 1))
            self._vote(told, stream, values, kinds)
            self._vote(told[:1], stream, values)

    def finish(self):
        for stream, slot, value in self.coalition.unfinished[-4:]:
            self._vote(self._some(), stream, [(slot, value)])

    def fork_order(self):
        """Two settings with one tag in two streams, which half of the group hears in the other order."""
        rng, first = self.rng, self._value(b"k0=OPEN")
        second = self.coalition.value(b"k0=CLOSED", first.time, first.tag)
        name = StreamName.read(self.liar.stream(rng))
        streams = [name._replace(generation=number).id for number in rng.sample(range(wire.GENERATIONS), 2)]
        forks = [
            (stream, [(self._slot(stream), value)])
            for stream, value in zip(streams, (first, second), strict=True)
        ]
        for victim in self.victims:
            for stream, values in rng.sample(forks, 2):
                self._vote([victim], stream, values)

    def twins(self):
        """Values in one slot that share a payload, and differ in their tag, time or stated size."""
        stream, rng = self.liar.stream(self.rng), self.rng
        slot, value = self._slot(stream), self._value(self._payload(700))
        twin = replace(value, **rng.choice(({"time": 5}, {"size": value.size + 1}, {"tag": bytes(24)})))
        odd = rng.choice(self.victims)
        self._vote([odd], stream, [(slot, twin)], kinds=1)
        self._vote([name for name in self.victims if name != odd], stream, [(slot, value)])
        self.coalition.unfinished.append((stream, slot, value))

    def spam(self):
        """Valid broadcasts, to fill the history."""
        stream, size = self.liar.stream(self.rng), self.rng.choice((500, 7000, 7000))
        time = int(self.world.now * 1e9)
        for _ in range(3):
            values = [
                (self._slot(stream, 0), self.coalition.value(self._payload(size), time)) for _ in range(3)
            ]
            self._vote(self.victims, stream, values)

    def leave_a_hole(self):
        """Decided values that must wait for an earlier slot, which comes later or never."""
        stream, size = self.liar.stream(self.rng), self.rng.choice((8, 500, 2000))
        self.coalition.unfinished.append((stream, self._slot(stream), self._value()))
        for _ in range(3):
            values = [(self._slot(stream, 0), self._value(self._payload(size))) for _ in range(3)]
            self._vote(self.victims if self.rng.random() < 0.7 else self._some(), stream, values)

    def open_streams(self):
        """A broadcast in each of many streams, also ones that it may not have."""
        for _ in range(4):
            stream = self.liar.stream(self.rng, self.rng.choice((None, 8 + self.coalition.number())))
            self._vote(self.victims, stream, [(self._slot(stream), self._value())])

    def shadow(self):
        """A large value that loses its slot to a small one, whose payload is the large one's digest."""
        stream = self.liar.stream(self.rng, 0)
        slot, large = self._slot(stream, 0), self.coalition.value(self._payload(3000), 1)
        small = self.coalition.value(large.body, 1)
        self._vote([self.rng.choice(self.victims)], stream, [(slot, large)], kinds=1)
        self.world.run(0.012)
        self._vote(self.victims, stream, [(slot, small)])

    def booby_trap(self):
        """A value that waits for a later broadcast of somebody else, perhaps in an epoch still to come."""
        rng, stream = self.rng, self.liar.stream(self.rng)
        epoch = len(self.world.epochs) + rng.randrange(2)
        fuse = StreamName(epoch, 0, wire.ORDINARY, rng.choice((*self.victims, self.liar.name))).id
        value = replace(self._value(), after=((fuse, self.coalition.taken.get(fuse, 0) + rng.randint(1, 3)),))
        self._vote(self.victims, stream, [(self._slot(stream), value)])

    # About epochs.

    def haunt(self):
        """Vote for, report and witness a value in any epoch, in the name of any of its members."""
        rng = self.rng
        _, group, _ = rng.choice(self.world.epochs)
        origin = (
            self.liar.name
            if self.liar.name in group.names and rng.random() < 0.4
            else rng.choice(group.names)
        )
        known = [each for each in self.coalition.taken if StreamName.read(each)[::3] == (group.epoch, origin)]
        stream = rng.choice([*known, StreamName(group.epoch, rng.randrange(wire.GENERATIONS), 0, origin).id])
        slot, value = rng.choice((0, self.coalition.taken.get(stream, 0))), self._value(self._payload(0))
        victims, pruned = self._some() if rng.random() < 0.5 else self.victims, rng.choice((0, 0, slot + 1))
        self.coalition.claims[stream, slot] = self.liar.seal(stream, slot, value)
        self._all_tell(victims, wire.Report([(stream, pruned, slot + 1)]))
        if rng.random() < 0.6:
            self._vote(victims, stream, [(slot, value)])

    def smuggle(self):
        """Carry a parcel: a value that it heard, or its own for a slot that is next, taken or far off."""
        rng, coalition = self.rng, self.coalition
        lane = StreamName.read(self.liar.stream(rng))._replace(lane=wire.CARRY)
        source = rng.choice(coalition.liars).stream(rng, rng.choice((0, None)))
        source = rng.choice([source, *(each for each, _ in self._streams(2))])
        taken = coalition.taken.get(source, 0)
        slot = rng.choice((taken, taken, max(taken - 1, 0), 0, taken + 2))
        raw = self.liar.seal(source, slot, self._value(self._payload(rng.choice((0, 0, 600)))))
        if coalition.voted and rng.random() < 0.35:
            (source, slot), raws = rng.choice(list(coalition.voted.items()))
            raw = rng.choice(list(raws))
        value = wire.read_value(raw)
        packed = Parcel(source, slot, raw, value, coalition.payloads.get(value.body, b"")).packed()
        if rng.random() < 0.2 and lane.epoch > 2:  # inside another
            inner, slot = lane._replace(epoch=lane.epoch - 1).id, 0
            value = coalition.value(packed, 1)
            packed = Parcel(inner, slot, self.liar.seal(inner, slot, value), value, packed).packed()
        values = [(self._slot(lane.id), coalition.value(packed if rng.random() < 0.95 else packed[1:], 1))]
        self._vote(self.victims if rng.random() < 0.7 else self._some(), lane.id, values)
        coalition.unfinished.append((lane.id, *values[0]))

    def boast(self):
        status = self.liar.boast(self.rng)
        self._all_tell(self._some(), status)
        for liar in self.coalition.liars if self.rng.random() < 0.5 else ():  # and never take it back
            liar.moods = dict.fromkeys(self.world.parties, Mood(withheld=frozenset({wire.Status})))

    def hide_keys(self):
        """Connect only under the keys of an earlier epoch, or under any again."""
        self.liar.shows = self.rng.choice((self.rng.randint(1, self.liar.epoch), HUGE))
        for victim in self._some():
            self.world.reset(self.liar.name, victim)

    # About the others' streams.

    def creep(self):
        """For a long while, claim to hold a little more of the oldest history, and serve none."""
        self.fall_silent()
        streams, victims = [stream for stream, _ in self._streams(8)], list(self.world.parties)
        for count in range(1, 0 if self.coalition.creeps else 400):  # longer than a run's patience
            report = wire.Report([(stream, 0, count) for stream in streams])
            self.world.at(self.world.now + count * 0.45, self._all_tell, victims, report)
        self.coalition.creeps = True

    def false_receipts(self):
        """Hand an origin back its own values, with what proves them as the receipts of its votes."""
        for (stream, slot), raws in list(self.coalition.voted.items())[-6:]:
            value, origin = wire.read_value(raw := next(iter(raws))), StreamName.read(stream).origin
            proofs = [value.seal[:size] for size in (wire.SEAL_BYTES, 2 * wire.SEAL_BYTES)]
            items = [
                (slot, 0, each, proof) for each in (raw, encode(replace(value, seal=b""))) for proof in proofs
            ]
            self._all_tell([origin], wire.Recall(stream, items))

    def forge(self):
        """Votes for what a correct origin never sent: in its next slots, far ahead, or in unused streams."""
        rng, epoch = self.rng, self.rng.randint(max(len(self.world.epochs) - 2, 1), len(self.world.epochs))
        size, generation = rng.choice((8, 500, 3000)), rng.choice((0, 0, rng.randrange(wire.GENERATIONS)))
        lane, skip = rng.choice((0, 0, 1)), rng.choice((0, 0, 3, 12, 500, 1 << 50))
        for origin in self.victims if rng.random() < 0.3 else [rng.choice(self.victims)]:
            stream = StreamName(epoch, generation, lane, origin).id
            first = self.coalition.taken.get(stream, 0) + skip
            for start in range(first, first + rng.choice((4, 16)), 4):
                values = [self.coalition.value(self._payload(size), 1) for _ in range(4)]
                self._vote(self.victims, stream, list(enumerate(values, start)))

    def crowd_out(self):
        """Fill all the room that a correct origin has with junk that stays, also through correct voters."""
        rng, epoch = self.rng, len(self.world.epochs)
        generation, size = rng.choice((0, rng.randrange(wire.GENERATIONS))), rng.choice((500, 500, 3000))
        stream = StreamName(epoch, generation, wire.ORDINARY, self.target or rng.choice(self.victims)).id
        first = 1 if generation else self.coalition.taken.get(stream, 0) + 12
        for victim in self.victims:  # each gets its own, so that it is the first to pass them on
            values = [self.coalition.value(self._payload(size), 1) for _ in range(16)]
            self._vote([victim], stream, list(enumerate(values, first)))

    def vouch(self):
        """Claim to have taken and pruned what nobody sent, and bear witness to it unasked."""
        for stream, taken in self._streams(4):
            count, lie = taken + self.rng.choice((1, 2, 1000)), self.coalition.forgery(taken)
            report = wire.Report([(stream, self.rng.choice((0, count)), count)])
            self._all_tell(self._some(), report, wire.Witness(stream, taken, [lie], count))

    def list_streams(self):
        names = [StreamName(1, self.coalition.number(), 0, self.victims[0]).id for _ in range(wire.PAGE)]
        self._all_tell(
            self._some(),
            wire.Report([(name, 0, 1) for name in names]),
            wire.Sent([(name, 1) for name in names]),
        )

    def pull(self):
        """Ask for everything, again and again."""
        sections = [wire.Hello(self.rng.randbytes(8), True), wire.Ping(b"")]
        for stream, _ in self._streams(4):
            sections += [wire.Ask(stream, 0, HUGE), wire.Again(stream, 0, HUGE)]
        for heard in self.coalition.heard:
            for slot, _, raw, _ in heard.items if isinstance(heard, wire.Votes) else ():
                if (value := wire.read_value(raw)).size and len(sections) < 20:
                    sections.append(
                        wire.Want(self.coalition.number() + (1 << 40), heard.stream, slot, value.body)
                    )
        self._all_tell(self._some(), *sections)

    def replay(self):
        """Repeat what correct members have said, as its own."""
        heard = list(self.coalition.heard)
        for section in self.rng.sample(heard, min(len(heard), 8)):
            self._all_tell(self._some(), section)
            if isinstance(section, wire.Votes):
                self._all_tell(self.victims, wire.Recall(section.stream, section.items))

    def dispute(self):
        """Tell origins that their latest slots hold other values of theirs, and keep those slots open."""
        latest = list(self.coalition.voted.items())[-6:]
        raws = [raw for _, values in latest for raw in values]
        for (stream, slot), own in latest:
            if (origin := StreamName.read(stream).origin) in self.victims:
                value = wire.read_value(next(iter(own)))
                altered = replace(value, time=1), replace(value, seal=b""), replace(value, repeat=True)
                for place in slot, slot + 1:
                    items = [(place, 0, raw, b"") for raw in (*raws[:6], *map(encode, altered))]
                    self._all_tell([origin], wire.Recall(stream, items))
                self._all_tell(self._some(), wire.Again(stream, slot, slot + 1))

    # Connections.

    def reconnect(self):
        for victim in self._some():
            self.world.reset(self.liar.name, victim)

    def change_mood(self):
        rng = self.rng
        moods = rng.choice((HONEST, draw_mood(rng))), draw_mood(rng)
        chosen = {name: rng.choice(moods) for name in self.world.parties}
        for liar in self.coalition.liars if rng.random() < 0.7 else [self.liar]:
            liar.moods = dict(chosen)

    def fall_silent(self):
        for liar in self.coalition.liars:
            liar.moods = dict.fromkeys(self.world.parties, self.rng.choice((SILENT, FLATTERER)))

    def garble(self):
        """Bytes that are no frame, or nearly one."""
        rng, stream = self.rng, self.liar.stream(self.rng)
        frame = bytearray(encode([rng.choice([wire.Ping(b""), *self.coalition.heard])]))
        for _ in range(rng.randint(1, 3)):
            frame[rng.randrange(len(frame))] = rng.randrange(256)
        digest_of_nothing = encode(replace(self._value(), size=rng.choice((1, 600)), body=b"short"))
        frames = (
            *[bytes(frame)] * 6,
            bytes(frame[:-1]),
            rng.randbytes(rng.choice((0, 5, 20_000))),
            b"\x91" * 5000,
            encode([wire.Votes(stream, [(0, 99, encode(self._value()), b"")])]),
            encode([wire.Votes(stream, [(self._slot(stream), 0, digest_of_nothing, b"")])]),
            encode([wire.Report([(stream[:-1] + b"\0", 0, 1)])]),
        )
        self.world.send(self.liar.name, rng.choice(self.victims), rng.choice(frames))

    def _value(self, payload=None):
        """Often with an odd time, an id that it has used, or a claim about what comes before it."""
        rng, coalition = self.rng, self.coalition
        time = rng.choice((int(self.world.now * 1e9),) * 4 + (0, rng.randrange(1 << 42), LAST_TIME))
        value = coalition.value(payload or self._payload(rng.choices(*SIZES)[0]), time)
        what = rng.random()
        if what < 0.2 and coalition.said and payload is None:
            value = replace(rng.choice(coalition.said), time=time, repeat=rng.random() < 0.5)
        elif what < 0.3:
            after = [(stream, taken + rng.choice((0, 0, 1, 1 << 40))) for stream, taken in self._streams(2)]
            value = replace(value, after=tuple(after))
        elif what < 0.5:
            lives = tuple(rng.choice(lives) for lives in coalition.lives.values())
            value = replace(value, greets=lives, repeat=rng.random() < 0.3, highest=LAST_TIME - time)
        coalition.said.append(value)
        return value

    def _payload(self, size):
        return (b"k%d=lie %d" % (self.rng.randrange(3), self.coalition.number())).ljust(size, b".")

    def _slot(self, stream, retry=0.3):
        """The stream's next slot, or now and then the one at which it is stuck."""
        coalition, taken = self.coalition, self.coalition.taken.get(stream, 0)
        slot = taken if self.rng.random() < retry else max(coalition.next_slot.get(stream, 0), taken)
        coalition.next_slot[stream] = slot + 1
        return slot

    def _streams(self, most):
        known = list(self.coalition.taken.items())
        return self.rng.sample(known, min(len(known), most))

    def _some(self):
        return self.rng.sample(self.victims, self.rng.choice((1, self.rng.randint(1, len(self.victims)))))

    def _types(self, stream):
        return len(self.world.epochs[StreamName.read(stream).epoch - 1][0].types)

    def _vote(self, victims, stream, values, kinds=wire.PAGE):
        """Every liar sends the first `kinds` types of message for each (slot, value)."""
        raws = [(slot, self.liar.seal(stream, slot, value)) for slot, value in values]
        for kind in range(min(kinds, self._types(stream))):
            self._all_tell(victims, wire.Votes(stream, [(slot, kind, raw, b"") for slot, raw in raws]))

    def _all_tell(self, victims, *sections):
        frame = encode(sections)
        for liar in self.coalition.liars:
            for victim in victims:
                self.world.send(liar.name, victim, frame)
