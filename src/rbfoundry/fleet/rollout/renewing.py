"""Which of a group's keys a renewal has yet to replace, and how many of them one epoch may take."""

from pathlib import Path

from rbfoundry.controller.certificates.certificate import Certificate
from rbfoundry.controller.group import Group as Certified
from rbfoundry.core.errors import InputError
from rbfoundry.explain.words import counted
from rbfoundry.fleet.rollout.epochs import Roster
from rbfoundry.fleet.rollout.orders import Orders
from rbfoundry.fleet.rollout.records import EpochRecord
from rbfoundry.fleet.status.exposed import may_be_away


class MustFollow(InputError):
    """The next epoch is safe only after one that no run has reported yet."""


def keys_due(before: Roster, record: EpochRecord, orders: Orders, running: list[Path]) -> tuple[bytes, ...]:
    """Those that have been due longest come first."""
    if not isinstance(before, Certified):  # Its first certificate has new keys for all.
        return ()
    present = before.certificate
    due = tuple(key for key in record.keys_due if key in present.index)
    if not (orders.renew_keys and due and running[1:]):
        return tuple(dict.fromkeys(due + present.keys * orders.renew_keys))
    # The run that was cut short may have had the same order, and then it has made all those keys due.
    earlier = before.chain.get(before.epoch - 1) or present
    if any(key in present.index and key not in due for key in earlier.keys):
        raise MustFollow(f"a run that was cut short wrote {running[-1]}. Copy it out, and then run again")
    return due


def may_restart(certificate: Certificate, away: list[str], names: list[str]) -> list[str]:
    """The first of `names` that can be restarted with new keys while a quorum runs on."""
    batch: list[str] = []
    for name in names:
        if may_be_away(certificate, {*away, *batch, name}):
            batch.append(name)
    return batch


def keys_left(count: int) -> str:
    return f"it still trusts {counted(count, 'old key')}, so go on with --continue-keys once all are up"
