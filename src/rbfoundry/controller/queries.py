"""A member's side of the status query, which shows its health to whoever holds the group's monitor key.

A query is a channel's handshake under a name that no member can have. The member sends one frame and hangs
up. It takes nothing from the caller, so that key can change nothing.
"""

import time
from typing import Annotated

import msgspec

from rbfoundry.controller.channel import Channel

MONITOR = "(monitor)"
MAX_REPORT_BYTES = 16 << 10

_RATE, _BURST = 20, 40  # queries a second, and at once. One takes about half a millisecond.
_KNOWN_HOSTS = 16


class Report(msgspec.Struct, frozen=True):
    """The part of `Health` that a monitor gets. Alarms are left out, since they may quote a payload."""

    epoch: int
    files_epoch: int  # of the group file that it last read; it may have a later epoch from its peers
    members: dict[str, Annotated[str, msgspec.Meta(max_length=16)]]
    warnings: Annotated[list[Annotated[str, msgspec.Meta(max_length=200)]], msgspec.Meta(max_length=16)]


class Queries:
    """Bounds their cost. Hosts that have shown the key have an allowance that no stranger can use up."""

    def __init__(self) -> None:
        self._known: list[str] = []
        self._paid_until = {False: 0.0, True: 0.0}

    def has_room(self, channel: Channel) -> bool:
        """Takes one from the allowance. It is asked before any signature is made or checked."""
        now, is_known = time.monotonic(), _host_of(channel) in self._known
        paid_until = max(self._paid_until[is_known], now) + 1 / _RATE
        if has_room := paid_until <= now + _BURST / _RATE:
            self._paid_until[is_known] = paid_until
        return has_room

    def answer(self, channel: Channel, report: Report) -> None:
        if (host := _host_of(channel)) not in self._known:
            self._known = [*self._known, host][-_KNOWN_HOSTS:]
        channel.send(msgspec.msgpack.encode(report))
        if channel.transport is not None:
            channel.transport.close()


def _host_of(channel: Channel) -> str:
    address = channel.transport and channel.transport.get_extra_info("peername")
    return str(address[0]) if address else ""
