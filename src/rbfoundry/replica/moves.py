"""Moving a replica to another address: the operator's step, and the file in which replicas keep the moves."""

import asyncio
import contextlib
import logging
from pathlib import Path

import msgspec

from rbfoundry.core.errors import InputError
from rbfoundry.ledger.health import ReplicaStatus, main_identity, named
from rbfoundry.ledger.storage.folder import checked, with_checksum
from rbfoundry.ledger.timing import INSPECT_SECONDS
from rbfoundry.net import ledger_wire as wire
from rbfoundry.net.credentials import Role
from rbfoundry.net.layout import Address
from rbfoundry.net.ledger_client import LedgerClient, LedgerUnavailable
from rbfoundry.net.transport import Channel, Refused, Unreachable
from rbfoundry.system.durable import write_file

MOVES_FILE = "moves"

_log = logging.getLogger(__name__)


def load_moves(folder: Path) -> list[wire.Move]:
    """If the file is lost, damaged or old, the other replicas tell this one again."""
    with contextlib.suppress(OSError, msgspec.DecodeError):
        return msgspec.json.decode(checked((folder / MOVES_FILE).read_bytes()) or b"", type=list[wire.Move])
    return []


def save_moves(folder: Path, moves: list[wire.Move]) -> None:
    try:
        if moves != load_moves(folder):
            write_file(folder / MOVES_FILE, with_checksum(msgspec.json.encode(moves)))
    except OSError as error:
        _log.warning("the replicas' new addresses could not be saved: %s", error)


async def move(client: LedgerClient, number: int, address: Address) -> list[ReplicaStatus]:
    """Have every role look for a replica at the address where its new process runs. It is idempotent.

    Returns the replicas that are out of reach. They hear of it from the others.
    """
    index = number - 1
    new = await _inspect_new(client, number, address)
    replicas = (await client.health()).replicas
    old, others = replicas[index], [replica for replica in replicas if replica.number != number]
    if old.state != "unreachable" and old.address != str(address) and old.started != new.started:
        raise InputError(f"replica {number} still runs at {old.address}: stop it there first")
    if (ledger := main_identity(others)) and new.identity and new.identity.origin != ledger.origin:
        raise InputError(
            f"the replica at {address} holds another ledger: expected this one, or an empty folder"
        )
    if not (present := [replica for replica in others if replica.state != "unreachable"]):
        raise LedgerUnavailable("no other replica answers, so nothing was moved")
    client.directory.learn([client.directory.draft(index, address)])

    async def tell(replica: ReplicaStatus) -> str | None:
        """Returns what keeps it from reaching the new process."""
        channel = client.channels[replica.number - 1]
        await client.directory.share(channel, 2 * INSPECT_SECONDS)
        try:
            found: ReplicaStatus = await channel.call(wire.Inspect(index), ReplicaStatus, 2 * INSPECT_SECONDS)
        except (Unreachable, Refused) as error:
            return f"{named([replica])}: {error}"
        return None if found.started == new.started else f"{named([replica])} finds another process"

    problems = list(filter(None, await asyncio.gather(*map(tell, present))))
    await client.directory.share(client.channels[index], 2 * INSPECT_SECONDS)
    if problems:
        raise LedgerUnavailable(
            f"the move was sent, but not every replica is known to reach replica {number} at {address} "
            f"({'; '.join(problems)}). Check their links and their --replicas, and run this again"
        )
    return [replica for replica in others if replica not in present]


async def _inspect_new(client: LedgerClient, number: int, address: Address) -> ReplicaStatus:
    with contextlib.closing(Channel(address, client.credentials, Role.REPLICA)) as channel:
        try:
            status: ReplicaStatus = await channel.call(wire.Inspect(), ReplicaStatus, 2 * INSPECT_SECONDS)
        except (Unreachable, Refused) as error:
            raise InputError(f"start replica {number} at its new address first ({error})") from error
    if status.number != number:
        raise InputError(
            f"{address} is replica {status.number}: expected the new process of replica {number}"
        )
    return status
