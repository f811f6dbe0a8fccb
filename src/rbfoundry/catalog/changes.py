"""What a coordinator must know, a page at a time: first all open work, then whatever has changed since.

A page ends when it has reached `PAGE_BYTES`, however much is open. Each item on it is as it is now, so
hearing of one twice does no harm.
"""

from collections.abc import Iterator
from typing import Any

from msgspec import UNSET
from msgspec.structs import replace

from rbfoundry.api import OfferedProtocol, Question
from rbfoundry.catalog.atlas import problems
from rbfoundry.catalog.atlas.fronts import Fronts
from rbfoundry.catalog.commands import Changes, Cursor, GetChanges, ProblemState, Proven
from rbfoundry.catalog.records import BACKGROUND_AUDIT, CheckJob, Indexed, LiveJob, Origins, Staff, encode
from rbfoundry.catalog.requests import runs
from rbfoundry.catalog.tables import CHANGES_KEPT, Table, Tables, place
from rbfoundry.catalog.work import audits
from rbfoundry.core.problem import FamilyId, Problem, ProblemId, is_on_network

PAGE_BYTES = 1 << 20
ITEM_BYTES, PROBLEM_BYTES = 1 << 10, 8 << 10
"""Each item, or size, counts for at least this much, so that a page is also quick to make."""
NEWS_PAGES = 2
"""A page of changes may be so many times as large. It must hold more than the ledger applies in one round
trip, or a fleet's changes would queue, and everybody's behind them."""


def read(tables: Tables, query: GetChanges) -> Changes:
    meta, cursor = tables.meta, query.cursor
    fresh = cursor is None or not 0 <= meta.version - cursor.version < CHANGES_KEPT
    if cursor is None or fresh:
        cursor = Cursor(meta.version, listing=(0, ""))
    changes = Changes(
        cursor,
        fresh,
        meta.leader,
        meta.counts,
        meta.generation,
        meta.withdrawn,
        meta.revoked,
        meta.restored_as,
        ledger=meta.identity,
        lineage=meta.lineage,
        is_reading=meta.is_reading,
        lease_epoch=meta.lease_epoch,
        staff=tables.staff.get("") or Staff(),
    )
    if not query.leading:
        changes.cursor = Cursor(meta.version)
        return changes
    page = _Page(tables, changes)
    page.add("audit", BACKGROUND_AUDIT)
    if fresh:
        changes.roster = dict(tables.roster.items())
        changes.recent = tables.recent.get("") or []
        for audit_id in meta.auditing:
            page.add("audit", audit_id)
    for family in query.families:
        if page.size < PAGE_BYTES // 2:
            page.add_family(family)
    for position, subject, name in _listing(tables, cursor) if cursor.listing else _log(tables, cursor):
        if page.size >= PAGE_BYTES * (1 if cursor.listing else NEWS_PAGES):
            changes.cursor = position
            return changes
        page.add(subject, name)
    changes.cursor = Cursor(cursor.version if cursor.listing else meta.version)
    return changes


def _listing(tables: Tables, cursor: Cursor) -> Iterator[tuple[Cursor, str, str]]:
    """Each item comes with the cursor that would start at it."""
    first, start = cursor.listing or (0, "")
    listed: list[tuple[str, Table[Any]]] = [
        ("lease", tables.leases),
        ("request", tables.open),
        ("job", tables.jobs),
        ("cancelled", tables.cancelled),
    ]
    for number, (subject, table) in enumerate(listed[first:], first):
        for key, value in table.items(start=start if number == first else None):
            yield (
                Cursor(cursor.version, listing=(number, key)),
                subject,
                value if subject == "request" else key,
            )


def _log(tables: Tables, cursor: Cursor) -> Iterator[tuple[Cursor, str, str]]:
    for version in range(cursor.version + 1, tables.meta.version + 1):
        done = cursor.done if version == cursor.version + 1 else 0
        for index, (subject, name) in enumerate(tables.changes[place(version)][done:], done):
            yield Cursor(version - 1, index), subject, name


class _Page:
    def __init__(self, tables: Tables, changes: Changes) -> None:
        self.size = 0
        self._tables, self._changes = tables, changes
        self._fronts = Fronts(tables)
        self._added: set[tuple[str, str]] = set()

    def add_family(self, family: FamilyId) -> None:
        self._changes.families.append(family)
        self.size += PROBLEM_BYTES // 2
        recorded = {name for name, _ in self._tables.searches.items(f"{family}/")}
        for name in recorded.union(problem.id for problem in self._fronts.sizes(family).values()):
            self.add("cell", name)

    def _add_if_new(self, family: FamilyId) -> None:
        """The coordinator would have to ask for it next, only to hear that it has no problems."""
        if ("family", family) not in self._added:
            self._added.add(("family", family))
            if not (next(self._tables.searches.items(f"{family}/"), None) or self._fronts.sizes(family)):
                self._changes.families.append(family)

    def add(self, subject: str, name: str) -> None:
        """Only workers read the plans of a problem on a network."""
        if (subject, name) not in self._added and not (subject == "cell" and is_on_network(ProblemId(name))):
            self._added.add((subject, name))
            least = PROBLEM_BYTES if subject == "cell" else ITEM_BYTES
            self.size += max(least, len(encode(self._describe(subject, name))))

    def _describe(self, subject: str, name: str) -> object:
        """Put an item on the page. Returns what had to be read for it."""
        tables, changes = self._tables, self._changes
        match subject:
            case "request":
                record = changes.requests[name] = tables.requests[name]
                if record.closed:  # The scheduler only forgets it.
                    changes.requests[name] = replace(
                        record, question=Question(), origins=Origins(()), fronts={}
                    )
                    return record
                if record.question.offered:  # Only the worker that proves them needs their texts.
                    bare = replace(record.question, offered=(OfferedProtocol(""),))
                    changes.requests[name] = replace(record, question=bare, offers=record.offers[:1])
                if not record.question.is_on_network:
                    self._add_if_new(record.question.problem().family)
                if record.state == "searching" and record.question.is_on_network:
                    for problem_id in record.origins.by_problem():
                        changes.searches[problem_id] = problems.load(tables, problem_id)
                if record.origins.run:
                    self.add("job", record.origins.run)
                if record.offers_job:
                    self.add("job", record.offers_job)
                return record
            case "audit":
                return changes.audits.setdefault(name, audits.load(tables, name))
            case "job":
                job = changes.jobs[name] = tables.jobs.get(name)
                if isinstance(job, CheckJob):
                    changes.jobs[name] = replace(
                        job, question=replace(job.question, source="", network=UNSET)
                    )
                elif isinstance(job, LiveJob):
                    self.add("live", job.key)
                return job
            case "lease":
                changes.leases.append(tables.leases[name].stamp)
            case "cancelled":
                changes.cancelled[name] = tables.cancelled.get(name) is not None
            case "live":
                changes.attempts[name] = runs.next_attempt(tables, name)
            case "cell":
                return changes.problems.setdefault(ProblemId(name), self._state(ProblemId(name)))
        return None

    def _state(self, problem_id: ProblemId) -> ProblemState:
        fronts, record = self._fronts, problems.load(self._tables, problem_id)
        problem = Problem.named(problem_id)
        front = self._proven(fronts.front(problem_id), problem)
        is_awaited = next(self._tables.open.values(f"{problem_id}/"), None) is not None
        brief = self._proven(fronts.brief(problem_id), problem) if is_awaited else ()
        shown = {proven.entry.digest for proven in front}
        others = (entry for entry in fronts.indexed(problem_id) if entry.digest not in shown)
        reserve = tuple(entry for entry in others if not fronts.is_disputed(entry.digest, problem))
        return ProblemState(record, front, reserve, brief)

    def _proven(self, entries: list[Indexed], problem: Problem) -> tuple[Proven, ...]:
        proven = []
        for entry in entries:
            if found := self._fronts.found(entry.digest, problem.thresholds):
                proven.append(Proven(entry, found.source, tuple(proof.key for proof in found.proofs)))
                for proof in found.proofs:
                    self.add("live", proof.key)
        return tuple(proven)
