"""Studies over HTTP and in the console. docs/study.md describes the calls.

A study runs in the coordinator that took it, and keeps only its table there. Its proofs are in the ledger, so
one that is lost with its coordinator is quick to send again. Its package is loaded when the first one comes.
"""

import asyncio
import logging
from base64 import b64encode
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from typing import TYPE_CHECKING, Literal, TypeVar

from aiohttp import web
from msgspec import Struct

from rbfoundry import api
from rbfoundry.coordinator.serving.computing import Computing
from rbfoundry.coordinator.serving.service import Service
from rbfoundry.core.errors import InputError
from rbfoundry.web import console, pages
from rbfoundry.web.calls import TOKEN, Call, body, reply

if TYPE_CHECKING:
    from rbfoundry.study.running import Progress, Row, Study
    from rbfoundry.study.sent import StudyQuestion

MOST_OPEN_EACH, MOST_KEPT = 4, 32
"""Studies of one engineer that are running, and closed ones of all engineers."""
RETRY_SECONDS = 1.0

R = TypeVar("R")
_log = logging.getLogger(__name__)


class Shown(Struct):
    """A study as it stands. `rows` come when it is `done`, and `error` when it has `failed`."""

    id: str
    engineer: str
    batch: str
    state: Literal["running", "done", "failed", "cancelled"] = "running"
    progress: "Progress | None" = None
    notes: Sequence[str] = ()
    rows: "Sequence[Row]" = ()
    error: str | None = None


@dataclass
class _Kept:
    question: "StudyQuestion"
    shown: Shown
    study: "Study"
    task: "asyncio.Future[None]" = field(init=False)


_STUDIES, _COMPUTING = web.AppKey("studies", dict[str, _Kept]), web.AppKey("computing", Computing)


@dataclass
class _Local:
    """The study's cluster. It waits through a fault, and stops if its engineer's token is revoked."""

    service: Service
    computing: Computing
    token: str
    shown: Shown

    async def submit(self, questions: Sequence[api.Question], first: int) -> object:
        engineer, part = self.service.authenticate(self.token), api.BatchPart(tuple(questions), first)
        return await _patiently(lambda: self.service.submit_batch(engineer, self.shown.batch, part))

    async def page(self, after: str, wait: float) -> api.Batch:
        return await _patiently(lambda: self.service.batch(self.shown.batch, after, wait))

    def compute(self, work: Callable[[], R]) -> Awaitable[R]:
        return self.computing.in_turn(work, self.shown.engineer)


async def _patiently(call: Callable[[], Awaitable[R]]) -> R:
    while True:
        with suppress(api.Unavailable):
            return await call()
        await asyncio.sleep(RETRY_SECONDS)


async def _run(kept: _Kept, cluster: _Local, engineer: api.Engineer) -> None:
    from rbfoundry.study.sent import designs_of

    shown, question = kept.shown, kept.question
    try:
        designs, shown.notes = await cluster.compute(partial(designs_of, question))
        shown.rows, shown.state = await kept.study.run(designs, question.what_ifs), "done"
        return
    except asyncio.CancelledError:
        shown.state = "cancelled"
    except (InputError, api.Unavailable) as error:
        shown.state, shown.error = "failed", str(error)
    except Exception:
        _log.exception("a study failed", extra={"study": shown.id})
        shown.state, shown.error = "failed", "the coordinator hit a bug; its log has the details"
    with suppress(InputError, api.Unavailable):  # Its requests end by themselves in any case.
        await cluster.service.cancel_batch(engineer, shown.batch)


async def _submit(call: Call) -> Shown:
    from rbfoundry.study.running import Study
    from rbfoundry.study.sent import StudyQuestion

    question, studies = await body(call.request, StudyQuestion), call.request.app[_STUDIES]
    if earlier := studies.get(call.name):
        if (earlier.shown.engineer, earlier.question) != (call.engineer.name, question):
            raise api.Conflict(f"the id {call.name} already names a different study")
        return await _read(call)
    running = [one.shown.engineer for one in studies.values() if one.shown.state == "running"]
    if running.count(call.engineer.name) >= MOST_OPEN_EACH:
        raise api.Overloaded(f"you have {MOST_OPEN_EACH} studies running: wait for one, or cancel it")
    for name in [name for name, one in studies.items() if one.shown.state != "running"][:-MOST_KEPT]:
        del studies[name]
    shown = Shown(call.name, call.engineer.name, f"study-{api.new_id()}")
    cluster = _Local(call.service, call.request.app[_COMPUTING], call.request[TOKEN], shown)
    kept = studies[call.name] = _Kept(question, shown, Study(cluster, question.seconds))
    kept.task = asyncio.ensure_future(_run(kept, cluster, call.engineer))
    return await _read(call)


def _find(call: Call) -> _Kept:
    if (kept := call.request.app[_STUDIES].get(call.name)) is None:
        raise api.NotFound(
            f"this coordinator has no study {call.name}. If it has restarted, send the study again: "
            "what was proven is in the ledger"
        )
    return kept


async def _read(call: Call) -> Shown:
    await asyncio.wait([(kept := _find(call)).task], timeout=min(call.query.wait, 60))
    kept.shown.progress = kept.study.progress
    return kept.shown


async def _cancel(call: Call) -> Shown:
    if (kept := _find(call)).shown.engineer != call.engineer.name and not call.engineer.operator:
        raise api.Forbidden(
            f"study {call.name} is {kept.shown.engineer}'s, and only an operator may cancel it"
        )
    if kept.shown.state == "running":
        kept.shown.state = "cancelled"
        kept.task.cancel()
    return await _read(call)


def _page(shown: Shown) -> str:
    from rbfoundry.study import report

    rows, parts = shown.rows, {}
    if rows:
        sheet = b64encode(report.spreadsheet(rows, shown.notes)).decode()
        parts = {"summary": report.summary(rows), "tables": report.tables(rows, True), "spreadsheet": sheet}
    return pages.render("study", study=shown, parts=parts)


def _route(method: str, path: str, answer: Callable[[Call], Awaitable[Shown]]) -> web.RouteDef:
    async def handle(request: web.Request) -> web.Response:
        (call := Call(request)).require_only(() if method == "POST" else ("wait",))
        if method != "PUT":
            await call.require_no_body()
        return await asyncio.to_thread(reply, await answer(call))

    return web.route(method, f"/api/v1/studies/{path}", handle)


async def _listed(call: Call) -> list[Shown]:
    return [one.shown for one in reversed(call.request.app[_STUDIES].values())]


def add_to(app: web.Application) -> None:
    app[_STUDIES], app[_COMPUTING] = {}, Computing()
    listing = console.page("studies", _listed, lambda listed: pages.render("studies", studies=listed))
    app.add_routes([*table, listing, console.page("studies/{name}", _read, _page)])


table = [
    _route("PUT", "{name}", _submit),
    _route("GET", "{name}", _read),
    _route("POST", "{name}/cancel", _cancel),
]
