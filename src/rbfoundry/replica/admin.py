"""What an operator does to a running ledger: attesting disks, and taking a backup."""

import asyncio
import shutil
import tempfile
from collections.abc import Collection
from pathlib import Path

from rbfoundry.core.errors import InputError
from rbfoundry.ledger.disk import QUORUM, REPLICAS, DiskUnusable, Identity, Meta
from rbfoundry.ledger.health import ReplicaStatus, main_identity
from rbfoundry.ledger.state import LAST_APPLIED
from rbfoundry.ledger.storage import folder as layout
from rbfoundry.ledger.storage.restore import verify
from rbfoundry.ledger.storage.segments import sync_path
from rbfoundry.net import ledger_wire as wire
from rbfoundry.net.ledger_client import LedgerClient, LedgerUnavailable
from rbfoundry.net.transport import Refused, Unreachable
from rbfoundry.replica.snapshots import TRANSFER_SECONDS, download

PATIENCE_SECONDS = 30.0


async def attest(client: LedgerClient, numbers: Collection[int]) -> Identity:
    """Restart the ledger on these replicas, whose disks the operator knows to be current. Fences the rest."""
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
    _refuse_if_behind(chosen, health.replicas, current)
    identity = Identity(current.origin, current.era + 1)
    try:
        for replica in chosen:
            request = wire.Attest(replica.life, identity)
            await client.channels[replica.number - 1].call(request, ReplicaStatus, PATIENCE_SECONDS)
    except (Unreachable, Refused) as error:
        raise LedgerUnavailable(f"the attestation was cut short, so run it again: {error}") from error
    await client.ready(PATIENCE_SECONDS)
    return identity


def _refuse_if_behind(chosen: list[ReplicaStatus], replicas: list[ReplicaStatus], ledger: Identity) -> None:
    """The operator's word cannot be checked in general, but a running replica can prove it wrong."""
    held = max(replica.head for replica in chosen)
    for replica in replicas:
        if replica.identity == ledger and replica.commit > held:
            raise InputError(
                f"those disks are not current: they end at entry {held}, and replica {replica.number} has "
                f"saved entry {replica.commit}. Include it in the attestation"
            )


async def back_up(client: LedgerClient, destination: Path) -> int:
    """Copy everything saved so far into a new folder, while the ledger runs. Returns its last op."""
    if destination.exists():
        raise InputError(f"{destination} exists: expected the name of a new folder for the backup")
    await client.ready(PATIENCE_SECONDS)
    draft = None
    try:
        destination.parent.mkdir(parents=True, exist_ok=True)
        draft = Path(tempfile.mkdtemp(prefix=f".{destination.name}-", dir=destination.parent))
        entries = await _copy(client, draft)
        draft.rename(destination)
        sync_path(destination.parent)
        return entries
    except OSError as error:
        raise InputError(f"{destination}: cannot write the backup ({error})") from error
    except (Unreachable, Refused, DiskUnusable) as error:
        raise LedgerUnavailable(f"no backup was made: {error}") from error
    finally:
        if draft is not None:
            shutil.rmtree(draft, ignore_errors=True)


async def _copy(client: LedgerClient, folder: Path) -> int:
    # Only a linearizable read knows how much has been saved: a new leader may not have applied it all yet.
    saved = int(await client.query(LAST_APPLIED, timeout=PATIENCE_SECONDS))
    health = await client.health()
    if health.leader is None:
        raise LedgerUnavailable(health.explanation)
    channel = client.channels[health.leader - 1]
    borrow = wire.Borrow(saved, layout.FORMAT_VERSION)
    loan: wire.Loan = await channel.call(borrow, wire.Loan, TRANSFER_SECONDS)
    label = layout.Label(meta=Meta(loan.identity, loan.position.view, blank=False))
    layout.state_folder(folder, label).mkdir()
    await download(channel, loan, layout.state_folder(folder, label))
    (folder / layout.FLOOR_FILE).write_bytes(layout.floor_record(loan.position.op))
    sync_path(folder / layout.FLOOR_FILE)
    layout.write_label(folder, label)
    return await asyncio.to_thread(verify, folder)
