"""The console's routes: a static shell, and the pages that it fetches with a token.

The templates and explanations load on first use, in a thread, so they cost a coordinator's start nothing and
never stall its event loop.
"""

import asyncio
from importlib import import_module
from importlib.resources import files

from aiohttp import web

from rbfoundry.web.calls import engineer, name, query, service

PAGE_SIZE = 50

_STATIC = {
    "index.html": ("rbfoundry.web", "static", "text/html"),
    "console.js": ("rbfoundry.web", "static", "text/javascript"),
    "console.css": ("rbfoundry.web", "static", "text/css"),
    "icon.svg": ("rbfoundry.web", "static", "image/svg+xml"),
    "style.css": ("rbfoundry.explain", "templates", "text/css"),
}

table = web.RouteTableDef()


@table.get("/")
@table.get("/static/{file}")
async def static(request: web.Request) -> web.Response:
    file = request.match_info.get("file", "index.html")
    if file not in _STATIC:
        raise web.HTTPNotFound
    package, folder, kind = _STATIC[file]
    return web.Response(
        body=(files(package) / folder / file).read_bytes(), content_type=kind, charset="utf-8"
    )


@table.get("/console/requests")
async def requests_page(request: web.Request) -> web.Response:
    asked = query(request)
    found = await service(request).requests(
        asked.engineer, open_only=asked.open, limit=PAGE_SIZE + 1, before=asked.before
    )
    return await _page("requests", found[:PAGE_SIZE], len(found) > PAGE_SIZE, asked, engineer(request).name)


@table.get("/console/requests/{name}")
async def request_page(request: web.Request) -> web.Response:
    return await _page("request", await service(request).request(name(request)))


@table.get("/console/keys/{name}")
async def key_page(request: web.Request) -> web.Response:
    return await _page("key", await service(request).show(name(request)))


@table.get("/console/check")
@table.get("/console/check/{name}")
async def check_form(request: web.Request) -> web.Response:
    earlier = await service(request).check(name(request)) if request.match_info else None
    return await _page("check_form", earlier)


@table.get("/console/checks/{name}")
async def check_page(request: web.Request) -> web.Response:
    return await _page("check", await service(request).check(name(request), wait=0.5))


@table.get("/console/health")
async def health_page(request: web.Request) -> web.Response:
    return await _page("health", await service(request).status())


@table.get("/console/alarms")
async def alarms_page(request: web.Request) -> web.Response:
    return await _page("alarms", await service(request).alarms())


async def _page(page: str, *arguments: object) -> web.Response:
    html = await asyncio.to_thread(lambda: getattr(import_module("rbfoundry.web.pages"), page)(*arguments))
    return web.Response(text=html, content_type="text/html")
