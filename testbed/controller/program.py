"""The program beside one member. It sends, reads, saves its position, and writes all that in the record."""

from collections import defaultdict
from functools import partial

from rbfoundry.controller import events
from rbfoundry.controller.sending import Broadcast, Sending
from rbfoundry.core.errors import InputError
from testbed.controller.judge import record as facts

_KINDS = {events.Delivery: facts.DELIVERY, events.Replayed: facts.REPLAYED, events.Expired: facts.EXPIRED}


def line_of(id):
    return facts.Line(bytes.fromhex(id[:64]), int(id[64:], 16))


def _microseconds(seconds):
    return None if seconds is None else round(seconds * 1e6)


class Program:
    def __init__(self, label, world, clock):
        """`clock` gives the member's time in microseconds."""
        self.facts = world.record.programs[label] = facts.Program(label[0])
        self.position = 0  # None once it has been refused
        self.paused = False
        self._label, self._world, self._clock = label, world, clock
        self.sending = self._machine = self._reader = self._read_in = None
        self._further = []  # readers, each with its events
        self._writers, self._accepted = defaultdict(lambda: partial(self._on_answer)), {}

    def attach(self, machine, incarnation, gives_position):
        self.facts.incarnations.append(incarnation)
        self._machine, self._read_in, self._further = machine, None, []
        self.sending = Sending(machine)
        incarnation.after = self.position if gives_position and not incarnation.first_start else None
        try:
            self._reader = machine.open_reader(incarnation.after)
        except InputError:
            self._world.note(f"{self._label} refuses position {incarnation.after}")
            incarnation.after, incarnation.refused, self.position = None, True, None
            self._reader = machine.open_reader(None)

    def add_reader(self, from_oldest):
        self._world.note(f"{self._label} gets a further reader")
        after, program = None if from_oldest else self._reader.position, self.facts
        program.further.append(facts.Reading(len(program.incarnations) - 1, len(program.events), []))
        reader = self._machine.open_reader(after, from_oldest=from_oldest)
        self._further.append((reader, program.further[-1].events))

    def send(self, payload, urgent, lifetime, confirm, writer):
        clock, sent = self._clock(), self.facts.sent
        expires = lifetime and clock + _microseconds(lifetime)
        incarnation = len(self.facts.incarnations) - 1
        sent.append(
            facts.Sent(self._world.now, incarnation, payload, urgent, clock, expires, self._machine.epoch[0])
        )
        try:
            self._machine.check(payload)
        except InputError:
            sent[-1].refused = True
            return
        times = clock * 1000, expires and expires * 1000
        self.sending.offer(Broadcast(payload, urgent, *times, confirm, self._writers[writer], len(sent) - 1))

    def _on_answer(self, broadcast, answer):
        sent = self.facts.sent[broadcast.line]
        if isinstance(answer, str):
            sent.line, sent.accepted_at = line_of(answer), self._world.now
            self._accepted[answer] = sent
        else:
            sent.refused, sent.refused_as_removed = True, "has been removed" in str(answer)
            sent.refused_at = self._world.now

    def take_answers(self, effects):
        now = self._world.now
        self.sending.answer(effects)
        for id, reason in effects.unconfirmed:
            if (sent := self._accepted.get(id)) and sent.confirmed_at is None:
                sent.failed_at = now
                self._world.note(f"{self._label}: gave up {sent.payload[:16]}: {reason}")
        for id in effects.confirmed:
            # A crash may have come between a line's sync and its `accepted`.
            if (sent := self._accepted.get(id)) and sent.confirmed_at is None:
                sent.confirmed_at = now
                self._world.note(f"{self._label}: confirmed {sent.payload[:16]}")

    def read(self, number=None):
        """`number` is the certificate that the member has entered, if all that it has logged is on disk."""
        if self.paused:
            return
        is_open = self._machine.started  # until then the reader may hold back what has been logged
        while taken := self._reader.read():
            is_open = True
            for event in taken:
                told = self.facts.imported if event.origin == facts.EARLIER else self.facts.events
                told.append(self._fact(event))
            self.position = taken[-1].position
            self._machine.handled(self.position)
        for reader, told in self._further:
            while taken := reader.read():
                told += map(self._fact, taken)
        if number and is_open:
            self._read_in = number

    def _fact(self, event):
        world = self._world
        seen = world.now, len(self.facts.incarnations) - 1
        place = event.position, event.origin, self._clock(), self._read_in
        if isinstance(event, events.Missed):
            world.note(f"{self._label}: missed {event.count} of {event.origin}")
            return facts.Event(*seen, facts.MISSED, *place, count=event.count)
        if event.origin == facts.EARLIER:
            return facts.Event(*seen, _KINDS[type(event)], *place, payload=event.payload)
        kind, line = _KINDS[type(event)], line_of(event.id)
        if world.timeline.transcript:
            world.note(f"{self._label}: {kind} {event.payload[:16]} of {world.tap.name(line.batch)}")
        times = _microseconds(event.time), _microseconds(event.expires)
        return facts.Event(*seen, kind, *place, line, event.id, event.version, event.payload, *times)
