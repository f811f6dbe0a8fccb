"""Gives ranges to the shards that have their checkpoints. A bad choice here costs time and nothing else."""

from collections import Counter, defaultdict
from collections.abc import Sequence
from itertools import cycle

from rbfoundry.shard.messages import Report, Stock, Timing
from rbfoundry.shard.plan import LEAST_RANGES_PER_SHARD, NOBODY, Layout, Member, Plan

FRESH = 0.9
"""With this share of the work that is known to have been saved, a range does not wait for more.

That is for thin borders. With thick ones every shard repeats what a checkpoint lacks, so it is choosier.
"""
SLACK, LATER_SLACK = 0.75, 0.1
"""How far a member's number of ranges may be from the mean: soon after a change of hands, and later."""
LEAST_SECONDS = 0.25
"""With less work waiting than this, a move would only put off the end."""


class Dealer:
    def __init__(self, timing: Timing) -> None:
        self._timing = timing
        self._stocks: dict[int, Stock] = {}
        self._age = 0.0
        self._awaited: dict[int, tuple[int, float]] = {}
        """For each range without an owner, the work known to have been saved, and when it was lost."""
        self._changed_at: dict[int, float] = {}

    def note(self, incarnation: int, stock: Stock) -> None:
        self._stocks[incarnation], self._age = stock, max(self._age, stock.seconds)

    def is_far_ahead(self, stock: Stock) -> bool:
        """Whether it has come from an earlier start of the check that is worth going back to."""
        return stock.seconds > 2 * self._age + self._timing.silence

    def saved_layout(self, members: Sequence[Member]) -> Layout | None:
        """That in which these members have saved most work, of those that have enough ranges for them."""
        saved: Counter[Layout] = Counter()
        for stock in (self._stocks[member.incarnation] for member in members):
            if stock.works and stock.layout.ranges >= LEAST_RANGES_PER_SHARD * len(members):
                saved[stock.layout] += sum(stock.works.values())
        self._awaited = {}
        return max(saved, key=saved.__getitem__, default=None)

    def deal(self, plan: Plan, members: Sequence[Member], is_thin: bool, now: float) -> dict[int, int]:
        """Owners for the ranges that have none among these members.

        A range waits for its best checkpoint for about half as long as doing without that would take. Of
        those that start empty, each member takes one before any takes two, or all would wait for a newcomer.
        The wait under earlier directors counts, or it would never end if they died sooner.
        """
        stocks = {one: stock for one, stock in self._stocks.items() if stock.layout == plan.layout}
        owners, backups = plan.owner_incarnations(), plan.backup_incarnations()
        load = Counter(dict.fromkeys((member.incarnation for member in members), 0))
        load.update(owner for owner in owners if owner in load)

        def best_known(index: int) -> int:
            is_kept = backups[index] in load and index in stocks.get(backups[index], Stock()).in_step
            stock = stocks.get(backups[index] if is_kept else owners[index])
            return stock.works.get(index, 0) if stock else 1

        lost = [index for index, owner in enumerate(owners) if owner not in load]
        earlier = max((stock.waited for stock in stocks.values()), default=0.0)
        self._awaited = {
            index: self._awaited.get(index) or (best_known(index), now - earlier * (owners[index] == NOBODY))
            for index in lost
        }
        cost = self._age * len(lost) / len(owners) if is_thin else self._age + 2 * self._timing.silence
        patience = min(cost / 2, self._timing.abandon) if self._age else 0.0
        holders, adopters, dealt = defaultdict(list), cycle(sorted(load, key=load.__getitem__)), {}
        for incarnation in load.keys() & stocks.keys() if lost else ():
            for index, work in stocks[incarnation].works.items():
                holders[index].append((work, incarnation))
        for index, (awaited, since) in self._awaited.items():
            work, holder = max(holders[index], key=lambda one: (one[0], -load[one[1]]), default=(0, NOBODY))
            waited = min((now - since) / patience, 1) if patience else 1
            if work >= awaited * (min(FRESH, 1 - waited) if is_thin else 1 - waited**3):
                dealt[index] = holder if work else next(adopters)
                load[dealt[index]] += 1
        return dealt

    def follow(self, plan: Plan, moved: Sequence[int], now: float) -> None:
        incarnations = {member.incarnation for member in plan.members}
        self._stocks = {one: stock for one, stock in self._stocks.items() if one in incarnations}
        self._awaited = {
            index: self._awaited[index] for index in self._awaited.keys() & plan.ranges_of(NOBODY)
        }
        self._changed_at |= dict.fromkeys(moved, now)

    def choose_heirs(self, plan: Plan, reports: Sequence[Report], now: float) -> dict[int, int]:
        """Members to preload the ranges that would even out their numbers. Every range must have an owner.

        A range that has lately changed hands stays, because its streams may not have caught up.
        """
        ranges: dict[int, list[int]] = {member.incarnation: [] for member in plan.members}
        load, owners, backups = (
            dict.fromkeys(ranges, 0),
            plan.owner_incarnations(),
            plan.backup_incarnations(),
        )
        for index, owner in enumerate(owners):
            load[backups[index] if index in plan.leaving else owner] += 1
        is_later = now - max(self._changed_at.values(), default=0.0) > self._timing.silence
        mean, slack = len(owners) / len(load), LATER_SLACK if is_later else SLACK
        is_even = all(abs(count - mean) <= slack * mean for count in load.values())
        if is_even or any(report.ranges and not report.stock.works for report in reports):
            return {}
        for index in sorted(
            set(range(len(owners))) - plan.leaving, key=lambda at: self._changed_at.get(at, 0)
        ):
            ranges[owners[index]].append(index)
        heirs: dict[int, int] = {}
        while True:
            giver, taker = max(load, key=load.__getitem__), min(load, key=load.__getitem__)
            if load[giver] <= load[taker] + 1 or not ranges[giver]:
                return heirs
            heirs[ranges[giver].pop(0)] = taker
            load[giver], load[taker] = load[giver] - 1, load[taker] + 1


def hand_over(plan: Plan, reports: Sequence[Report]) -> dict[int, int]:
    """Each round of moves costs every shard a short pass, so an heir takes all its ranges at once."""
    backups, due = plan.backup_incarnations(), defaultdict(set)
    for index in plan.leaving:
        due[backups[index]].add(index)
    ready = (report.incarnation for report in reports if due[report.incarnation] <= report.preloaded)
    if sum(report.frontier - LEAST_SECONDS * report.speed for report in reports) <= 0:
        return {}
    return {index: heir for heir in ready for index in due[heir]}
