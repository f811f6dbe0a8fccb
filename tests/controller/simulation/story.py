"""Writes records for the tests of the judge."""

from rbfoundry.core.model import Model
from rbfoundry.language.parse import parse
from testbed.controller.designs import MAJORITY
from testbed.controller.judge import judge, judge_at_rest
from testbed.controller.judge.confirmed import confirmed_is_counted
from testbed.controller.judge.faults import Faults
from testbed.controller.judge.record import (
    DELIVERY,
    MISSED,
    Batch,
    Event,
    Health,
    Incarnation,
    Line,
    Program,
    Record,
    Sent,
    Terms,
    Violation,
    Vote,
)

PROTOCOL = parse(MAJORITY, Model.parse(3, "crash:1,uniform"))


class Story:
    """Three members run a majority vote under a uniform model. A share is two batches."""

    def __init__(self):
        self.record = Record(share=1024, is_cramped=True, is_overdue=True)
        self.correct = "abc"
        self.states = dict.fromkeys("abc", "up")
        self.certify("abc")
        self.a, self.b, self.c = self.record.programs.values()

    def tick(self, seconds=1):
        self.record.now += seconds
        return self.record.now

    def certify(self, roster, uniform=True, **terms):
        number, now = len(self.record.certificates) + 1, self.tick()
        plans = {origin: (PROTOCOL, (origin, *roster.replace(origin, ""))) for origin in roster}
        faults = Faults(((1, 0),), uniform=uniform)
        self.record.certificates[number] = Terms(number, now, tuple(roster), faults, plans, {})._replace(
            **terms
        )
        for member in roster:
            program = self.record.programs.setdefault(
                member, Program(member, [Incarnation(now, first_start=True)], has_short_history=True)
            )
            program.entered[number, 0] = now
            program.ran.append((now, number))

    def restart(self, member, **incarnation):
        self.record.programs[member].incarnations.append(Incarnation(self.tick(), **incarnation))

    def sign(self, origin, parent=None, *, voters=None, number=None, expires=None):
        """One line, which is accepted, decided and confirmed."""
        record, now = self.record, self.tick()
        number = number or len(record.certificates)
        slot = parent.place[2] + 1 if parent and parent.place[0] == number else 0
        hash = b"%d" % len(record.batches)
        batch = record.batches[hash] = Batch(
            hash, now, origin, False, (number, 0, slot), parent and parent.hash, 1, 512
        )
        roster = record.certificates[number].roster
        voters = origin + "".join(roster).replace(origin, "") if voters is None else voters
        record.votes += [Vote(now, each, to, hash, 0) for each in voters for to in roster if to != each]
        record.vouches[hash] = dict.fromkeys(roster, now)
        program = record.programs[origin]
        sent = Sent(now, len(program.incarnations) - 1, b"p" + hash, False, int(now), expires, number)
        sent.line, sent.accepted_at, sent.confirmed_at = Line(hash, 0), now, now
        program.sent.append(sent)
        return batch

    def _give(self, member, kind, origin, **fields):
        program = self.record.programs[member]
        event = Event(self.tick(), len(program.incarnations) - 1, kind, len(program.events) + 1, origin, 100)
        program.events.append(event._replace(**fields))

    def give(self, members, *batches, kind=DELIVERY, **changes):
        for member in members:
            for batch in batches:
                fields = {
                    "line": Line(batch.hash, 0),
                    "id": batch.hash.hex(),
                    "version": f"v{batch.place[0]}-{batch.at:05}",
                    "payload": b"p" + batch.hash,
                    "time": int(batch.at),
                    "logged_in": len(self.record.certificates),
                }
                self._give(member, kind, **{"origin": batch.origin} | fields | changes)

    def miss(self, member, origin, count):
        self._give(member, MISSED, origin, count=count)

    def chain(self, origin, length):
        batches = [self.sign(origin)]
        while len(batches) < length:
            batches.append(self.sign(origin, batches[-1]))
        return batches

    def verdict(self):
        self.record.healths += [Health(self.tick(), member, self.states) for member in self.correct]
        try:
            judge(self.record)
            judge_at_rest(self.record, self.correct)
            confirmed_is_counted(self.record, self.correct)
        except Violation as violation:
            return violation.promise
        return None
