"""The catalog as the log drives it: who may send what, and which rule serves each command and query."""

from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import assert_never

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog import changes, leases, studies
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.atlas import offers, pages, proofs, starts
from rbfoundry.catalog.atlas.fronts import Fronts
from rbfoundry.catalog.records import Evidence, RequestRecord, decode, encode, kind_of, packed
from rbfoundry.catalog.requests import batches, lifecycle, runs, views
from rbfoundry.catalog.requests.lifecycle import Requests
from rbfoundry.catalog.tables import META_KEY, VERSION_KEY, Tables
from rbfoundry.catalog.verdicts import admission, sequence, standing
from rbfoundry.catalog.verdicts.batches import save as save_verdicts
from rbfoundry.catalog.verdicts.disputes import handed_after, latest_alarms
from rbfoundry.catalog.verdicts.parcels import Vetted, wrap
from rbfoundry.catalog.work import audits, cancels, checks, jobs, upgrading, withdrawals
from rbfoundry.core.errors import InputError
from rbfoundry.core.problem import ProblemId
from rbfoundry.ledger.application import Context, Reader, Rejected, Store, Wait

_SUPERVISORS = ("coordinator", "operator")
_COMMANDS = c.WorkerCommand | c.CoordinatorCommand | c.StudyCommand
_QUERIES = c.AnyQuery | c.StudyQuery
_Write = (
    Vetted | c.Offer | c.OfferAll | c.SaveOffers | c.SavePrepared | c.SaveLive | c.SaveCheck | c.SaveAudit
)
_WITH_EVIDENCE = {kind.__name__ for kind in (c.Offer, c.OfferAll, c.SaveCheck, c.SaveVerdicts)}
_FromWorker = c.Join | _Write
_Logged = _FromWorker | c.CoordinatorCommand | c.StudyCommand


class Catalog:
    """Holds no state of its own."""

    def vet(self, command: bytes) -> bytes:
        """Runs before the log. Refuses bad evidence, and wraps a batch with the flaw of each verdict."""
        with rejecting():
            message = decode(command, _COMMANDS)
            for offer in _offers_in(message):
                if offer.plan:
                    admission.require_fit_to_index(offer.plan, offer.evidence)
                else:
                    admission.require_fit_to_offer(offer.evidence)
            if isinstance(message, c.SaveCheck) and message.evidence is not None:
                admission.require_sound(message.evidence)
            elif isinstance(message, c.SaveVerdicts):
                flaws = [admission.flaw_in(verdict) for verdict in message.verdicts]
                return encode(Vetted(message.stamp, wrap(message.verdicts, flaws, compress=True)))
            return b""

    def is_trifling(self, command: bytes) -> bool:
        return kind_of(command) not in _WITH_EVIDENCE

    def is_costly(self, command: bytes, is_busy: bool) -> bool:
        """Whether `vet` belongs in another process. Any plan takes 10 ms, and many placements far more."""
        with suppress(InputError):
            match decode(command, _COMMANDS):
                case (
                    c.Offer(plan=c.PlanListing(problem=problem))
                    | c.OfferAll(offers=[c.Offer(plan=c.PlanListing(problem=problem))])
                ):
                    return is_busy or admission.is_costly(problem)
                case c.OfferAll():
                    return True
                case c.SaveCheck(evidence=Evidence(verdict=verdict)) if verdict.plan:
                    return is_busy or admission.is_costly(verdict.plan.problem)
        return False

    def apply(self, store: Store, command: bytes, context: Context) -> bytes:
        with rejecting():
            tables = Tables(store, context.time, context.memory, context.format, read={})
            message = decode(context.findings, Vetted) if context.findings else decode(command, _COMMANDS)
            if context.role not in (("worker",) if isinstance(message, _FromWorker) else _SUPERVISORS):
                kind = c.SaveVerdicts if isinstance(message, Vetted) else type(message)
                raise InputError(f"a {context.role} may not send {kind.__name__}")
            upgrading.begin_format(tables)
            result = _apply(tables, message)
            tables.finish()
            return encode(result)

    def query(self, store: Reader, query: bytes, role: str) -> bytes | Wait:
        with rejecting():
            tables, message = Tables(store, read={}), decode(query, _QUERIES)
            if isinstance(message, c.StudyQuery):
                return studies.reply(tables, message)
            answer = encode(result := _answer(tables, message))
        if isinstance(message, c.GetGroup | c.GetBatch | c.GetBatchPage):  # These repeat long texts.
            return packed(answer)
        match result:  # A caller may wait for any of these to end.
            case api.Request(closed=False, id=name):
                return Wait([tables.requests.prefix + name.encode()], answer)
            case api.Check(state="queued", id=name):
                return Wait([tables.checks.prefix + name.encode()], answer)
            case api.Audit(done=False, id=name):
                return Wait([tables.audits.prefix + name.encode()], answer)
        if isinstance(message, c.AwaitBatch) and not result:
            return Wait([tables.batches.prefix + message.id.encode()], answer)
        if isinstance(message, c.GetChanges) and not message.families:
            return Wait([VERSION_KEY], answer) if message.cursor == c.Cursor(tables.meta.version) else answer
        position = tables.counts.verdicts, tables.meta.lineage
        if isinstance(message, c.ReadVerdicts) and (message.start, message.lineage) == position:
            return Wait([META_KEY], answer)
        return answer


@contextmanager
def rejecting() -> Iterator[None]:
    try:
        yield
    except InputError as error:
        raise Rejected(_rejection(error)) from error


def _rejection(error: InputError) -> str:
    return f"{type(error).__name__}: {error}"


def _apply(tables: Tables, command: _Logged) -> object:
    if isinstance(command, _Write):
        return _write(tables, command)
    if isinstance(command, c.StudyCommand):
        return studies.apply(tables, command)
    match command:
        case c.Join():
            return leases.join(tables, command)
        case c.TakeLead():
            return leases.take_lead(tables, command)
        case c.Report():
            return _report(tables, command)
        case c.Submit() | c.Cancel():
            proven = Fronts(tables)
            served = Requests(tables, proven)
            record = served.submit(command) if isinstance(command, c.Submit) else served.cancel(command)
            return views.view(tables, proven, record)
        case c.SubmitAll():
            return _submit_all(tables, command)
        case c.SubmitBatch():
            return batches.submit(tables, command)
        case c.CancelBatch():
            return batches.cancel(tables, command)
        case c.SubmitCheck():
            return checks.submit_check(tables, command.job)
        case c.CancelCheck():
            return checks.cancel_check(tables, command)
        case c.CancelTask():
            return cancels.cancel(tables, command)
        case c.StartAudit():
            return audits.start(tables, command.id, command.engineer)
        case c.Withdraw():
            return withdrawals.withdraw(tables, command)
        case c.Revoke():
            tables.meta.revoked = sorted({*tables.meta.revoked, command.token_id})
            tables.touch("cluster")
        case c.Restored():
            withdrawals.begin_era(tables, command.origin)
            withdrawals.review(tables)
        case _:
            assert_never(command)
    return None


def _write(tables: Tables, command: _Write) -> c.Receipt:
    if kind := leases.staleness(tables, command.stamp):
        setattr(tables.counts, kind, getattr(tables.counts, kind) + _verdicts_in(command))
        return c.Receipt(stale=True)
    match command:
        case Vetted():
            return save_verdicts(tables, command.stamp.worker, command.parcels)
        case c.Offer():
            return _offer(tables, command)
        case c.OfferAll():
            each = [_offer(tables, replace(offer, stamp=command.stamp)) for offer in command.offers]
            proven, is_withdrawn = tuple(one.proven for one in each), any(one.withdrawn for one in each)
            return c.Receipt(
                proven=all(proven), version=tables.next_version, withdrawn=is_withdrawn, each=proven
            )
        case c.SaveOffers():
            lifecycle.save_offers(tables, command)
        case c.SavePrepared():
            batches.save_prepared(tables, command)
        case c.SaveLive():
            request_id = runs.save(tables, command)
            if request_id and lifecycle.load(tables, request_id).state == "confirming":
                Requests(tables, Fronts(tables)).decide(request_id)
            return c.Receipt(version=tables.next_version)
        case c.SaveCheck():
            checks.save_check(tables, command)
        case c.SaveAudit():
            audits.save(tables, command)
        case _:
            assert_never(command)
    return c.Receipt()


def _verdicts_in(command: _Write) -> int:
    match command:
        case Vetted():
            return sum(len(parcel.keys) for parcel in command.parcels)
        case c.SaveCheck():
            return command.evidence is not None
    return sum(len(offer.evidence) for offer in _offers_in(command))


def _offers_in(command: object) -> tuple[c.Offer, ...]:
    if isinstance(command, c.OfferAll):
        return command.offers
    return (command,) if isinstance(command, c.Offer) else ()


def _offer(tables: Tables, command: c.Offer) -> c.Receipt:
    """A job that proves a text again ends with evidence from builds that stand, or once it needs none."""
    proven, job, plan = offers.save(tables, command), command.job, command.plan
    builds = {made.build for piece in command.evidence for made in (piece.verdict, piece.recheck) if made}
    is_withdrawn = not builds.isdisjoint(tables.meta.withdrawn)
    is_settled = proven or command.evidence or (plan and standing.is_ruled_out(tables, plan.key))
    if job and job.startswith("reprove/") and is_settled and not is_withdrawn:
        jobs.dequeue(tables, job)
    for problem_id in () if plan else tables.touched("cell"):
        Requests(tables, Fronts(tables)).answer_first(ProblemId(problem_id))
    return c.Receipt(proven=proven, version=tables.next_version, withdrawn=is_withdrawn)


def _submit_all(tables: Tables, command: c.SubmitAll) -> c.Submitted:
    proven = Fronts(tables)
    served, results = Requests(tables, proven), list[RequestRecord | str]()
    for one in command.requests:
        try:
            results.append(served.submit(one))
        except InputError as error:
            results.append(_rejection(error))
    return views.submitted(tables, proven, results)


def _report(tables: Tables, command: c.Report) -> int:
    leases.renew_lead(tables, command.epoch)
    tables.meta.is_reading = command.is_reading
    leases.note_workers(tables, command.expired, command.staff, command.roster)
    for problem_id, record in command.searches.items():
        tables.searches.put(problem_id, record)
    served = Requests(tables, Fronts(tables))
    if command.generation in (None, tables.meta.generation):
        for request_id in command.decided:
            if request_id not in command.confirming or tables.requests[request_id].state == "confirming":
                served.decide(request_id, command.given_up.get(request_id, ()))
    withdrawals.review(tables)
    served.review_answers()
    return tables.next_version


def _answer(tables: Tables, query: c.AnyQuery) -> object:
    match query:
        case c.GetRequest():
            return views.view(tables, Fronts(tables), lifecycle.load(tables, query.id))
        case c.GetBatch():
            return batches.read(tables, query)
        case c.GetBatchPage():
            return batches.read_page(tables, query)
        case c.AwaitBatch():
            return batches.has_news(tables, query.id, query.after)
        case c.ListRequests():
            return views.listed(tables, query)
        case c.GetTexts():
            return proofs.sources(tables, query.digests)
        case c.WhichTeach():
            return [proofs.teaches(tables, digest) for digest in query.digests]
        case c.IsProven():
            return proofs.proof_of(tables, query.digest) is not None
        case c.GetGroup():
            return starts.group(tables, lifecycle.load(tables, query.request), query)
        case c.FindTask():
            return cancels.find(tables, query)
        case c.GetAtlas():
            return pages.page(tables, query.after)
        case c.GetCheck():
            return checks.view_check(tables, query.id)
        case c.ListChecks():
            return checks.listed(tables, query)
        case c.GetAudit():
            return audits.load(tables, query.id)
        case c.ShowKey():
            return pages.report(tables, query)
        case c.ListAlarms():
            return latest_alarms(tables, query.limit, query.before)
        case c.ListHanded():
            return handed_after(tables, query.key, query.after)
        case c.PreviewWithdrawal():
            return withdrawals.preview(tables, query.build, query.start)
        case c.GetTotals():
            builds = (replace(b, withdrawn=b.id in tables.meta.withdrawn) for b in tables.builds.values())
            return c.Totals(tables.counts, tuple(builds))
        case c.ReadVerdicts():
            return sequence.read(tables, query)
        case c.GetDoubts():
            return sequence.doubts(tables, query.since)
        case c.GetChanges():
            return changes.read(tables, query)
        case _:
            assert_never(query)
