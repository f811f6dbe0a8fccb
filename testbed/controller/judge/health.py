"""The promises about what health shows."""

from testbed.controller.judge.answers import confirmation_awaits, holding_awaits, may_doubt_its_past
from testbed.controller.judge.record import MISSED, Violation

UP, LIAR = "up", "liar"
SLACK_SECONDS = 1  # for a link to be seen as down, and for a disk to sync


def nobody_is_slandered(record):
    for health in record.healths:
        for peer, state in health.states.items():
            if state == LIAR and not {health.member, peer} & record.liars:
                raise Violation("health", f"{health.member} shows {peer} as a liar")


def up_means_level(record):
    """A peer is `up` only if it has vouched for all that this member had delivered ten seconds ago.

    A later place of the lane will do, since a peer may have skipped to there.
    """
    for health in record.healths:
        if health.member in record.liars:
            continue
        program = record.programs[health.member]
        before = health.at - record.stuck_seconds - SLACK_SECONDS
        highest = {}
        for event in program.events:
            if event.incarnation == health.incarnation and event.at <= before and event.kind != MISSED:
                batch = record.batches[event.line.batch]
                if not record.is_closed(batch) and batch.origin not in record.liars:
                    highest[batch.lane] = max(
                        batch, highest.get(batch.lane, batch), key=lambda each: each.place
                    )
        for peer, state in health.states.items():
            if state == UP and peer != health.member and peer not in record.liars:
                for batch in highest.values():
                    later = (each for each in record.lane(batch.lane) if each.place >= batch.place)
                    times = (record.vouches.get(each.hash, {}).get(peer) for each in later)
                    if not any(at is not None and at <= health.at for at in times):
                        raise Violation("health", f"{health.member} shows {peer} as up, which lacks {batch}")


def _awaits_a_holder(record, member, correct):
    lanes = {batch.lane for batch in record.batches.values()}
    return any(record.awaited_place(member, lane, correct) for lane in lanes)


def _may_have_more(record, removed, member):
    """One that has left does if it had something which the member lacks. Other checks judge that lack."""
    its, own = record.programs[removed], record.programs[member]
    numbers = range(1, max(each.converted for each in record.programs.values()) + 1)
    got, reported = {each.line for each in own.events}, {each.origin for each in own.events if not each.line}
    return (
        record.looks_cut_off(removed)
        or any(its.has_old(each) and not own.has_old(each) for each in numbers)
        or any(each.line and each.line not in got and each.origin not in reported for each in its.events)
    )


def _awaits_a_removed_member(record, member):
    """Whether it names one that has not handed over, and may be the last holder of a confirmed line.

    That takes a lasting set of such members. If this member may have forgotten the line, the set may also
    have others that may have, and liars. `up` would then tell the operator that it is safe to close.
    """
    for terms in record.certificates_from(record.certificates[max(record.certificates)].closed_before):
        since = record.last_reunion(terms.at)
        forgetful = {
            peer
            for peer, each in record.programs.items()
            if each.lost_between(since, record.now) or each.was_blank_since(since)
        }
        away = {
            peer for peer in terms.roster if record.removal(peer) and _may_have_more(record, peer, member)
        }
        unsure = away | forgetful | record.liars if member in forgetful else away
        if record.names_any(member, away) and terms.faults.is_lasting(terms.roster, unsure):
            return True
    return False


def all_is_well(record, correct):
    """At rest, correct members are `up` and have nothing unconfirmed, and stopped ones are not `up`.

    `up` tells the operator that a member holds everything, so one that rightly waits need not show as that.
    """
    for member in correct:
        health = record.last_health(member)
        for peer, state in health.states.items():
            is_recovering = state == "recovering" and record.is_unrecovered(peer, record.now)
            if peer in correct and (
                (state == "recovering" and may_doubt_its_past(record, peer, correct))
                or ((is_recovering or state == "behind") and _awaits_a_holder(record, peer, correct))
                or (state == "behind" and _awaits_a_removed_member(record, peer))
            ):
                continue
            if peer not in record.liars and (state == UP) != (peer in correct):
                raise Violation("health", f"at rest, {member} shows {peer} as {state}")
        if health.unconfirmed and not confirmation_awaits(record, member, correct):
            own = (each for each in record.batches.values() if each.origin == member)
            if health.unconfirmed > sum(each.count for each in own if holding_awaits(record, each, correct)):
                raise Violation("health", f"at rest, {member} has {health.unconfirmed} unconfirmed lines")


def _is_abandoned(record, member, correct):
    """Whether the operator closed while it ran untold, against the manual, and all it knows are gone."""
    newest, known = record.certificates[max(record.certificates)], record.programs[member].told
    is_untold = 0 < known < record.removal(member).number <= newest.closed_before
    return is_untold and set(record.certificates[known].roster).isdisjoint(correct)


def removed_members_leave(record, correct):
    """With every member there and able to take what they hold, none of them runs on."""
    if set(correct) != set(record.certificates[max(record.certificates)].roster):
        return
    for member, program in record.honest():
        runs_on = record.removal(member) and program.runs
        if (
            runs_on
            and not _is_abandoned(record, member, correct)
            and not any(_awaits_a_holder(record, each, correct) for each in correct)
        ):
            raise Violation("removal", f"{member} runs on, though it was removed")


CHECKS = (nobody_is_slandered, up_means_level)
CHECKS_AT_REST = (all_is_well, removed_members_leave)
