"""Which questions on networks have been answered with all that the atlas can offer them.

A new request has workers price other tariffs' plans and the threshold protocols of its size. If none has come
since the same question was last asked, that would find nothing, and the ledger can answer by itself.
"""

from msgspec import to_builtins
from msgspec.structs import replace

from rbfoundry.api import Question
from rbfoundry.catalog.atlas.starts import families_for
from rbfoundry.catalog.records import Origins, RequestRecord, encode, text_digest
from rbfoundry.catalog.tables import Tables
from rbfoundry.core.network import MAX_NETWORK_NODES
from rbfoundry.core.problem import FamilyId, ProblemId, family_of


def note_protocol(tables: Tables, size: int) -> None:
    tables.last_proved.put(str(size), tables.counts.requests)


def note_plan(tables: Tables, problem_id: ProblemId) -> None:
    """It keeps more problems than one request has, so the latest that is not a request's own is there."""
    family = family_of(problem_id)
    others = [one for one in tables.last_planned.get(family) or () if one[0] != problem_id]
    tables.last_planned.put(family, [(problem_id, tables.counts.requests), *others[:MAX_NETWORK_NODES]])
    tables.planned.put(family, (tables.planned.get(family) or 0) + 1)


def note_answer(tables: Tables, record: RequestRecord) -> None:
    question = record.question
    is_found = record.state == "done" and record.outcome == "found"
    is_whole = question.seconds is None and not (question.offered or record.given_up)
    if is_found and is_whole and not _has_had_news(tables, record, record.origins):
        tables.repeats.put(name_of(record.question), _offerings(tables, record))


def _has_had_news(tables: Tables, record: RequestRecord, origins: Origins) -> bool:
    """What came from elsewhere or was doubted while a request was open, its pricing may not have seen."""
    own, counts = origins.by_problem(), [tables.last_proved.get(str(record.question.n)) or 0]
    for family in _families(origins):
        counts += [count for problem, count in tables.last_planned.get(family) or () if problem not in own]
    return max(counts) >= record.number or origins.generation != tables.meta.generation


def is_repeat(tables: Tables, record: RequestRecord) -> bool:
    noted = tables.repeats.get(name_of(record.question))
    return noted is not None and noted == _offerings(tables, record)


def _families(origins: Origins) -> list[FamilyId]:
    """Those whose plans are priced for a request."""
    return sorted(
        {family for name in {one.problem_id for one in origins.each} for family in families_for(name)}
    )


def name_of(question: Question) -> str:
    """As a plain map, since a struct's encoding changes with its number of fields, even of unset ones."""
    return text_digest(encode(to_builtins(replace(question, label=""))).hex())


def _offerings(tables: Tables, record: RequestRecord) -> str:
    newest = [tables.planned.get(family) for family in _families(record.origins)]
    protocols = tables.last_proved.get(str(record.question.n))
    # An earlier release may have read the question otherwise or lost a warning, so its notes never match.
    aim = () if record.origins.aim is None else (record.origins.aim,)
    return text_digest(encode((tables.meta.generation, protocols, newest, *aim)).hex())
