"""What a coordinator must know, a page at a time: all open work, and whatever has changed since it began.

The log of changes is read in two lanes. What only batches wait for is in the second, so a coordinator that
is far behind with a batch still hears of all else on its next page. Each lane has its own room on a page,
and so has the listing of open work. Each item is as it is now, so hearing of one twice does no harm.
"""

from typing import Any

from msgspec import UNSET
from msgspec.structs import replace

from rbfoundry.api import OfferedProtocol
from rbfoundry.catalog.atlas import problems
from rbfoundry.catalog.atlas.fronts import Fronts
from rbfoundry.catalog.commands import Changes, Cursor, GetChanges, ProblemState, Proven
from rbfoundry.catalog.records import (
    BACKGROUND_AUDIT,
    CheckJob,
    Indexed,
    LiveJob,
    Origin,
    Origins,
    RequestRecord,
    Staff,
    encode,
)
from rbfoundry.catalog.requests import runs
from rbfoundry.catalog.tables import BULK, Table, Tables, place
from rbfoundry.catalog.work import audits
from rbfoundry.core.problem import FamilyId, Problem, ProblemId, is_on_network

PAGE_BYTES = 1 << 20
"""The room of each lane, and of the listing."""
ITEM_BYTES, PROBLEM_BYTES, END_BYTES = 1 << 10, 8 << 10, 1 << 8
"""Each item, size, or mere end of something counts for this much at least, so a page is quick to make."""

_Position = tuple[int, int]
"""A version whose changes have been read, and how many items of the next."""


def read(tables: Tables, query: GetChanges) -> Changes:
    meta, cursor = tables.meta, query.cursor
    fresh = cursor is None or not _is_kept(tables, cursor)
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
    behind = cursor.version, cursor.done
    ahead = _follow(tables, page, cursor.ahead or behind, meta.version, is_bulk=False)
    behind = _follow(tables, page, behind, ahead[0], is_bulk=True)
    listing = cursor.listing and _list(tables, page, *cursor.listing)
    changes.cursor = Cursor(*behind, listing, None if ahead == behind == (meta.version, 0) else ahead)
    return changes


def _is_kept(tables: Tables, cursor: Cursor) -> bool:
    """Whether the log has all that follows it. A restored ledger may not even have got so far."""
    last = tables.meta.version
    return cursor.urgent <= last and (cursor.version == last or tables.changes.has(place(cursor.version + 1)))


def _follow(tables: Tables, page: "_Page", start: _Position, last: int, is_bulk: bool) -> _Position:
    """Put one lane's changes on the page, up to the `last` version if there is room. Returns its position."""
    (version, done), full = start, page.size + PAGE_BYTES
    while version < last:
        for index, (subject, name) in enumerate(tables.changes[place(version + 1)][done:], done):
            if page.size >= full:
                return version, index
            if (subject in BULK) == is_bulk:
                page.add(BULK.get(subject, subject), name)
        version, done, page.size = version + 1, 0, page.size + END_BYTES
    return version, done


def _list(tables: Tables, page: "_Page", first: int, start: str) -> tuple[int, str] | None:
    """Put open work on the page. Returns the table and the key at which to go on, if any."""
    listed: list[tuple[str, Table[Any]]] = [
        ("lease", tables.leases),
        ("request", tables.open),
        ("job", tables.jobs),
        ("cancelled", tables.cancelled),
    ]
    full = page.size + PAGE_BYTES
    for number, (subject, table) in enumerate(listed[first:], first):
        for key, value in table.items(start=start if number == first else None):
            if page.size >= full:
                return number, key
            page.add(subject, value if subject == "request" else key)
    return None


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
        """Only earlier formats logged a problem on a network. Workers alone read its plans."""
        if (subject, name) not in self._added and not (subject == "cell" and is_on_network(ProblemId(name))):
            self._added.add((subject, name))
            least = PROBLEM_BYTES if subject == "cell" else ITEM_BYTES
            described = self._describe(subject, name)
            self.size += END_BYTES if described is None else max(least, len(encode(described)))

    def _add_request(self, record: RequestRecord) -> None:
        """With no more than the scheduler reads. Its jobs come with it, so that none outlasts it there."""
        changes, question, origins = self._changes, record.question, record.origins
        for job_id in filter(None, (origins.run, record.offers_job)):
            self.add("job", job_id)
        if record.closed:
            return self.add("closed", record.id)
        if question.offered:  # Only the worker that proves them needs their texts.
            bare = replace(question, offered=(OfferedProtocol(""),))
            record = replace(record, question=bare, offers=record.offers[:1])
        if not question.is_on_network:
            self._add_if_new(question.problem().family)
        elif record.state == "searching":
            for problem_id in origins.by_problem().keys() - changes.searches.keys():
                changes.searches[problem_id] = problems.load(self._tables, problem_id)
        else:
            each = tuple(Origin(origin.problem_id) for origin in origins.each)
            record = replace(record, origins=Origins(each, run=origins.run))
        changes.requests[record.id] = record

    def _describe(self, subject: str, name: str) -> object:
        """Put an item on the page. Returns what had to be read for it."""
        tables, changes = self._tables, self._changes
        match subject:
            case "request":
                self._add_request(record := tables.requests[name])
                return record
            case "closed":
                changes.closed.append(name)
            case "audit":
                return changes.audits.setdefault(name, audits.load(tables, name))
            case "job":
                job = changes.jobs[name] = tables.jobs.get(name)
                if isinstance(job, CheckJob):
                    changes.jobs[name] = replace(
                        job, question=replace(job.question, source="", network=UNSET)
                    )
                elif isinstance(job, LiveJob) and job.problem.is_threshold:
                    self.add("live", job.key)
                return job
            case "lease":
                changes.leases.append(stamp := tables.leases[name].stamp)
                return stamp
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
