"""The recorded ledgers of earlier releases, and what an upgrade may change in them."""

from pathlib import Path

import msgspec

from rbfoundry import api
from rbfoundry.language.theorems import impossible_together
from rbfoundry.ledger.state import State, Transaction
from rbfoundry.upgrade import UpgradingCatalog
from testbed.ledger.memory import MemoryTable

DATA = Path(__file__).parents[1] / "data"


def as_converted(table: MemoryTable) -> State:
    """The state that a replica would serve, with the table itself left as it is."""
    rows, catalog = Transaction(table), UpgradingCatalog()
    if catalog.has_old_rows(table):
        catalog.convert(table, rows)
    return State(rows, catalog)


def is_settled_by_the_upgrade(then: api.Request) -> bool:
    """An open request that a theorem or a refusal answers. Release 0.7.0 closed it at its first command."""
    question = then.question
    if then.closed or question.is_on_network:
        return bool(question.refusal) and not then.closed
    return bool(
        question.refusal or impossible_together(question.models(), question.budget, question.max_steps)
    )


REWORDED = {
    "ledger holds no proven protocol within these bounds": "atlas held no protocol within these limits",
    "the nearest known takes": "the atlas's nearest takes",
}


def reworded(then: str) -> str:
    for old, new in REWORDED.items():
        then = then.replace(old, new)
    return then


def unpacked(stored: bytes) -> object:
    try:
        return msgspec.msgpack.decode(stored[1:]) if stored[:1] == b"\x01" else stored
    except msgspec.DecodeError:
        return stored


def without_new_fields(now: object, then: object, is_record: bool = False) -> object:
    """A record may have gained fields at its end. A list must be as long as it was."""
    if isinstance(now, dict) and isinstance(then, dict):
        return {key: without_new_fields(now[key], then[key]) for key in now if key in then}
    if isinstance(now, list) and isinstance(then, list):
        if is_record or len(set(map(type, then))) > 1:
            now = now[: len(then)]
        return [*map(without_new_fields, now, then), *now[len(then) :]]
    return then if isinstance(then, str) and now == reworded(then) else now
