"""Saving re-checks, and what a key is worth."""

from itertools import islice

import msgspec

from rbfoundry import api
from rbfoundry.catalog import sequence
from rbfoundry.catalog.batches import credit
from rbfoundry.catalog.disputes import dispute, is_disputed
from rbfoundry.catalog.records import KeyEntry, RecheckRecord, VerdictRecord, is_hex, text_digest, unpack_body
from rbfoundry.catalog.tables import Tables, place
from rbfoundry.core.errors import InputError

SHORTEST_PREFIX = 8


def save_recheck(tables: Tables, verdict: VerdictRecord, recheck: RecheckRecord, kind: api.AlarmKind) -> bool:
    """Keep the re-check of a pass, and dispute the key if the two differ. True if they agree."""
    if recheck.key != verdict.key or recheck.source != verdict.source:
        raise InputError(f"the re-check of {recheck.key[:64]} is for another text than its verdict")
    if recheck.build in tables.meta.withdrawn:
        return False
    recheck = msgspec.structs.replace(recheck, checker=verdict.build)
    earlier = tables.rechecks.get(recheck.key) or []
    if recheck not in earlier:
        tables.rechecks.put(recheck.key, [*earlier, recheck])
        credit(tables, recheck.build, rechecks=1)
    if recheck.outcome == "inconclusive":
        return False
    body = unpack_body(verdict.body)
    if not recheck.agrees_with(body):
        said = "{} at {} messages and {} steps".format
        checker = said(verdict.outcome, body["messages"], body["steps"])
        rechecker = said(recheck.outcome, recheck.messages, recheck.steps)
        evidence = {"checker": body, "rechecker": msgspec.structs.asdict(recheck)}
        dispute(
            tables, verdict.key, kind, f"the checker says {checker}, and the re-checker {rechecker}", evidence
        )
    return recheck.agrees_with(body)


def report(tables: Tables, prefix: str) -> api.KeyReport:
    key, entries = _find(tables, prefix)
    withdrawn = tables.meta.withdrawn
    # What stands comes first, so that the report's text is the one its first trace speaks of.
    entries.sort(key=lambda entry: (entry.build in withdrawn, entry.outcome == "inconclusive"))
    saved = [sequence.saved_at(tables, entry.position) for entry in entries]
    rechecks = tables.rechecks.get(key) or []
    first, _ = saved[0]
    source, standing = _standing(tables, first, rechecks)
    return api.KeyReport(
        key=key,
        n=first.model.n,
        fault=first.model.fault,
        source=source,
        standing=standing,
        verdicts=tuple(
            api.SavedVerdict(one.build, worker, unpack_body(one.body), one.build in withdrawn)
            for one, worker in saved
        ),
        rechecks=tuple(
            api.SavedRecheck(r.outcome, text_digest(r.source), r.build, r.build in withdrawn)
            for r in rechecks
        ),
        live=tuple(tables.live.get(key) or ()),
        disputes=tuple(tables.alarms[place(number)] for number in tables.disputes.get(key) or ()),
    )


def _standing(
    tables: Tables, verdict: VerdictRecord, rechecks: list[RecheckRecord]
) -> tuple[str, api.Standing]:
    """A key's standing, with the text to show: for "verified", one that both checkers have read."""
    if is_disputed(tables, verdict.key):
        return verdict.source, "disputed"
    if verdict.build in tables.meta.withdrawn:
        return verdict.source, "withdrawn"
    if verdict.outcome != "verified":
        return verdict.source, verdict.outcome
    for recheck in rechecks:
        if recheck.outcome == "verified" and {recheck.build, recheck.checker}.isdisjoint(
            tables.meta.withdrawn
        ):
            return recheck.source, "verified"
    return verdict.source, "unconfirmed"


def _find(tables: Tables, prefix: str) -> tuple[str, list[KeyEntry]]:
    if not is_hex(prefix.lower(), SHORTEST_PREFIX):
        raise InputError(f"the key is {prefix[:80]!r}: expected {SHORTEST_PREFIX} to 64 hexadecimal digits")
    if entries := tables.keys.get(prefix.lower()):  # A whole key needs no scan, and so one block of one file.
        return prefix.lower(), entries
    matches = list(islice(tables.keys.items(prefix.lower()), 2))
    if not matches:
        raise api.NotFound(f"the ledger has no key that starts with {prefix}")
    if len(matches) > 1:
        raise InputError(f"several keys start with {prefix}: expected more digits")
    return matches[0]
