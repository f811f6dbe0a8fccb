"""Starts the HTTP server, checks tokens, and turns errors into JSON. Knows nothing of single routes."""

import asyncio
import logging
import socket
import ssl
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from functools import partial
from typing import TYPE_CHECKING

from rbfoundry import api
from rbfoundry.access import is_loopback
from rbfoundry.core.errors import InputError
from rbfoundry.web import console, routes
from rbfoundry.web.calls import Request, find, holder, path_of, reply
from rbfoundry.web.wire import Call, Refusal, Response, converse

if TYPE_CHECKING:
    from rbfoundry.coordinator.service import Service

_ROUTES = *routes.table, *console.table
_WITHOUT_QUORUM = "/api/v1/status", "/api/v1/me", "/console/health"
_STATUSES: dict[type[Exception], int] = {
    api.Unauthorized: 401,
    api.Forbidden: 403,
    api.NotFound: 404,
    api.Conflict: 409,
    api.Overloaded: 429,
    api.Unavailable: 503,
}
_HEADERS = {
    "Content-Security-Policy": (
        "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
    ),
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "no-referrer",
    "Cache-Control": "no-store",
}


@asynccontextmanager
async def serving(service: "Service", sock: socket.socket, tls: ssl.SSLContext | None) -> AsyncIterator[None]:
    """Serve on a bound socket. Plain HTTP is for loopback only."""
    host = sock.getsockname()[0]
    if tls is None and not is_loopback(host):
        raise InputError(
            f"refusing to take tokens in clear on {host}: only a loopback address may go without TLS"
        )
    connections: set[asyncio.Task[None]] = set()

    def connected(incoming: asyncio.StreamReader, outgoing: asyncio.StreamWriter) -> None:
        task = asyncio.create_task(converse(incoming, outgoing, partial(_answer, service), _refuse))
        connections.add(task)
        task.add_done_callback(connections.discard)

    server = await asyncio.start_server(connected, sock=sock, ssl=tls, backlog=1024)
    try:
        yield
    finally:
        server.close()
        for task in connections:
            task.cancel()
        await asyncio.gather(*connections, return_exceptions=True)


async def _answer(service: "Service", call: Call) -> Response:
    path = path_of(call)
    try:
        if not _is_public(path):
            holder(service, call)
            if path not in _WITHOUT_QUORUM and await service.catch_up():
                holder(service, call)
        handler, name = find(_ROUTES, call)
        return _guarded(await handler(Request(call, service, name)))
    except (InputError, api.Unavailable) as error:
        return _error(str(error), _STATUSES.get(type(error), 400))
    except Refusal as refusal:
        return _error(f"{call.method} {path[:200]}: {refusal}", refusal.status)
    except Exception:
        logging.getLogger(__name__).exception(
            "an HTTP call failed", extra={"method": call.method, "path": path}
        )
        return _error("the coordinator hit a bug; its log has the details", 500)


def _refuse(refusal: Refusal) -> Response:
    return _error(str(refusal), refusal.status)


def _error(text: str, status: int) -> Response:
    return _guarded(reply({"error": text}, status))


def _guarded(response: Response) -> Response:
    challenge = {"WWW-Authenticate": "Bearer"} if response.status == 401 else {}
    return response._replace(headers=_HEADERS | challenge)


def _is_public(path: str) -> bool:
    """The console's empty shell, and totals that name no request."""
    return path in ("/", "/metrics") or path.startswith("/static/")
