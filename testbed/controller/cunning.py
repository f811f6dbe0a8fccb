"""Liars that also falsify what follows pruning and changes: `Last`, `Summary`, disputes, arrivals and clocks.

They have runs of their own, so that each seed of `Run` and `ChangingRun` gives the run that it always has.
"""

from msgspec.structs import replace

from rbfoundry.controller.machine import summaries, wire
from rbfoundry.controller.machine.signatures import Parcel, sign_arrival
from rbfoundry.controller.machine.wire import LAST_TIME, StreamName, digest, encode
from testbed.controller.changes import ChangingRun
from testbed.controller.liar import HONEST, HUGE, Liar, Mood
from testbed.controller.themes import AMPLE, CHANGING_STEPS, EPOCH_TRICKS, WEIGHTS, Theme
from testbed.controller.tricks import Tricks

OWN_TRICKS = "contest", "contest", "feign_pruning", "summarise", "announce", "mislead", "spam", "broadcast"
TRICKS = *OWN_TRICKS * 3, *EPOCH_TRICKS
SHORT = 3000, 12_000, 40_000
THEMES = {
    Theme((*WEIGHTS, "begin_epoch"), TRICKS, spare=0.4, unsigned=0.3): 2,
    Theme(("talk", "lie", "ambush", "lose_disk", *CHANGING_STEPS), TRICKS, SHORT + AMPLE, unsigned=0.3): 3,
    Theme(("absence", "absence", "lie", "migrate", "doze", "wake_up"), TRICKS, SHORT, 0.5): 3,
    Theme(("absence", "lie", "talk", "restart", "forget", "lose_disk"), TRICKS, SHORT, spare=0.7): 1,
}


class CunningLiar(Liar):
    def on_frame(self, peer, frame):
        if wire.Summary in self.moods.get(peer, HONEST).falsified and not isinstance(self.world[peer], Liar):
            for ask in (each for each in wire.read_frame(frame) if isinstance(each, wire.Ask)):
                self.tell(peer, *self.outline(ask.stream, ask.start))
        super().on_frame(peer, frame)

    def outline(self, stream, slot):
        """A summary of forged values, the digests that it proves, and the values."""
        slots = range(slot, min(slot + 3, summaries.block_of(slot).stop))
        lies = [self.coalition.forgery(each) for each in slots]
        digests = [*map(digest, lies)]
        summary = wire.Summary(stream, slot, slots.stop, digest(encode(digests)))
        return summary, wire.Vouch(stream, slot, digests), wire.Witness(stream, slot, lies)

    def _falsify(self, peer, section):
        rng, newest = self.coalition.random, len(self.world.epochs)
        match section := super()._falsify(peer, section):
            case wire.Hello():
                flows = (bytes([lane]) + name.encode() for name in self.world.parties for lane in wire.LANES)
                return replace(
                    section,
                    mark=rng.choice((b"", rng.randbytes(32), *self.coalition.marks.get(peer, ())[-3:])),
                    handed_over=(rng.choice((newest - 1, newest, HUGE)), rng.choice((0, 5, HUGE))),
                    highest=[(flow, b"\xff" * rng.choice((0, 1, 44, 56))) for flow in flows],
                )
            case wire.Past():
                clock = rng.choice((1, int(self.world.now * 2e9), LAST_TIME))
                return replace(section, clock=clock, accepted=rng.choice((None, 0, 3, HUGE)))
            case wire.Last():
                return replace(section, slot=section.slot + rng.choice((1, 50)))
            case wire.Summary():
                return replace(section, stop=max(section.stop + rng.choice((-1, 0, 1)), 0), hash=bytes(20))
        return section

    def boast(self, rng):
        newest = len(self.world.epochs)
        level, paused = rng.choices((0, newest - 1, newest, HUGE), k=2)
        return replace(
            super().boast(rng), level_before=level, paused_before=paused, arrivals=self._arrivals(rng)
        )

    def _arrivals(self, rng):
        """The liars' signatures and those that they have heard, each under its own name or another."""
        heard = [
            each for said in self.coalition.heard if isinstance(said, wire.Status) for each in said.arrivals
        ]
        own = [
            (liar.name, group.epoch, sign_arrival(self.world.signing_key(liar.name, group.epoch)))
            for liar in self.coalition.liars
            for _, group, _ in self.world.epochs
            if liar.name in group.signers
        ]
        known, names = [*heard[-4:], *own, (self.name, HUGE, b"")], list(self.world.parties)
        return [
            (rng.choice((name, rng.choice(names))), epoch, signature)
            for name, epoch, signature in rng.choices(known, k=rng.randrange(6))
        ]


class CunningTricks(Tricks):
    def contest(self):
        """Carry a value with a rival or the mark of one: true, false, or for a correct origin's slot."""
        rng, coalition = self.rng, self.coalition
        lane = self._lane()
        source, slot, raws = self._known_slot(lane)
        if not raws or self._is_liars(source):
            made_up = (self._value(self._payload(rng.choice((0, 0, 600)))) for _ in range(2))
            raws += [self.liar.seal(source, slot, value) for value in made_up]
        raw, rival = rng.choice(raws), rng.choice((*raws, *raws, coalition.forgery(slot), b"\0"))
        value = wire.read_value(raw)
        parcel = Parcel(source, slot, raw, value, coalition.payloads.get(value.body, b""), rival)
        packed = parcel._replace(doubled=rng.random() < 0.4).packed()
        values = [(self._slot(lane), coalition.value(packed, 1))]
        self._vote(self.victims if rng.random() < 0.8 else self._some(), lane, values)
        coalition.unfinished.append((lane, *values[0]))

    def feign_pruning(self):
        """Claim to have pruned a stream up to a value that its origin has signed, or that nobody has."""
        rng = self.rng
        stream, slot, raws = self._known_slot(self._lane())
        if not raws or (self._is_liars(stream) and rng.random() < 0.7):
            slot += rng.choice((0, 1, 5, 300, 1 << 40))
            raws = [self.liar.seal(stream, slot, self._value(self._payload(0)))]
        floor = slot + rng.choice((0, 1, 1, 4))
        report = wire.Report([(stream, floor, max(floor, slot + 1))])
        last = wire.Last(stream, slot, rng.choice(raws))
        self._all_tell(self._some() if rng.random() < 0.5 else self.victims, report, last)

    def summarise(self):
        for stream, taken in self._streams(4):
            slot = self.rng.choice((0, taken))
            report = wire.Report([(stream, slot + 3, slot + 3)])
            self._all_tell(self._some(), report, *self.liar.outline(stream, slot))

    def announce(self):
        for victim in self._some():
            self._all_tell([victim], self.liar.boast(self.rng))

    def mislead(self):
        """Behave, except in some of the sections that open a connection or stand for pruned values."""
        kinds = wire.Hello, wire.Past, wire.Status, wire.Last, wire.Summary
        mood = Mood(falsified=frozenset(self.rng.sample(kinds, self.rng.randint(1, len(kinds)))))
        for liar in self.coalition.liars:
            liar.moods = dict.fromkeys(self.world.parties, mood)
        self.reconnect()

    def _lane(self):
        return StreamName.read(self.liar.stream(self.rng))._replace(lane=wire.CARRY).id

    def _is_liars(self, stream):
        return isinstance(self.world.parties.get(StreamName.read(stream).origin), Liar)

    def _known_slot(self, lane):
        """Mostly of an earlier epoch than the lane's. With the values that correct members have voted for."""
        rng, coalition = self.rng, self.coalition
        voted = [place for place in coalition.voted if place[0][:4] < lane[:4]]
        own = [place for place in voted if self._is_liars(place[0])]
        if places := rng.choice((voted, own, own, [])):
            stream, slot = rng.choice(places)
        else:
            stream = rng.choice(coalition.liars).stream(rng, rng.choice((0, None)))
            slot = max(coalition.taken.get(stream, 0) + rng.choice((-1, 0, 0, 2)), 0)
        return stream, slot, list(coalition.voted.get((stream, slot), ()))


class CunningRun(ChangingRun):
    themes, liar_class, tricks_class = THEMES, CunningLiar, CunningTricks

    def lie(self, trick=None):
        """The liars add moves of their own wherever a step calls for a certain one."""
        super().lie(trick)
        if trick and self.rng.random() < 0.7:
            super().lie(self.rng.choice(OWN_TRICKS))
