"""Starts the HTTP server, checks tokens, and turns errors into JSON. Knows nothing of single routes."""

import asyncio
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
from rbfoundry.api.batches import ASK_NEXT, MAX_BODY_BYTES
from rbfoundry.coordinator.serving.parts import StillSaving
from rbfoundry.coordinator.serving.service import Service
from rbfoundry.core.errors import InputError
from rbfoundry.net import http
from rbfoundry.net.scans import READER
from rbfoundry.web import console, routes, studies
from rbfoundry.web.calls import ENGINEER, SERVICE, TOKEN, reply, require_unrevoked

_PUBLIC = console.static, routes.healthz, routes.readyz
"""The console's empty shell, and the probes."""
_HOST = re.compile(r"(\[[\w:.%-]+\]|[\w.~%!$&'()*+,;=-]*)(:\d*)?", re.ASCII)
_CANCEL = re.compile("POST /api/v1/(?P<kind>requests|checks)/(?P<name>[^/]+)/cancel")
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
    app.add_routes([*routes.table, *studies.table, *studies.page_table, *console.table])
    async with http.serve(app, sock, tls):
        yield


@web.middleware
async def _answer(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        if not _HOST.fullmatch(request.headers.get("Host", "")):
            raise InputError("the Host header is not valid: expected HOST or HOST:PORT")
        if request.match_info.handler in _PUBLIC or _is_a_scrape(request):
            response = await handler(request)
        elif _is_typed_into_a_browser(request):
            response = console.file_named("index.html", status=404)
        else:
            response = await _for_an_engineer(request, handler)
    except StillSaving as error:
        response = _error(str(error), 503)
        response.headers[ASK_NEXT] = "same"
    except (InputError, api.Unavailable) as error:
        response = _error(str(error), _STATUSES.get(type(error), 400))
    except web.HTTPRequestEntityTooLarge:
        response = _error(f"the body is too large: expected a size of at most {MAX_BODY_BYTES} bytes", 413)
    except web.HTTPError as error:
        response = _error(f"{request.method} {request.path[:200]}: {error.reason}", error.status)
    except Exception:
        from importlib.metadata import version  # At the top, it would add 10 ms to a cluster's start.

        _log.exception("an HTTP call failed", extra={"method": request.method, "path": request.path[:200]})
        response = _error(
            f"the coordinator of {version('rbfoundry')} hit a bug; its log has the details", 500
        )
    response.headers.update(_HEADERS)
    return response if ENGINEER in request else http.hang_up_after(request, response)


def _is_a_scrape(request: web.Request) -> bool:
    authorization = request.headers.get("Authorization", "")
    return request.match_info.handler is routes.metrics and request.app[SERVICE].is_scraper(authorization)


def _is_typed_into_a_browser(request: web.Request) -> bool:
    wants_a_page = request.method == "GET" and request.headers.get("Accept", "").startswith("text/html")
    return wants_a_page and not request.path.startswith("/api/")


async def _for_an_engineer(request: web.Request, handler: Handler) -> web.StreamResponse:
    """The token is tested before any of the body is read, and again before anything is told."""
    service = request.app[SERVICE]
    scheme, _, token = request.headers.get("Authorization", "").partition(" ")
    if scheme.lower() != "bearer" or not token.isascii():
        raise api.Unauthorized("send a token in the header `Authorization: Bearer TOKEN`")
    request[TOKEN] = token = token.strip()
    engineer = service.authenticate(token)
    http.sign_in(request, engineer.name)
    READER.set(engineer.name)
    try:
        await require_unrevoked(request)
        request[ENGINEER] = engineer
        response = await handler(request)
    except (api.Unavailable, asyncio.CancelledError):
        if cancel := _CANCEL.fullmatch(f"{request.method} {request.path}"):
            service.cancel_later(token, cancel["name"], is_check=cancel["kind"] == "checks")
        raise
    await require_unrevoked(request)
    return response


def _error(text: str, status: int) -> web.Response:
    response = reply({"error": text}, status)
    if status == 401:
        response.headers["WWW-Authenticate"] = "Bearer"
    return response
