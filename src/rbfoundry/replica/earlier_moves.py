"""Converts the `moves` file of formats 6 and 7, so that lists from before a move outlast the upgrade.

The first roster takes these seats into the log, and outranks them from then on.
"""

import contextlib
from pathlib import Path

import msgspec

from rbfoundry.ledger.seats import FIRST_SEATS, Seat, Seats
from rbfoundry.ledger.storage.folder import checked
from rbfoundry.net.layout import Address


class _Move(msgspec.Struct):
    index: int
    version: int
    address: Address
    former: list[Address]


class _Moves(msgspec.Struct):
    ledger: str
    moves: list[_Move]


def earlier_moves(folder: Path, ledger: str) -> Seats:
    """If the file is lost or damaged, the other replicas tell this one."""
    seats = dict(enumerate(FIRST_SEATS))
    with contextlib.suppress(OSError, msgspec.DecodeError):
        saved = msgspec.json.decode(
            checked((folder / "moves").read_bytes()) or b"", type=_Moves | list[_Move]
        )
        saved = _Moves(ledger, saved) if isinstance(saved, list) else saved  # Format 6 named no ledger.
        for move in saved.moves if saved.ledger == ledger else ():
            left = tuple(str(address) for address in move.former if address != move.address)
            seats[move.index] = Seat(0, str(move.address), 0, left, redirects=True, announced=move.version)
    return tuple(seats.values())
