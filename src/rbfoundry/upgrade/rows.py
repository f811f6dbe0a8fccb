"""Converts the rows of formats 1 to 7 to those of format 8.

It reads no clock, so every replica gets the same rows. Verdicts, re-checks, proofs, live runs and alarms are
left byte for byte.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import suppress
from typing import Any

from msgspec.structs import asdict, replace

from rbfoundry import api
from rbfoundry.catalog import records as new
from rbfoundry.catalog.atlas import starts
from rbfoundry.catalog.atlas.fronts import name_of
from rbfoundry.catalog.requests import lifecycle, plan_answers
from rbfoundry.catalog.tables import META_KEY, Tables
from rbfoundry.catalog.work import checked, checks, jobs
from rbfoundry.core.adversary import Adversary
from rbfoundry.core.caveats import assumption_of
from rbfoundry.core.errors import InputError
from rbfoundry.core.problem import Problem, ProblemId
from rbfoundry.language.theorems import impossible_together
from rbfoundry.ledger.application import Reader, Store
from rbfoundry.ledger.state import Transaction
from rbfoundry.upgrade.earlier import conversions, protocols
from rbfoundry.upgrade.earlier import rows as old

_REPLACED = (
    b"front/",
    b"plan/",
    b"falls-with/",
    b"searched/",
    b"conversion/",
    b"recounted/",
    b"numbered-check/",
)
_REPORTED_EVERY = 100
_NOT_UNIFORM = "what an earlier release answered is not proved to be uniform: "


def convert(store: Reader, rows: Store, report: Callable[[str], None]) -> None:
    """Each new row is written to `rows`, a copy of `store`, as it is made. Only the old rows are scanned."""
    before = old.Tables(caught_up := Transaction(store), 0.0, 7)
    conversions.finish(before)
    for key, value in caught_up.changes.items():
        if value is None:
            rows.delete(key)
        else:
            rows.put(key, value)
    for prefix in _REPLACED:
        for key, _ in caught_up.scan(prefix):
            rows.delete(key)
    after = Tables(rows)
    after.meta = new.Meta(**_fields(before.meta, without="upgraded"))
    after.counts = after.meta.counts
    # Plans were numbered by the version, and every new entry must have a higher number.
    after.meta.revision = max(after.meta.revision, after.meta.version) + 1
    _convert_index(before, after)
    _convert_ties(before, after)
    _convert_checks(before, after)
    for problem_id, search in before.old_searches.items():
        search = protocols.search_of(before, ProblemId(problem_id)) if search.format < 5 else search
        after.searches.put(problem_id, new.SearchRecord(**_fields(search, without="format")))
    for job in before.old_jobs.values():
        after.jobs.put(job.id, _job(job))
    _convert_requests(before, after, report)
    after.meta.winners_reviewed = None  # That review orders the live runs that no longer count.
    for worker in (worker for worker, lease in before.leases.items() if lease.expired):
        after.leases.delete(worker)
    rows.put(META_KEY, new.encode(after.meta))


def _fields(record: Any, without: str) -> dict[str, Any]:
    return {name: value for name, value in asdict(record).items() if name not in without.split()}


def _convert_index(before: old.Tables, after: Tables) -> None:
    """A protocol had an entry for each cost that a proof ever gave it. The one that stands is kept."""
    fronts = protocols.Fronts(before)
    for problem in map(
        Problem.named, dict.fromkeys(name.rsplit("/", 3)[0] for name, _ in before.old_fronts.items())
    ):
        for entry in sorted(fronts.indexed(problem), key=lambda entry: fronts.stands(entry, problem)):
            indexed = new.Indexed(
                costs=(entry.messages, entry.steps), **_fields(entry, without="messages steps")
            )
            after.fronts.put(name_of(problem.id, entry.digest), indexed)
    for name, plan in before.plans.items():
        after.fronts.put(name, _plan(before, plan))


def _plan(before: old.Tables, entry: old.IndexedPlan) -> new.Indexed:
    """Format 6 did not say who priced a plan, so it may have been any build that had proved it by then."""
    text = before.texts[entry.digest]
    if not entry.builds and (made := [proof for proof in text.proofs if not proof.order]):
        builds = {build for proof in made for build in (proof.checker_build, proof.rechecker_build)}
        entry = replace(entry, builds=tuple(sorted(builds)), era=made[-1].era)
    return new.Indexed(
        costs=new.costs_of(entry.charges), offered=text.offered, **_fields(entry, without="charges")
    )


def _convert_ties(before: old.Tables, after: Tables) -> None:
    """Each tie between a plan and one of its twins had a row, in each direction that it holds."""
    plans = {text.proofs[0].key for text in before.texts.values() if text.proofs[0].problem}
    twins, covering = defaultdict[str, bytes](bytes), defaultdict[str, bytes](bytes)
    for name, other in before.falls_with.items():
        key = name.partition("/")[0]
        if other in plans:
            twins[other] += bytes.fromhex(key)
        else:
            covering[key] += bytes.fromhex(other)
    for plan, keys in twins.items():
        after.ties.put(plan, new.Ties(keys, covering[plan]))


def _convert_checks(before: old.Tables, after: Tables) -> None:
    """Up to format 5 a check had no number. Those are listed last, in the order of their ids."""
    is_indexed = before.converted.get(conversions.FORMAT_7) is not None and not before.meta.reviewing
    numbered = []
    for name, record in before.checks.items():
        numbered.append((before.check_numbers.get(name) or new.CheckNumber(0, None), name))
        if not is_indexed:
            checked.note(after, record)
    newest_first = sorted(numbered, key=lambda check: -check[0].number)
    for number, (asked, name) in enumerate(reversed(newest_first), 1):
        checks.number_check(after, before.checks[name].job, number, asked.at)


def _job(job: old.StoredJob) -> new.AnyJob:
    match job:
        case old.LiveJob():
            text = new.RunText(new.text_digest(job.source), job.key)
            return new.LiveJob(job.id, job.key, Problem.of_models((job.model,)), (text,), job.attempt)
        case old.PlansLiveJob():
            texts = tuple(new.RunText(plan.digest, plan.key, plan.ranks) for plan in job.plans)
            return new.LiveJob(job.id, job.key, job.problem, texts, job.attempt, job.request)
        case old.ReproveJob():
            return new.ReproveJob(job.id, job.source, job.plan or Problem.of_models(job.models), job.order)
    return job


def _convert_requests(before: old.Tables, after: Tables, report: Callable[[str], None]) -> None:
    """An open request that today's theorems or refusals settle ends at the latest time that any has."""
    fronts, settled = protocols.Fronts(before), []
    for done, stored in enumerate(before.old_requests.values()):
        if done % _REPORTED_EVERY == 0:
            report(f"{done:,} of {before.counts.requests:,} requests")
        after.now = max(after.now, stored.submitted, stored.finished or 0.0)
        record = _request(
            before, conversions.with_answer(before, fronts, stored) if not stored.origins else stored
        )
        if record.outcome != "impossible" and (refusal := record.question.refusal):
            record = _refused(record, refusal)
        if not record.closed and not record.question.is_on_network:
            question = record.question
            if reason := impossible_together(question.models(), question.most_messages, question.max_steps):
                record = replace(record, outcome="impossible", reason=reason)
        after.requests.put(record.id, record)
        if record.reason and not record.closed:
            settled.append(record)
        elif stored.origins and stored.closed and stored.format < 7:
            _complete_plans(before, after, record)
    for record in settled:
        if record.offers_job:
            jobs.dequeue(after, record.offers_job)
        lifecycle.save_ended(after, replace(record, state="done", finished=after.now))


def _request(before: old.Tables, record: old.RequestRecord) -> new.RequestRecord:
    """An open request without a network kept its problem's effort at its start in `searched`."""
    fields = _fields(record, without="format origins")
    fields["rigour"] = api.Rigour.ONE_STORM if record.format >= 7 else api.Rigour.FEW_FAULTS
    if record.origins is None:
        began = record.searched - record.effort
        origin = new.Origin(record.question.problem().id, began=began)
        return new.RequestRecord(origins=new.Origins((origin,)), **fields)

    def each(origins: tuple[old.Origin, ...]) -> Iterator[new.Origin]:
        for origin in origins:
            yield new.Origin(
                plan=_plan(before, origin.plan) if origin.plan else None, **_fields(origin, without="plan")
            )

    # Release 0.6.0 saved a warning about an installed plan, which is now worked out at each read.
    unsafe = {plan_answers.UNSAFE.format(origin.name) for origin in record.origins.each}
    origins = new.Origins(
        each=tuple(each(record.origins.each)),
        unasked=tuple(each(record.origins.unasked)),
        warnings=tuple(warning for warning in record.origins.warnings if warning not in unsafe),
        **_fields(record.origins, without="each unasked warnings"),
    )
    fields["fronts"] = {
        name: [_plan(before, entry) for entry in front] for name, front in record.fronts.items()
    }
    result = new.RequestRecord(origins=origins, **fields)
    with suppress(InputError):  # An earlier release may have had wider limits.
        origins = replace(origins, assumes=_assumption(plan_answers.ranked(result, origins.nodes)))
    return replace(result, origins=origins)


def _assumption(problem: Problem) -> str:
    """Only a `cut` or a `via` loses links, and reading the network would take nine tenths of the time."""
    is_plain = not any(mark in problem.network_text for mark in ("via", "\\"))  # A key may be escaped.
    if is_plain and not any("cut" in fault.lower() for fault in problem.faults):
        return assumption_of(Adversary(problem.n, ()))
    return problem.assumption


def _refused(record: new.RequestRecord, refusal: str) -> new.RequestRecord:
    """What it was given is no answer to it. The keys are sound for other requests, so none is retracted."""
    was_answered = record.closed and (record.texts or any(origin.plan for origin in record.origins.each))
    each = tuple(replace(origin, plan=None) for origin in record.origins.each)
    return replace(
        record,
        outcome="none-found",
        reason=_NOT_UNIFORM + refusal if was_answered else refusal,
        origins=replace(record.origins, each=each, run=None),
        texts=(),
        nearest=None,
        simplest=None,
        fronts={},
        history=(),
    )


def _complete_plans(before: old.Tables, after: Tables, record: new.RequestRecord) -> None:
    """Format 6 did not note an answer's ranks or its plans' twins. Pricing a plan again ties it to them."""
    starts.note_shown(after, record.origins)
    for name, (origin, copy) in plan_answers.repricings(record).items():
        if not before.plans[name].builds:
            plan_answers.order_pricing(after, record, origin, copy)
