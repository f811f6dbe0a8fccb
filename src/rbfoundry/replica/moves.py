"""Moving a replica to another address: the operator's step, and the file in which replicas keep the moves."""

import asyncio
import contextlib
import itertools
import logging
import socket
from collections.abc import Sequence
from pathlib import Path

import msgspec

from rbfoundry.access import is_loopback
from rbfoundry.core.errors import InputError
from rbfoundry.ledger.disk import QUORUM, REPLICAS
from rbfoundry.ledger.election import disks_needed
from rbfoundry.ledger.health import ReplicaStatus, main_identity, named, relisted
from rbfoundry.ledger.storage.folder import checked, with_checksum
from rbfoundry.ledger.timing import INSPECT_SECONDS
from rbfoundry.net import ledger_wire as wire
from rbfoundry.net.credentials import Role
from rbfoundry.net.layout import Address, listen_as
from rbfoundry.net.ledger_client import LedgerClient, LedgerUnavailable
from rbfoundry.net.transport import Channel, Refused, Unreachable
from rbfoundry.system.durable import write_file

MOVES_FILE = "moves"
SAVE_SECONDS = 30.0

_log = logging.getLogger(__name__)


def load_moves(folder: Path) -> wire.Whereabouts:
    """If the file is lost, damaged or old, the others tell this one again. Format 6 named no ledger in it."""
    with contextlib.suppress(OSError, msgspec.DecodeError):
        content = checked((folder / MOVES_FILE).read_bytes()) or b""
        saved = msgspec.json.decode(content, type=wire.Whereabouts | list[wire.Move])
        return saved if isinstance(saved, wire.Whereabouts) else wire.Whereabouts(moves=saved)
    return wire.Whereabouts()


def save_moves(folder: Path, known: wire.Whereabouts, *, anew: bool = False) -> None:
    """`anew` writes whatever the file seems to hold, since its last sync may have failed."""
    if anew or (known != (saved := load_moves(folder)) and (known.moves or saved.moves)):
        write_file(folder / MOVES_FILE, with_checksum(msgspec.json.encode(known)))
        if not known.moves:
            (folder / MOVES_FILE).unlink()


def listen_across_move(listed: Address, moved: Address) -> list[socket.socket]:
    """At whichever of the two it can. The list may be from before the move, or be for a move back."""
    listeners, errors = [], []
    for address in dict.fromkeys((listed, moved)):
        try:
            listeners.append(listen_as(address))
        except InputError as error:
            errors.append(error)
    if not listeners:
        raise errors[0]
    for failure in errors:
        _log.warning("the replica was moved from %s to %s, and %s", listed, moved, failure)
    return listeners


async def move(
    client: LedgerClient, number: int, address: Address, *, leaves_a_folder: bool = True
) -> list[ReplicaStatus]:
    """Have every role look for a replica at the address where its new process runs. It is idempotent.

    Returns the replicas that are out of reach. They hear of it from the others.
    """
    index = number - 1
    client.credentials.check()
    new = await _inspect_new(client, number, address)

    async def share() -> list[bool]:
        return await asyncio.gather(
            *(client.directory.share(one, INSPECT_SECONDS) for one in client.channels)
        )

    await share()
    replicas, is_in_reach = (await client.health()).replicas, await share()
    others = [replica for replica in replicas if replica.number != number]
    if (ledger := main_identity(others)) and new.identity and new.identity.origin != ledger.origin:
        raise InputError(
            f"the replica at {address} holds another ledger: expected this one, or an empty folder"
        )
    if not (present := [replica for replica in others if is_in_reach[replica.number - 1]]):
        raise LedgerUnavailable("no other replica answers, so nothing was moved: check --replicas")

    async def found_by(replica: ReplicaStatus, sought: int = number) -> ReplicaStatus:
        channel = client.channels[replica.number - 1]
        try:
            return await channel.call(wire.Inspect(sought - 1), ReplicaStatus, 2 * INSPECT_SECONDS)
        except (Unreachable, Refused) as error:
            return ReplicaStatus(sought, "unreachable", problem=str(error))

    async def is_in_place(one: ReplicaStatus) -> bool:
        """The operator's list may name a new process that the others know nothing of."""
        unsure = [r for r in present if r is not one and one.address not in r.peers[one.number - 1 :][:1]]
        found = await asyncio.gather(*(found_by(replica, one.number) for replica in unsure))
        return all(other.started == one.started for other in found)

    async def saved_by(one: ReplicaStatus) -> list[wire.Move] | None:
        with contextlib.suppress(Unreachable, Refused):
            channel = client.channels[one.number - 1]
            saved: wire.Whereabouts = await channel.call(wire.SaveMoves(), wire.Whereabouts, SAVE_SECONDS)
            return saved.moves
        return None

    async def can_witness(one: ReplicaStatus) -> bool:
        return one not in relisted(replicas) and await is_in_place(one) and await saved_by(one) is not None

    require_reachable(address, [Address.parse(replica.address) for replica in others])
    found = [replicas[index], *await asyncio.gather(*map(found_by, present))]
    if any(
        one.state != "unreachable" and one.number == number and one.started != new.started for one in found
    ):
        raise InputError(f"replica {number} still runs at its old address: stop it there first")
    witnesses, needed = [], 0
    if leaves_a_folder:
        needed = REPLICAS + 1 - disks_needed(is_first=all(r.unused for r in (new, *present)))
        witnesses = list(itertools.compress(present, await asyncio.gather(*map(can_witness, present))))
        require_witnesses(witnesses, needed)

    # The operator's own list may have the new address already, and so may the replicas'.
    lists = [one for r in present for one in (r.peers, [place.address for place in r.places]) if one]
    former = [Address.parse(one[index]) for one in lists]
    client.directory.learn([drafted := client.directory.draft(index, address, former)])
    await share()
    if (
        count := sum(drafted in (one or ()) for one in await asyncio.gather(*map(saved_by, witnesses)))
    ) < needed:
        raise LedgerUnavailable(
            f"the move was sent, but only {count} other replicas have saved it and {needed} must. "
            "Delete the folder at the old address, check their disks, and run this again"
        )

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
    return [replica for replica in others if replica not in present]


def require_reachable(address: Address, others: Sequence[Address]) -> None:
    def is_local(one: Address) -> bool:
        return is_loopback(one.host) or one.host.lower() in ("localhost", "0.0.0.0", "::")

    if is_local(address) and not any(map(is_local, others)):
        raise InputError(
            f"{address} would lead every machine to itself: expected the address at which the others reach it"
        )


def require_witnesses(witnesses: Sequence[ReplicaStatus], needed: int = QUORUM) -> None:
    """Three folders that were left behind, and know of no move, would start a ledger with two empty ones."""
    if len(witnesses) < needed:
        who = f"only {named(witnesses)}" if witnesses else "none"
        raise InputError(
            f"nothing was moved: {needed} other replicas must hear of a move at their present addresses and "
            f"save it, and {who} would. Start the others where they were, on disks that work. If that "
            "cannot be done, make sure that no folder which was left at the old address ever starts again, "
            "and add --old-folder-is-gone. Three that are left can start a rival ledger and lose records"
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
