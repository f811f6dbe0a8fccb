"""The workers that the cluster is meant to have. Pure: it is told the time.

A check or a proof that fills its shards waits for that many, however long some have been away. A worker joins
at its first poll. The operator takes one off by draining it, or by starting its command with fewer workers,
and its place is then vacant. Only if none is vacant does a new worker take an absent one's place, which keeps
machines that return under new names from swelling the roster. A worker is missed only some seconds after its
last poll, so one that was not heard beside the new worker counts as absent too. The ledger holds the places.
"""

import re
from collections.abc import Collection, Mapping
from itertools import islice

from rbfoundry.cluster.messages import Poll
from rbfoundry.coordinator import timing
from rbfoundry.coordinator.workers import Workers

MOST_REPORTED = 24
"""Of the changes, in one report. It must stay small enough for a disk that is nearly full."""
_NUMBERED = re.compile(r"(.*)-([0-9]{1,9})(?:\.\w+)*")
"""The name that a command gives its workers, and a number. The ledger adds an ending if two have one name."""


class Peak:
    """The highest count of the last `timing.AWAY` seconds."""

    def __init__(self) -> None:
        self._counted_at: dict[int, float] = {}

    @property
    def most(self) -> int:
        return max(self._counted_at, default=0)

    def note(self, count: int, now: float) -> None:
        more = {one: at for one, at in self._counted_at.items() if one > count and now - at < timing.AWAY}
        self._counted_at = more | {count: now}


class Roster:
    def __init__(self, workers: Workers) -> None:
        self._workers = workers
        self._names: set[str] = set()
        self._vacant: set[str] = set()
        """Each place has the name of the worker that was taken off it."""
        self._unsaved: dict[str, bool | None] = {}
        self._wanted: dict[str, int] = {}
        """By the name of a command's workers, the number past which none of them is on the roster."""
        self._added_at: dict[str, float] = {}
        """When each worker joined that got a new place, until those that were silent by then are missed."""
        self._is_known = False

    def __len__(self) -> int:
        return len(self._names)

    @property
    def absent(self) -> Collection[str]:
        return self._names.difference(self._workers.usable)

    def inherit(self, saved: Mapping[str, bool]) -> None:
        self._names = {name for name, is_on in saved.items() if is_on}
        self._vacant, self._is_known = saved.keys() - self._names, True
        for poll in filter(None, (worker.poll for worker in self._workers.values())):
            self.heard(poll)

    def heard(self, poll: Poll) -> None:
        if not self._is_known:
            return
        name = poll.stamp.worker
        if poll.wanted is not None and (own := _NUMBERED.fullmatch(name)):
            self._cut_down(own[1], poll.wanted)
        if poll.draining:
            self._strike(name)
        elif name not in self._names and name in self._workers.usable:
            if places := self._vacant or self.absent:
                self._give_away(name if name in places else min(places))
            else:
                self._added_at[name] = self._workers.now
            self._names.add(name)
            self._unsaved[name] = True
        elif name in self._added_at and self._workers.now > self._added_at[name] + timing.POLL:
            joined, workers = self._added_at.pop(name), self._workers
            if unseen := [one for one in self.absent if one in workers and workers[one].heard <= joined]:
                self._give_away(min(unseen))

    def news(self) -> dict[str, bool | None]:
        """Whether each of some names is now on it, or None if another has its place."""
        return dict(islice(self._unsaved.items(), MOST_REPORTED))

    def saved(self, news: Mapping[str, bool | None]) -> None:
        for name, is_on in news.items():
            if (name, is_on) in self._unsaved.items():
                del self._unsaved[name]

    def _cut_down(self, command: str, wanted: int) -> None:
        if self._wanted.pop(command, None) != wanted:
            named = (_NUMBERED.fullmatch(name) for name in self._names if name.startswith(command))
            surplus = {one[0] for one in named if one and one[1] == command and int(one[2]) > wanted}
            for name in surplus.difference(self._workers.usable):
                self._strike(name)
            if surplus & self._names:  # Those that are present speak for themselves, unless they stop first.
                return
        self._wanted[command] = wanted

    def _give_away(self, place: str) -> None:
        self._vacant.discard(place)
        self._names.discard(place)
        self._added_at.pop(place, None)
        self._unsaved[place] = None

    def _strike(self, name: str) -> None:
        if name in self._names:
            self._names.remove(name)
            self._vacant.add(name)
            self._added_at.pop(name, None)
            self._unsaved[name] = False
