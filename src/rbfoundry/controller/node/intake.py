"""A node's standard input: each whole line becomes a broadcast, and is answered in the order of the lines."""

import asyncio
import base64
import binascii
import threading
from concurrent.futures import CancelledError
from contextlib import suppress

from rbfoundry.controller.config import MAX_PAYLOAD
from rbfoundry.controller.controller import Controller
from rbfoundry.controller.node.feed import Feed, Marks
from rbfoundry.controller.node.input import (
    MAX_LINE_BYTES,
    PIECE,
    Input,
    MarkFailed,
    TornLine,
    whole_lines,
)
from rbfoundry.controller.node.messages import Accepted, Answer, Refused, Verdict
from rbfoundry.controller.node.printer import Printer
from rbfoundry.core.errors import InputError

# Of unanswered lines, and of their payloads alone. An urgent line can pass the latter two.
_AHEAD_BYTES, _URGENT_AHEAD_BYTES, _PAYLOAD_BYTES = 1 << 20, 16 << 20, 8 << 20
_LINES_AT_ONCE = 1024
_MAX_HELD_ANSWERS = 50_000


class _Answers:
    """Holds each line's answer back until the earlier lines have theirs."""

    def __init__(self, printer: Printer) -> None:
        self._printer, self._reply = printer, printer.reply
        self._unconfirmed: set[str] = set()
        self._answered = 0  # lines
        self._held: dict[int, list[Answer]] = {}  # by line
        self._held_lines: dict[str, int] = {}  # by id

    def __len__(self) -> int:
        return len(self._held)

    def give(self, answer: Accepted | Refused, _: bool) -> None:
        if isinstance(answer, Accepted):
            self._unconfirmed.add(answer.id)
        if answer.line > self._answered + 1:
            self._held[answer.line] = [answer]
            if isinstance(answer, Accepted):
                self._held_lines[answer.id] = answer.line
            return
        replies: list[Answer] | None = [answer]
        while replies:
            self._answered += 1
            for reply in replies:
                if isinstance(reply, Accepted):
                    self._held_lines.pop(reply.id, None)
                self._reply(reply)
            replies = self._held.pop(self._answered + 1, None)

    def finish(self) -> None:
        """After a clean stop. No line that was broadcast stays unanswered, so those before it are refused."""
        last = max(self._held_lines.values(), default=0)
        while self._answered < last:
            self.give(Refused(self._answered + 1, "the node stopped before it had room for this line"), False)

    def conclude(self, verdict: Verdict) -> None:
        if verdict.id not in self._unconfirmed and self._printer.is_behind:
            return  # Only the input waits for the reader, so other writers could fill the memory.
        self._unconfirmed.discard(verdict.id)
        if (line := self._held_lines.get(verdict.id)) is None:
            self._reply(verdict)
        else:
            self._held[line].append(verdict)


class Intake:
    """With `confirm`, each line asks the peers to confirm it at once."""

    def __init__(
        self, controller: Controller, printer: Printer, marks: Marks, *, binary: bool, confirm: bool
    ) -> None:
        self._controller, self._printer, self._binary, self._confirm = controller, printer, binary, confirm
        self._answers, self._loop = _Answers(printer), asyncio.get_running_loop()
        ahead = _AHEAD_BYTES if marks.urgent is None else _URGENT_AHEAD_BYTES
        self._feed = Feed(controller, marks, self._answers.give, ahead, _PAYLOAD_BYTES, in_order=True)
        self._input = Input(0, controller.folder / "input", is_timed=bool(marks.expiries))
        self._marks, self._begins_inside_a_line = marks, False

    def start(self, *, reads: bool) -> None:
        """The output shows the verdicts on the socket's broadcasts even if no line is read."""
        self._controller.on_verdict = self._answers.conclude
        if reads:
            threading.Thread(target=self._read, daemon=True).start()

    def close(self) -> None:
        self._input.close()

    def finish(self) -> None:
        self._answers.finish()

    def _read(self) -> None:
        """The node goes on running when its input ends: the others still need it."""
        call = self._loop.call_soon_threadsafe
        with suppress(RuntimeError, CancelledError):  # the node has stopped
            try:
                self._begins_inside_a_line = self._input.open()
                for lines in whole_lines(0, self._input.read):
                    asyncio.run_coroutine_threadsafe(self.take(lines), self._loop).result()
            except TornLine as error:
                call(self._feed.refuse, str(error))
            except MarkFailed as error:
                call(self._controller.fail, error)
            except (OSError, InputError) as error:
                text = f"standard input cannot be read, so no more lines are broadcast: {error}"
                call(self._controller.alarm, text)

    async def take(self, lines: list[bytes]) -> None:
        for start in range(0, len(lines), _LINES_AT_ONCE):
            for line in lines[start : start + _LINES_AT_ONCE]:
                self._take_line(line)
            await asyncio.sleep(0)
        await self._feed.wait_for_room()
        await self._printer.wait_for_reader()
        if len(self._answers) > _MAX_HELD_ANSWERS:
            await self._feed.wait_until_empty()

    def _take_line(self, line: bytes) -> None:
        written = self._input.arrivals.of_next_line()
        if self._begins_inside_a_line and not self._feed.lines:
            self._feed.refuse(PIECE)
        elif len(line) >= MAX_LINE_BYTES - 1:
            self._feed.refuse(f"the line is too long: expected a payload of at most {MAX_PAYLOAD:,} bytes")
        else:
            try:
                payload = base64.b64decode(line, validate=True) if self._binary else line
            except binascii.Error as error:
                self._feed.refuse(f"expected base64: {error}")
            else:
                self._add(payload, written)

    def _add(self, payload: bytes, written: float | None) -> None:
        made = None if self._marks.expiry_of(payload) is None else written
        if one := self._feed.prepare(payload, False, None, self._confirm, made, undated=written is None):
            self._controller.offer(one)
