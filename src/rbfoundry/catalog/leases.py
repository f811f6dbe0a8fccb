"""Fencing: which worker may write, and which coordinator may supervise.

Nothing here reads a clock. A lease ends when the active coordinator says so or when its worker joins again,
and the log's order settles whether a write came before that or after. Only leases that last are kept, so
workers that have come and gone cost a new coordinator nothing.
"""

from collections.abc import Iterable, Mapping
from typing import Literal

from rbfoundry.catalog.commands import Fenced, Join, TakeLead
from rbfoundry.catalog.records import Leader, Lease, Staff, Stamp
from rbfoundry.catalog.tables import Tables


def join(tables: Tables, command: Join) -> Stamp:
    tables.meta.lease_epoch += 1
    name, holder = command.worker, tables.leases.get(command.worker)
    if command.again and holder is not None and holder.stamp.incarnation != command.incarnation:
        name = f"{name}.{command.incarnation[:6]}"
    stamp = Stamp(name, command.incarnation, tables.meta.lease_epoch)
    tables.leases.put(name, Lease(stamp))
    return stamp


def expire(tables: Tables, stamp: Stamp) -> None:
    if tables.leases.get(stamp.worker) == Lease(stamp):
        tables.leases.delete(stamp.worker)


def note_workers(
    tables: Tables, expired: Iterable[Stamp], staff: Staff | None, roster: Mapping[str, bool | None]
) -> None:
    """Save what a coordinator's report says of the workers."""
    for stamp in expired:
        expire(tables, stamp)
    if staff is not None and staff != tables.staff.get(""):
        tables.staff.put("", staff)
    for name, is_on in roster.items():
        if is_on is None:
            tables.roster.delete(name)
        else:
            tables.roster.put(name, is_on)


def staleness(tables: Tables, stamp: Stamp) -> Literal["earlier_life", "expired_lease"] | None:
    """Why a write with this stamp does not count, as the name of its counter."""
    lease = tables.leases.get(stamp.worker)
    if lease == Lease(stamp):
        return None
    return (
        "earlier_life"
        if lease is not None and lease.stamp.incarnation != stamp.incarnation
        else "expired_lease"
    )


def take_lead(tables: Tables, command: TakeLead) -> Leader:
    leader = tables.meta.leader
    if leader == command.seen or (command.stranded and leader.epoch == command.seen.epoch):
        tables.meta.leader = Leader(command.number, command.seen.epoch + 1)
        tables.touch("cluster")
    return tables.meta.leader


def renew_lead(tables: Tables, epoch: int) -> None:
    leader = tables.meta.leader
    if epoch != leader.epoch:
        raise Fenced(f"epoch {epoch} is over: coordinator {leader.number} leads in epoch {leader.epoch}")
    tables.meta.leader = Leader(leader.number, epoch, leader.pulse + 1)
