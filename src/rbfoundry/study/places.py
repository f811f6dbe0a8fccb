"""Decides which open studies run, since a coordinator's machine has room for only a few.

A study that gives up its place loses little: its searches go on, and its next run finds their answers. So a
long one makes way for those that wait. Each then keeps its place for twice as long as before, and so ends.
"""

from collections.abc import Sequence

MOST_RUNNING, FIRST_TURN_SECONDS = 8, 30.0


class Places:
    def __init__(self) -> None:
        self._since: dict[str, float] = {}  # for each that runs, the earliest first
        self._turn: dict[
            str, float
        ] = {}  # for each that is open, what a run must have had to make way for it

    def deal(self, names: Sequence[str], now: float) -> set[str]:
        """Of the open studies, given oldest first, those that should be running."""
        self._turn = {name: self._turn.get(name, FIRST_TURN_SECONDS) for name in names}
        self._since = {name: since for name, since in self._since.items() if name in self._turn}
        for name in sorted((name for name in names if name not in self._since), key=self._turn.__getitem__):
            if len(self._since) == MOST_RUNNING:
                longest, since = next(iter(self._since.items()))
                if now - since < self._turn[name]:
                    break
                self._turn[longest] = max(self._turn[longest], 2 * (now - self._since.pop(longest)))
            self._since[name] = now
        return set(self._since)
