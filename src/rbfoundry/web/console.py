"""The console's routes: a static shell, and the pages that it fetches with a token.

Pages are rendered in a thread, so that they never stall the coordinator's event loop. Each engineer has one
rendered at a time, so that many open consoles hold up only their owner.
"""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path
from typing import TypeVar
from weakref import WeakValueDictionary

from aiohttp.web import HTTPNotFound, Request, Response, RouteDef, get
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog.atlas.pages import NETWORKS
from rbfoundry.catalog.commands.queries import PlanPlace
from rbfoundry.catalog.records import STUDIED
from rbfoundry.core.errors import InputError
from rbfoundry.language.tariff import Charges
from rbfoundry.web import pages
from rbfoundry.web.calls import Call, Query, alarm_number, reply

PAGE_SIZE, ALARMS_A_PAGE, ATLAS_ROWS = 50, 10, 16
MOST_NETWORKS_READ = 512
"""For one page of the atlas, which is refreshed. Studies ask for networks by the hundred."""
BRIEF_WAIT = 0.05
"""A call that waits is refused if waiting would not help. A page then shows the reason."""

T = TypeVar("T")
R = TypeVar("R")

_rendering = WeakValueDictionary[str, asyncio.Lock]()
_PACKAGE = Path(__file__).parents[1]
_STATIC = {
    "index.html": ("web", "static", "text/html"),
    "console.js": ("web", "static", "text/javascript"),
    "console.css": ("web", "static", "text/css"),
    "icon.svg": ("web", "static", "image/svg+xml"),
    "style.css": ("explain", "templates", "text/css"),
}


async def static(request: Request) -> Response:
    return file_named(request.match_info.get("name", "index.html"))


def file_named(file: str, status: int = 200) -> Response:
    if file not in _STATIC:
        raise HTTPNotFound
    package, folder, kind = _STATIC[file]
    content = (_PACKAGE / package / folder / file).read_bytes()
    return Response(body=content, status=status, content_type=kind, charset="utf-8")


async def _no_such_page(_request: Request) -> Response:
    raise api.NotFound("The console has no such page. Choose one from the bar above.")


async def _alarm_count(request: Request) -> Response:
    return reply(Call(request).service.alarm_count())


async def _atlas(call: Call) -> pages.AtlasPage:
    """The first page has both cells and networks. Each list then goes on in pages of its own."""
    asked, shown = call.query, pages.AtlasPage([], None, call.query)
    is_of_networks = (asked.after or "").startswith(NETWORKS)
    if not is_of_networks:
        async for page in _atlas_pages(call, asked.after):
            shown.cells.extend(cell for cell in page.cells if _is_wanted(cell, asked))
            if page.next is None or page.next.startswith(NETWORKS):
                break
            if len({cell.title for cell in shown.cells}) >= (1 if asked.faults else ATLAS_ROWS):
                shown = shown._replace(next=page.next)
                break
    networks, seen = list[api.Design](), 0
    if is_of_networks or not (asked.after or asked.faults):
        async for page in _atlas_pages(call, asked.after or NETWORKS):
            for design in (one for one in page.networks if _is_wanted(one, asked)):
                if design.label.startswith(STUDIED) and not asked.text:
                    shown = shown._replace(has_studied=True)
                else:
                    networks.append(design)
            if len(networks) >= ATLAS_ROWS or (seen := seen + len(page.networks)) >= MOST_NETWORKS_READ:
                shown = shown._replace(more_networks=page.next)
                break
    return shown._replace(networks=networks)


async def _atlas_pages(call: Call, after: str | None) -> AsyncIterator[api.Atlas]:
    yield (page := await call.service.atlas(after))
    while page.next is not None:
        yield (page := await call.service.atlas(page.next))


def _is_wanted(cell: api.Cell | api.Design, asked: Query) -> bool:
    names = cell.title, cell.label if isinstance(cell, api.Design) else ""
    is_named = any((asked.text or "").casefold() in name.casefold() for name in names)
    return asked.n in (None, cell.n) and asked.faults in (None, cell.title) and is_named


async def _key(call: Call) -> pages.KeyPage:
    """A key alone fixes neither a plan's origin nor its network, so a link to a plan names those too."""
    asked = call.query
    if asked.request is None:
        return pages.KeyPage(await call.service.show(call.name))
    request = await call.service.request(api.require_name("the request's id", asked.request))
    costs = asked.price, asked.delay, asked.sends
    report = await call.service.show(call.name, PlanPlace(request.id, asked.origin, Charges(*costs)))
    placed = pages.Placed(request, api.PlanPoint(report.key, *costs))
    return pages.KeyPage(report, placed if report.front else None)


async def _listing(call: Call) -> pages.Listing:
    found = await call.service.requests(call.query.listing(PAGE_SIZE + 1))
    return pages.Listing(found[:PAGE_SIZE], len(found) > PAGE_SIZE, call.query, call.engineer.name)


async def _checks(call: Call) -> pages.Checks:
    found = await call.service.checks(call.query.engineer, PAGE_SIZE + 1, call.query.before)
    return pages.Checks(found[:PAGE_SIZE], len(found) > PAGE_SIZE, call.query)


async def _answer(call: Call) -> api.Request | api.Check:
    """An alarm names requests and checks alike."""
    try:
        return await call.service.request(call.name, BRIEF_WAIT)
    except api.NotFound as missing:
        try:
            return await _check(call)
        except api.NotFound:
            raise missing from None
    except InputError as why:
        return replace(await call.service.request(call.name), delay=str(why))


async def _check(call: Call) -> api.Check:
    try:
        return await call.service.check(call.name, wait=0.5)
    except InputError as why:
        check = await call.service.check(call.name)
        return replace(check, progress=check.progress | {"delay": str(why)})


async def in_turn(call: Call, render: Callable[[T], R], shown: T) -> R:
    async with _rendering.setdefault(call.engineer.name, asyncio.Lock()):
        return await asyncio.to_thread(render, shown)


def page(path: str, read: Callable[[Call], Awaitable[T]], render: Callable[[T], str]) -> RouteDef:
    async def handle(request: Request) -> Response:
        shown = await read(call := Call(request))
        return Response(text=await in_turn(call, render, shown), content_type="text/html")

    return get(f"/console/{path}", handle)


table = [
    get("/", static),
    get("/static/{name}", static),
    page("requests", _listing, pages.requests),
    page("requests/{name}", _answer, pages.request),
    page("ask/{name}", lambda call: call.service.request(call.name), pages.ask_again),
    page("network", lambda call: asyncio.sleep(0), pages.ask_plans),
    page("atlas", _atlas, pages.atlas),
    page("keys/{name}", _key, pages.key),
    page("check", _checks, pages.checks),
    page("check/{name}", lambda call: call.service.check(call.name), pages.check_again),
    page("checks/{name}", _check, pages.check),
    page("health", lambda call: call.service.status(), pages.health),
    page("learning", lambda call: call.service.status(), pages.learning),
    get("/console/alarm-count", _alarm_count),
    page("alarms", lambda call: call.service.alarms(ALARMS_A_PAGE, call.query.before_alarm), pages.alarms),
    page(
        "alarms/{name}",
        lambda call: call.service.alarm(alarm_number(call.name), call.query.after),
        pages.alarm,
    ),
    page(
        "withdrawals/{name}",
        lambda call: call.service.withdraw(call.engineer, call.name, dry_run=True),
        pages.withdrawal,
    ),
    get("/console/{page:.*}", _no_such_page),
]
