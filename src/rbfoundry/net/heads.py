"""Bounds the head of an HTTP call as it arrives. aiohttp limits each header, and not their sum."""

import asyncio
from collections.abc import Callable
from typing import cast

MAX_HEAD_BYTES = 64 << 10
_END = b"\r\n\r\n"


class HeadLimit(asyncio.Protocol):
    """Stands before `inner`, and calls `refuse` in place of passing on a head that is too long.

    It parses nothing, so it must be told when the next bytes are a head's and when they may be a body's.
    """

    def __init__(self, inner: asyncio.Protocol, refuse: Callable[[asyncio.Transport], None]) -> None:
        self._inner, self._refuse = inner, refuse
        self.expect_head()

    def expect_head(self) -> None:
        self._length: int | None = 0
        self._tail = b""

    def expect_body(self) -> None:
        self._length = None

    def data_received(self, data: bytes) -> None:
        if self._length is not None:
            seen = self._tail + (data if self._length else data.lstrip(b"\r\n"))
            end = seen.find(_END)
            self._length += (end if end >= 0 else len(seen)) - len(self._tail)
            if self._length > MAX_HEAD_BYTES:
                self._refuse(self._transport)
                return
            self._length, self._tail = (None, b"") if end >= 0 else (self._length, seen[1 - len(_END) :])
        self._inner.data_received(data)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._inner.connection_made(transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self._inner.connection_lost(exc)

    def pause_writing(self) -> None:
        self._inner.pause_writing()

    def resume_writing(self) -> None:
        self._inner.resume_writing()
