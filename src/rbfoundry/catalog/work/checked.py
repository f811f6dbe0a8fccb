"""Files that engineers have only checked. None answers a request, but an answer names one that beats it."""

from contextlib import suppress

from rbfoundry import api
from rbfoundry.catalog.records import CheckRecord, text_digest, unpack_verdict
from rbfoundry.catalog.tables import Tables, place
from rbfoundry.catalog.verdicts.standing import is_retracted
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.core.verdict import Outcome
from rbfoundry.language.cost import floodable
from rbfoundry.language.parse import parse

MOST_SCANNED = 256


def note(tables: Tables, record: CheckRecord) -> None:
    if record.key and not record.job.question.network:
        verdict = unpack_verdict(record.body)
        if verdict.outcome is Outcome.VERIFIED and isinstance(verdict.faults, Model):
            if not _may_be_offered(record.job.question.source, verdict.faults):
                return
            name = f"{place(verdict.messages)}/{text_digest(record.job.question.source)}"
            tables.known.forget()
            tables.checked.put(
                _under(verdict.faults) + name, (record.key, verdict.messages, verdict.steps or 0)
            )


def _may_be_offered(source: str, model: Model) -> bool:
    with suppress(InputError):  # It is signed, or an earlier release had wider limits.
        return not floodable(parse(source, model, may_be_signed=False), model)
    return False


def better(tables: Tables, question: api.Question, messages: int | None) -> str | None:
    """The key of the cheapest that fits, was checked under each model, and has fewer than these messages."""
    first, *others = map(_under, question.saved_models)
    most = question.most_messages if messages is None else messages - 1
    for name, entry in tables.checked.first(first, MOST_SCANNED):
        if entry[1] > most:
            break
        entries = entry, *(tables.checked.get(other + name.removeprefix(first)) for other in others)
        if all(one and question.in_time(one[2]) and stands(tables, one[0]) for one in entries):
            return entry[0]
    return None


def stands(tables: Tables, key: str) -> bool:
    return not is_retracted(tables, key, "verified")


def warning(key: str) -> str:
    return (
        f"A file that was only checked fits these limits and beats this answer: `rbfoundry show {key[:12]}`. "
        "Offer it with a request to use it."
    )


def _under(model: Model) -> str:
    return f"{model.fault}/{model.n}/"
