"""What the learned policy sees of a vote. Prices are shares of the lower bound, so no feature has a size."""

import math

import numpy as np

from rbfoundry.core.protocol import ORIGIN, ranks
from rbfoundry.search.nodes.layout import Layout
from rbfoundry.search.plans.voting import Vote


class VoteFeatures:
    """Two nodes with no link count as twice the cheapest path between them."""

    def __init__(self, layout: Layout, bound: int) -> None:
        self._layout = layout
        self._unlinked = np.array(
            [[not linked >> j & 1 for j in range(layout.n)] for linked in layout.linked]
        )
        paths = np.where(self._unlinked, np.inf, np.array([layout.prices, layout.ticks]))
        for node in range(layout.n):
            paths = np.minimum(paths, paths[:, :, node, None] + paths[:, None, node, :])
        self._prices = np.minimum(np.where(self._unlinked, 2 * paths[0], layout.prices) / bound, 1)
        self._delays = np.minimum(paths[1] / layout.limit, 1) if layout.limit else np.zeros_like(paths[1])

    def of(self, vote: Vote) -> list[float]:
        layout, voters = self._layout, list(ranks(vote.voters))
        prices, liars, faults = self._prices[voters], layout.covering.liars, layout.covering.f
        hearing = prices.sum(0)  # the price for each node of every vote
        cheapest = np.sort(hearing)
        shares = [
            ((site & vote.voters).bit_count(), site.bit_count())
            for site in layout.sites
            if site & vote.voters
        ]
        arrivals = np.sort((self._delays[0, voters, None] + self._delays[voters]).max(0))
        return [
            4 * prices[:, 0].sum(),
            prices[:, voters].sum(),
            math.log(hearing.sum()),
            hearing.sum() / 2,
            4 * cheapest[0],
            2 * cheapest[: liars + 1].sum(),
            2 * cheapest[: liars + faults + 1].sum(),
            cheapest[: len(voters) + 2].sum(),
            sum(hearing[list(ranks(site))].min() for site in layout.sites),
            2 * prices.min(0).sum(),
            np.sort(prices, 0)[: liars + faults + 1].sum() / 2,
            2 * math.log(len(voters)),
            math.log(len(vote.forgeries)) / 2,
            len(shares) / 2,
            (vote.voters & ORIGIN) / 2,
            (vote.voters & layout.near[0]).bit_count() / len(voters),
            max(shares)[0] / len(voters),
            sum(voting == 1 for voting, _ in shares) / 4,
            sum(voting == size for voting, size in shares) / 4,
            sum(voting * size for voting, size in shares) / len(voters) / 2,
            2 * sum(size for _, size in shares) / layout.n,
            2 * self._unlinked[0, voters].mean(),
            4 * self._unlinked[voters][:, voters].mean(),
            4 * self._unlinked[voters].mean(),
            2 * arrivals[min(liars + faults, layout.n - 1)],
            2 * arrivals.mean(),
            2 * arrivals[-1],
        ]
