"""One writer's broadcasts, on their way from a pipe or a connection to the controller.

Ordinary ones wait in memory for room in their lane, so that an urgent one behind them is sent at once. Each
has its writer's time, or else takes one when it is read, so waiting makes none look younger.
"""

import asyncio
import math
import sys
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import NamedTuple

from rbfoundry.controller.controller import Controller, ControllerStopped
from rbfoundry.controller.node.messages import UNDATED, Accepted, Refused
from rbfoundry.controller.sending import Broadcast
from rbfoundry.core.errors import InputError

_OVERHEAD_BYTES = 512  # the memory that a broadcast takes besides its payload, until it is answered
_LOOK_SECONDS = 0.25  # between two looks at why a full feed gets no answers


class Marks(NamedTuple):
    """What the start of a payload asks for. Of several expiries, the shortest holds."""

    urgent: bytes | None = None
    expiries: tuple[tuple[bytes, float], ...] = ()

    def is_urgent(self, payload: bytes) -> bool:
        return self.urgent is not None and payload.startswith(self.urgent)

    def expiry_of(self, payload: bytes, asked: float | None = None) -> float | None:
        for start, seconds in self.expiries:
            if payload.startswith(start) and (asked is None or seconds < asked):
                asked = seconds
        return asked


class Feed:
    """`on_answer` is also told whether a confirmation was asked for. The lanes are answered independently.

    A caller that holds the answers `in_order` needs the earlier ones soon, so there a change of lane takes
    the waiting broadcasts past the window.
    """

    def __init__(
        self,
        controller: Controller,
        marks: Marks,
        on_answer: Callable[[Accepted | Refused, bool], None],
        ahead_bytes: int,
        payload_bytes: float = math.inf,
        *,
        in_order: bool = False,
    ) -> None:
        self.lines = 0
        self._controller, self._marks, self._on_answer = controller, marks, on_answer
        self._ahead_bytes, self._bytes = ahead_bytes, [0, 0]  # that are unanswered, by lane
        self._payload_room, self._in_order = payload_bytes, in_order
        self._room = asyncio.Event()
        self.writers = self._answer, self._answer if in_order else partial(self._answer)  # by lane

    @property
    def is_empty(self) -> bool:
        return not self.unanswered_bytes

    @property
    def unanswered_bytes(self) -> int:
        return sum(self._bytes)

    @property
    def has_urgent(self) -> bool:
        return bool(self._bytes[True])

    def has_room(self, urgent: bool | None = None) -> bool:
        """In one lane, or else in both together."""
        taken = self.unanswered_bytes if urgent is None else self._bytes[urgent]
        return taken <= self._ahead_bytes and self._payload_room >= 0

    def prepare(
        self,
        payload: bytes,
        urgent: bool,
        expires_in: float | None,
        confirm: bool,
        made: float | None,
        undated: bool,
    ) -> Broadcast | None:
        """The caller must offer or answer the broadcast. There is none if it has been refused."""
        urgent = urgent or self._marks.is_urgent(payload)
        expires_in = self._marks.expiry_of(payload, expires_in)
        if undated and expires_in is not None:
            self.refuse(UNDATED)
            return None
        made_ns = None if made is None else round(made * 1e9)
        try:
            broadcast = self._controller.prepare(
                payload, urgent, expires_in, confirm, self.writers[urgent], self.lines + 1, made_ns
            )
        except InputError as error:
            self.refuse(str(error))
            return None
        self.lines += 1
        self._bytes[urgent] += len(payload) + _OVERHEAD_BYTES
        self._payload_room -= len(payload)
        return broadcast

    def refuse(self, error: str) -> None:
        self.lines += 1
        self._on_answer(Refused(self.lines, error), False)

    def lift_bound(self) -> None:
        """For a writer that has gone, and so can have left only what its connection holds."""
        self._ahead_bytes = sys.maxsize
        self._room.set()

    async def wait_for_room(self, urgent: bool | None = None) -> None:
        await self._wait_until(lambda: self.has_room(urgent))

    async def wait_until_empty(self) -> None:
        await self._wait_until(lambda: self.is_empty)

    async def _wait_until(self, is_done: Callable[[], bool]) -> None:
        while not is_done():
            self._room.clear()
            if not self._in_order or self._marks.urgent is not None:  # An alarm may be next in line.
                self._controller.make_way(self.writers)
            with suppress(TimeoutError):
                async with asyncio.timeout(_LOOK_SECONDS):
                    await self._room.wait()

    def _answer(self, broadcast: Broadcast, result: str | Exception) -> None:
        self._bytes[broadcast.urgent] -= len(broadcast.payload) + _OVERHEAD_BYTES
        self._payload_room += len(broadcast.payload)
        self._room.set()
        if isinstance(result, str):
            self._on_answer(Accepted(broadcast.line, result), broadcast.confirm)
        elif not isinstance(result, ControllerStopped):  # A stop is no reason not to send it again.
            self._on_answer(Refused(broadcast.line, str(result)), False)
