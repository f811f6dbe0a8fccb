"""Applies one log entry of an earlier format. Nobody awaits its result, since every role has restarted."""

from contextlib import suppress
from itertools import chain
from typing import Any

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog import leases
from rbfoundry.catalog.records import Evidence, decode
from rbfoundry.catalog.verdicts import batches
from rbfoundry.catalog.verdicts.parcels import Vetted, wrap
from rbfoundry.catalog.verdicts.standing import is_ruled_out
from rbfoundry.catalog.work import audits, checked, withdrawals
from rbfoundry.catalog.work.checks import cancel_check, finish_check
from rbfoundry.catalog.work.jobs import dequeue
from rbfoundry.core.errors import InputError
from rbfoundry.core.problem import Problem
from rbfoundry.ledger.application import Context, Store
from rbfoundry.upgrade.earlier import conversions, jobs, networks, plans, protocols, requests, runs
from rbfoundry.upgrade.earlier import rows as old
from rbfoundry.upgrade.earlier.format_3 import Earlier
from rbfoundry.upgrade.earlier.protocols import Fronts
from rbfoundry.upgrade.earlier.requests import Requests
from rbfoundry.upgrade.earlier.rows import Tables

_Write = (
    old.Offer | old.OfferPlan | old.SaveLive | old.SavePlansLive | c.SaveOffers | c.SaveCheck | c.SaveAudit
)
_Supervision = (
    old.Report
    | old.Submit
    | old.SubmitAll
    | old.Supervise
    | c.TakeLead
    | c.Cancel
    | c.SubmitCheck
    | c.CancelCheck
    | c.CancelTask
    | c.StartAudit
    | c.Withdraw
    | c.Revoke
    | c.Restored
)
_Logged = c.Join | Vetted | _Write | _Supervision


def apply(store: Store, command: bytes, context: Context) -> None:
    """Raises InputError if that release refused the command."""
    tables = Tables(store, context.time, context.format)
    conversions.begin_format(tables, bool(context.findings))
    message = _logged(command, context.findings)
    if context.role not in (
        ("coordinator", "operator") if isinstance(message, _Supervision) else ("worker",)
    ):
        raise InputError(f"a {context.role} may not send {type(message).__name__}")
    if tables.old_meta.upgraded:
        _apply(tables, message)
    else:
        _apply_up_to_format_3(tables, message)
    tables.finish()


def _logged(command: bytes, findings: bytes) -> Any:
    """Up to format 2, a batch was logged as it came, with a list of its flaws."""
    found = decode(findings, Vetted | list[str | None]) if findings else []
    if isinstance(found, Vetted):
        return found
    message = decode(command, c.Join | c.SaveVerdicts | _Write | _Supervision)
    if isinstance(message, c.SaveVerdicts):
        return Vetted(message.stamp, wrap(message.verdicts, found, compress=False))
    return message


def _apply_up_to_format_3(tables: Tables, message: _Logged) -> None:
    if isinstance(message, old.Submit | c.Cancel | old.Supervise):
        Earlier(tables).apply(message)
        return
    generation = tables.meta.generation
    _apply(tables, message)
    if tables.meta.generation != generation:
        Earlier(tables).reconsider()
    elif isinstance(message, old.SaveLive):
        Earlier(tables).reconsider(only="confirming")
    for problem_id in tables.touched("cell"):
        Earlier(tables).reconsider(Problem.named(problem_id))


def _apply(tables: Tables, command: _Logged) -> None:
    match command:
        case c.Join():
            leases.join(tables, command)
        case c.TakeLead():
            leases.take_lead(tables, command)
        case old.Report():
            _report(tables, command)
        case old.Submit():
            Requests(tables, Fronts(tables)).submit(command)
        case old.SubmitAll():
            served = Requests(tables, Fronts(tables))
            for request in command.requests:
                with suppress(InputError):
                    served.submit(request)
        case c.Cancel():
            Requests(tables, Fronts(tables)).cancel(command)
        case c.SubmitCheck():
            jobs.submit_check(tables, command.job)
        case c.CancelCheck():
            cancel_check(tables, command)
        case c.CancelTask():
            jobs.cancel(tables, command)
        case c.StartAudit() if (
            tables.format < 7 and command.id != "background" and tables.audits.get(command.id)
        ):
            pass  # It was no conflict, even for another engineer.
        case c.StartAudit():
            audits.start(tables, command.id, command.engineer)
        case c.Withdraw():
            _withdraw(tables, command)
        case c.Revoke():
            tables.meta.revoked = sorted({*tables.meta.revoked, command.token_id})
            tables.touch("cluster")
        case c.Restored():
            withdrawals.begin_era(tables, command.origin)
            jobs.review(tables)
        case old.Supervise():
            raise InputError("this command is from an earlier release")
        case _:
            _write(tables, command)


def _write(tables: Tables, command: Vetted | _Write) -> None:
    if kind := leases.staleness(tables, command.stamp):
        setattr(tables.counts, kind, getattr(tables.counts, kind) + _verdicts_in(command))
        return
    match command:
        case Vetted():
            batches.save(tables, command.stamp.worker, command.parcels)
        case old.Offer():
            protocols.offer(tables, command)
            _end_reproof(tables, command.job, command.evidence)
            for problem_id in tables.touched("cell") if tables.old_meta.upgraded else ():
                Requests(tables, Fronts(tables)).answer_first(Problem.named(problem_id))
        case old.OfferPlan():
            if plans.offer(tables, command) or command.evidence or is_ruled_out(tables, command.key):
                _end_reproof(tables, command.job, (command.evidence,) if command.evidence else ())
        case c.SaveOffers():
            requests.save_offers(tables, command)
        case old.SaveLive():
            runs.save_live(tables, command, [command.key], [command.key])
        case old.SavePlansLive():
            if request_id := runs.save(tables, command):
                Requests(tables, Fronts(tables)).conclude(requests.load(tables, request_id))
        case c.SaveCheck():
            if (done := finish_check(tables, command)) and tables.format >= 7:
                checked.note(tables, done)
        case c.SaveAudit():
            jobs.save_audit(tables, command)


def _verdicts_in(command: Vetted | _Write) -> int:
    match command:
        case Vetted():
            return sum(len(parcel.keys) for parcel in command.parcels)
        case old.Offer():
            return len(command.evidence)
        case c.SaveCheck() | old.OfferPlan():
            return command.evidence is not None
    return 0


def _end_reproof(tables: Tables, job: str | None, evidence: tuple[Evidence, ...]) -> None:
    builds = {made.build for piece in evidence for made in (piece.verdict, piece.recheck) if made}
    if job is not None and job.startswith("reprove/") and builds.isdisjoint(tables.meta.withdrawn):
        dequeue(tables, job)


def _report(tables: Tables, command: old.Report) -> None:
    leases.renew_lead(tables, command.epoch)
    tables.meta.is_reading = command.is_reading
    old.expire(tables, command.expired)
    leases.note_workers(tables, (), command.staff, command.roster)
    for problem_id, record in command.searches.items():
        tables.old_searches.put(problem_id, replace(record, format=tables.format))
    served = Requests(tables, proven := Fronts(tables))
    if command.generation in (None, tables.meta.generation):
        for request_id in command.decided:
            served.decide(request_id)
    jobs.review(tables)
    if tables.format >= 5:
        page = runs.next_reviewed(tables)
        if command.all_answers:
            page = [conversions.with_answer(tables, proven, record) for record in page]
        runs.order_for_winners(tables, page)
        for answer in page:
            if answer.origins and answer.closed:
                networks.review(tables, answer, answer.origins)
        conversions.go_on(tables)


def _withdraw(tables: Tables, command: c.Withdraw) -> None:
    if command.installed and tables.builds.get(command.build) is None:
        tables.builds.put(command.build, api.Build(command.build))
    if command.build in tables.meta.withdrawn:
        return
    reads = withdrawals.proved_by(tables, command.build, withdrawals.FIRST)
    if tables.format >= 7:
        reads = chain(reads, plans.priced_by(tables, command.build))
    withdrawals.end_trust(
        tables, command, withdrawals.first_page(tables, command.build, reads, dry_run=False)
    )
    jobs.review(tables)
    if tables.format >= 7:
        audits.begin_again(tables)
