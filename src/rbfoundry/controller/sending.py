"""This member's broadcasts, from when a program hands them over until they are answered. Does no I/O."""

from collections import defaultdict, deque
from collections.abc import Callable
from itertools import chain

import msgspec

from rbfoundry.controller.machine.effects import Effects
from rbfoundry.controller.machine.member import Machine
from rbfoundry.core.errors import InputError


class Broadcast(msgspec.Struct, gc=False):
    """`on_answer` is called once, with the id or with why there is none. `line` is the caller's own."""

    payload: bytes
    urgent: bool
    time_ns: int
    expires_ns: int | None
    confirm: bool
    on_answer: Callable[["Broadcast", str | Exception], None]
    line: int


class Sending:
    """Each writer's broadcasts wait in order until their lane has room, and writers take turns.

    A writer is known by its `on_answer`, and must itself bound how many of its broadcasts are unanswered.
    When it changes lanes, those that wait go beyond the window. So the new one waits for none of them, and
    yet gets a higher version and a later answer.
    """

    def __init__(self, machine: Machine) -> None:
        self._machine = machine
        self._waiting: list[dict[object, deque[Broadcast]]] = [{}, {}]  # ordinary and urgent, by writer
        self._taken: dict[int, Broadcast] = {}  # by ticket
        self._on_confirmed: defaultdict[str, list[Callable[[], object]]] = defaultdict(list)

    def has_room(self, urgent: bool) -> bool:
        return not self._waiting[urgent] and self._machine.has_room(urgent)

    def offer(self, one: Broadcast) -> None:
        for passed in self._waiting[not one.urgent].pop(one.on_answer, ()):
            self._pass_on(passed)
        if self.has_room(one.urgent):
            self._pass_on(one)
        else:
            self._waiting[one.urgent].setdefault(one.on_answer, deque()).append(one)

    def fill_room(self) -> None:
        for urgent, writers in enumerate(self._waiting):
            while writers and self._machine.has_room(bool(urgent)):
                queue = writers.pop(writer := next(iter(writers)))
                self._pass_on(queue.popleft())
                if queue:
                    writers[writer] = queue

    def _pass_on(self, one: Broadcast) -> None:
        try:
            ticket = self._machine.broadcast(
                one.payload, one.urgent, time_ns=one.time_ns, expires_ns=one.expires_ns, confirm=one.confirm
            )
        except Exception as error:
            one.on_answer(one, error)
            if not isinstance(error, InputError):
                raise
        else:
            self._taken[ticket] = one

    def withdraw(self, writer: object) -> None:
        for writers in self._waiting:
            writers.pop(writer, None)

    def when_confirmed(self, broadcast_id: str, callback: Callable[[], object]) -> None:
        self._on_confirmed[broadcast_id].append(callback)

    def answer(self, effects: Effects) -> None:
        for ticket, broadcast_id in effects.accepted:
            if (one := self._taken.pop(ticket, None)) is not None:
                one.on_answer(one, broadcast_id)
        for ticket, reason in effects.refused:
            if (one := self._taken.pop(ticket, None)) is not None:
                one.on_answer(one, InputError(reason))
        if self._on_confirmed:
            for broadcast_id in effects.confirmed:
                for callback in self._on_confirmed.pop(broadcast_id, ()):
                    callback()

    def give_up(self, error: Exception) -> None:
        queues = [self._taken.values(), *(queue for writers in self._waiting for queue in writers.values())]
        self._taken, self._waiting = {}, [{}, {}]
        for one in chain.from_iterable(queues):
            one.on_answer(one, error)
