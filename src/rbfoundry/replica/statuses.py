"""What a running replica says of its log and its place among the others."""

from rbfoundry.ledger.application import FORMAT_VERSION
from rbfoundry.ledger.health import ReplicaStatus
from rbfoundry.ledger.machine import Machine
from rbfoundry.ledger.messages import Status
from rbfoundry.ledger.storage.volume import Volume
from rbfoundry.ledger.timing import IN_TOUCH_TICKS, PATIENCE_TICKS


def state_name(machine: Machine) -> str:
    if machine.status is Status.RECOVERED and not machine.is_behind:
        return "follower" if machine.leadership is None else "leader"
    return "recovering" if machine.status is Status.DOUBTFUL else "catching up"


def status_of(machine: Machine, volume: Volume, applied: int) -> ReplicaStatus:
    meta, leading = volume.meta, machine.leadership
    seating = machine.seating
    return ReplicaStatus(
        machine.index + 1,
        state_name(machine),
        incarnation=machine.incarnation,
        identity=meta.identity,
        blank=meta.blank,
        view=meta.view,
        head=machine.log.last.op,
        head_view=machine.log.last.view,
        matched=machine.held,
        commit=machine.commit,
        applied=applied,
        quorum_room=machine.quorum_room,
        format=FORMAT_VERSION,
        follows=None if machine.leader is None else machine.leader + 1,
        serving=leading is not None
        and not leading.caretaker
        and machine.commit >= leading.opening
        and leading.has_support(PATIENCE_TICKS),
        useless=tuple(i + 1 for i in leading.useless()) if leading else (),
        oldest_era=meta.oldest_era_at(machine.log.last),
        copied=volume.copied or machine.is_old,
        is_old=machine.is_old and not meta.blank,
        settled=volume.settled,
        history=meta.history,
        tenant=seating.tenant,
        roster=seating.known,
        is_roster_saved=seating.known is seating.rosters.at(machine.commit),
        disputed_by=tuple(index + 1 for index in machine.disputed_by),
        hears=tuple(index + 1 for index in leading.in_touch(IN_TOUCH_TICKS)) if leading else (),
    )
