"""What a replica has worked out from the atlas, and keeps between commands until the atlas changes there.

It may change how long a command takes, but never what that does. Nothing in it is undone with a command, so
it follows the catalog's revision, and is emptied whenever that is not the one that it expects.
"""

from collections import defaultdict
from typing import Any

from rbfoundry.core.problem import ProblemId, family_of, is_on_network, serving

MOST_KEPT = 16_384
RUNS = "runs"
"""Stands for the live runs of all protocols."""


class Memory:
    def __init__(self) -> None:
        self.values: dict[object, Any] = {}
        self._keys = defaultdict[str, set[object]](set)
        self._revision = 0

    def keep(self, key: object, value: object, *about: str) -> None:
        """It is `about` a problem or a family, and perhaps the `RUNS`."""
        self.values[key] = value
        for name in about:
            self._keys[_scope(name)].add(key)

    def forget(self) -> None:
        self.values.clear()
        self._keys.clear()

    def require(self, revision: int) -> None:
        if revision != self._revision or max(len(self.values), len(self._keys[RUNS])) > MOST_KEPT:
            self.forget()
        self._revision = revision

    def advance(self, revision: int, changed: str | None) -> None:
        """To the next revision, in which one such thing has `changed`, or else anything may have."""
        self.require(revision)
        self._revision += 1
        if changed is None:
            return self.forget()
        for key in self._keys.pop(_scope(changed), ()):
            self.values.pop(key, None)


def _scope(name: str) -> str:
    """The sizes of a family and of its signed twin draw on each other. No problem on a network does."""
    return name if is_on_network(ProblemId(name)) else serving(family_of(ProblemId(name)))[-1]
