"""How long a peer goes unread for being far ahead of any decision. Knows nothing of what it sent.

An honest peer may be any distance ahead, and passes a lying origin's flood on. So nothing is dropped here,
and an origin is slowed n times as much as a peer that passes its values on.
"""

import time
from collections import defaultdict

from rbfoundry.controller.config import Config

_UNPACED_VALUES = 256
_PACE_SECONDS = 0.00005  # for each value past those: it spreads out the start of a flood
_PAUSE_SECONDS = 0.0005  # for each value past the limit on unhurried ones
_BURST_VALUES = 600  # that may be passed on at once, since the origin's come a whole frame at a time


class Pacing:
    def __init__(self, config: Config) -> None:
        self.pauses: defaultdict[int, float] = defaultdict(float)  # by sender, until the reader takes them
        self._config = config
        self._paid_until: defaultdict[tuple[int, int], float] = defaultdict(float)

    def charge(self, sender: int, origin: int, undecided: int) -> None:
        """For a new value, when `sender` was first with so many `undecided` ones of `origin`."""
        if undecided <= self._config.limits.unhurried_values:
            if undecided > _UNPACED_VALUES:
                self.pauses[sender] += _PACE_SECONDS
        elif sender == origin:
            self.pauses[sender] += _PAUSE_SECONDS * self._config.n
        else:
            now = time.monotonic()
            paid = max(self._paid_until[sender, origin], now - _BURST_VALUES * _PAUSE_SECONDS)
            self._paid_until[sender, origin] = paid + _PAUSE_SECONDS
            if paid > now:
                self.pauses[sender] = max(self.pauses[sender], paid - now)
