"""The console's routes: a static shell, and the pages that it fetches with a token.

The templates and explanations load on first use, in a thread, so they cost a coordinator's start nothing and
never stall its event loop.
"""

import asyncio
from http import HTTPStatus
from importlib import import_module
from pathlib import Path

from rbfoundry.web.calls import Request, Table, engineer, name, query, service
from rbfoundry.web.wire import Refusal, Response

PAGE_SIZE = 50

_PACKAGE = Path(__file__).parents[1]
_STATIC = {
    "index.html": ("web", "static", "text/html"),
    "console.js": ("web", "static", "text/javascript"),
    "console.css": ("web", "static", "text/css"),
    "icon.svg": ("web", "static", "image/svg+xml"),
    "style.css": ("explain", "templates", "text/css"),
}

table = Table()


@table.route("GET", "/")
@table.route("GET", "/static/{name}")
async def static(request: Request) -> Response:
    file = "index.html" if request.name is None else request.name
    if file not in _STATIC:
        raise Refusal(HTTPStatus.NOT_FOUND)
    package, folder, kind = _STATIC[file]
    return Response((_PACKAGE / package / folder / file).read_bytes(), f"{kind}; charset=utf-8")


@table.route("GET", "/console/requests")
async def requests_page(request: Request) -> Response:
    asked = query(request)
    found = await service(request).requests(
        asked.engineer, open_only=asked.open, limit=PAGE_SIZE + 1, before=asked.before
    )
    return await _page("requests", found[:PAGE_SIZE], len(found) > PAGE_SIZE, asked, engineer(request).name)


@table.route("GET", "/console/requests/{name}")
async def request_page(request: Request) -> Response:
    return await _page("request", await service(request).request(name(request)))


@table.route("GET", "/console/keys/{name}")
async def key_page(request: Request) -> Response:
    return await _page("key", await service(request).show(name(request)))


@table.route("GET", "/console/check")
@table.route("GET", "/console/check/{name}")
async def check_form(request: Request) -> Response:
    earlier = await service(request).check(name(request)) if request.name is not None else None
    return await _page("check_form", earlier)


@table.route("GET", "/console/checks/{name}")
async def check_page(request: Request) -> Response:
    return await _page("check", await service(request).check(name(request), wait=0.5))


@table.route("GET", "/console/health")
async def health_page(request: Request) -> Response:
    return await _page("health", await service(request).status())


@table.route("GET", "/console/alarms")
async def alarms_page(request: Request) -> Response:
    return await _page("alarms", await service(request).alarms())


async def _page(page: str, *arguments: object) -> Response:
    html = await asyncio.to_thread(lambda: getattr(import_module("rbfoundry.web.pages"), page)(*arguments))
    return Response(html.encode(), "text/html; charset=utf-8")
