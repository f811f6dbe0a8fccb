"""Small batches go by way of a grid, so that a worker talks to one row and one column instead of to everyone.

A relay keeps no promise: the links at the two ends notice what it loses, and then talk directly.
"""

import math
from collections import defaultdict

from rbfoundry.shard.messages import Batch, Bundle, Outgoing

ARRIVED = ""
"""In place of an address: the batch is for the worker that gets the bundle."""
SECONDS_PER_BUNDLE = 0.0005


def corner(sender: int, receiver: int, members: int) -> int:
    """The position at which a batch turns, or the receiver's if the two share a row or a column."""
    columns = math.isqrt(members - 1) + 1
    turn = sender - sender % columns + receiver % columns
    if turn >= members:  # the last row is short
        turn = receiver - receiver % columns + sender % columns
    return receiver if turn == sender else turn


class Relay:
    """Gathers the bundles that are bound for the same worker into one."""

    def __init__(self) -> None:
        self._waiting: defaultdict[tuple[str, str], list[tuple[str, Batch]]] = defaultdict(list)
        self._send_at = 0.0

    def gather(self, outgoing: Outgoing) -> Outgoing:
        """Keep the bundles, and return the other messages."""
        others: Outgoing = []
        for address, message in outgoing:
            if isinstance(message, Bundle):
                self._waiting[address, message.check] += message.batches
            else:
                others.append((address, message))
        return others

    def forward(self, address: str, batch: Batch) -> None:
        self._waiting[address, batch.check].append((ARRIVED, batch))

    def release(self, now: float) -> Outgoing:
        if now < self._send_at:
            return []
        waiting, self._waiting = self._waiting, defaultdict(list)
        self._send_at = now + SECONDS_PER_BUNDLE * len(waiting)
        return [(address, Bundle(check, tuple(batches))) for (address, check), batches in waiting.items()]
