"""The answer to a request on a network: a plan for each origin, and one live run of them all."""

from functools import partial

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog import outdated
from rbfoundry.catalog.atlas import problems, proofs, repeats, starts
from rbfoundry.catalog.atlas.fronts import Fronts, name_of, stands, still_stands
from rbfoundry.catalog.atlas.preferences import chosen
from rbfoundry.catalog.records import (
    STUDIED,
    Indexed,
    LiveJob,
    Origin,
    Origins,
    ReproveJob,
    RequestRecord,
    RunText,
    task_id,
    text_digest,
)
from rbfoundry.catalog.requests import runs
from rbfoundry.catalog.tables import Tables
from rbfoundry.catalog.verdicts.batches import credit
from rbfoundry.catalog.verdicts.standing import is_ruled_out
from rbfoundry.catalog.work.jobs import enqueue, resume
from rbfoundry.core.errors import InputError
from rbfoundry.core.problem import Problem, ProblemId
from rbfoundry.language.parse import is_signed

RETRACTED = "a plan of this answer has since been disputed or withdrawn, or awaits a new proof: ask again"
UNBOUNDED = (
    "the build that worked out its lower bounds has been withdrawn: "
    "ask again once the coordinators and workers are upgraded"
)
UNSAFE = "The installed plan from {} has no proof under these faults, and may be unsafe."
SHELF = "network"


def origins(question: api.Question, given: Origins | None) -> Origins:
    if not (given and given.each):
        raise InputError("expected origins for a question on a network")
    return given


def shelf(record: RequestRecord) -> str:
    return SHELF


def is_known(tables: Tables, fronts: Fronts, record: RequestRecord) -> bool:
    return repeats.is_repeat(tables, record)


def has_untried(tables: Tables, fronts: Fronts, record: RequestRecord) -> bool:
    """A scheduler that has yet to hear of a dispute has not tried to replace the plans that it took."""
    searches = map(tables.searches.get, record.origins.by_problem() if record.state == "searching" else ())
    return not all(search and search.generation == tables.meta.generation for search in searches)


def likeness(tables: Tables, fronts: Fronts, record: RequestRecord) -> None:
    """Each has its own names."""


def drawn(fronts: Fronts, record: RequestRecord) -> RequestRecord:
    kinds = {(one.problem_id, one.installed) for one in record.origins.each}
    plans = {(name, own): chosen(record.question, fronts.standing(name), own) for name, own in kinds}
    each = tuple(replace(one, plan=plans[one.problem_id, one.installed]) for one in record.origins.each)
    outcome: api.Outcome = "found" if all(origin.plan for origin in each) else "none-found"
    return replace(record, origins=replace(record.origins, each=each), outcome=outcome)


def with_fronts(fronts: Fronts, record: RequestRecord) -> RequestRecord:
    """A request that closes keeps what the atlas then holds."""
    return replace(record, fronts={name: fronts.front(name) for name in record.origins.by_problem()})


def handed_out(tables: Tables, fronts: Fronts, record: RequestRecord) -> tuple[RequestRecord, list[str]]:
    """A key has a price under each tariff. Its report shows those of the latest answer that holds it."""
    starts.note_shown(tables, record.origins)
    repeats.note_answer(tables, record)
    if record.outcome == "impossible" and (build := record.origins.build):
        credit(tables, build)
        tables.handed.put(f"{build}/{record.id}", record.id)
    homes = dict[str, dict[str, ProblemId]]()
    for origin in record.origins.each:
        if origin.plan:
            homes.setdefault(proofs.key_of_plan(tables, origin.plan.digest), {})[origin.name] = (
                origin.problem_id
            )
    for key, by_origin in homes.items():
        earlier = tables.plan_homes.get(key)
        name = earlier[1] if earlier and earlier[1] in by_origin else next(iter(by_origin))
        if earlier != (home := (by_origin[name], name)):
            tables.plan_homes.put(key, home)
    return with_fronts(fronts, record), list(homes)


def standing(tables: Tables, record: RequestRecord) -> list[Origin]:
    """The origins of an answer that have a plan that stands."""
    return [o for o in record.origins.each if o.plan and still_stands(tables, o.problem_id, o.plan)]


def live_jobs(tables: Tables, fronts: Fronts, record: RequestRecord) -> list[LiveJob]:
    """One run, in which every origin that has a plan broadcasts. Like answers have the same."""
    if record.question.live is False or _is_outdated(tables, record):
        return []
    origins, key_of = standing(tables, record), partial(proofs.key_of_plan, tables)
    if not (origins and runs.next_attempt(tables, key := runs.key_of_plans(record.origins, origins))):
        return []
    texts = tuple(RunText(o.plan.digest, key_of(o.plan.digest), o.ranks) for o in origins if o.plan)
    problem = ranked(record, record.origins.nodes)
    return [LiveJob(runs.live_job_id(key), key, problem, texts, request=record.id)]


def ranked(record: RequestRecord, ranks: tuple[str, ...]) -> Problem:
    question = record.question
    return Problem(question.n, question.faults, question.network or "", ranks, record.origins.is_signed)


def stays_open(tables: Tables, answer: RequestRecord, awaited: list[LiveJob]) -> bool:
    """The plans are fixed for their run. If one no longer stands, the request searches again."""
    if answer.state == "confirming" and (without_plans := _reopened(tables, answer)):
        record = replace(answer, state="searching", outcome=None, origins=without_plans, given_up=())
    elif awaited:
        runs.order(tables, awaited, answer.bulk)
        resume(tables, awaited[0].id)
        if answer.origins.design and not answer.bulk:
            runs.take_from_batch(tables, awaited[0])
        record = replace(answer, state="confirming", origins=replace(answer.origins, run=awaited[0].id))
    else:
        return False
    if record != tables.requests[record.id]:
        tables.requests.put(record.id, record)
        tables.touch_request(record)
    return True


def waiting_for(tables: Tables, fronts: Fronts, job: LiveJob | ReproveJob) -> str | None:
    records = (tables.requests[request_id] for request_id in tables.open.values(f"{SHELF}/"))
    first = job.request if isinstance(job, LiveJob) else ""
    return next((r.id for r in records if r.id == first or r.origins.run == job.id), None)


def _reopened(tables: Tables, record: RequestRecord) -> Origins | None:
    """Its origins without their plans, if one no longer stands. If that is final, the search begins anew."""
    origins = record.origins
    if standing(tables, record) == [origin for origin in origins.each if origin.plan]:
        return None
    if any(is_ruled_out(tables, proofs.key_of_plan(tables, o.plan.digest)) for o in origins.each if o.plan):
        origins = problems.begun(tables, origins)
    return replace(origins, each=tuple(replace(origin, plan=None) for origin in origins.each), run=None)


def repricings(record: RequestRecord) -> dict[str, tuple[Origin, Indexed]]:
    """Each entry that an answer shows, by its name in the index, with an origin that can name its ranks."""
    return {
        name_of(problem_id, copy.digest, copy.order): (alike[0], copy)
        for problem_id, alike in record.origins.by_problem().items()
        for copy in (*(origin.plan for origin in alike if origin.plan), *record.fronts.get(problem_id, ()))
    }


def price_again(tables: Tables, record: RequestRecord) -> None:
    """Queue new prices for the plans whose proofs are back. Only a request holds the network for that."""
    for name, (origin, copy) in repricings(record).items():
        if not (stands(tables, origin.problem_id, tables.fronts[name]) or _is_outdated(tables, record)):
            order_pricing(tables, record, origin, copy)


def order_pricing(tables: Tables, record: RequestRecord, origin: Origin, copy: Indexed) -> None:
    job_id = f"reprove/{name_of(origin.problem_id, copy.digest, copy.order)}"
    is_settled = tables.jobs.get(job_id) or tables.cancelled.get(task_id(job_id))
    if not is_settled and (proofs.proof_of(tables, copy.digest) or _needs_a_network(tables, copy.digest)):
        problem = ranked(record, replace(origin, plan=copy).ranks)
        enqueue(tables, ReproveJob(job_id, tables.plan_texts[copy.digest].source, problem, copy.order))
        tables.meta.review_again()


def _needs_a_network(tables: Tables, digest: str) -> bool:
    """Whether a plan can be proved again only on a request's, since that of its first proof is outdated."""
    first = tables.texts[digest].proofs[0]
    is_outdated = tables.format >= 11 and outdated.is_outdated(first.model, first.problem)
    return is_outdated and not is_ruled_out(tables, first.key)


def note_asked(tables: Tables, record: RequestRecord) -> None:
    """A network goes by its first request that has a label, and until then by its latest.

    A study's request counts only until there is another kind.
    """
    name = text_digest(
        " ".join(sorted(origin.problem_id for origin in record.origins.of_whole_network().each))
    )
    earlier = tables.designs.get(name)
    if earlier and tables.format >= 10 and outdated.is_outdated_request(tables.requests[earlier]):
        earlier = None
    label = tables.requests[earlier].question.label if earlier else ""
    was_studied, is_studied = label.startswith(STUDIED), record.question.label.startswith(STUDIED)
    is_of_another_kind = earlier and was_studied != is_studied and tables.format >= 9
    if was_studied if is_of_another_kind else not label:
        tables.designs.put(name, record.id)


def view(tables: Tables, fronts: Fronts, record: RequestRecord, request: api.Request) -> api.Request:
    """Adds the plans to the `request`'s view."""
    if any(outdated.bounds_fall_with(tables.meta, record, build) for build in tables.meta.withdrawn):
        record = replace(record, origins=without_bounds(record.origins))
        if record.outcome == "impossible":
            record = replace(record, outcome="none-found", reason=UNBOUNDED)
    origins, proven = record.origins, standing(tables, record)
    live = proofs.latest_run(tables, runs.key_of_plans(origins, proven), record.rigour)
    live = live and live.for_nodes(origins.nodes)
    names = {origin.name for origin in proven}
    proof_of, faults = partial(proofs.proof_of, tables), " or ".join(record.question.faults)
    shown, retracted = list[api.Plan](), dict[str, None]()
    for origin, entry in ((origin, origin.plan) for origin in origins.each if origin.plan):
        text = tables.plan_texts[entry.digest]
        if origin.name not in names or (proof := proof_of(entry.digest)) is None:
            retracted[text.proofs[0].key] = None
            continue
        costs = entry.cost, entry.time, entry.costs[2], proof.messages, proof.steps
        marks = entry.cost == origin.lower_bound, (entry.digest, entry.order) == origin.installed
        builds = proof.checker_build, proof.rechecker_build
        evidence = api.Proof(faults, proof.key, proof.steps, proof.states, *builds, live)
        kinds = text.offered, is_signed(text.source)
        shown.append(
            api.Plan(origin.name, origin.ranks, text.source, proof.key, *costs, *marks, evidence, *kinds)
        )
    served = {plan.origin for plan in shown}
    unserved = tuple(origin.name for origin in origins.each if origin.name not in served)
    outcome, reason = record.outcome or "none-found", record.reason
    if retracted:
        outcome, reason = "none-found", RETRACTED
    elif outcome == "none-found" and reason is None:
        reason = _why_none(record, unserved)
    answer = api.Answer(
        outcome, (), reason, None, tuple(retracted), None, None, record.searched, origins.ruled_out
    )
    installed = (o for o in origins.each if o.installed and not proof_of(o.installed[0]))
    unsafe = [UNSAFE.format(o.name) for o in installed] if record.closed and outcome != "impossible" else []
    return replace(
        request,
        answer=answer if record.closed else None,
        plans=tuple(shown),
        unserved=unserved,
        lower_bounds={origin.name: origin.lower_bound for origin in origins.each},
        warnings=(*origins.warnings, *unsafe),
        fronts=shown_fronts(
            tables, origins, (record if record.closed else with_fronts(fronts, record)).fronts
        ),
        assumes=origins.assumes,
    )


def _is_outdated(tables: Tables, record: RequestRecord) -> bool:
    return tables.format >= 9 and outdated.is_outdated_request(record)


def without_plans(record: RequestRecord) -> RequestRecord:
    """An outdated request. More faults make nothing possible, so its bounds, refusal and failures stand."""
    offers = tuple(
        api.OfferResult(offer.name, "undecided", outdated.REASON)
        if offer.outcome in ("proven", "beaten")
        else offer
        for offer in record.offers
    )
    each = tuple(replace(origin, plan=None) for origin in record.origins.each)
    assumes = ranked(record, record.origins.nodes).assumption
    origins = replace(record.origins, each=each, run=None, assumes=assumes)
    record = replace(record, origins=origins, offers=offers, fronts={}, history=(), given_up=())
    if record.outcome == "impossible":
        return record
    return replace(record, outcome="none-found", reason=outdated.REASON)


def without_bounds(origins: Origins) -> Origins:
    """For those that a withdrawn build has worked out."""
    each = tuple(replace(origin, lower_bound=0, least_delay=0) for origin in origins.each)
    warnings = *origins.warnings, f"This answer rules nothing out, since {UNBOUNDED}."
    return replace(origins, each=each, warnings=warnings, ruled_out=None, build="")


def shown_fronts(
    tables: Tables, origins: Origins, held: dict[ProblemId, list[Indexed]]
) -> tuple[api.PlanFront, ...]:
    return tuple(
        shown_front(tables, name, held.get(name, []), *(origin.name for origin in alike))
        for name, alike in origins.by_problem().items()
    )


def shown_front(
    tables: Tables, problem_id: ProblemId, entries: list[Indexed], *origins: str
) -> api.PlanFront:
    points = []
    for entry in (entry for entry in entries if still_stands(tables, problem_id, entry)):
        text, (price, delay, sends) = tables.plan_texts[entry.digest], entry.costs
        points.append(api.PlanPoint(text.proofs[0].key, price, delay, sends, is_signed(text.source)))
    return api.PlanFront(origins, tuple(points))


def _why_none(record: RequestRecord, unserved: tuple[str, ...]) -> str:
    lacking = f"no proven plan within these limits from {', '.join(unserved)}"
    if record.question.seconds == 0:
        return f"the atlas held {lacking}, and no search was asked for"
    return f"{record.searched.cpu_seconds:,.0f} CPU-seconds of search gave {lacking}, but one may exist"
