"""Studies over HTTP and in the console. docs/study.md describes the calls.

A study and its rows are in the ledger, and study/supervising.py runs it. The package that knows what they
mean is loaded when the first call needs it.
"""

import asyncio
from base64 import b64encode
from collections.abc import Awaitable, Callable
from importlib import import_module
from itertools import chain
from typing import TYPE_CHECKING, NamedTuple

from aiohttp import web
from msgspec import Raw, json
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog.records import StudyGroup, StudyRecord
from rbfoundry.web import console, pages
from rbfoundry.web.calls import TOKEN, Call, body, reply

if TYPE_CHECKING:
    from rbfoundry.study.running import Progress, Row
    from rbfoundry.study.saved import Standing


class _Shown(NamedTuple):
    """A study as it stands. It has `groups` once it has ended."""

    record: StudyRecord
    notes: tuple[str, ...]
    groups: list[StudyGroup]
    standing: "Standing | None"
    is_withdrawn: bool

    @property
    def progress(self) -> "Progress":
        from rbfoundry.study.running import Progress

        return Progress(**self.record.progress)

    def rows(self, group: StudyGroup) -> "list[Row]":
        from rbfoundry.study.saved import rows_of

        return rows_of(group, self.standing, self.is_withdrawn)


class _Listing(NamedTuple):
    """`earlier` is the question of the study that is to be asked again."""

    studies: list[StudyRecord]
    earlier: bytes | None


async def _submit(call: Call) -> _Shown:
    await asyncio.to_thread(import_module, "rbfoundry.study.sent")
    from rbfoundry.study.sent import StudyQuestion, require_savable

    question = await body(call.request, StudyQuestion)
    require_savable(question, await body(call.request, dict))
    token, sent = call.request[TOKEN], json.encode(question)
    await call.service.studies.submit(
        call.engineer, token, call.name, question.label, bool(question.workbook), sent
    )
    return await _read(call)


async def _read(call: Call) -> _Shown:
    saved = await call.service.studies.read(call.name, call.query.wait)
    groups = [] if saved.record.state == "running" else await call.service.studies.groups(call.name)
    standing = await _standing(call, saved.record.batch) if groups and saved.is_doubted else None
    return _Shown(saved.record, saved.notes, groups, standing, saved.is_withdrawn)


async def _standing(call: Call, batch: str) -> "Standing":
    from rbfoundry.study.saved import Claims, standing_of

    standing, after = dict[str, Claims](), ""
    while (page := await call.service.answers(batch, after)).answers:
        requests = (answer.request for answer in page.answers if answer.request)
        standing |= {request.id: standing_of(request.plans) for request in requests}
        after = page.next
    return standing


async def _cancel(call: Call) -> _Shown:
    await call.service.studies.cancel(call.engineer, call.name)
    return await _read(call)


def _reply(shown: _Shown) -> web.Response:
    """A large table is decoded and encoded in parts, between which the coordinator's loop can run."""
    rows = [Raw(json.encode(row)) for group in shown.groups for row in shown.rows(group)]
    fields = "id", "engineer", "label", "submitted", "batch", "state", "error"
    study = {name: getattr(shown.record, name) for name in fields}
    return reply(study | {"progress": shown.progress, "notes": shown.notes, "rows": rows})


def _route(method: str, path: str, answer: Callable[[Call], Awaitable[_Shown]]) -> web.RouteDef:
    async def handle(request: web.Request) -> web.Response:
        (call := Call(request)).require_only(() if method == "POST" else ("wait",))
        if method != "PUT":
            await call.require_no_body()
        return await console.in_turn(call, _reply, await answer(call))

    return web.route(method, f"/api/v1/studies/{path}", handle)


async def _listed(call: Call) -> _Listing:
    asked, studies = call.query, call.service.studies
    earlier = await studies.question(api.require_name("the study's id", asked.like)) if asked.like else None
    return _Listing(await studies.latest(console.PAGE_SIZE + 1, asked.below), earlier)


def _list_page(listing: _Listing) -> str:
    return pages.render(
        "studies",
        studies=listing.studies[: console.PAGE_SIZE],
        has_more=len(listing.studies) > console.PAGE_SIZE,
        **_form(listing.earlier or b"{}"),
    )


def _form(sent: bytes) -> dict[str, object]:
    """What the fields cannot show of an earlier study is `kept`, and sent again as it was."""
    from rbfoundry.study.sent import StudyQuestion

    question = json.decode(sent, type=StudyQuestion)
    group = question.groups[0] if len(question.groups) == 1 else None
    group = group if group and not group.links and group.budget is None else None
    fields = json.decode(sent, type=dict[str, Raw])
    kept = {name: fields[name] for name in ("workbook", "mapping", "groups", "label") if name in fields}
    is_kept = not group and bool(question.workbook or question.groups)
    return {
        "question": question,
        "group": group,
        "kept": json.encode(kept).decode() if is_kept else "",
        "signed": not fields or question.signed or any(one.signed for one in question.groups),
    }


async def _study_or_row(call: Call) -> tuple[_Shown, int | None, int]:
    return await _read(call), call.query.group, call.query.row


def _page(asked: tuple[_Shown, int | None, int]) -> str:
    from rbfoundry.study import report
    from rbfoundry.study.saved import as_request

    shown, group, number = asked
    study = shown.record
    if group is not None:
        for row in [row for one in shown.groups[group : group + 1] for row in shown.rows(one)][number:]:
            own = as_request(row)
            return pages.render("study_row", study=study, row=row, request=own, **pages.drawn_plans(own))
        raise api.NotFound(f"study {study.id} has no such row")
    rows, parts = list(chain.from_iterable(map(shown.rows, shown.groups))), {}
    early = (
        f"It ended early, with {shown.progress}. These rows are proven, but a whole study may find "
        "lower prices and more advice. Groups with no answer are not shown."
    )
    if rows:
        warned = rows if study.state == "done" else [replace(r, warnings=(early, *r.warnings)) for r in rows]
        parts = {
            "early": early,
            "summary": report.summary(rows),
            "tables": report.tables(rows, f"#/studies/{study.id}"),
            "spreadsheet": b64encode(report.spreadsheet(warned, shown.notes)).decode(),
        }
    return pages.render("study", study=study, progress=shown.progress, notes=shown.notes, parts=parts)


table = [
    _route("PUT", "{name}", _submit),
    _route("GET", "{name}", _read),
    _route("POST", "{name}/cancel", _cancel),
]
page_table = [
    console.page("studies", _listed, _list_page),
    console.page("studies/{name}", _study_or_row, _page),
]
