"""How requests on networks were answered in formats 6 and 7."""

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog.atlas import repeats
from rbfoundry.catalog.atlas.proofs import proof_of
from rbfoundry.catalog.records import (
    encode,
    task_id,
    text_digest,
)
from rbfoundry.catalog.verdicts.standing import is_ruled_out
from rbfoundry.core.problem import Problem, ProblemId, family_of
from rbfoundry.upgrade.earlier import history, plans, protocols, runs
from rbfoundry.upgrade.earlier.rows import (
    Origin,
    Origins,
    ReproveJob,
    RequestRecord,
    Tables,
    enqueue,
)

UNSAFE = "The installed plan from {} has no proof under these faults, and may be unsafe."


def begun(tables: Tables, origins: Origins) -> Origins:
    each = (replace(one, began=protocols.search_of(tables, one.problem_id).effort) for one in origins.each)
    return replace(origins, each=tuple(each), generation=tables.meta.generation)


def may_close(tables: Tables, origins: Origins) -> bool:
    """Not on the word of a scheduler that has yet to hear of a dispute, which may have taken its plans."""
    records = map(tables.old_searches.get, origins.by_problem())
    return all(record and record.generation == tables.meta.generation for record in records)


def as_it_stands(tables: Tables, record: RequestRecord) -> RequestRecord:
    """With the atlas's plans and the effort so far, unless they are fixed. Its searches run side by side."""
    if record.state != "searching" or (origins := record.origins) is None:
        return record
    each, effort, searched = dict[str, Origin](), api.Effort(), api.Effort()
    for problem_id, alike in origins.by_problem().items():
        entries, spent = plans.standing(tables, problem_id), protocols.search_of(tables, problem_id).effort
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
    runs.order(tables, record)
    if origins := record.origins:
        gains = history.of_plans(tables, record, origins) if record.effort.seconds else ()
        if tables.format < 7:
            origins = replace(origins, warnings=_warnings(tables, origins))
        given_up = (
            why for name in origins.by_problem() for why in protocols.search_of(tables, name).given_up
        )
        record = replace(record, origins=origins, history=gains, given_up=tuple(dict.fromkeys(given_up)))
        plans.note_shown(tables, origins, is_new=True)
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
    runs.order(tables, record)
    plans.note_shown(tables, origins, is_new=False)
    question = record.question
    for problem_id, alike in origins.by_problem().items() if tables.format >= 7 else ():
        for copy in dict.fromkeys(
            [*(one.plan for one in alike if one.plan), *record.fronts.get(problem_id, ())]
        ):
            name = plans.name_of(problem_id, copy.digest, copy.order)
            entry = tables.plans[name]
            if (entry.builds and plans.stands(tables, entry)) or not proof_of(tables, copy.digest):
                continue
            if not (
                tables.old_jobs.get(job_id := f"reprove/{name}") or tables.cancelled.get(task_id(job_id))
            ):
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


def _warnings(tables: Tables, origins: Origins) -> tuple[str, ...]:
    """An installed plan's proof may fall and come back. Release 0.6.0 saved that warning with the answer."""
    about = {UNSAFE.format(one.name): one.installed[0] for one in origins.each if one.installed}
    unproven = (warning for warning, digest in about.items() if not proof_of(tables, digest))
    return *(warning for warning in origins.warnings if warning not in about), *unproven


def note_design(tables: Tables, record: RequestRecord, origins: Origins) -> None:
    """A network goes by its first request that has a label, and until then by its latest."""
    name = text_digest(" ".join(sorted(one.problem_id for one in origins.of_whole_network().each)))
    earlier = tables.designs.get(name) if tables.format >= 7 else None
    if not (earlier and tables.old_requests[earlier].question.label):
        tables.designs.put(name, record.id)


def note_answer(tables: Tables, record: RequestRecord) -> None:
    question = record.question
    is_whole = (
        record.outcome == "found" and question.seconds is None and not (question.offered or record.given_up)
    )
    if is_whole and record.origins and not _has_had_news(tables, record, record.origins):
        tables.repeats.put(repeats.name_of(record.question), _offerings(tables, record))


def _has_had_news(tables: Tables, record: RequestRecord, origins: Origins) -> bool:
    """What came from elsewhere or was doubted while a request was open, its pricing may not have seen."""
    own, counts = origins.by_problem(), [tables.last_proved.get(str(record.question.n)) or 0]
    for family in dict.fromkeys(map(family_of, own)):
        counts += [count for problem, count in tables.last_planned.get(family) or () if problem not in own]
    return max(counts) >= record.number or origins.generation != tables.meta.generation


def is_repeat(tables: Tables, record: RequestRecord) -> bool:
    noted = tables.repeats.get(repeats.name_of(record.question))
    return noted is not None and noted == _offerings(tables, record)


def _offerings(tables: Tables, record: RequestRecord) -> str:
    families = sorted({family_of(one.problem_id) for one in record.origins.each}) if record.origins else ()
    newest = [
        tables.planned.get(family) if tables.format >= 7 else (tables.latest_plans.get(family) or [])[:1]
        for family in families
    ]
    protocols = tables.last_proved.get(str(record.question.n))
    return text_digest(encode((tables.meta.generation, protocols, newest)).hex())
