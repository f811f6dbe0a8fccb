"""Listing engineers' checks, newest first."""

import re

from rbfoundry import api
from rbfoundry.catalog import jobs
from rbfoundry.catalog.commands import CheckListing, ListChecks
from rbfoundry.catalog.tables import EVERYONE, Tables, place

PAGE_BYTES = 4 << 20
"""Of texts and verdicts that are read for one page."""
_NAME = re.compile(r"(?:\A|[\r\n])[^\S\r\n]*protocol\s+([\w-]+)")
"""The text was parsed when it was submitted, and parsing a page of them would hold up the leader."""


def listed(tables: Tables, query: ListChecks) -> CheckListing:
    newest, owner = tables.check_count.get("") or 0, f"{query.engineer or EVERYONE}/"
    if query.before is not None:
        jobs.load_check(tables, query.before)
        newest = tables.check_numbers[query.before].number - 1
    page, size = list[api.ListedCheck](), 0
    for name in tables.numbered_checks.values(owner, owner + place(newest), reverse=True):
        record = jobs.load_check(tables, name)
        size += record.job.size + len(record.body)
        page.append(_summary(jobs.view_check(tables, name), tables.check_numbers[name].at))
        if len(page) >= query.limit or size > PAGE_BYTES:
            return CheckListing(page[: query.limit], name)
    return CheckListing(page, None)


def _summary(check: api.Check, submitted: float | None) -> api.ListedCheck:
    question, verdict = check.question, check.verdict or {}
    return api.ListedCheck(
        check.id,
        check.engineer,
        submitted,
        name[1] if (name := _NAME.search(question.source)) else "",
        question.n or 0,
        " or ".join(question.faults),
        check.state,
        verdict.get("verdict"),
        verdict.get("key") or None,
        question.ranks[0] if question.ranks else None,
        verdict.get("price"),
        verdict.get("delay"),
    )
