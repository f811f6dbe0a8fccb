"""How far each audit has got, and what its findings do. Workers do the auditing."""

from itertools import islice

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog.commands import SaveAudit
from rbfoundry.catalog.records import BACKGROUND_AUDIT, task_id
from rbfoundry.catalog.tables import Tables, place
from rbfoundry.catalog.verdicts import sequence, standing
from rbfoundry.catalog.verdicts.disputes import MAX_LISTED, dispute, is_disputed
from rbfoundry.catalog.work.jobs import require_owner
from rbfoundry.core.errors import InputError

MAX_OPEN = 16


def load(tables: Tables, audit_id: str) -> api.Audit:
    audit = tables.audits.get(audit_id)
    if audit_id == BACKGROUND_AUDIT:
        audit, stopped = audit or api.Audit(audit_id, 0), tables.cancelled.get(task_id(audit_id)) is not None
        return replace(audit, total=tables.counts.verdicts, done=stopped, cancelled=stopped)
    if audit is None:
        raise api.NotFound(f"there is no audit {audit_id[:80]!r}")
    return audit


def start(tables: Tables, audit_id: str, engineer: str | None) -> api.Audit:
    api.require_name("the audit's id", audit_id)
    if audit_id == BACKGROUND_AUDIT:
        raise api.Conflict(f"the id {audit_id} names the audit that idle workers do")
    earlier = tables.audits.get(audit_id)
    if earlier and earlier.engineer not in (None, engineer):
        raise api.Conflict(f"the id {audit_id} already names another engineer's audit")
    if earlier is None:
        if len(tables.meta.auditing) >= MAX_OPEN:
            raise api.Overloaded(f"{MAX_OPEN} audits are running, the limit: wait for one to finish")
        total = tables.counts.verdicts
        tables.audits.put(audit_id, api.Audit(audit_id, total, done=total == 0, engineer=engineer))
        tables.meta.auditing += [audit_id] if total else []
        tables.touch("audit", audit_id)
    return load(tables, audit_id)


def cancel(tables: Tables, audit: api.Audit, by: api.Engineer) -> api.Audit:
    require_owner(by, audit.engineer or "an unknown engineer", f"audit {audit.id}")
    if not audit.done:
        undecided = audit.undecided + audit.total - audit.audited
        tables.audits.put(audit.id, audit := replace(audit, undecided=undecided, done=True, cancelled=True))
        tables.meta.auditing.remove(audit.id)
        tables.touch("audit", audit.id)
    return audit


def save(tables: Tables, command: SaveAudit) -> None:
    audit = load(tables, command.audit)
    if not 0 <= command.start < command.end <= audit.total:
        raise InputError(f"positions {command.start} to {command.end} are outside audit {audit.id}")
    disputed, undecided = dict.fromkeys(audit.disputed), 0
    for finding in command.findings:
        verdict, _ = sequence.saved_at(tables, finding.position)
        if finding.flaw is not None:
            evidence = {"position": finding.position, "build": verdict.build}
            dispute(tables, verdict.key, "audit", finding.flaw, evidence)
        elif finding.recheck is not None:
            # A pass from before a restore does not count again on the re-checker's word alone.
            era = tables.meta.restored_at if finding.position >= tables.meta.restored_verdicts else 0.0
            standing.save_recheck(tables, verdict, finding.recheck, "audit", era)
            is_void = finding.recheck.build in tables.meta.withdrawn
            if is_void or finding.recheck.outcome == "inconclusive":
                undecided += not is_audited(tables, audit, finding.position)
        if is_disputed(tables, verdict.key):
            disputed[verdict.key] = None
    audit = replace(audit, disputed=tuple(disputed)[:MAX_LISTED])
    if audit.cancelled and audit.id != BACKGROUND_AUDIT:  # What it found still counts.
        tables.audits.put(audit.id, audit)
        return
    audited = advance(tables, audit, command.start, command.end)
    if audit.id == BACKGROUND_AUDIT:
        tables.counts.audited = audited
    done = audited == audit.total and audit.id != BACKGROUND_AUDIT
    if done and audit.id in tables.meta.auditing:
        tables.meta.auditing.remove(audit.id)
        audit = with_earlier_disputes(tables, audit)
    tables.audits.put(
        audit.id, replace(audit, audited=audited, undecided=audit.undecided + undecided, done=done)
    )
    tables.touch("audit", audit.id)


def with_earlier_disputes(tables: Tables, audit: api.Audit) -> api.Audit:
    """Workers are not given the verdicts of a disputed key. Those do not hold either."""
    earlier = (key for key, _ in tables.disputes.items() if tables.keys[key][0].position < audit.total)
    disputed = dict.fromkeys([*audit.disputed, *islice(earlier, MAX_LISTED)])
    return replace(audit, disputed=tuple(disputed)[:MAX_LISTED])


def begin_again(tables: Tables) -> None:
    """Any range of an open audit may have been done with the build that is now withdrawn."""
    for audit_id in BACKGROUND_AUDIT, *tables.meta.auditing:
        for name, _ in list(tables.audited.items(f"{audit_id}/")):
            tables.audited.delete(name)
        tables.audits.put(audit_id, replace(load(tables, audit_id), audited=0, undecided=0))
        tables.touch("audit", audit_id)
    tables.counts.audited = 0


def is_audited(tables: Tables, audit: api.Audit, position: int) -> bool:
    own = f"{audit.id}/"
    ends = tables.audited.values(own, own + place(position), reverse=True)
    return position < audit.audited or any(position < end for end in ends)


def advance(tables: Tables, audit: api.Audit, start: int, end: int) -> int:
    """Ranges finish in any order. Returns the position below which all have."""
    own = f"{audit.id}/{place(start)}"
    tables.audited.put(own, max(end, tables.audited.get(own) or 0))
    audited = audit.audited
    for key, range_end in list(
        tables.audited.items(f"{audit.id}/", start=f"{audit.id}/{place(min(start, audited))}")
    ):
        if int(key.split("/")[1], 16) > audited:
            break
        audited = max(audited, range_end)
        tables.audited.delete(key)
    return audited
