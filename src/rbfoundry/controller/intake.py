"""A node's standard input: each line becomes a broadcast, and is answered in the order of the lines.

Ordinary lines wait in memory for room in their lane, so that an urgent line behind them can be sent at once.
Those that it has passed are then accepted without room, since its answer may not come before theirs.
A line takes its time when it is read, so versions rise in the order of the lines too.
"""

import asyncio
import base64
import binascii
from collections import deque
from collections.abc import Awaitable, Callable
from concurrent.futures import CancelledError
from contextlib import suppress

from rbfoundry.controller.config import MAX_PAYLOAD, check_payload
from rbfoundry.controller.controller import Controller, ControllerStopped
from rbfoundry.controller.input import Input, MarkFailed
from rbfoundry.core.errors import InputError

_MAX_LINE_BYTES = 2 * MAX_PAYLOAD
_AHEAD_BYTES, _LINE_OVERHEAD = 32 << 20, 128  # of ordinary lines that an urgent one can pass
_LINES_AT_ONCE = 256


class _Answers:
    """Holds each line's answer back until the earlier lines have theirs."""

    def __init__(self, reply: Callable[[object], None]) -> None:
        self._reply = reply
        self._answered = 0  # lines
        self._held: dict[int, list[dict[str, object]]] = {}  # by line
        self._held_lines: dict[object, int] = {}  # by id

    def give(self, line: int, event: str, **fields: str) -> None:
        self._held[line] = [{"event": event, "line": line, **fields}]
        self._held_lines[fields.get("id")] = line
        while replies := self._held.pop(self._answered + 1, None):
            self._answered += 1
            self._held_lines.pop(replies[0].get("id"), None)
            for reply in replies:
                self._reply(reply)

    def confirm(self, broadcast_id: str) -> None:
        reply: dict[str, object] = {"event": "confirmed", "id": broadcast_id}
        if (line := self._held_lines.get(broadcast_id)) is None:
            self._reply(reply)
        else:
            self._held[line].append(reply)


class Intake:
    """A payload that starts with `urgent` takes the urgent lane."""

    def __init__(
        self,
        controller: Controller,
        reply: Callable[[object], None],
        wait_for_reader: Callable[[], Awaitable[None]],
        *,
        binary: bool,
        urgent: bytes | None,
    ) -> None:
        self._controller, self._answers, self._wait_for_reader = controller, _Answers(reply), wait_for_reader
        self._binary, self._urgent, self._loop = binary, urgent, asyncio.get_running_loop()
        self._line = self._last_urgent_line = 0
        self._input, self._begins_inside_a_line = Input(0, controller.folder / "input"), False
        self._ahead: deque[tuple[int, bytes | str, int]] = deque()  # line; payload or refusal; time
        self._ahead_bytes, self._may_submit, self._may_read = 0, asyncio.Event(), asyncio.Event()
        controller.on_confirmed = self._on_confirmed

    def read(self) -> None:
        """For a thread of its own. The node goes on running when its input ends: the others still need it."""
        rest = b""
        with suppress(RuntimeError, CancelledError):  # the node has stopped
            try:
                self._begins_inside_a_line = self._input.open()
                while data := self._input.read():
                    *lines, rest = (rest + data).split(b"\n")
                    rest = rest[:_MAX_LINE_BYTES]  # still too long to be accepted
                    asyncio.run_coroutine_threadsafe(self.take(lines), self._loop).result()
            except MarkFailed as error:
                self._loop.call_soon_threadsafe(self._controller.fail, error)
                return
            except OSError as error:
                text = f"standard input cannot be read, so no more lines are broadcast: {error.strerror}"
                self._loop.call_soon_threadsafe(self._controller.alarm, text)
                return
            if rest:
                asyncio.run_coroutine_threadsafe(self.take([rest]), self._loop).result()

    async def submit_waiting_lines(self) -> None:
        while await self._may_submit.wait():
            await self._wait_for_reader()
            for _ in range(_LINES_AT_ONCE):
                if not (self._owes_an_answer() or (self._ahead and self._controller.machine.has_room())):
                    self._may_submit.clear()
                    break
                self._submit_first()
            await asyncio.sleep(0)

    def close(self) -> None:
        """Just before the controller closes, so that no line that was broadcast stays unanswered."""
        self._input.close(_MAX_LINE_BYTES)
        with suppress(ControllerStopped):
            while self._owes_an_answer():
                self._submit_first()

    def _owes_an_answer(self) -> bool:
        return bool(self._ahead) and self._ahead[0][0] < self._last_urgent_line

    def _on_confirmed(self, broadcast_id: str) -> None:
        self._answers.confirm(broadcast_id)
        self._may_submit.set()
        self._may_read.set()

    async def take(self, lines: list[bytes]) -> None:
        for line in lines:
            await self._wait_for_reader()
            self._line += 1
            item = self._payload_or_error(line.removesuffix(b"\r"))
            if isinstance(item, bytes) and self._urgent is not None and item.startswith(self._urgent):
                self._answer_when(await self._controller.submit(item, urgent=True), self._line)
                self._last_urgent_line = self._line
                self._may_submit.set()
            elif not self._ahead and (isinstance(item, str) or self._controller.machine.has_room()):
                self._submit(self._line, item)
            else:
                self._ahead.append((self._line, item, self._controller.machine.origin.next_time()))
                self._ahead_bytes += len(item) + _LINE_OVERHEAD
                self._may_submit.set()
                while self._is_far_enough_ahead():
                    self._may_read.clear()
                    await self._may_read.wait()

    def _is_far_enough_ahead(self) -> bool:
        if self._urgent is None:
            return bool(self._ahead)
        lines, size = self._controller.machine.origin.beyond_window()
        return self._ahead_bytes + size + lines * _LINE_OVERHEAD > _AHEAD_BYTES

    def _submit_first(self) -> None:
        line, item, time = self._ahead.popleft()
        self._ahead_bytes -= len(item) + _LINE_OVERHEAD
        self._submit(line, item, time)
        self._may_read.set()

    def _submit(self, line: int, item: bytes | str, time: int | None = None) -> None:
        if isinstance(item, str):
            self._answers.give(line, "refused", error=item)
        else:
            self._answer_when(self._controller.submit_now(item, time=time), line)

    def _answer_when(self, saved: asyncio.Future[str], line: int) -> None:
        def answer(_: object) -> None:
            with suppress(ControllerStopped):
                self._answers.give(line, "accepted", id=saved.result())

        saved.add_done_callback(answer)

    def _payload_or_error(self, line: bytes) -> bytes | str:
        if self._line == 1 and self._begins_inside_a_line:
            return "this may be only the end of a line that the node was reading when it last stopped"
        if len(line) >= _MAX_LINE_BYTES - 1:
            return f"the line is too long: expected a payload of at most {MAX_PAYLOAD:,} bytes"
        try:
            check_payload(payload := base64.b64decode(line, validate=True) if self._binary else line)
        except binascii.Error as error:
            return f"expected base64: {error}"
        except InputError as error:
            return str(error)
        return payload
