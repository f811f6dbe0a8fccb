"""Ending the trust in many proofs at once, by withdrawing a build or by restoring a backup.

One flag takes them all out of answers. Listing who relied on them, and queueing them to be proved again, each
need a scan of the whole ledger, which is done a page at a time.
"""

from collections.abc import Iterator

from rbfoundry import api
from rbfoundry.catalog.atlas.fronts import name_of
from rbfoundry.catalog.atlas.proofs import proof_of, proof_stands
from rbfoundry.catalog.commands import Reliance, Withdraw
from rbfoundry.catalog.outdated import bounds_fall_with, is_outdated, upgraded_at
from rbfoundry.catalog.records import CheckRecord, ReproveJob, Text
from rbfoundry.catalog.tables import EVERYONE, Tables
from rbfoundry.catalog.verdicts.disputes import is_disputed, raise_alarm
from rbfoundry.catalog.work import audits, checks, jobs
from rbfoundry.core.model import Model
from rbfoundry.core.problem import Problem

PAGE_KIB = 2048
"""A record counts for its text's size, and at least 1."""
_START = "text", ""
Position = tuple[str, str, str]
FIRST = *_START, ""
Read = tuple[Position, int, str, str]
"""For each thing read: where to start at it, its size, and the key and answer that rely on the build."""


def withdraw(tables: Tables, command: Withdraw) -> api.Withdrawal:
    if command.installed and tables.builds.get(command.build) is None:
        tables.builds.put(command.build, api.Build(command.build))
    reliance = preview(tables, command.build, None, dry_run=False)
    if command.build not in tables.meta.withdrawn:
        end_trust(tables, command, reliance)
        review(tables)
        audits.begin_again(tables)
    return reliance.withdrawal


def end_trust(tables: Tables, command: Withdraw, reliance: Reliance) -> None:
    tables.meta.withdrawn.append(command.build)
    answers = reliance.withdrawal.requests
    count = f"{'at least ' if reliance.next else ''}{len(answers)}"
    message = f"{command.by} withdrew build {command.build}; {count} answers relied on it"
    raise_alarm(tables, "withdrawal", message, None, answers, {"build": command.build})
    tables.meta.reviewing = _START


def begin_era(tables: Tables, origin: str) -> None:
    """A backup knows of no dispute or withdrawal that came after it, so none of its proofs counts."""
    meta = tables.meta
    meta.restored_at, meta.restored_verdicts = max(tables.now, meta.restored_at + 1), meta.counts.verdicts
    meta.restored_as = origin
    meta.generation += 1
    meta.reviewing = _START
    tables.touch("cluster")


def review(tables: Tables) -> None:
    """Queue the next page of what must be proved again, if a review is under way."""
    start, tables.meta.reviewing, size = tables.meta.reviewing, None, 0
    for table, name, record in _records(tables, *start) if start else ():
        if size >= PAGE_KIB // 4:
            tables.meta.reviewing = table, name
            return
        size += _size(record)
        if isinstance(record, CheckRecord):
            if checks.is_doubted(tables, record):
                tables.relied.put(name, _keys_by_build(tables, record))
                checks.reopen_check(tables, record)
            continue
        if plan := record.proofs[0].problem:
            is_settled = proof_of(tables, name) or is_disputed(tables, record.proofs[0].key)
            if not (is_settled or (tables.format >= 9 and is_outdated(record.proofs[0].model, plan))):
                jobs.enqueue(
                    tables, ReproveJob(f"reprove/{name}", record.source, plan, record.proofs[0].order)
                )
            continue
        standing = {proof.model for proof in record.proofs if proof_stands(tables, proof)}
        doubted = {proof.model for proof in record.proofs if not is_disputed(tables, proof.key)}
        for model in sorted(model for model in doubted - standing if isinstance(model, Model)):
            jobs.enqueue(
                tables, ReproveJob(reproof_id(name, model), record.source, Problem.of_models((model,)))
            )


def reproof_id(digest: str, model: Model) -> str:
    return f"reprove/{digest}/{model.n}/{model.fault}"


def preview(tables: Tables, build_id: str, start: Position | None, dry_run: bool = True) -> Reliance:
    return first_page(tables, build_id, _relying(tables, build_id, start or FIRST), dry_run)


def first_page(tables: Tables, build_id: str, reads: Iterator[Read], dry_run: bool) -> Reliance:
    build = tables.builds.get(build_id)
    if build is None:
        known = ", ".join(build.id for build in tables.builds.values()) or "none"
        raise api.NotFound(f"no record names the build {build_id[:80]!r}; the ledger's builds are: {known}")
    keys: dict[str, None] = {}
    answers: dict[str, None] = {}
    size, rest = 0, None
    for position, weight, key, answer in reads:
        if size >= PAGE_KIB:
            rest = position
            break
        size += weight
        keys[key] = answers[answer] = None
    listed = tuple(filter(None, answers)), tuple(filter(None, keys))
    return Reliance(api.Withdrawal(build_id, dry_run, build.verdicts, build.rechecks, *listed), rest)


def _relying(tables: Tables, build: str, start: Position) -> Iterator[Read]:
    if start[0] in ("text", "check"):
        yield from proved_by(tables, build, start)
        start = "plan", "", ""
    if start[0] == "plan":
        yield from _priced_by(tables, build, start)
        start = "refused", "", ""
    if start[0] == "refused":
        for handed, answer in tables.handed.items(f"{build}/", start=start[2]):
            yield ("refused", "", handed), 1, "", answer
        start = "unnamed", "", ""
    yield from _refused_before_the_upgrade(tables, build, start[2])


def _refused_before_the_upgrade(tables: Tables, build: str, first: str) -> Iterator[Read]:
    """Those refusals name no build, and are in no index."""
    last = upgraded_at(tables.meta)[0] if tables.format >= 9 else 0
    for name, request_id in tables.numbered.items(f"{EVERYONE}/", start=first or None):
        if (record := tables.requests[request_id]).number > last:
            return
        falls = record.outcome == "impossible" and bounds_fall_with(tables.meta, record, build)
        yield ("unnamed", "", name), 1 + len(record.question.network or "") // 1024, "", request_id * falls


def proved_by(tables: Tables, build: str, start: Position) -> Iterator[Read]:
    for table, name, record in _records(tables, *start[:2]):
        first = start[2] if (table, name) == start[:2] else ""
        if isinstance(record, CheckRecord):
            given = _keys_by_build(tables, record).get(build)
            yield (table, name, ""), _size(record), *(("", "") if given is None else (given, name))
            continue
        yield (table, name, first), _size(record), "", ""
        for key in sorted({p.key for p in record.proofs if build in (p.checker_build, p.rechecker_build)}):
            yield (table, name, max(first, key)), 0, key, ""
            for handed, answer in tables.handed.items(f"{key}/", start=first):
                yield (table, name, handed), 1, key, answer


def _priced_by(tables: Tables, build: str, start: Position) -> Iterator[Read]:
    """The answers whose plans it priced on another build's proof. Their keys do not rely on it."""
    for name, entry in tables.fronts.items("network-", start=start[1] or None):
        first = start[2] if name == start[1] else ""
        yield ("plan", name, first), 1, "", ""
        if build not in (*entry.builds, *(tables.relied.get(name) or ())):
            continue
        proofs = tables.texts[entry.digest].proofs
        if any(build in (proof.checker_build, proof.rechecker_build) for proof in proofs):
            continue
        for handed, answer in tables.handed.items(f"{proofs[0].key}/", start=first):
            record = tables.requests.get(answer)
            each = record.origins.each if record else ()
            held = (name_of(o.problem_id, o.plan.digest, o.plan.order) for o in each if o.plan)
            yield ("plan", name, handed), 1 + len(each), "", answer if name in held else ""


def _keys_by_build(tables: Tables, check: CheckRecord) -> dict[str, str]:
    """Of every result that the check has had."""
    return (tables.relied.get(check.job.id) or {}) | dict.fromkeys(check.builds, check.key)


def _records(tables: Tables, table: str, start: str) -> Iterator[tuple[str, str, Text | CheckRecord]]:
    if table == "text":
        yield from (("text", digest, text) for digest, text in tables.texts.items(start=start))
        start = ""
    yield from (("check", check_id, check) for check_id, check in tables.checks.items(start=start))


def _size(record: Text | CheckRecord) -> int:
    return 1 + (len(record.source) if isinstance(record, Text) else record.job.size) // 1024
