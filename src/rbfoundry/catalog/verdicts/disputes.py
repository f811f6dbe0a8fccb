"""Alarms, and disputes: the appended records that take a key out of answers and out of the learner."""

from itertools import islice
from typing import Any

from rbfoundry import api
from rbfoundry.catalog.records import Ties
from rbfoundry.catalog.tables import Tables, keys_in, place

MAX_LISTED = 1000
"""The requests that an alarm's record holds, and that a page of the rest does."""


def is_disputed(tables: Tables, key: str) -> bool:
    return tables.counts.disputes > 0 and tables.disputes.get(key) is not None


def handed_after(tables: Tables, key: str, after: str = "") -> list[str]:
    return list(islice(tables.handed.values(f"{key}/", start=f"{key}/{after}\0"), MAX_LISTED))


def latest_alarms(tables: Tables, limit: int, before: int | None) -> list[api.Alarm]:
    newest = tables.counts.alarms if before is None else min(before - 1, tables.counts.alarms)
    return [tables.alarms[place(number)] for number in range(newest, max(newest - limit, 0), -1)[:MAX_LISTED]]


def raise_alarm(
    tables: Tables,
    kind: api.AlarmKind,
    message: str,
    key: str | None,
    requests: tuple[str, ...],
    evidence: dict[str, Any],
) -> int:
    """Every alarm ends the trust in something saved, so it starts a new generation. Returns its number."""
    tables.counts.alarms += 1
    number = tables.counts.alarms
    alarm = api.Alarm(number, kind, message, tables.now, key, requests[:MAX_LISTED], evidence)
    tables.alarms.put(place(number), alarm)
    tables.meta.generation += 1
    tables.touch("cluster")
    return number


def dispute(tables: Tables, key: str, kind: api.AlarmKind, message: str, evidence: dict[str, Any]) -> None:
    """Keep one dispute of each kind for a key, so that a faulty build cannot bury the alarms."""
    numbers = tables.disputes.get(key) or []
    if any(tables.alarms[place(number)].kind == kind for number in numbers):
        return
    handed = tuple(handed_after(tables, key))
    tables.counts.disputes += not numbers
    tables.disputes.put(key, [*numbers, raise_alarm(tables, kind, message, key, handed, evidence)])
    for other in tables.tied_to(key):
        pass_on(tables, key, other)


def tie(tables: Tables, plan: str, twins: Ties) -> None:
    """Let any dispute of a twin, past or future, be one of the plan too, and the reverse if it covers it."""
    if earlier := tables.ties.get(plan):
        twins = Ties(_besides(twins.others, earlier.others), _besides(twins.covering, earlier.covering))
    if twins != Ties():
        earlier = earlier or Ties()
        tables.ties.put(plan, Ties(earlier.others + twins.others, earlier.covering + twins.covering))
    if tables.counts.disputes:
        for twin in keys_in(twins.others + twins.covering):
            pass_on(tables, twin, plan)
        for twin in keys_in(twins.covering):
            pass_on(tables, plan, twin)


def _besides(keys: bytes, known: bytes) -> bytes:
    return b"" if keys == known else bytes.fromhex("".join(sorted({*keys_in(keys)} - {*keys_in(known)})))


def note_pass(tables: Tables, key: str) -> None:
    """Pass on the disputes that waited for this key to be verified."""
    if tables.counts.disputes and (ties := tables.waiting_ties.get(key)):
        tables.waiting_ties.delete(key)
        for disputed, other in ties:
            pass_on(tables, disputed, other)


def pass_on(tables: Tables, key: str, other: str) -> None:
    """Let a dispute of `key` be one of `other` too, as soon as each has a pass."""
    if is_disputed(tables, key) and not is_disputed(tables, other):
        for one in key, other:
            if not any(entry.outcome == "verified" for entry in tables.keys.get(one) or ()):
                tables.waiting_ties.put(one, [*(tables.waiting_ties.get(one) or ()), (key, other)])
                return
        first = tables.alarms[place(tables.disputes[key][0])]
        message = (
            f"it has the same rules as {key[:16]}, under some of the same faults: see alarm {first.number}"
        )
        dispute(tables, other, first.kind, message, {"twin": key})
