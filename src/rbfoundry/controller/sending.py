"""This member's broadcasts, from when a program hands them over until they are answered. Does no I/O."""

from collections import defaultdict, deque
from collections.abc import Callable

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
    """Broadcasts wait in the order of their lane until the machine has room. Their callers bound how many."""

    def __init__(self, machine: Machine) -> None:
        self._machine = machine
        self._waiting: tuple[deque[Broadcast], deque[Broadcast]] = deque(), deque()  # ordinary, urgent
        self._taken: dict[int, Broadcast] = {}  # by ticket
        self._on_confirmed: defaultdict[str, list[Callable[[], object]]] = defaultdict(list)

    def has_room(self, urgent: bool) -> bool:
        return not self._waiting[urgent] and self._machine.has_room(urgent)

    def offer(self, broadcast: Broadcast) -> None:
        self._waiting[broadcast.urgent].append(broadcast)
        self.fill_room()

    def can_fill_room(self) -> bool:
        return any(lane and self._machine.has_room(lane[0].urgent) for lane in self._waiting)

    def fill_room(self) -> None:
        for lane in self._waiting:
            while lane and self._machine.has_room(lane[0].urgent):
                self._pass_on(lane[0])
                lane.popleft()  # only now, so that a failure of the machine answers it too

    def _pass_on(self, one: Broadcast) -> None:
        try:
            ticket = self._machine.broadcast(
                one.payload, one.urgent, time_ns=one.time_ns, expires_ns=one.expires_ns, confirm=one.confirm
            )
        except InputError as error:
            one.on_answer(one, error)
        else:
            self._taken[ticket] = one

    def withdraw(self, on_answer: object) -> None:
        """Forget the waiting broadcasts of one writer."""
        for lane in self._waiting:
            kept = [one for one in lane if one.on_answer is not on_answer]
            lane.clear()
            lane += kept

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
        unanswered = [*self._taken.values(), *self._waiting[False], *self._waiting[True]]
        self._taken, self._waiting = {}, (deque(), deque())
        for one in unanswered:
            one.on_answer(one, error)
