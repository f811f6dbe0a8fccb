"""Prints events, and decides when the program on the other side is done with them.

A program may hold all of its last read in a buffer, and die before it has acted on that. Only its next read
shows that it has. A file is done with an event once that is on the disk.
"""

from collections import deque
from collections.abc import Callable
from contextlib import suppress

from rbfoundry.controller.events import Event
from rbfoundry.controller.node.messages import encode_event
from rbfoundry.controller.node.output import Output

LOOK_SECONDS = 0.1  # between two looks at how far the program has read


class Handover:
    """`on_handled` is told the position of the last event that the program is done with."""

    def __init__(self, output: Output, on_handled: Callable[[int], None], *, binary: bool) -> None:
        self._output, self._on_handled, self._binary = output, on_handled, binary
        self._unhandled: deque[tuple[int, int]] = deque()  # each event's end in the output, and its position
        self._looks: deque[tuple[int, int]] = deque()  # the least and most bytes taken, with no read since
        self._taken = 0  # the least, at the last look

    @property
    def has_untaken(self) -> bool:
        return bool(self._unhandled) and self._unhandled[-1][0] > self._taken

    async def print(self, events: list[Event]) -> None:
        """Does not wait for the program."""
        if self._output.is_pipe:
            with suppress(OSError):  # The next look raises it.
                await self.look()  # so that reading these finishes all that it has read by now
        for event in events:
            self._output.write(encode_event(event, binary=self._binary) + b"\n")
            self._unhandled.append((self._output.given, event.position))

    async def look(self) -> None:
        """Raises OSError if the disk or the program is lost."""
        looks, position = self._looks, None
        self._taken, most = look = await self._output.taken()
        done = 0 if self._output.is_pipe else self._taken
        while looks and looks[0][1] < self._taken:
            done = max(done, looks.popleft()[0])
        if self._output.is_pipe and (not looks or looks[-1][0] < self._taken or looks[-1][1] > most):
            looks.append(look)
        while self._unhandled and self._unhandled[0][0] <= done:
            position = self._unhandled.popleft()[1]
        if position is not None and not self._output.was_renamed:
            self._on_handled(position)
