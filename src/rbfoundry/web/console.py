"""The console's routes: a static shell, and the pages that it fetches with a token.

Pages are rendered in a thread, so that they never stall the coordinator's event loop.
"""

import asyncio
from collections.abc import Callable
from pathlib import Path

from aiohttp.web import HTTPNotFound, Request, Response, RouteTableDef

from rbfoundry.web import pages
from rbfoundry.web.calls import engineer, name, query, service

PAGE_SIZE = 50

_PACKAGE = Path(__file__).parents[1]
_STATIC = {
    "index.html": ("web", "static", "text/html"),
    "console.js": ("web", "static", "text/javascript"),
    "console.css": ("web", "static", "text/css"),
    "icon.svg": ("web", "static", "image/svg+xml"),
    "style.css": ("explain", "templates", "text/css"),
}

table = RouteTableDef()


@table.get("/")
@table.get("/static/{name}")
async def static(request: Request) -> Response:
    file = request.match_info.get("name", "index.html")
    if file not in _STATIC:
        raise HTTPNotFound
    package, folder, kind = _STATIC[file]
    return Response(
        body=(_PACKAGE / package / folder / file).read_bytes(), content_type=kind, charset="utf-8"
    )


@table.get("/console/requests")
async def requests_page(request: Request) -> Response:
    asked = query(request)
    found = await service(request).requests(asked.listing(PAGE_SIZE + 1))
    return await _page(
        pages.requests, found[:PAGE_SIZE], len(found) > PAGE_SIZE, asked, engineer(request).name
    )


@table.get("/console/requests/{name}")
async def request_page(request: Request) -> Response:
    return await _page(pages.request, await service(request).request(name(request)))


@table.get("/console/ask/{name}")
async def ask_page(request: Request) -> Response:
    return await _page(pages.ask_again, await service(request).request(name(request)))


@table.get("/console/atlas")
async def atlas_page(request: Request) -> Response:
    return await _page(pages.atlas, await service(request).atlas(query(request).after))


@table.get("/console/keys/{name}")
async def key_page(request: Request) -> Response:
    return await _page(pages.key, await service(request).show(name(request)))


@table.get("/console/check")
@table.get("/console/check/{name}")
async def check_form(request: Request) -> Response:
    earlier = await service(request).check(name(request)) if "name" in request.match_info else None
    return await _page(pages.check_form, earlier)


@table.get("/console/checks/{name}")
async def check_page(request: Request) -> Response:
    return await _page(pages.check, await service(request).check(name(request), wait=0.5))


@table.get("/console/health")
async def health_page(request: Request) -> Response:
    return await _page(pages.health, await service(request).status())


@table.get("/console/alarms")
async def alarms_page(request: Request) -> Response:
    return await _page(pages.alarms, await service(request).alarms())


async def _page(page: Callable[..., str], *arguments: object) -> Response:
    html = await asyncio.to_thread(page, *arguments)
    return Response(text=html, content_type="text/html")
