"""What an operator does to a ledger: attesting disks, taking a backup and restoring one."""

import asyncio
import os
import time
from collections.abc import Collection
from pathlib import Path

from rbfoundry.catalog.application import Catalog
from rbfoundry.catalog.commands import Restored
from rbfoundry.catalog.records import encode
from rbfoundry.core.errors import InputError
from rbfoundry.ledger.application import FORMAT_VERSION
from rbfoundry.ledger.disk import QUORUM, REPLICAS, DiskUnusable, Identity, Meta
from rbfoundry.ledger.health import ReplicaStatus, main_identity
from rbfoundry.ledger.state import LAST_APPLIED, Command
from rbfoundry.ledger.storage import folder as layout
from rbfoundry.ledger.storage import restore as restoring
from rbfoundry.ledger.timing import TRANSFER_SECONDS
from rbfoundry.net import ledger_wire as wire
from rbfoundry.net.credentials import Role
from rbfoundry.net.ledger_client import LedgerClient, LedgerUnavailable
from rbfoundry.net.transport import Refused, Unreachable
from rbfoundry.replica.snapshots import download
from rbfoundry.system.durable import new_folder

PATIENCE_SECONDS = 30.0
BACKUP_ATTEMPTS = 3
"""A leader that finds its disk damaged steps down, and at most two disks are."""


async def attest(client: LedgerClient, numbers: Collection[int]) -> list[int]:
    """Restart the ledger on these replicas, whose disks the operator knows to be current. Fences the rest.

    Returns those that were attested.
    """
    if len(set(numbers)) < QUORUM or not all(1 <= number <= REPLICAS for number in numbers):
        raise InputError(f"replicas {sorted(numbers)}: expected {QUORUM} or more of 1 to {REPLICAS}")
    health = await client.health()
    if sum(replica.recovered for replica in health.replicas) >= QUORUM and health.leader is not None:
        raise InputError(f"the ledger has a quorum, so there is nothing to attest: {health.summary}")
    current = main_identity(health.replicas)
    chosen = [health.replicas[number - 1] for number in sorted(set(numbers))]
    for replica in chosen:
        if not replica.running:
            raise InputError(f"replica {replica.number} must be running to be attested: {replica.problem}")
        if replica.blank or not (replica.identity and current and replica.identity.origin == current.origin):
            raise InputError(
                f"replica {replica.number} cannot be attested: its disk lacks this ledger's data"
            )
    if current is None:
        raise InputError("no replica holds a ledger")
    chosen = _safe_to_attest(chosen, health.replicas, current.origin)
    identity = Identity(current.origin, current.era + 1)
    try:
        for replica in chosen:
            request = wire.Attest(replica.life, identity)
            await client.channels[replica.number - 1].call(request, ReplicaStatus, PATIENCE_SECONDS)
    except (Unreachable, Refused) as error:
        raise LedgerUnavailable(f"the attestation was cut short, so run it again: {error}") from error
    await client.ready(PATIENCE_SECONDS)
    return sorted(replica.number for replica in chosen)


def _safe_to_attest(
    chosen: list[ReplicaStatus], replicas: list[ReplicaStatus], origin: str
) -> list[ReplicaStatus]:
    """The operator's word cannot be checked in general, but nothing that a running replica holds is given up.

    A replica that has restarted does not know which of its entries are saved, so every one counts. Any three
    attested replicas can elect a leader, so at most two of them may lack the latest log.
    """
    latest = max(replica.last for replica in chosen)
    era = min(replica.identity.era for replica in chosen if replica.identity)
    for replica in replicas:
        identity = replica.identity
        if identity and identity.origin == origin and identity.era >= era and replica.last > latest:
            raise InputError(
                f"those disks may not be current: their logs end at entry {latest.op} of view {latest.view}, "
                f"and replica {replica.number} holds entry {replica.head} of view {replica.head_view}. "
                "Include it in the attestation"
            )
    ranked = sorted(chosen, key=lambda replica: replica.last, reverse=True)
    return ranked[: sum(replica.last == latest for replica in ranked) + QUORUM - 1]


async def back_up(client: LedgerClient, destination: Path) -> int:
    """Copy everything saved so far into a new folder, while the ledger runs. Returns its last op."""
    if destination.exists():
        raise InputError(f"{destination} exists: expected the name of a new folder for the backup")
    for _ in range(BACKUP_ATTEMPTS):
        await client.ready(PATIENCE_SECONDS)
        try:
            with new_folder(destination) as draft:
                return await _copy(client, draft)
        except OSError as error:
            raise InputError(f"{destination}: cannot write the backup ({error})") from error
        except (Unreachable, Refused, DiskUnusable) as error:
            problem = error
    raise LedgerUnavailable(f"no backup was made: {problem}")


async def _copy(client: LedgerClient, folder: Path) -> int:
    # Only a linearizable read knows how much has been saved: a new leader may not have applied it all yet.
    saved = int(await client.query(LAST_APPLIED, timeout=PATIENCE_SECONDS))
    health = await client.health()
    if health.leader is None:
        raise LedgerUnavailable(health.explanation)
    channel = client.channels[health.leader - 1]
    borrow = wire.Borrow(saved, FORMAT_VERSION)
    loan: wire.Loan = await channel.call(borrow, wire.Loan, TRANSFER_SECONDS)
    label = layout.Label(meta=Meta(loan.identity, loan.position.view, blank=False))
    layout.state_folder(folder, label).mkdir()
    await download(channel, loan, layout.state_folder(folder, label))
    layout.write_floor(folder, loan.position.op)
    layout.write_label(folder, label)
    return await asyncio.to_thread(restoring.verify, folder)


def restore(source: Path, data: Path) -> int:
    """Make a new ledger in `data` that knows that it was restored. Returns the source's last op."""
    payload = encode(Restored(origin := layout.new_origin()))
    notice = Command(os.urandom(16), 0, 0, time.time(), Role.OPERATOR, payload, Catalog().vet(payload))
    return restoring.restore(source, data, notice.body(), origin)
