"""Runs an aiohttp application behind a gate. The engineers' port and each role's metrics port use it."""

import asyncio
import logging
import socket
import ssl
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from typing import cast

from aiohttp import web

from rbfoundry.net.heads import MAX_HEAD_BYTES, HeadLimit
from rbfoundry.system import timeouts
from rbfoundry.system.gate import MAX_ANONYMOUS, Entrant, Gate

_LINGER_SECONDS = 2.0
"""How long the rest of a refused body may take, so that its sender gets to read the refusal."""

_LONG_HEAD = f"the headers are too large: expected at most {MAX_HEAD_BYTES} bytes"

# aiohttp logs a traceback for each malformed call, which would let anyone fill the log.
_quiet = logging.Logger(__name__, logging.CRITICAL)


@asynccontextmanager
async def serve(
    app: web.Application,
    listener: socket.socket,
    tls: ssl.SSLContext | None = None,
    max_anonymous: int = MAX_ANONYMOUS,
) -> AsyncIterator[None]:
    """For each call, the application must either `sign_in` or `hang_up_after` it."""
    runner = web.AppRunner(
        app,
        access_log=None,
        logger=_quiet,
        auto_decompress=False,
        keepalive_timeout=timeouts.IDLE_CONNECTION,
        lingering_time=_LINGER_SECONDS,
        max_field_size=MAX_HEAD_BYTES,
        handler_cancellation=True,  # The gate counts connections, so no call may outlive its own.
        shutdown_timeout=0.01,
    )
    await runner.setup()
    if runner.server is None:
        raise RuntimeError("the HTTP server was not set up")
    gate = Gate(listener, _guarded(runner.server), tls, max_anonymous)
    try:
        yield
    finally:
        gate.close()
        await runner.cleanup()


def _guarded(server: web.Server) -> Callable[[], asyncio.Protocol]:
    """Makes each connection's protocol, with the limits that no middleware is early enough to keep."""
    handle = server.request_handler

    async def guard(request: web.BaseRequest) -> web.StreamResponse:
        if request.transport is None:
            raise ConnectionResetError
        limit = cast(HeadLimit, Entrant.of(request.transport).protocol)
        limit.expect_body()
        try:
            # One that was sent before the last call's reply has passed `HeadLimit` as if it were a body.
            if sum(len(name) + len(value) for name, value in request.raw_headers) > MAX_HEAD_BYTES:
                return hang_up_after(request, web.Response(status=400, text=_LONG_HEAD))
            return await handle(request)
        except web.HTTPExpectationFailed:
            refusal = {"error": "the Expect header is not valid: expected 100-continue"}
            return hang_up_after(request, web.json_response(refusal, status=417))
        finally:
            request.content.on_eof(limit.expect_head)

    server.request_handler = guard
    return lambda: HeadLimit(server(), _refuse_head)


def _refuse_head(transport: asyncio.Transport) -> None:
    Entrant.of(transport).ignore_input()
    head = f"Content-Type: text/plain\r\nContent-Length: {len(_LONG_HEAD)}\r\nConnection: close"
    transport.write(f"HTTP/1.1 400 Bad Request\r\n{head}\r\n\r\n{_LONG_HEAD}".encode())
    asyncio.get_running_loop().call_later(_LINGER_SECONDS, transport.close)


def probe(passed: bool) -> web.Response:
    """The reply to /healthz or /readyz. Anyone may ask, so it gives no reason."""
    return web.Response(text="ok\n") if passed else web.Response(status=503, text="not ready\n")


def sign_in(request: web.Request, name: str) -> None:
    if request.transport is not None:
        Entrant.of(request.transport).sign_in(name)


def hang_up_after(request: web.BaseRequest, response: web.StreamResponse) -> web.StreamResponse:
    """Make this reply the connection's last. Nothing more that it sends is parsed or kept."""
    if request.transport is not None:
        Entrant.of(request.transport).ignore_input()
    response.force_close()
    return response
