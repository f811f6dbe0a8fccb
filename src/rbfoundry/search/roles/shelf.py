"""Keeps the places where descents ended, and picks one to search again.

Most descents end in the same few places, and the way down often starts from a dearer and rarer one. So a
place's odds fall only gently with its cost, and fall with each descent that has ended there.
"""

import numpy as np
from msgspec import Struct

from rbfoundry.search.roles import rows
from rbfoundry.search.roles.rows import Entries, Floats
from rbfoundry.search.roles.workshop import Workshop

_ROOM = 128  # places; past that, the least likely is dropped


class Place(Struct, frozen=True):
    """`messages` and `steps` are those of the whole group, so a smaller group's leader is judged as grown."""

    leader: Entries
    messages: int
    steps: int
    visits: int


class Shelf:
    def __init__(self, shop: Workshop) -> None:
        self._shop = shop
        self._places: dict[tuple[int, int, int], Place] = {}

    @property
    def visits(self) -> int:
        return sum(place.visits for place in self._places.values())

    def add(self, leader: Entries, messages: int, steps: int) -> None:
        """Leaders with the same steps and traffic are one place. The newest stands for it."""
        key = _key(leader)
        if key not in self._places and len(self._places) >= _ROOM:
            del self._places[list(self._places)[self._odds(whole_front=True).argmin()]]
        old = self._places.get(key, Place(leader, messages, steps, 0))
        if old.messages <= messages and old.steps <= max(steps, self._shop.goal.max_steps or old.steps):
            messages, steps = old.messages, old.steps  # growth is partly luck
        self._places[key] = Place(leader.copy(), messages, steps, old.visits + 1)

    def remove(self, leader: Entries) -> None:
        self._places.pop(_key(leader), None)

    def pick(self, *, whole_front: bool) -> Place:
        """With `whole_front`, a place has to compete only with those that take no more steps."""
        odds = self._odds(whole_front=whole_front)
        return list(self._places.values())[self._shop.dice.generator.choice(len(odds), p=odds / odds.sum())]

    def _odds(self, *, whole_front: bool) -> Floats:
        settings, limit = self._shop.settings, self._shop.goal.max_steps
        messages, steps, visits = np.array([(p.messages, p.steps, p.visits) for p in self._places.values()]).T
        late = np.maximum(steps - limit, 0) if limit else np.zeros_like(steps)
        prices = (messages + 1) * (1 + settings.lateness * late)
        rivals = steps <= steps[:, None] if whole_front else late == late.min()
        excess = np.maximum(prices / np.where(rivals, prices, np.inf).min(axis=-1) - 1, 0)
        odds: Floats = np.exp(-excess / settings.tolerance) / visits**settings.fatigue
        return odds


def _key(leader: Entries) -> tuple[int, int, int]:
    return rows.absent(leader), rows.cost(leader)[1], int(leader["traffic"][0])
