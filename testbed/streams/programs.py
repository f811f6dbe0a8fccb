"""The programs beside one member. They send and read, and write all that they see in the record."""

from rbfoundry.controller import events
from rbfoundry.controller.sending import Broadcast, Sending
from rbfoundry.core.errors import InputError
from testbed.streams.judge import record as facts
from testbed.streams.judge.record import need, show

_KINDS = {events.Delivery: facts.DELIVERY, events.Replayed: facts.REPLAYED, events.Expired: facts.EXPIRED}


def _short(version):
    """The epoch, the rank, the id's first byte and the counter."""
    parts = version[1:9], version[9:25], version[25:27], version[-16:]
    return ".".join(part.lstrip("0") or "0" for part in parts)


def _fact(device, event):
    seen = {"by_a_fault": device.is_faulty, "reach": device.reach_at_tick, "reached_at": device.reached_at}
    place = device.world.now, device.run
    if isinstance(event, events.Missed):
        gap = {"version": event.first, "last": event.last, "count": event.count}
        return facts.Event(*place, facts.MISSED, event.position, event.origin, **gap, **seen)
    seen["late"] = getattr(event, "late", False)
    seen["overdue"] = event.expires is not None and event.expires <= device.time_ns() / 1e9
    what = event.origin, event.id, event.version, event.payload
    return facts.Event(*place, _KINDS[type(event)], event.position, *what, **seen)


class Writer:
    """Hands broadcasts to one process, through the runtime's own queue."""

    def __init__(self, device):
        self._device, self._world = device, device.world
        self.sending = Sending(device.machine)
        self._calls = []
        self._answerers = [lambda *answer: self._on_answer(*answer) for _ in range(2)]  # one for each lane

    def send(self, payload, urgent, lifetime, confirm):
        device = self._device
        call = facts.Call(device.run, self._world.now, payload, urgent, expires=bool(lifetime))
        self._calls.append(self._world.record.calls.setdefault(payload, call))
        now = device.time_ns()
        expires = lifetime and now + round(lifetime * 1e9)
        line = len(self._calls) - 1
        self.sending.offer(Broadcast(payload, urgent, now, expires, confirm, self._answerers[urgent], line))
        return call

    def _on_answer(self, broadcast, answer):
        call, device = self._calls[broadcast.line], self._device
        if isinstance(answer, str):
            call.id, call.accepted_at, call.epoch = answer, self._world.now, device.epoch_at_tick
            call.by_a_fault = device.is_faulty
            device.run.folder.calls.append(call)
            self._world.note(f"{device}: accepted {show(call.payload)}")
            is_saved = device.label in self._world.holders(call.payload)
            need(is_saved, "saved", f"{call} is accepted before it is on disk")
        else:
            call.refused_at = self._world.now
            self._world.note(f"{device}: refused {show(call.payload)}: {answer}")

    def take(self, effects):
        self.sending.answer(effects)
        for id in effects.confirmed:
            self.give_verdict(id, None)
        for id, reason in effects.unconfirmed:
            self.give_verdict(id, reason)

    def give_verdict(self, id, reason):
        """The id is unknown if a crash has come between a broadcast's sync and its `accepted`."""
        world, calls = self._world, self._device.run.folder.calls
        call = next((call for call in reversed(calls) if call.id == id), None)
        if call is None:
            return
        if self._is_stale(call):
            if reason:
                call.disowned.setdefault(self._device.run.folder, world.now)
            return
        if reason:
            call.unconfirmed_at = min(call.unconfirmed_at, world.now)
            call.given_up_by = call.given_up_by or self._device.run.folder
        elif call.confirmed_at > world.now:
            call.confirmed_at, call.holders = world.now, world.holders(call.payload)
        world.note(f"{self._device}: {'un' * bool(reason)}confirmed {show(call.payload)} {reason or ''}")

    def _is_stale(self, call):
        """An old folder does not know the verdicts that were given after it was copied."""
        has_verdict = min(call.confirmed_at, call.unconfirmed_at) <= self._world.now
        return has_verdict and self._world.record.has_forgotten(call.name)

    def ask_for_verdicts(self):
        """A verdict that a crash has swallowed is still there for a program that asks."""
        device = self._device
        for call in device.run.folder.calls:
            if call.run is not device.run and min(call.confirmed_at, call.unconfirmed_at) > self._world.now:
                try:
                    if device.machine.is_confirmed(call.id):
                        self.give_verdict(call.id, None)
                except InputError as error:
                    self.give_verdict(call.id, str(error))


class Auditor:
    """Reads every event at once. Its position is kept in the folder, so it shows what the folder has."""

    def __init__(self, device):
        self._device, log = device, device.run.folder.log
        try:
            self._reader = device.machine.open_reader(log[-1].position if log else None, name="audit")
        except InputError as error:
            raise facts.Violation("positions", f"{device} refuses its folder's own position") from error

    def read(self):
        device, world = self._device, self._device.world
        while taken := self._reader.read():
            for event in taken:
                device.run.folder.log.append(fact := _fact(device, event))
                if world.timeline.transcript:
                    what = show(fact.payload) or f"{fact.count} up to {_short(fact.last)}"
                    world.note(f"{device}: {fact.kind} {what} of {fact.origin}, {_short(fact.version)}")


class Reader:
    """A program with a disk of its own. It keeps its position there, unless it has a `name` to go by."""

    def __init__(self, world, name=None):
        self.facts = facts.Reading(name)
        world.record.readings.append(self.facts)
        self.paused = False
        self._device = self._reader = self._position = None

    def detach(self):
        self._reader = None

    def attach(self, device):
        self._device, name = device, self.facts.name or "keeper"
        session = facts.Session(device.run, device.world.now, None if self.facts.name else self._position)
        self.facts.sessions.append(session)
        try:
            self._reader = device.machine.open_reader(session.after, name=name)
        except InputError:
            device.world.note(f"{device} refuses the position {session.after}")
            session.after, session.refused, self._position = None, True, None
            self._reader = device.machine.open_reader(None, name=name)

    def read(self, device):
        """One that was paused at a start opens its reader only now, when the folder has gone on."""
        if self.paused:
            return
        if self._reader is None:
            self.attach(device)
            device.wake()
        while taken := self._reader.read():
            self.facts.sessions[-1].events += [_fact(device, event) for event in taken]
            self._position = taken[-1].position
            if self.facts.name:
                device.machine.handled(self._position, self.facts.name)
