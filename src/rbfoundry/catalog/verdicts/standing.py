"""Saving re-checks, and what a key is worth."""

from itertools import islice

from msgspec.structs import asdict, replace

from rbfoundry import api
from rbfoundry.catalog.records import KeyEntry, RecheckRecord, VerdictRecord, is_hex, text_digest, unpack_body
from rbfoundry.catalog.tables import Tables, place
from rbfoundry.catalog.verdicts import sequence
from rbfoundry.catalog.verdicts.batches import credit
from rbfoundry.catalog.verdicts.disputes import dispute, is_disputed
from rbfoundry.core.errors import InputError
from rbfoundry.proof.agreement import agree, conflict

SHORTEST_PREFIX = 8
RECHECKED_TEXT_KEPT = 256 << 10


def save_recheck(
    tables: Tables, record: VerdictRecord, recheck: RecheckRecord, kind: api.AlarmKind, era: float
) -> bool:
    """Keep the re-check of a pass, and dispute the key if the two differ. True if they agree."""
    if recheck.key != record.key or recheck.source != record.source:
        raise InputError(f"the re-check of {recheck.key[:64]} is for another text than its verdict")
    if recheck.build in tables.meta.withdrawn:
        return False
    recheck = replace(recheck, checker=record.build, era=era)
    earlier = tables.rechecks.get(recheck.key) or []
    if _is_news(recheck, earlier):
        tables.rechecks.put(recheck.key, [*earlier, recheck])
        credit(tables, recheck.build, rechecks=1)
    verdict = record.result()
    if message := conflict(verdict, recheck):
        evidence = {"checker": verdict.to_json(), "rechecker": asdict(recheck)}
        dispute(tables, record.key, kind, message, evidence)
    return agree(verdict, recheck)


def _is_news(recheck: RecheckRecord, earlier: list[RecheckRecord]) -> bool:
    """Endless texts share one key. Past a size, only a result that says something else is worth keeping."""
    if sum(len(one.source) for one in earlier) < RECHECKED_TEXT_KEPT:
        return recheck not in earlier
    return all(replace(one, source=recheck.source, detail=recheck.detail) != recheck for one in earlier)


def live_name(tables: Tables, key: str) -> str:
    """Where the runs of a key are that count. Those from before a restore do not."""
    return f"{key}/{tables.meta.restored_at!r}" if tables.meta.restored_at else key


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
            api.SavedVerdict(one.build, worker, unpack_body(one.body), one.build in withdrawn, one.source)
            for one, worker in saved
        ),
        rechecks=tuple(
            api.SavedRecheck(r.outcome, text_digest(r.source), r.build, r.build in withdrawn)
            for r in rechecks
        ),
        live=tuple(run for runs in tables.live.values(key) for run in runs),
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
        trusted = {recheck.build, recheck.checker}.isdisjoint(tables.meta.withdrawn)
        if recheck.outcome == "verified" and trusted and recheck.era == tables.meta.restored_at:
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
