"""Which questions on networks have been answered with all that the atlas can offer them.

A new request has workers price other tariffs' plans and the threshold protocols of its size. If none has come
since the same question was answered, that would find nothing, and the ledger can answer by itself.
"""

from msgspec.structs import replace

from rbfoundry.catalog.records import RequestRecord, encode, text_digest
from rbfoundry.catalog.tables import Tables
from rbfoundry.core.problem import family_of


def note_protocol(tables: Tables, size: int) -> None:
    if tables.format >= 6:
        tables.last_proved.put(str(size), tables.counts.requests)


def note_answer(tables: Tables, record: RequestRecord) -> None:
    """A protocol that came while the request was open may not have been priced for it."""
    question = record.question
    is_whole = record.outcome == "found" and question.seconds is None and not question.offered
    if is_whole and (tables.last_proved.get(str(question.n)) or 0) < record.number:
        tables.repeats.put(_name(record), _offerings(tables, record))


def is_repeat(tables: Tables, record: RequestRecord) -> bool:
    noted = tables.repeats.get(_name(record))
    return noted is not None and noted == _offerings(tables, record)


def _name(record: RequestRecord) -> str:
    return text_digest(encode(replace(record.question, label="")).hex())


def _offerings(tables: Tables, record: RequestRecord) -> str:
    families = sorted({family_of(one.problem_id) for one in record.origins.each}) if record.origins else ()
    newest = [(tables.latest_plans.get(family) or [])[:1] for family in families]
    protocols = tables.last_proved.get(str(record.question.n))
    return text_digest(encode((tables.meta.generation, protocols, newest)).hex())
