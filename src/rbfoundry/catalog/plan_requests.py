"""The answer to a request on a network: a plan for each origin, fixed in the command that closes it."""

from functools import cache, partial
from itertools import islice

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog import fronts, history, plan_runs, plans, problems, starts
from rbfoundry.catalog.commands.queries import PlanPlace
from rbfoundry.catalog.jobs import enqueue
from rbfoundry.catalog.records import (
    Origin,
    Origins,
    ReproveJob,
    RequestRecord,
    task_id,
    text_digest,
)
from rbfoundry.catalog.tables import Tables
from rbfoundry.catalog.verdicts.standing import is_ruled_out
from rbfoundry.core.problem import Problem, ProblemId

ATLAS_PAGE = 16
NETWORKS = "networks/"
"""The `after` that asks the atlas for its networks alone."""
RETRACTED = "a plan of this answer has since been disputed or withdrawn, or awaits a new proof: ask again"
_UNSAFE = "The installed plan from {} has no proof under these faults, and may be unsafe."


def begun(tables: Tables, origins: Origins) -> Origins:
    each = (replace(one, began=problems.load(tables, one.problem_id).effort) for one in origins.each)
    return replace(origins, each=tuple(each), generation=tables.meta.generation)


def may_close(tables: Tables, origins: Origins) -> bool:
    """Not on the word of a scheduler that has yet to hear of a dispute, which may have taken its plans."""
    records = map(tables.searches.get, origins.by_problem())
    return all(record and record.generation == tables.meta.generation for record in records)


def as_it_stands(tables: Tables, record: RequestRecord) -> RequestRecord:
    """With the atlas's plans and the effort so far, unless they are fixed. Its searches run side by side."""
    if record.state != "searching" or (origins := record.origins) is None:
        return record
    each, effort, searched = dict[str, Origin](), api.Effort(), api.Effort()
    for problem_id, alike in origins.by_problem().items():
        entries, spent = plans.standing(tables, problem_id), problems.load(tables, problem_id).effort
        each |= {one.name: replace(one, plan=plans.chosen(entries, record.question, one)) for one in alike}
        effort, searched = _beside(effort, spent - alike[0].began), _beside(searched, spent)
    origins = replace(origins, each=tuple(each[one.name] for one in origins.each))
    outcome: api.Outcome = "found" if all(one.plan for one in origins.each) else "none-found"
    return replace(record, origins=origins, effort=effort, searched=searched, outcome=outcome)


def answered(tables: Tables, record: RequestRecord) -> RequestRecord:
    record = as_it_stands(tables, record)
    each = record.origins.each if record.origins else ()
    for digest in {one.plan.digest: None for one in each if one.plan}:
        tables.handed.put(f"{tables.texts[digest].proofs[0].key}/{record.id}", record.id)
    plan_runs.order(tables, record)
    if origins := record.origins:
        gains = history.of_plans(tables, record, origins) if record.effort.seconds else ()
        if tables.format < 7:
            origins = replace(origins, warnings=_warnings(tables, origins))
        given_up = (why for name in origins.by_problem() for why in problems.load(tables, name).given_up)
        record = replace(record, origins=origins, history=gains, given_up=tuple(dict.fromkeys(given_up)))
        starts.note_shown(tables, origins, is_new=True)
        _note_homes(tables, origins)
    return with_fronts(tables, record)


def _note_homes(tables: Tables, origins: Origins) -> None:
    """A key has a price under each tariff. Its report shows those of the latest answer that holds it."""
    homes = dict[str, dict[str, ProblemId]]()
    for one in origins.each if tables.format >= 7 else ():
        if one.plan:
            homes.setdefault(tables.texts[one.plan.digest].proofs[0].key, {})[one.name] = one.problem_id
    for key, by_origin in homes.items():
        earlier = tables.plan_homes.get(key)
        origin = earlier[1] if earlier and earlier[1] in by_origin else next(iter(by_origin))
        if earlier != (home := (by_origin[origin], origin)):
            tables.plan_homes.put(key, home)


def reopened(tables: Tables, origins: Origins) -> Origins:
    """Without the plans that were fixed. If one is gone for good, the search gets all its time again."""
    keys = (tables.texts[one.plan.digest].proofs[0].key for one in origins.each if one.plan)
    if tables.format >= 7 and any(is_ruled_out(tables, key) for key in keys):
        origins = begun(tables, origins)
    return replace(origins, each=tuple(replace(one, plan=None) for one in origins.each), run=None)


def review(tables: Tables, record: RequestRecord, origins: Origins) -> None:
    """Queue what an ended request's plans lack: their live run, or new prices once their proofs are back.

    Only a request holds the network under which its plans were priced. Those from before format 7 are priced
    once more in any case, which ties them to their twins.
    """
    plan_runs.order(tables, record)
    starts.note_shown(tables, origins, is_new=False)
    question = record.question
    for problem_id, alike in origins.by_problem().items() if tables.format >= 7 else ():
        for copy in dict.fromkeys(
            [*(one.plan for one in alike if one.plan), *record.fronts.get(problem_id, ())]
        ):
            name = plans.name_of(problem_id, copy.digest, copy.order)
            entry = tables.plans[name]
            if (entry.builds and plans.stands(tables, entry)) or not plans.proof_of(tables, copy.digest):
                continue
            if not (tables.jobs.get(job_id := f"reprove/{name}") or tables.cancelled.get(task_id(job_id))):
                ranks = replace(alike[0], plan=copy).ranks
                ranked = Problem(question.n, question.faults, question.network or "", ranks)
                enqueue(tables, ReproveJob(job_id, tables.texts[copy.digest].source, (), ranked, copy.order))
                tables.meta.winners_reviewed = tables.meta.generation, True  # Its end starts another review.


def with_fronts(tables: Tables, record: RequestRecord) -> RequestRecord:
    """A request that closes keeps what the atlas then holds."""
    names = record.origins.by_problem() if record.origins else ()
    return replace(record, fronts={name: plans.front_of(tables, name) for name in names})


def _beside(one: api.Effort, other: api.Effort) -> api.Effort:
    return replace(one + other, seconds=max(one.seconds, other.seconds))


def view(tables: Tables, record: RequestRecord, origins: Origins) -> api.Request:
    record = as_it_stands(tables, record)
    origins, proof_of = record.origins or origins, cache(partial(plans.proof_of, tables))
    proven = plan_runs.standing(tables, record)
    live = fronts.latest_run(tables, plan_runs.run_key(proven), record.format)
    text_of, shown, retracted = cache(tables.texts.__getitem__), list[api.Plan](), dict[str, None]()
    for origin, entry in ((one, one.plan) for one in origins.each if one.plan):
        text = text_of(entry.digest)
        if origin not in proven or (proof := proof_of(entry.digest)) is None:
            retracted[text.proofs[0].key] = None
            continue
        price, delay, most_sends = entry.charges
        costs = price, delay or 0, most_sends, proof.messages, proof.steps
        marks = price == origin.lower_bound, (entry.digest, entry.order) == origin.installed
        evidence = replace(fronts.shown(tables, proof), fault=" or ".join(record.question.faults), live=live)
        shown.append(
            api.Plan(
                origin.name, origin.ranks, text.source, proof.key, *costs, *marks, evidence, text.offered
            )
        )
    served = {plan.origin for plan in shown}
    unserved = tuple(one.name for one in origins.each if one.name not in served)
    outcome, reason = record.outcome or "none-found", record.reason
    if retracted:
        outcome, reason = "none-found", RETRACTED
    elif outcome == "none-found" and reason is None:
        reason = _why_none(record, unserved)
    answer = api.Answer(
        outcome, (), reason, None, tuple(retracted), None, None, record.searched, origins.ruled_out
    )
    return api.Request(
        record.id,
        record.engineer,
        record.question,
        record.state,
        record.submitted,
        record.finished,
        record.effort,
        answer=answer if record.closed else None,
        plans=tuple(shown),
        unserved=unserved,
        lower_bounds={one.name: one.lower_bound for one in origins.each},
        warnings=_warnings(tables, origins)
        if record.closed and outcome != "impossible"
        else origins.warnings,
        fronts=_fronts(tables, record, as_closed=record.closed),
        offers=record.offers,
        history=history.of_plans(tables, record, origins),
    )


def _warnings(tables: Tables, origins: Origins) -> tuple[str, ...]:
    """An installed plan's proof may fall and come back. Release 0.6.0 saved that warning with the answer."""
    about = {_UNSAFE.format(one.name): one.installed[0] for one in origins.each if one.installed}
    unproven = (warning for warning, digest in about.items() if not plans.proof_of(tables, digest))
    return *(warning for warning in origins.warnings if warning not in about), *unproven


def _fronts(tables: Tables, record: RequestRecord, as_closed: bool = False) -> tuple[api.PlanFront, ...]:
    alike = record.origins.by_problem() if record.origins and not plan_runs.refusal(tables, record) else {}
    held = record.fronts if as_closed else {name: plans.front_of(tables, name) for name in alike}
    return tuple(
        plans.shown_front(tables, name, held.get(name, []), *(one.name for one in alike[name]))
        for name in alike
    )


def placed(tables: Tables, report: api.KeyReport, place: PlanPlace) -> api.KeyReport:
    """With that plan's text, network, ranks and front. One that no longer stands gets no front."""
    record = tables.requests.get(place.request)
    each = record.origins.of_whole_network().each if record and record.origins else ()
    origin = next((one for one in each if one.name == place.origin), None)
    entries = [
        entry
        for entry in (tables.plans.values(f"{origin.problem_id}/") if origin else ())
        if entry.charges == place.charges and tables.texts[entry.digest].proofs[0].key == report.key
    ]
    if not (record and origin and entries):
        raise api.NotFound(f"the network of request {place.request} has no such plan")
    entry, question = max(entries, key=partial(plans.stands, tables)), record.question
    if not plans.stands(tables, entry):
        return report
    return replace(
        report,
        source=tables.texts[entry.digest].source,
        fault=" or ".join(question.faults),
        problem=Problem(
            question.n, question.faults, question.network or "", replace(origin, plan=entry).ranks
        ),
        front=plans.shown_front(
            tables, origin.problem_id, plans.front_of(tables, origin.problem_id), origin.name
        ),
    )


def note_design(tables: Tables, record: RequestRecord, origins: Origins) -> None:
    """A network goes by its first request that has a label, and until then by its latest."""
    name = text_digest(" ".join(sorted(one.problem_id for one in origins.of_whole_network().each)))
    earlier = tables.designs.get(name) if tables.format >= 7 else None
    if not (earlier and tables.requests[earlier].question.label):
        tables.designs.put(name, record.id)


def _design(tables: Tables, record: RequestRecord) -> api.Design:
    question, whole = (
        record.question,
        replace(record, origins=record.origins and record.origins.of_whole_network()),
    )
    return api.Design(record.id, question.label, question.n, question.faults, _fronts(tables, whole))


def atlas(tables: Tables, after: str | None) -> api.Atlas:
    """Networks begin on the last page of cells."""
    start = after.removeprefix(NETWORKS) if after and after.startswith(NETWORKS) else None
    page = api.Atlas(()) if start is not None else problems.atlas(tables, after)
    if page.next:
        return page
    listed = list(islice(tables.designs.items(start=start or ""), ATLAS_PAGE + 1))
    rest = NETWORKS + listed.pop()[0] if len(listed) > ATLAS_PAGE else None
    designs = (_design(tables, tables.requests[request_id]) for _, request_id in listed)
    return api.Atlas(page.cells, rest, tuple(designs))


def _why_none(record: RequestRecord, unserved: tuple[str, ...]) -> str:
    lacking = f"no proven plan within these limits from {', '.join(unserved)}"
    if record.question.seconds == 0:
        return f"the atlas held {lacking}, and no search was asked for"
    return f"{record.searched.cpu_seconds:,.0f} CPU-seconds of search gave {lacking}, but one may exist"
