"""HTTP on one connection: reads each call with llhttp, and writes its reply. Knows no route and no token.

A web framework would do this too, but loading one is a third of a local cluster's start.
"""

import asyncio
import contextlib
import time
from collections import deque
from collections.abc import Awaitable, Callable, Mapping
from http import HTTPStatus
from typing import NamedTuple

import httptools

MAX_BODY_BYTES = 1 << 20
MAX_HEAD_BYTES = 64 << 10
IDLE_SECONDS = 3600.0
ARRIVAL_SECONDS = 30.0
"""A call is held in memory before its token is looked at, so it must arrive whole in this time."""


class Call(NamedTuple):
    """`target` is as it was sent, and the headers' names are in lower case. A `body` too large is None."""

    method: str
    target: str
    headers: dict[str, str]
    body: bytes | None
    keep_alive: bool


class Response(NamedTuple):
    body: bytes
    content_type: str
    status: int = 200
    headers: Mapping[str, str] = {}


class Refusal(Exception):
    """A call that is wrong as HTTP, whatever it asks for."""

    def __init__(self, status: HTTPStatus, detail: str = "") -> None:
        super().__init__(f"{status.phrase}: {detail}" if detail else status.phrase)
        self.status = status


class _Reader:
    """Turns bytes into `calls`. The parser calls the methods that begin with `on_`."""

    def __init__(self) -> None:
        self.calls: deque[Call] = deque()
        self.is_within_call = self.awaits_consent = False
        self._parser = httptools.HttpRequestParser(self)
        self._head_bytes = 0

    def feed(self, data: bytes) -> None:
        while data:
            self._head_bytes += len(data)
            try:
                self._parser.feed_data(data)
                data = b""
            except httptools.HttpParserUpgrade as offer:
                data = self._without_upgrade() + data[offer.args[0] :]
            except httptools.HttpParserError as error:
                raise Refusal(HTTPStatus.BAD_REQUEST, str(error)) from error
        if self._head_bytes > MAX_HEAD_BYTES:
            raise Refusal(HTTPStatus.REQUEST_HEADER_FIELDS_TOO_LARGE)

    def _without_upgrade(self) -> bytes:
        """Some clients offer HTTP/2 in each call. The parser stops before such a body, so it starts over."""
        call, version = self.calls.pop(), self._parser.get_http_version()
        if call.headers.pop("upgrade", None) is None:
            raise Refusal(HTTPStatus.METHOD_NOT_ALLOWED)
        self._parser = httptools.HttpRequestParser(self)
        return _head(f"{call.method} {call.target} HTTP/{version}", call.headers)

    def on_message_begin(self) -> None:
        self._target, self._body, self.is_within_call = b"", bytearray(), True
        self._headers: dict[str, str] = {}

    def on_url(self, part: bytes) -> None:
        self._target += part

    def on_header(self, name: bytes, value: bytes) -> None:
        self._headers[name.decode("latin-1").lower()] = value.decode("latin-1").strip(" \t")

    def on_headers_complete(self) -> None:
        self.awaits_consent = self._headers.get("expect", "").lower() == "100-continue"

    def on_body(self, part: bytes) -> None:
        """The rest of a body that is too large is read and dropped, so that its sender hears the refusal."""
        self._head_bytes = 0
        if len(self._body) <= MAX_BODY_BYTES:
            self._body += part

    def on_message_complete(self) -> None:
        method, target = self._parser.get_method().decode(), self._target.decode("latin-1")
        body = bytes(self._body) if len(self._body) <= MAX_BODY_BYTES else None
        self.calls.append(Call(method, target, self._headers, body, self._parser.should_keep_alive()))
        self._head_bytes, self._body = 0, bytearray()
        self.is_within_call = self.awaits_consent = False


async def converse(
    incoming: asyncio.StreamReader,
    outgoing: asyncio.StreamWriter,
    answer: Callable[[Call], Awaitable[Response]],
    refuse: Callable[[Refusal], Response],
) -> None:
    """Answer one call after another, until either side closes."""
    reader, keep_alive = _Reader(), True
    with contextlib.closing(outgoing), contextlib.suppress(OSError, EOFError):
        while keep_alive:
            try:
                call = await _next_call(reader, incoming, outgoing)
            except Refusal as refusal:
                response, keep_alive, has_body = refuse(refusal), False, True
            else:
                response, keep_alive, has_body = await answer(call), call.keep_alive, call.method != "HEAD"
            await _send(outgoing, _head_of(response, keep_alive) + (response.body if has_body else b""))


async def _next_call(reader: _Reader, incoming: asyncio.StreamReader, outgoing: asyncio.StreamWriter) -> Call:
    async def read() -> None:
        if not (data := await incoming.read(MAX_HEAD_BYTES)):
            raise EOFError
        reader.feed(data)

    async with asyncio.timeout(IDLE_SECONDS):
        while not (reader.calls or reader.is_within_call):
            await read()
    async with asyncio.timeout(ARRIVAL_SECONDS):
        while not reader.calls:
            if reader.awaits_consent:
                reader.awaits_consent = False
                await _send(outgoing, _head("HTTP/1.1 100 Continue", {}))
            await read()
    return reader.calls.popleft()


async def _send(outgoing: asyncio.StreamWriter, data: bytes) -> None:
    if outgoing.is_closing():
        raise EOFError
    outgoing.write(data)
    await outgoing.drain()


def _head_of(response: Response, keep_alive: bool) -> bytes:
    headers = {
        "Date": time.strftime("%a, %d %b %Y %H:%M:%S GMT", time.gmtime()),
        "Content-Type": response.content_type,
        "Content-Length": str(len(response.body)),
        "Connection": "keep-alive" if keep_alive else "close",
        **response.headers,
    }
    return _head(f"HTTP/1.1 {response.status:d} {HTTPStatus(response.status).phrase}", headers)


def _head(first_line: str, headers: Mapping[str, str]) -> bytes:
    lines = [first_line, *(f"{name}: {value}" for name, value in headers.items())]
    return "\r\n".join([*lines, "", ""]).encode("latin-1")
