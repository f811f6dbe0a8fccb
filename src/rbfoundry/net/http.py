"""Runs an aiohttp application behind a gate. The engineers' port and each role's metrics port use it."""

import logging
import socket
import ssl
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from aiohttp import web

from rbfoundry.system import timeouts
from rbfoundry.system.gate import MAX_ANONYMOUS, MAX_ANONYMOUS_BYTES, Entrant, Gate

_LINGER_SECONDS = 2.0
"""How long the rest of a refused body may take, so that its sender gets to read the refusal."""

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
        max_field_size=MAX_ANONYMOUS_BYTES,
        shutdown_timeout=0.01,
    )
    await runner.setup()
    if runner.server is None:
        raise RuntimeError("the HTTP server was not set up")
    gate = Gate(listener, runner.server, tls, max_anonymous)
    try:
        yield
    finally:
        gate.close()
        await runner.cleanup()


def sign_in(request: web.Request, name: str) -> None:
    if request.transport is not None:
        Entrant.of(request.transport).sign_in(name)


def hang_up_after(request: web.Request, response: web.StreamResponse) -> web.StreamResponse:
    """Make this reply the connection's last. Nothing more that it sends is parsed or kept."""
    if request.transport is not None:
        Entrant.of(request.transport).ignore_input()
    response.force_close()
    return response
