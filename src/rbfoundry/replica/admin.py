"""What an operator does to a ledger: attesting disks, and restoring a backup."""

import os
import secrets
import time
from collections.abc import Collection
from pathlib import Path

from rbfoundry.catalog.commands import Restored
from rbfoundry.catalog.records import encode
from rbfoundry.core.errors import InputError
from rbfoundry.ledger import runs
from rbfoundry.ledger.disk import QUORUM, REPLICAS, Identity
from rbfoundry.ledger.health import (
    ReplicaStatus,
    coming_back,
    copied,
    fenced,
    gone_back,
    main_identity,
    mixed_releases,
    named,
)
from rbfoundry.ledger.state import Command
from rbfoundry.ledger.storage import folder as layout
from rbfoundry.ledger.storage import restore as restoring
from rbfoundry.net import ledger_wire as wire
from rbfoundry.net.credentials import Role
from rbfoundry.net.ledger_client import LedgerClient, LedgerUnavailable
from rbfoundry.net.transport import Refused, Unreachable
from rbfoundry.upgrade import UpgradingCatalog

PATIENCE_SECONDS = 30.0


async def attest(client: LedgerClient, numbers: Collection[int]) -> list[int]:
    """Restart the ledger on these replicas, whose disks the operator knows to be current. Fences the rest.

    The three with the latest logs are attested, since any three can elect a leader. Further ones recover
    from those. Returns all that were named.
    """
    if len(set(numbers)) < QUORUM or not all(1 <= number <= REPLICAS for number in numbers):
        raise InputError(f"replicas {sorted(numbers)}: expected {QUORUM} or more of 1 to {REPLICAS}")
    replicas = (await client.health()).replicas
    _require_no_way_back(replicas)
    client.credentials.require_ledger()
    chosen = [replicas[number - 1] for number in sorted(set(numbers))]
    current = _require_attestable(chosen, replicas)
    _require_nothing_later(chosen, replicas)
    _require_three_originals(chosen, replicas)
    _require_one_history(chosen)
    ranked = sorted(chosen, key=lambda replica: replica.last, reverse=True)
    identity = Identity(current.origin, current.era + 1, secrets.randbits(32))
    try:
        for replica in (*ranked[QUORUM:], *ranked[:QUORUM]):
            request = (wire.Attest if replica in ranked[:QUORUM] else wire.Invite)(
                replica.incarnation, identity
            )
            await client.channels[replica.number - 1].call(request, ReplicaStatus, PATIENCE_SECONDS)
    except (Unreachable, Refused) as error:
        raise LedgerUnavailable(f"the attestation was cut short, so run it again: {error}") from error
    await client.ready(PATIENCE_SECONDS)
    return sorted(replica.number for replica in chosen)


def _require_no_way_back(replicas: list[ReplicaStatus]) -> None:
    if mixed := mixed_releases(replicas):
        raise InputError(f"there is nothing to attest: {mixed}")
    voters = [r for r in replicas if r.recovered and r.identity == main_identity(replicas)]
    if len(voters) >= QUORUM:
        raise InputError(f"the ledger has a quorum in {named(voters)}, so there is nothing to attest")
    if late := coming_back(replicas):
        raise InputError(f"the leader is bringing {named(late)} up to date, so there is nothing to attest")


def _require_attestable(chosen: list[ReplicaStatus], replicas: list[ReplicaStatus]) -> Identity:
    """Refuse a disk that any replica in reach shows to be unfit. Returns the ledger's latest identity."""
    current = main_identity(replicas)
    for replica in chosen:
        refusal = f"replica {replica.number} cannot be attested"
        if not replica.running:
            raise InputError(f"replica {replica.number} must be running to be attested: {replica.problem}")
        if replica.blank or replica.identity is None:
            raise InputError(f"{refusal}: its disk lacks this ledger's data")
        if replica in fenced(replicas):
            raise InputError(
                f"{refusal}: an earlier attestation fenced its disk, and the ledger has gone on since. "
                "Start the replicas whose disks it went on with"
            )
    if current is None:
        raise InputError("no replica holds a ledger")
    return current


def _require_one_history(chosen: list[ReplicaStatus]) -> None:
    """Every sound disk has voted for the run of the latest log, and holds nothing that this run lacks."""
    latest = max(chosen, key=lambda replica: replica.last)
    kin = [r for r in chosen if runs.continues(latest.history.runs, r.history, r.last)]
    if len(kin) < len(chosen) or len(kin) - len(runs.strangers_to(latest, kin)) < QUORUM:
        raise InputError(
            f"those disks may not be current: the folder at replica {latest.number} has run without the "
            "others. It comes from a copy that was started, or another is an old copy"
        )


def _require_nothing_later(chosen: list[ReplicaStatus], replicas: list[ReplicaStatus]) -> None:
    """The operator's word cannot be checked in general, but nothing that a running replica holds is given up.

    A replica that has restarted does not know which of its entries are saved, so every one counts.
    """
    latest = max(replica.last for replica in chosen)
    era = min(replica.identity.era for replica in chosen if replica.identity)
    for replica in replicas:
        identity = replica.identity
        if not (identity and identity.era >= era):
            continue
        if replica.last > latest:
            raise InputError(
                f"those disks may not be current: their logs end at entry {latest.op} of view {latest.view}, "
                f"and replica {replica.number} holds entry {replica.head} of view {replica.head_view}. "
                "Bring it back, or include it in the attestation"
            )
        if replica.saved_seen > latest.op:
            raise InputError(
                f"those disks are not current: their logs end at entry {latest.op}, and replica "
                f"{replica.number} was told that entry {replica.saved_seen} is saved. "
                "Bring back a replica that holds it"
            )


def _require_three_originals(chosen: list[ReplicaStatus], replicas: list[ReplicaStatus]) -> None:
    """Three current disks hold every saved entry between them. A further one may be old."""
    old = [replica for replica in chosen if replica in gone_back(replicas)]
    copies = [replica for replica in chosen if replica in copied(replicas) and replica not in old]
    if len(chosen) - len(old) < QUORUM:
        raise InputError(
            f"{named(old)} cannot be attested: the disk there is an old copy, since the others have heard "
            "later news from it"
        )
    if len(chosen) - len(old) - len(copies) < QUORUM:
        raise InputError(
            f"those disks may not be current: the folder at {named(copies)} is a copy, and may be old. "
            "Put the original back, or start the missing replicas"
        )


def restore(source: Path, data: Path) -> int:
    """Make a new ledger in `data` that knows that it was restored. Returns the source's last op."""
    payload = encode(Restored(origin := layout.new_origin()))
    notice = Command(
        os.urandom(16), 0, 0, time.time(), Role.OPERATOR, payload, UpgradingCatalog().vet(payload)
    )
    return restoring.restore(source, data, notice.body(), origin, UpgradingCatalog())
