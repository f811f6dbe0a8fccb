"""Starts the HTTP server, checks tokens, and turns errors into JSON. Knows nothing of single routes."""

import logging
import re
import socket
import ssl
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from aiohttp import web
from aiohttp.typedefs import Handler

from rbfoundry import api
from rbfoundry.access import is_loopback
from rbfoundry.coordinator.service import Service
from rbfoundry.core.errors import InputError
from rbfoundry.net import http
from rbfoundry.web import console, routes
from rbfoundry.web.calls import ENGINEER, MAX_BODY_BYTES, SERVICE, reply

_PUBLIC = console.static, routes.metrics
"""The console's empty shell, and totals that name no request."""
_HOST = re.compile(r"(\[[\w:.%-]+\]|[\w.~%!$&'()*+,;=-]*)(:\d*)?", re.ASCII)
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
_log = logging.getLogger(__name__)


@asynccontextmanager
async def serving(service: Service, sock: socket.socket, tls: ssl.SSLContext | None) -> AsyncIterator[None]:
    """Serve on a bound socket. Plain HTTP is for loopback only."""
    host = sock.getsockname()[0]
    if tls is None and not is_loopback(host):
        raise InputError(
            f"refusing to take tokens in clear on {host}: only a loopback address may go without TLS"
        )
    app = web.Application(middlewares=[_answer], client_max_size=MAX_BODY_BYTES)
    app[SERVICE] = service
    app.add_routes([*routes.table, *console.table])
    async with http.serve(app, sock, tls):
        yield


@web.middleware
async def _answer(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        if not _HOST.fullmatch(request.headers.get("Host", "")):
            raise InputError("the Host header is not valid: expected HOST or HOST:PORT")
        if request.match_info.handler not in _PUBLIC:
            await _authenticate(request)
        response = await handler(request)
    except (InputError, api.Unavailable) as error:
        response = _error(str(error), _STATUSES.get(type(error), 400))
    except web.HTTPRequestEntityTooLarge:
        response = _error(f"the body is too large: expected a size of at most {MAX_BODY_BYTES} bytes", 413)
    except web.HTTPError as error:
        response = _error(f"{request.method} {request.path[:200]}: {error.reason}", error.status)
    except Exception:
        _log.exception("an HTTP call failed", extra={"method": request.method, "path": request.path[:200]})
        response = _error("the coordinator hit a bug; its log has the details", 500)
    response.headers.update(_HEADERS)
    return response if ENGINEER in request else http.hang_up_after(request, response)


async def _authenticate(request: web.Request) -> None:
    """It comes before any of the body is read."""
    service = request.app[SERVICE]
    scheme, _, token = request.headers.get("Authorization", "").partition(" ")
    if scheme.lower() != "bearer" or not token.isascii():
        raise api.Unauthorized("send a token in the header `Authorization: Bearer TOKEN`")
    engineer = service.authenticate(token.strip())
    http.sign_in(request, engineer.name)
    if request.path not in _WITHOUT_QUORUM and await service.catch_up():
        service.authenticate(token.strip())
    request[ENGINEER] = engineer


def _error(text: str, status: int) -> web.Response:
    response = reply({"error": text}, status)
    if status == 401:
        response.headers["WWW-Authenticate"] = "Bearer"
    return response
