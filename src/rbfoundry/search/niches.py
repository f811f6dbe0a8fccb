"""The parents of a descent: the cheapest candidate of each broad shape, so that no one shape takes over."""

import numpy as np

from rbfoundry.search import rows
from rbfoundry.search.rows import ACTION, COUNT, DELIVER, TESTED, TYPE, Entries, Ints
from rbfoundry.search.workshop import Workshop

_SLOWEST = 4  # steps; slower candidates share a niche
_HIGHEST = 7  # count; higher ones share a niche
_NICHES = 8 * _SLOWEST * _HIGHEST
_TIE = 0.5  # a newcomer wins a tie, so that the search drifts


def niches_of(entries: Entries) -> Ints:
    """By the lowest count that delivers, by steps, and by having several roles, a ring or feedback."""
    pruned = entries["pruned"]
    delivers = (pruned[:, :, ACTION] == DELIVER) & (pruned[:, :, TESTED] > 0)
    lowest = np.where(delivers, pruned[:, :, COUNT], _HIGHEST).min(axis=1, initial=_HIGHEST).astype(np.intp)
    steps = np.clip(entries["steps"], 1, _SLOWEST)
    divided = np.bitwise_count(entries["occupied"]) > 2
    feeds = ((pruned[:, :, TYPE] == pruned[:, :, TESTED]) & (pruned[:, :, COUNT] > 1)).any(axis=1)
    niches: Ints = 8 * (_SLOWEST * (lowest - 1) + steps - 1) + 4 * feeds + 2 * divided + entries["ringed"]
    return niches


class Niches:
    def __init__(self, shop: Workshop) -> None:
        self._shop = shop
        self.holders = rows.blank(_NICHES)
        self.prices = np.full(_NICHES, np.inf)
        self._visits = np.zeros(_NICHES)

    def settle(self, entries: Entries, niches: Ints, prices: Ints, heat: float = 0.0) -> None:
        """Each entry takes its niche if it is cheaper than the holder, or is as good to within the heat."""
        shop = self._shop
        allowances = (_TIE + heat * shop.dice.generator.standard_exponential(len(entries))).tolist()
        for index, (niche, price) in enumerate(zip(niches.tolist(), prices.tolist(), strict=True)):
            extra_bulk = int(entries["bulk"][index] - self.holders["bulk"][niche])
            if price < self.prices[niche]:
                self._visits[niche] = 0
            elif price + shop.settings.bulk_price * extra_bulk > self.prices[niche] + allowances[index]:
                continue
            self.holders[niche] = entries[index]
            self.prices[niche] = self.holders["bar"][niche] = price

    def pick(self, count: int, greed: float) -> Ints:
        """Indices into `holders`. The cheap are favoured, and those that have not been tried for long."""
        settings, prices = self._shop.settings, self.prices + 1
        odds = (prices.min() / prices) ** greed / (1 + self._visits) ** settings.boredom
        odds /= odds.sum()
        self._visits += odds
        return np.repeat(np.arange(_NICHES), self._shop.dice.generator.multinomial(count, odds))

    def purge(self, digest: int) -> None:
        """Evict one candidate, and any other that the screens can now fail."""
        screens, holders = self._shop.screens, self.holders
        screens.attack(holders, np.flatnonzero(self.prices < np.inf), effort=2)
        self.prices[(holders["level"] < screens.top_level) | (holders["digest"] == digest)] = np.inf
