"""Saving re-checks, and what a key is worth."""

from itertools import islice

from msgspec import to_builtins
from msgspec.structs import asdict, replace

from rbfoundry import api
from rbfoundry.catalog.outdated import is_outdated
from rbfoundry.catalog.records import (
    Figures,
    KeyEntry,
    RecheckRecord,
    VerdictRecord,
    is_hex,
    size_of,
    text_digest,
    unpack_body,
    unpack_figures,
)
from rbfoundry.catalog.tables import Tables, place
from rbfoundry.catalog.verdicts import sequence
from rbfoundry.catalog.verdicts.batches import credit
from rbfoundry.catalog.verdicts.disputes import dispute, is_disputed
from rbfoundry.core.errors import InputError
from rbfoundry.core.problem import Problem
from rbfoundry.proof.agreement import agree, conflict, conflict_on_charges

SHORTEST_PREFIX = 8
RECHECKED_TEXT_KEPT = 256 << 10


def save_recheck(
    tables: Tables, record: VerdictRecord, recheck: RecheckRecord, kind: api.AlarmKind, era: float
) -> Figures | None:
    """Keep the re-check of a pass, and dispute the key if the two differ. Returns the pass if they agree."""
    if recheck.key != record.key or recheck.source != record.source:
        raise InputError(f"the re-check of {recheck.key[:64]} is for another text than its verdict")
    if _problem(recheck) != _problem(record):
        raise InputError(f"the re-check of {recheck.key[:64]} is for other placements than its verdict")
    if recheck.build in tables.meta.withdrawn:
        return None
    recheck = replace(recheck, checker=record.build, era=era)
    earlier = tables.rechecks.get(recheck.key) or []
    if _is_news(recheck, earlier):
        tables.rechecks.put(recheck.key, [*earlier, recheck])
        credit(tables, recheck.build, rechecks=1)
    verdict = unpack_figures(record.body)
    message = conflict(verdict, recheck)
    if record.plan and recheck.plan and not message:
        message = conflict_on_charges(record.build, record.plan.charges, recheck, recheck.plan.charges)
    if not message:
        return verdict if agree(verdict, recheck) else None
    evidence = {"checker": record.result().to_json(), "rechecker": asdict(recheck)}
    del evidence["rechecker"]["plan"]
    if record.plan and recheck.plan:
        evidence["problem"] = to_builtins(record.plan.problem)
        evidence["checker"]["charges"] = record.plan.charges
        evidence["rechecker"]["charges"] = recheck.plan.charges
    dispute(tables, record.key, kind, message, evidence)
    return None


def _problem(record: VerdictRecord | RecheckRecord) -> Problem | None:
    return record.plan.problem if record.plan else None


def _is_news(recheck: RecheckRecord, earlier: list[RecheckRecord]) -> bool:
    """Endless texts share one key. Past a size, only a result that says something else is worth keeping."""
    if sum(len(one.source) + size_of("", one.plan) for one in earlier) < RECHECKED_TEXT_KEPT:
        return recheck not in earlier
    spelling = {"source": recheck.source, "detail": recheck.detail, "plan": recheck.plan}
    return all(replace(one, **spelling) != recheck for one in earlier)


def is_ruled_out(tables: Tables, key: str) -> bool:
    """Whether a key that was once proven can get no new proof."""
    return bool(tables.meta.generation) and (is_disputed(tables, key) or _has(tables, key, "failed"))


def is_retracted(tables: Tables, key: str, outcome: str) -> bool:
    """Whether the ledger no longer vouches for an outcome that a key once had."""
    if not tables.meta.generation:
        return False
    lacks_recheck = outcome == "verified" and not _agreeing(tables, tables.rechecks.get(key) or [])
    return is_disputed(tables, key) or lacks_recheck or not _has(tables, key, outcome)


def _has(tables: Tables, key: str, outcome: str) -> bool:
    entries = tables.keys.get(key) or ()
    return any(one.outcome == outcome and one.build not in tables.meta.withdrawn for one in entries)


def live_name(tables: Tables, key: str) -> str:
    """Where the runs of a key are that count. Those from before a restore do not."""
    return f"{key}/{tables.meta.restored_at!r}" if tables.meta.restored_at else key


def report(tables: Tables, prefix: str) -> api.KeyReport:
    key, entries = _find(tables, prefix)
    withdrawn = tables.meta.withdrawn
    # What stands comes first, so that the report's text is the one its first trace speaks of.
    entries = sorted(entries, key=lambda entry: (entry.build in withdrawn, entry.outcome == "inconclusive"))
    saved = [sequence.saved_at(tables, entry.position) for entry in entries]
    rechecks = tables.rechecks.get(key) or []
    run_keys = [key, *(tables.plan_runs.get(key) or ())]
    first, _ = saved[0]
    shown, standing = _standing(tables, first, rechecks)
    return api.KeyReport(
        key=key,
        n=first.model.n,
        fault=" or ".join(shown.plan.problem.faults) if shown.plan else first.model.fault,
        source=shown.source,
        standing=standing,
        verdicts=tuple(
            api.SavedVerdict(
                one.build, worker, unpack_body(one.body), one.build in withdrawn, one.source, _problem(one)
            )
            for one, worker in saved
        ),
        rechecks=tuple(
            api.SavedRecheck(r.outcome, text_digest(r.source), r.build, r.build in withdrawn)
            for r in rechecks
        ),
        live=tuple(run for name in run_keys for runs in tables.live.values(name) for run in runs),
        disputes=tuple(tables.alarms[place(number)] for number in tables.disputes.get(key) or ()),
        problem=_problem(shown),
    )


def _standing(
    tables: Tables, verdict: VerdictRecord, rechecks: list[RecheckRecord]
) -> tuple[VerdictRecord | RecheckRecord, api.Standing]:
    """A key's standing, and whose text to show: for "verified", one that both checkers have read."""
    if is_disputed(tables, verdict.key):
        return verdict, "disputed"
    if verdict.build in tables.meta.withdrawn:
        return verdict, "withdrawn"
    if verdict.outcome != "verified":
        return verdict, verdict.outcome
    recheck = _agreeing(tables, [each for each in rechecks if not is_outdated(verdict.model, _problem(each))])
    return (recheck, "verified") if recheck else (verdict, "unconfirmed")


def _agreeing(tables: Tables, rechecks: list[RecheckRecord]) -> RecheckRecord | None:
    for recheck in rechecks:
        trusted = {recheck.build, recheck.checker}.isdisjoint(tables.meta.withdrawn)
        if recheck.outcome == "verified" and trusted and recheck.era == tables.meta.restored_at:
            return recheck
    return None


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
