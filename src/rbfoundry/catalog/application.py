"""The catalog as the log drives it: who may send what, and which rule serves each command and query."""

from collections.abc import Iterator
from contextlib import contextmanager
from itertools import islice
from typing import assert_never, cast

from msgspec import Raw, Struct
from msgspec.structs import replace

from rbfoundry.catalog import (
    admission,
    audits,
    batches,
    fronts,
    jobs,
    leases,
    pages,
    sightings,
    verdicts,
    withdrawals,
)
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.disputes import MAX_LISTED
from rbfoundry.catalog.parcels import PARCEL_VERDICTS, Vetted, cuts, wrap
from rbfoundry.catalog.records import (
    BACKGROUND_AUDIT,
    VerdictRecord,
    decode,
    encode,
    scope_of,
    text_digest,
)
from rbfoundry.catalog.requests import Requests
from rbfoundry.catalog.tables import CHANGES_KEPT, META_KEY, VERSION_KEY, Tables, place
from rbfoundry.core.errors import InputError
from rbfoundry.ledger.application import Context, Reader, Rejected, Store, Wait


class _Unopened(Struct, frozen=True):
    """A Vetted that has no sighting yet."""

    stamp: Raw
    parcels: list[Raw]


_SUPERVISORS = ("coordinator", "operator")
_COMMANDS = c.WorkerCommand | c.CoordinatorCommand
_Write = Vetted | c.Offer | c.SaveLive | c.SaveCheck | c.SaveAudit
_FromWorker = c.Join | _Write
_FINDINGS = Vetted | list[str | None]
_BATCH = tuple[str, Raw, list[Raw]]


class Catalog:
    """Holds no state of its own."""

    def vet(self, command: bytes) -> bytes:
        """Runs before the log. Refuses bad evidence, and wraps a batch with the problem of each verdict."""
        with _rejecting():
            message = decode(command, _COMMANDS)
            if isinstance(message, c.Offer):
                admission.require_fit_to_offer(message.evidence)
            elif isinstance(message, c.SaveCheck) and message.evidence is not None:
                admission.require_sound(message.evidence)
            elif isinstance(message, c.SaveVerdicts):
                problems = [admission.problem_with(verdict) for verdict in message.verdicts]
                return encode(Vetted(message.stamp, wrap(message.verdicts, problems, compress=True)))
            return encode([])

    def split(self, command: bytes, most: int) -> list[bytes]:
        try:
            name, stamp, batch = decode(command, _BATCH)
        except InputError:
            return []
        if name != c.SaveVerdicts.__name__:
            return []
        count = min(-(-len(batch) // PARCEL_VERDICTS), most)
        if count <= 1:
            return [command]
        return [encode((name, stamp, batch[cut])) for cut in cuts(len(batch), count)]

    def join(self, findings: list[bytes]) -> bytes:
        if len(findings) == 1:
            return findings[0]
        parts = [decode(part, _Unopened) for part in findings]
        return encode(_Unopened(parts[0].stamp, [parcel for part in parts for parcel in part.parcels]))

    def foresee(self, store: Reader, findings: bytes) -> bytes:
        batch = decode(findings, Vetted)
        return encode(replace(batch, sighting=sightings.sight(Tables(store), batch.parcels)))

    def apply(self, store: Store, command: bytes, context: Context) -> bytes:
        with _rejecting():
            tables = Tables(store, context.time, context.memory)
            generation = tables.meta.generation
            message = _logged(command, context.findings)
            result: object
            if context.role == "worker" and isinstance(message, _FromWorker):
                result = _from_worker(tables, message)
            elif context.role in _SUPERVISORS and isinstance(message, c.CoordinatorCommand):
                result = _from_coordinator(tables, message)
            else:
                kind = c.SaveVerdicts if isinstance(message, Vetted) else type(message)
                raise InputError(f"a {context.role} may not send {kind.__name__}")
            if tables.meta.generation != generation:
                Requests(tables).reconsider()
            tables.finish()
            return encode(result)

    def query(self, store: Reader, query: bytes, role: str) -> bytes | Wait:
        with _rejecting():
            tables, message = Tables(store), decode(query, c.AnyQuery)
            answer = encode(_answer(tables, message))
        if isinstance(message, c.GetChanges) and message.after == tables.meta.version:
            return Wait([VERSION_KEY], answer)
        position = tables.counts.verdicts, tables.meta.lineage
        if (
            isinstance(message, c.ReadVerdicts | c.ReadPacked)
            and (message.start, message.lineage) == position
        ):
            return Wait([META_KEY], answer)
        return answer


@contextmanager
def _rejecting() -> Iterator[None]:
    try:
        yield
    except InputError as error:
        raise Rejected(f"{type(error).__name__}: {error}") from error


def _logged(command: bytes, findings: bytes) -> _FromWorker | c.CoordinatorCommand:
    """What an entry asks for. Up to format 2, a batch was logged as it came, with a list of its problems."""
    found = decode(findings, _FINDINGS)
    message = found if isinstance(found, Vetted) else decode(command, _COMMANDS)
    if isinstance(message, c.SaveVerdicts):
        return Vetted(message.stamp, wrap(message.verdicts, found, compress=False))
    return cast(_FromWorker | c.CoordinatorCommand, message)


def _from_worker(tables: Tables, command: _FromWorker) -> object:
    if isinstance(command, c.Join):
        return leases.join(tables, command)
    if kind := leases.staleness(tables, command.stamp):
        setattr(tables.counts, kind, getattr(tables.counts, kind) + _verdicts_in(command))
        return c.Receipt(stale=True)
    match command:
        case Vetted():
            return batches.save(tables, command.stamp.worker, command.parcels, command.sighting)
        case c.Offer():
            return c.Receipt(proven=_offer(tables, command))
        case c.SaveLive():
            jobs.save_live(tables, command)
            Requests(tables).reconsider(only="confirming")
        case c.SaveCheck():
            jobs.save_check(tables, command)
        case c.SaveAudit():
            audits.save(tables, command)
        case _:
            assert_never(command)
    return c.Receipt()


def _verdicts_in(command: _Write) -> int:
    match command:
        case Vetted():
            return sum(len(parcel.keys) for parcel in command.parcels)
        case c.Offer():
            return len(command.evidence)
        case c.SaveCheck():
            return command.evidence is not None
    return 0


def _offer(tables: Tables, command: c.Offer) -> bool:
    for scope in fronts.offer(tables, command.stamp.worker, command.evidence):
        Requests(tables).reconsider(scope)
    builds = {made.build for piece in command.evidence for made in (piece.verdict, piece.recheck) if made}
    if (
        command.job is not None
        and command.job.startswith("reprove/")
        and builds.isdisjoint(tables.meta.withdrawn)
    ):
        jobs.dequeue(tables, command.job)
    digest = text_digest(command.evidence[0].verdict.source)
    return fronts.found(tables, digest, tuple(piece.verdict.model for piece in command.evidence)) is not None


def _from_coordinator(tables: Tables, command: c.CoordinatorCommand) -> object:
    match command:
        case c.TakeLead():
            return leases.take_lead(tables, command)
        case c.Supervise():
            _supervise(tables, command)
        case c.Submit():
            return Requests(tables).submit(command)
        case c.Cancel():
            return Requests(tables).cancel(command)
        case c.SubmitCheck():
            return jobs.submit_check(tables, command.job)
        case c.CancelCheck():
            return jobs.cancel_check(tables, command)
        case c.StartAudit():
            return audits.start(tables, command.id)
        case c.Withdraw():
            return withdrawals.withdraw(tables, command)
        case c.Revoke():
            tables.meta.revoked = sorted({*tables.meta.revoked, command.token_id})
            tables.touch("cluster")
        case c.Restored():
            tables.meta.restored_at = tables.now
            tables.touch("cluster")
        case _:
            assert_never(command)
    return None


def _supervise(tables: Tables, command: c.Supervise) -> None:
    leases.renew_lead(tables, command.epoch)
    requests = Requests(tables)
    for request_id, effort in command.efforts.items():
        requests.note_effort(request_id, effort)
    for request_id in command.time_up:
        requests.end_search(request_id)
    for request_id in command.near_end:
        requests.run_winner_early(request_id)
    for stamp in command.expired:
        leases.expire(tables, stamp)


def _answer(tables: Tables, query: c.AnyQuery) -> object:
    requests = Requests(tables)
    match query:
        case c.GetRequest():
            return requests.view(requests.load(query.id))
        case c.ListRequests():
            return requests.listed(query)
        case c.GetCheck():
            return jobs.view_check(tables, query.id)
        case c.GetAudit():
            return audits.load(tables, query.id)
        case c.ShowKey():
            return verdicts.report(tables, query.prefix)
        case c.ListAlarms():
            return list(islice(tables.alarms.values(reverse=True), max(0, min(query.limit, MAX_LISTED))))
        case c.PreviewWithdrawal():
            return withdrawals.preview(tables, query.build)
        case c.GetTotals():
            builds = (replace(b, withdrawn=b.id in tables.meta.withdrawn) for b in tables.builds.values())
            return c.Totals(tables.counts, tuple(builds))
        case c.ReadVerdicts():
            page = pages.read(tables, query)
            records = cast(list[tuple[int, VerdictRecord]], list(page.verdicts()))
            return c.Page(records, page.start, page.next, page.end, page.lineage)
        case c.ReadPacked():
            return pages.read(tables, query)
        case c.GetChanges():
            return _changes(tables, requests, query.after)
        case _:
            assert_never(query)


def _changes(tables: Tables, requests: Requests, after: int | None) -> c.Changes:
    meta = tables.meta
    whole = after is None or not 0 <= meta.version - after < CHANGES_KEPT
    if after is None or whole:
        request_ids = list(tables.open.values())
        job_ids = [job.id for job in tables.jobs.values()]
        audit_ids = [audit.id for audit in audits.unfinished(tables)]
    else:
        logged = (tables.changes[place(version)] for version in range(after + 1, meta.version + 1))
        touched = dict.fromkeys(change for changes in logged for change in changes)
        request_ids, job_ids, audit_ids = (
            [name for subject, name in touched if subject == wanted] for wanted in ("request", "job", "audit")
        )
    views = [requests.view(requests.load(request_id)) for request_id in request_ids]
    scopes = {scope_of(models): models for models in {v.question.models() for v in views if not v.closed}}
    return c.Changes(
        version=meta.version,
        whole=whole,
        leader=meta.leader,
        counts=meta.counts,
        generation=meta.generation,
        restored_at=meta.restored_at,
        withdrawn=tuple(meta.withdrawn),
        revoked=tuple(meta.revoked),
        requests=views,
        known={scope: fronts.known(tables, models) for scope, models in scopes.items()},
        jobs={job_id: tables.jobs.get(job_id) for job_id in job_ids},
        audits=[audits.load(tables, audit_id) for audit_id in dict.fromkeys([BACKGROUND_AUDIT, *audit_ids])],
        leases=[lease.stamp for lease in tables.leases.values() if not lease.expired] if whole else [],
    )
