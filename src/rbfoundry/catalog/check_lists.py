"""Listing engineers' checks, newest first.

Up to format 5 a check had no number and no time. Those come last, in the order of their ids.
"""

import re
from collections.abc import Iterator

from rbfoundry import api
from rbfoundry.catalog import jobs
from rbfoundry.catalog.commands import CheckListing, ListChecks
from rbfoundry.catalog.tables import EVERYONE, Tables, place

MOST_SCANNED = 1000
PAGE_BYTES = 4 << 20
"""Of texts and verdicts that are read for one page."""
_NAME = re.compile(r"(?:\A|[\r\n])[^\S\r\n]*protocol\s+([\w-]+)")
"""The text was parsed when it was submitted, and parsing a page of them would hold up the leader."""


def listed(tables: Tables, query: ListChecks) -> CheckListing:
    page, size = list[api.ListedCheck](), 0
    for scanned, (name, is_earlier) in enumerate(_newest_first(tables, query), 1):
        record, asked = jobs.load_check(tables, name), tables.check_numbers.get(name)
        size += record.job.size + len(record.body)
        if is_earlier == (asked is None) and query.engineer in (None, record.job.engineer):
            page.append(_summary(jobs.view_check(tables, name), asked.at if asked else None))
        if len(page) >= query.limit or scanned == MOST_SCANNED or size > PAGE_BYTES:
            return CheckListing(page[: query.limit], name, is_earlier)
    return CheckListing(page, None, False)


def _newest_first(tables: Tables, query: ListChecks) -> Iterator[tuple[str, bool]]:
    """Each id comes with whether it was met in the scan for earlier checks, which passes over the rest."""
    count, has_earlier = tables.check_count.get("") or (0, True)
    after = ""
    if query.before is not None:
        jobs.load_check(tables, query.before)
        asked = None if query.among_earlier else tables.check_numbers.get(query.before)
        count, after = (asked.number - 1, "") if asked else (0, query.before)
    owner = f"{query.engineer or EVERYONE}/"
    for name in tables.numbered_checks.values(owner, owner + place(count), reverse=True):
        yield name, False
    for name, _ in tables.checks.items(start=after) if has_earlier else ():
        if name != after:
            yield name, True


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
