"""The promises of the ledger: what is saved lasts, reads are fresh, and only rightful writes count."""

from collections import Counter, defaultdict

from testbed.chaos.history import (
    CountCall,
    JoinCall,
    Mark,
    PageCall,
    RequestCall,
    Restored,
    ShowCall,
    StatusCall,
)
from testbed.chaos.judge.facts import Facts, Highest, as_written, shown_in
from testbed.chaos.judge.findings import Finding


def _named(mark: Mark) -> str:
    return f"the verdict on {mark.key[:16]} by {mark.build}"


def _is_shown(facts: Facts, mark: Mark) -> bool:
    """In the final reading. One build may have both an inconclusive verdict on a key and a later one."""
    report = facts.last_reports.get(mark.key)
    kept = [(one.build, one.verdict["verdict"]) for one in report.verdicts] if report else []
    return (mark.build, mark.outcome) in kept


def saved_verdicts_last(facts: Facts, finding: Finding) -> None:
    finding.rests_on(len(facts.saved_at), "acknowledged verdicts", 100)
    finding.rests_on(facts.leader_changes(), "changes of leader")
    finding.rests_on(facts.faults("replica"), "faults of replicas")
    finding.rests_on(facts.end is not None, "final readings")
    for write in facts.accepted:
        for refusal in write.got.refusals if write.got else ():
            unsound = refusal.startswith(tuple(mark.key for mark in write.unsound))
            finding.demand(unsound, f"a sound verdict was refused: {refusal}")
    _none_is_saved_again(facts, finding)
    _none_is_overtaken(facts, finding)
    read: dict[int, Mark] = {}
    for call in facts.history.of(PageCall):
        for position, mark in call.got or ():
            finding.demand(read.setdefault(position, mark) == mark, f"position {position} was rewritten")
    finding.rests_on(len(read), "verdicts read during the run", 100)
    if facts.end is None:
        return
    for mark, at in facts.saved_at.items():
        present = _is_shown(facts, mark) if facts.is_hidden(mark) else mark in facts.positions
        finding.demand(present, f"{_named(mark)} was acknowledged at {at:.3f}, and is lost or changed")
    for position, mark in read.items():
        if position < facts.end.verdicts:
            kept_there = facts.marks.get(position, mark if facts.is_hidden(mark) else None)
            finding.demand(kept_there == mark, f"position {position} held {_named(mark)}, and no longer does")
    for proof in (proof for shown in facts.handed_out().values() for _, proof in shown):
        finding.demand(
            proof.key in facts.passes, f"the pass for {proof.key[:16]} was handed out, and is not saved"
        )
    finding.rests_on(len(facts.history.of(Restored)), "backups restored", 0)
    for backup in facts.history.of(Restored):
        _backup_is_whole(facts, finding, backup)


def _none_is_saved_again(facts: Facts, finding: Finding) -> None:
    """Writers repeat themselves, which would put a lost verdict back before the final reading."""
    for write in facts.accepted:
        repeats = Counter(write.got.repeated if write.got else ())
        for mark in write.verdicts:  # each time that it is in the batch: a second copy repeats the first
            at = facts.saved_at.get(mark, write.started)
            if at < write.started and not facts.is_hidden(mark):
                repeats[mark.key] -= 1
                finding.demand(
                    repeats[mark.key] >= 0,
                    f"{_named(mark)} was acknowledged at {at:.3f}, and taken for new at {write.ended:.3f}",
                )


def _none_is_overtaken(facts: Facts, finding: Finding) -> None:
    """A lost verdict may be put back by a repeat whose reply is lost too. It then stands after newer ones."""
    first_sent = {
        mark: write.started
        for write in sorted(facts.writes, key=lambda write: -write.started)
        for mark in write.verdicts
    }
    newest_so_far = 0.0
    for _, mark in sorted(facts.marks.items()):
        at = facts.saved_at.get(mark, newest_so_far)
        finding.demand(
            at >= newest_so_far,
            f"{_named(mark)} was acknowledged at {at:.3f}, and stands after one sent at {newest_so_far:.3f}",
        )
        newest_so_far = max(newest_so_far, first_sent.get(mark, 0.0))


def _backup_is_whole(facts: Facts, finding: Finding, backup: Restored) -> None:
    """It holds all that was saved before it was asked for, in the same places, and nothing from after it."""
    held = {mark: position for position, mark in backup.verdicts}
    for mark, at in facts.saved_at.items():
        if at < backup.since and not facts.is_hidden(mark):
            finding.demand(mark in held, f"{_named(mark)} was saved before the backup, and is not in it")
    later = {mark for write in facts.writes if write.started > backup.until for mark in write.verdicts}
    later -= {mark for write in facts.writes if write.started <= backup.until for mark in write.verdicts}
    out = {call.build for call in facts.withdrawals if call.got and call.ended < backup.since}
    for mark, position in held.items():
        unread = facts.end and backup.since >= facts.end.since and position >= facts.end.verdicts
        in_place = unread or facts.is_hidden(mark) or facts.positions.get(mark) == position
        finding.demand(in_place, f"the restored ledger has {_named(mark)} in another place")
        finding.demand(mark not in later, f"{_named(mark)} came after the backup, and was restored")
        finding.demand(
            mark.build not in out, f"the restored ledger has forgotten that {mark.build} is withdrawn"
        )
    before = [call.got for call in facts.history.of(RequestCall) if call.got and call.ended < backup.since]
    closed = {request.id for request in before if request.closed}
    for name in sorted({request.id for request in before} - {request.id for request in backup.requests}):
        finding.breaches.append(f"request {name} was saved before the backup, and is not in it")
    for request in backup.requests:
        finding.demand(not shown_in(request), f"request {request.id} is served unproved after a restore")
        if request.id in closed:
            same = as_written(request) == as_written(facts.answered[request.id])
            finding.demand(same, f"request {request.id} was restored with another answer")


def reads_are_fresh(facts: Facts, finding: Finding) -> None:
    """The number of verdicts only grows, so a read is stale if it is below what was known when it began."""
    history = facts.history
    counts = [
        (call, call.got, f"replica {call.replica}") for call in history.of(CountCall) if call.got is not None
    ]
    reads = [
        *counts,
        *((c, c.got.counts.verdicts, "status") for c in history.of(StatusCall) if c.got and c.got.counts),
    ]
    known = Highest(
        [
            *((call.ended, count) for call, count, _ in reads),
            *((call.ended, call.got[-1][0] + 1) for call in history.of(PageCall) if call.got),
            *(
                (at, facts.positions[mark] + 1)
                for mark, at in facts.saved_at.items()
                if mark in facts.positions
            ),
        ]
    )
    for call, count, who in reads:
        least = known.before(call.started)
        finding.demand(count >= least, f"at {call.started:.3f} {who} counted {count} verdicts, after {least}")
    builds = defaultdict(list)
    for mark, at in facts.saved_at.items():
        builds[mark.key].append((at, mark.build))
    looks = [c for c in history.of(ShowCall) if c.key in builds and (c.got or c.error.startswith("NotFound"))]
    for look in looks:
        owed = {build for at, build in builds[look.key] if at < look.started}
        shown = {one.build for one in look.got.verdicts} if look.got else set()
        finding.demand(
            owed <= shown, f"at {look.started:.3f} a saved verdict on {look.key[:16]} was not shown"
        )
    finding.rests_on(len(reads) + len(looks), "reads", 20)
    finding.rests_on(len({who for _, _, who in counts}), "replicas that answered", 2)
    finding.rests_on(facts.restarts(), "restarts of replicas")


def stale_writes_do_not_count(facts: Facts, finding: Finding) -> None:
    joins = defaultdict(list)
    for call in facts.history.of(JoinCall):
        if call.got:
            joins[call.got.worker].append((call.ended, call.got.epoch))
    epochs = {worker: Highest(seen) for worker, seen in joins.items()}
    withdrawn_at = {call.build: call.ended for call in reversed(facts.withdrawals) if call.got}
    rightful: set[Mark] = set()
    stale, withdrawn = set(), set()
    for write in facts.writes:
        late = write.stamp.epoch < epochs.get(write.stamp.worker, Highest([])).before(write.started)
        refused = bool(write.got and write.got.stale)
        finding.demand(
            refused or not (late and write.got), f"a write under the old {write.stamp} was accepted"
        )
        for mark in write.verdicts:
            if late or refused:
                stale.add(mark)
            elif withdrawn_at.get(mark.build, write.started) < write.started:
                withdrawn.add(mark)
            else:
                rightful.add(mark)
    for mark in (stale | withdrawn) - rightful:
        saved = mark in facts.positions or _is_shown(facts, mark)
        finding.demand(not saved, f"{_named(mark)} came too late, and was saved")
    for mark in facts.positions:
        finding.demand(
            mark.build not in withdrawn_at, f"{_named(mark)} stands, though its build is withdrawn"
        )
    finding.rests_on(len(stale), "verdicts under an old lease")
    finding.rests_on(len(withdrawn), "verdicts of a withdrawn build")
    finding.rests_on(facts.end is not None, "final readings")


def conflicts_are_disputed(facts: Facts, finding: Finding) -> None:
    decided = {(mark.key, mark.outcome) for mark in facts.saved_at if mark.outcome != "inconclusive"}
    outcomes = Counter(key for key, _ in decided)
    conflicts = {key for key, count in outcomes.items() if count > 1}
    for call in facts.history.of(ShowCall):
        if call.got and call.got.standing == "disputed":
            finding.demand(call.key in facts.contradicted, f"no client caused the dispute of {call.key[:16]}")
    finding.rests_on(len(conflicts), "conflicts")
    finding.rests_on(facts.end is not None, "final readings")
    if facts.end is None:
        return
    alarmed = {alarm.key for alarm in facts.end.alarms if alarm.kind == "conflict"}
    standing = {mark.key for mark in facts.positions}
    for key in conflicts:
        report = facts.last_reports.get(key)
        disputed = report and report.standing == "disputed" and key in alarmed and key not in standing
        finding.demand(disputed, f"{key[:16]} has two outcomes, and is not disputed with an alarm")
    for alarm in facts.end.alarms:
        # The writers' false failures conflict and fail audits. They cannot spoil a re-check or a live run.
        caused = alarm.kind in ("conflict", "audit") and alarm.key in facts.contradicted
        caused |= alarm.kind == "withdrawal" and bool(facts.withdrawals)
        finding.demand(caused, f"no client caused alarm {alarm.number} ({alarm.kind}): {alarm.message}")
