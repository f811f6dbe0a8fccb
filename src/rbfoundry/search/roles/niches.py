"""The parents of a descent: the cheapest candidate of each broad shape, so that no one shape takes over."""

import numpy as np

from rbfoundry.search.roles import rows
from rbfoundry.search.roles.rows import ACTION, COUNT, DELIVER, TESTED, Entries, Ints
from rbfoundry.search.roles.workshop import Workshop

_SLOWEST = 3  # steps; slower candidates share a niche
_NO_COUNT = 33
_NICHES = 509  # shapes are hashed to these
_DRIFT = 1  # a newcomer that is no longer than by this wins a tie, so that the search drifts


def niches_of(entries: Entries) -> Ints:
    """By the lowest count that delivers, the lowest and highest that send, steps, and forming a ring."""
    pruned = entries["pruned"]
    counts, delivers = pruned[:, :, COUNT], pruned[:, :, ACTION] == DELIVER
    traits = (
        np.where(delivers & (pruned[:, :, TESTED] > 0), counts, _NO_COUNT).min(axis=1),
        np.where(~delivers & (counts > 1), counts, _NO_COUNT).min(axis=1),
        (counts * ~delivers).max(axis=1),
        np.minimum(entries["steps"], _SLOWEST),
        entries["ringed"],
    )
    niches: Ints = np.ravel_multi_index(traits, [_NO_COUNT + 4] * len(traits), mode="wrap") % _NICHES
    return niches


class Niches:
    def __init__(self, shop: Workshop) -> None:
        self._shop = shop
        self.holders = rows.blank(_NICHES)
        self.prices = np.full(_NICHES, np.inf)

    def settle(self, entries: Entries, niches: Ints, prices: Ints) -> None:
        """Each entry takes its niche if it is cheaper than the holder, or as cheap and hardly longer."""
        for index, (niche, price) in enumerate(zip(niches.tolist(), prices.tolist(), strict=True)):
            extra_bulk = int(entries["bulk"][index] - self.holders["bulk"][niche])
            if (price, extra_bulk) <= (self.prices[niche], _DRIFT):
                self.holders[niche] = entries[index]
                self.prices[niche] = self.holders["bar"][niche] = price

    def pick(self, count: int, greed: float) -> Entries:
        """Copies of holders. The greater the greed, the more of them are the cheapest."""
        held = np.flatnonzero(self.prices < np.inf)
        odds = ((self.prices.min() + 1) / (self.prices[held] + 1)) ** greed
        copies = self._shop.dice.generator.multinomial(count, odds / odds.sum())
        return rows.take(self.holders, held.repeat(copies))

    def purge(self, digest: int) -> None:
        """Evict one candidate, and any other that the screens can now fail."""
        screens, holders = self._shop.screens, self.holders
        screens.attack(holders, np.flatnonzero(self.prices < np.inf), effort=2)
        self.prices[(holders["level"] < screens.top_level) | (holders["digest"] == digest)] = np.inf
