"""A member's side of the status query, which shows its health to whoever holds the group's monitor key.

A query is a channel's handshake under a name that no member can have. The member sends one frame and hangs
up. It takes nothing from the caller, so that key can change nothing.
"""

import time
from collections.abc import Iterable
from textwrap import shorten
from typing import Annotated

import msgspec

from rbfoundry.controller.certificates.closing import Drained
from rbfoundry.controller.channel import Channel
from rbfoundry.controller.events import Health

MONITOR = "(monitor)"
MAX_REPORT_BYTES = 32 << 10
MOST_SIGNATURES = 64

_RATE, _BURST = 20, 40  # queries a second, and at once. One takes about half a millisecond.
_KNOWN_HOSTS = 16
_MOST_WARNINGS, _LONGEST_WARNING = 16, 200


class Report(msgspec.Struct, frozen=True):
    """The part of `Health` that a monitor gets. Alarms are left out, since they may quote a payload."""

    epoch: int
    files_epoch: int  # of the group file that it last read; it may have a later epoch from its peers
    members: dict[str, Annotated[str, msgspec.Meta(max_length=16)]]
    warnings: Annotated[
        list[Annotated[str, msgspec.Meta(max_length=_LONGEST_WARNING)]],
        msgspec.Meta(max_length=_MOST_WARNINGS),
    ]
    relayed: list[str] = []  # the members that it has dialled through others
    drained: Annotated[list[Drained], msgspec.Meta(max_length=MOST_SIGNATURES)] = []
    started_epoch: int = 0  # of the files at its start, whose options it has. Release 0.8.0 does not say


def report_of(
    health: Health,
    files_epoch: int,
    relayed: Iterable[str] = (),
    drained: Iterable[Drained] = (),
    started_epoch: int = 0,
    after: int = 0,
) -> Report:
    """A warning that names many members is cut short, since a monitor refuses a long one.

    It has the latest signatures, or if not all those for epochs past `after` fit, the first of those.
    """
    warnings = [shorten(text, _LONGEST_WARNING) for text in health.warnings[:_MOST_WARNINGS]]
    drained = sorted(drained, key=lambda one: one.number)
    later = [one for one in drained if one.number > after]
    page = later[:MOST_SIGNATURES] if later[MOST_SIGNATURES:] else drained[-MOST_SIGNATURES:]
    return Report(health.epoch, files_epoch, health.members, warnings, sorted(relayed), page, started_epoch)


class Queries:
    """Bounds their cost. Each host that has shown the key has an allowance that no other can use up."""

    def __init__(self) -> None:
        self._key = b""
        self._paid_until: dict[str | None, float] = {None: 0.0}  # by host; None stands for all others

    def has_room(self, channel: Channel) -> bool:
        """Takes one from the allowance. It is asked before any signature is made or checked."""
        now, host = time.monotonic(), _host_of(channel)
        payer = host if host in self._paid_until else None
        paid_until = max(self._paid_until[payer], now) + 1 / _RATE
        if has_room := paid_until <= now + _BURST / _RATE:
            self._paid_until[payer] = paid_until
        return has_room

    def answer(self, channel: Channel, report: Report) -> None:
        if channel.peer_key != self._key:  # The earlier one has been revoked.
            self._key, self._paid_until = channel.peer_key, {None: self._paid_until[None]}
        if len(self._paid_until) <= _KNOWN_HOSTS:  # Later ones must not push the first out.
            self._paid_until.setdefault(_host_of(channel), 0.0)
        channel.send(msgspec.msgpack.encode(report))
        if channel.transport is not None:
            channel.transport.close()


def _host_of(channel: Channel) -> str:
    address = channel.transport and channel.transport.get_extra_info("peername")
    return str(address[0]) if address else ""
