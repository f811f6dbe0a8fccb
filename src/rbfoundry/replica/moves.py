"""The operator's step in moving a replica: announcing its new address, at which the leader then seats it."""

import asyncio
import contextlib
from collections.abc import Sequence
from typing import NamedTuple

from rbfoundry.access import is_loopback
from rbfoundry.core.errors import InputError
from rbfoundry.ledger.disk import QUORUM, REPLICAS
from rbfoundry.ledger.health import ReplicaStatus, named
from rbfoundry.ledger.timing import INSPECT_SECONDS, TICK_SECONDS
from rbfoundry.net import ledger_wire as wire
from rbfoundry.net.credentials import Role
from rbfoundry.net.layout import Address
from rbfoundry.net.ledger_client import LedgerClient, LedgerUnavailable
from rbfoundry.net.transport import Channel, Refused, Unreachable

SEATING_SECONDS = 10.0


class Moved(NamedTuple):
    absent: list[ReplicaStatus]
    """The replicas that are out of reach. They hear of it from the others."""
    is_saved: bool
    """The log has the new seat. Until it does, only the running processes know of the move."""


async def move(client: LedgerClient, number: int, address: Address, *, is_vouched: bool = False) -> Moved:
    """Have every role look for a replica at the address where its new process runs. It is idempotent.

    A replica that `is_vouched` for has left no folder that could start again, so its own keeps its seat.
    """
    index, directory = number - 1, client.directory
    client.credentials.check()
    ledger = client.credentials.require_ledger()
    new = await _inspect_new(client, number, address)
    if new.ledger != ledger or new.other_ledger:
        raise InputError(
            f"the replica at {address} holds another ledger, or is not told this one: expected this "
            f"machine's {client.credentials.ledger_file.name} there, and this ledger's folder or an empty one"
        )

    async def share() -> list[bool]:
        return await asyncio.gather(*(directory.share(one, INSPECT_SECONDS) for one in client.channels))

    async def found_by(replica: ReplicaStatus) -> ReplicaStatus:
        try:
            channel = client.channels[replica.number - 1]
            return await channel.call(wire.Inspect(index), ReplicaStatus, 2 * INSPECT_SECONDS)
        except (Unreachable, Refused) as error:
            return ReplicaStatus(number, "unreachable", problem=str(error))

    await share()
    replicas, is_in_reach = (await client.health()).replicas, await share()
    others = [replica for replica in replicas if replica.number != number]
    present = [replica for replica in others if is_in_reach[replica.number - 1]]
    # If all five go back to addresses that they have left, the first to move finds none of the others.
    # It then tells those addresses, so that the later moves spread from there.
    if not present and not all(directory.has_left(replica.number - 1) for replica in others):
        raise LedgerUnavailable("no other replica answers, so nothing was moved: check --replicas")
    require_reachable(address, [Address.parse(replica.address) for replica in others])
    for old in replicas[index], *await asyncio.gather(*map(found_by, present)):
        if (
            old.state != "unreachable"
            and (old.number, old.ledger) == (number, ledger)
            and old.started != new.started
        ):
            raise InputError(f"replica {number} still runs at its old address: stop it there first")

    # The operator's own list may have the new address already, and so may the replicas'.
    knowing = present or [new]
    former = [one for r in knowing for one in (*r.peers[index:][:1], r.roster.seats[index].address) if one]
    latest = max(replica.roster.seats[index].version for replica in knowing)
    announced = directory.announcement(index, str(address), former, latest)
    if new.tenant.address not in ("", str(address), *announced[index].left):
        raise InputError(
            f"the replica at {address} has {new.tenant.address} as its own address: expected {address} in "
            "its --replicas"
        )
    if set(former) | {directory.route(index)} != {str(address)} or not latest:
        directory.learn(announced)
    await share()
    for listed in [] if present else directory.listed:
        with contextlib.closing(Channel(Address.parse(listed), client.credentials, Role.REPLICA)) as channel:
            await directory.share(channel, INSPECT_SECONDS)
    try:
        if is_vouched:
            await client.channels[index].call(wire.Vouch(), ReplicaStatus, 2 * INSPECT_SECONDS)
    except (Unreachable, Refused) as error:
        raise LedgerUnavailable(f"the move was cut short, so run it again: {error}") from error

    problems = [
        f"{named([replica])}: {one.problem if one.state == 'unreachable' else 'it finds another process'}"
        for replica, one in zip(present, await asyncio.gather(*map(found_by, present)), strict=True)
        if one.started != new.started
    ]
    if problems:
        raise LedgerUnavailable(
            f"the move was sent, but not every replica is known to reach replica {number} at {address} "
            f"({'; '.join(problems)}). Check their links, and run this again"
        )
    return Moved([r for r in others if r not in present], await _is_seated_soon(client, index, str(address)))


async def _is_seated_soon(client: LedgerClient, index: int, address: str) -> bool:
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(SEATING_SECONDS):
            while True:
                replicas = (await client.health()).replicas
                if any(r.is_roster_saved and r.roster.seats[index].address == address for r in replicas):
                    return True
                if (
                    sum(r.recovered for r in replicas) < QUORUM
                    and sum(r.running for r in replicas) < REPLICAS
                ):
                    break
                await asyncio.sleep(TICK_SECONDS)
    return False


def require_reachable(address: Address, others: Sequence[Address]) -> None:
    def is_local(one: Address) -> bool:
        return is_loopback(one.host) or one.host.lower() in ("localhost", "0.0.0.0", "::")

    if is_local(address) and not any(map(is_local, others)):
        raise InputError(
            f"{address} would lead every machine to itself: expected the address at which the others reach it"
        )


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
