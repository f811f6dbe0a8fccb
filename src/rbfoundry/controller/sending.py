"""This member's broadcasts, from when a program hands them over until they are answered. Does no I/O."""

from collections import OrderedDict, defaultdict
from collections.abc import Callable, Container
from typing import Protocol

import msgspec

from rbfoundry.controller.effects import Effects
from rbfoundry.controller.node.messages import Confirmed, Unconfirmed, Verdict
from rbfoundry.controller.streams.member import Machine
from rbfoundry.controller.streams.signing import HELD_UP, Turn
from rbfoundry.controller.streams.wire import MAX_COUNT
from rbfoundry.core.errors import InputError


class Gap(msgspec.Struct, eq=False):
    """Tickets that are kept for broadcasts which have been made, and not yet offered."""

    next: int
    end: int


class Broadcast(msgspec.Struct, gc=False):
    """`on_answer` is called once, with the id or with why there is none. `line` is the caller's own."""

    payload: bytes
    urgent: bool
    time_ns: int
    expires_ns: int | None
    confirm: bool
    on_answer: Callable[["Broadcast", str | Exception], None]
    line: int
    turn: Turn | None = None  # once it has been offered

    @property
    def is_alarm(self) -> bool:
        return self.urgent and self.expires_ns is None


class Shelf(Protocol):
    """Where ordinary broadcasts wait that `take_out` has returned."""

    @property
    def first_ticket(self) -> int: ...

    def take(self) -> Broadcast: ...


def verdicts_in(effects: Effects) -> list[Verdict]:
    return [*map(Confirmed, effects.confirmed), *(Unconfirmed(*each) for each in effects.unconfirmed)]


class Sending:
    """A broadcast takes its turn when it is offered, and keeps it while it waits for room in its lane.

    A writer is known by its `on_answer`, and must itself bound how many of its broadcasts are unanswered.
    When it changes lanes, those that wait go beyond the window, with any that are ahead of them. So the
    new one waits for none of them, and yet gets a later answer. That stops at the shelf, which would not
    fit in memory.
    """

    def __init__(self, machine: Machine) -> None:
        self._machine = machine
        self._waiting: list[OrderedDict[Turn | None, Broadcast]] = [OrderedDict(), OrderedDict()]  # by lane
        self._last: list[dict[object, Broadcast]] = [{}, {}]  # of those, by writer
        self._taken: dict[int, Broadcast] = {}  # by ticket
        self._gaps: dict[Gap, None] = {}  # the lowest first
        self._parked: dict[Turn | None, Broadcast] = {}  # ordinary ones above a gap, as a lane's tickets rise
        self.shelf: Shelf | None = None
        self._on_confirmed: defaultdict[str, list[Callable[[Verdict], object]]] = defaultdict(list)
        machine.signing.first_held_back = self._first_ticket

    def _first_ticket(self) -> int:
        firsts = (next(iter(lane), None) for lane in self._waiting)
        gaps = (gap.next for gap in self._gaps if gap.next < gap.end)
        return min([*(turn.ticket for turn in (*firsts, *self._parked) if turn), *gaps, self._shelved])

    @property
    def _shelved(self) -> int:
        return self.shelf.first_ticket if self.shelf else MAX_COUNT

    @property
    def _parked_from(self) -> int:
        return next((each.end for each in self._gaps), MAX_COUNT)

    def has_room(self, urgent: bool) -> bool:
        is_first = not self._waiting[urgent] and (urgent or self._shelved == MAX_COUNT)
        return is_first and self._machine.has_room(urgent)

    def offer(self, one: Broadcast, gap: Gap | None = None) -> None:
        passed = self._last[not one.urgent].get(one.on_answer)
        while passed and self.lacks_room(passed) and (passed.urgent or not self._is_shelf_next()):
            self._let_in(passed.urgent)
        one.turn = self._machine.take_turn(one.time_ns, one.is_alarm)
        if gap:
            one.turn, gap.next = one.turn._replace(ticket=gap.next), gap.next + 1
        self._line_up(one, one.turn.ticket)

    def _line_up(self, one: Broadcast, ticket: int) -> None:
        if not one.urgent and self._gaps and ticket >= self._parked_from:
            self._parked[one.turn] = one
        elif self.has_room(one.urgent):
            self._pass_on(one)
        else:
            self._waiting[one.urgent][one.turn] = self._last[one.urgent][one.on_answer] = one

    def keep_gap(self, turns: int) -> Gap:
        """For ordinary broadcasts only. Until it is closed, later ones wait."""
        first = self._machine.skip_turns(turns)
        self._gaps[gap := Gap(first, first + turns)] = None
        return gap

    def close_gap(self, gap: Gap) -> None:
        del self._gaps[gap]
        end = self._parked_from
        if end < gap.end:
            return
        for turn in sorted(turn for turn in self._parked if turn and turn.ticket < end):
            self._line_up(self._parked.pop(turn), turn.ticket)

    @property
    def has_parked(self) -> bool:
        return bool(self._parked)

    def lacks_room(self, one: Broadcast) -> bool:
        return one.turn in self._waiting[one.urgent] or one.turn in self._parked

    def fill_room(self) -> None:
        for urgent, waiting in enumerate(self._waiting):
            while (waiting or (not urgent and self._is_shelf_next())) and self._machine.has_room(
                bool(urgent)
            ):
                self._let_in(bool(urgent))

    def _is_shelf_next(self) -> bool:
        turn = next(iter(self._waiting[False]), None)
        return self._shelved < (turn.ticket if turn else self._parked_from)

    def _let_in(self, urgent: bool) -> None:
        if not urgent and self.shelf and self._is_shelf_next():
            first = self.shelf.take()
        else:
            self._dequeue(first := next(iter(self._waiting[urgent].values())))
        self._pass_on(first)

    def _pass_on(self, one: Broadcast) -> None:
        try:
            ticket = self._machine.broadcast(
                one.payload, one.urgent, expires_ns=one.expires_ns, confirm=one.confirm, turn=one.turn
            )
        except Exception as error:
            one.on_answer(one, error)
            if not isinstance(error, InputError):
                raise
        else:
            self._taken[ticket] = one

    def cancel(self, one: Broadcast) -> None:
        """If it still lacks room, it is neither sent nor answered."""
        if self.lacks_room(one):
            self._dequeue(one)

    def take_out(self, writers: Container[object]) -> dict[int, Broadcast]:
        """Their ordinary broadcasts that lack room, by ticket. The caller may put them on the shelf."""
        lacking = (*self._waiting[False].items(), *self._parked.items())
        found = {turn.ticket: one for turn, one in lacking if turn and one.on_answer in writers}
        for one in found.values():
            self._dequeue(one)
        return found

    def make_way(self, writers: Container[object]) -> None:
        """These writers are full, and may have an alarm next. So refuse what waits for a strong set."""
        if not self._machine.is_held_up():
            return
        held = [each for each in self._unanswered() if each.on_answer in writers and not each.is_alarm]
        self._machine.withdraw({each.turn.ticket for each in held if each.turn})
        for broadcast in filter(self.lacks_room, held):
            self._dequeue(broadcast)
            broadcast.on_answer(broadcast, InputError(HELD_UP))

    def _unanswered(self) -> list[Broadcast]:
        lanes = *self._waiting, self._parked
        return [*self._taken.values(), *(each for lane in lanes for each in lane.values())]

    def _dequeue(self, one: Broadcast) -> None:
        del (self._parked if one.turn in self._parked else self._waiting[one.urgent])[one.turn]
        if self._last[one.urgent].get(one.on_answer) is one:
            del self._last[one.urgent][one.on_answer]

    def when_confirmed(self, broadcast_id: str, callback: Callable[[Verdict], object]) -> None:
        self._on_confirmed[broadcast_id].append(callback)

    def answer(self, effects: Effects) -> None:
        for ticket, broadcast_id in effects.accepted:
            if (one := self._taken.pop(ticket, None)) is not None:
                one.on_answer(one, broadcast_id)
        for ticket, reason in effects.refused:
            if (one := self._taken.pop(ticket, None)) is not None:
                one.on_answer(one, InputError(reason))
        if self._on_confirmed:
            for verdict in verdicts_in(effects):
                for callback in self._on_confirmed.pop(verdict.id, ()):
                    callback(verdict)

    def give_up(self, error: Exception) -> None:
        unanswered, self._parked = self._unanswered(), {}
        self._taken, self._waiting, self._last = {}, [OrderedDict(), OrderedDict()], [{}, {}]
        for one in unanswered:
            one.on_answer(one, error)
