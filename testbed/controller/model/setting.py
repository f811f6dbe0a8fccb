"""What a scenario of the model fixes: its epochs, its members and the batches of its one lane.

A member is a letter. Sets of members and sets of batches are bit masks.
"""

from dataclasses import dataclass
from functools import cache

NOWHERE = -1  # before every place
EVERYWHERE = 10_000  # after every place


@dataclass(frozen=True)
class Epoch:
    roster: str
    faults: tuple[tuple[str, str], ...]  # the allowed placements, as (liars, crashers)
    liars: str = ""  # who lies in this epoch's name, during it or at any later time
    uniform: bool = False
    broken: bool = False  # it has more faults than allowed, so its protocol may decide anything anywhere
    closed: int = 0  # the epochs up to this one are closed


@dataclass(frozen=True)
class Scenario:
    epochs: tuple[Epoch, ...]
    batches: str  # each is name:epoch or name:epoch:parent, and the origin never signs one named `fake`
    origin: str = ""  # empty if the origin lies, and has signed every batch
    mortal: str = ""  # these may crash at any time
    loser: str = ""  # may restart once on an empty folder or an old copy, before it enters the last epoch
    late: bool = False  # the loser may also do so in the last epoch
    asked: bool = False  # the last epoch begins only if a member asks, and no decision is due before it
    alike: tuple[str, ...] = ()  # groups of members that can be swapped
    window: int = 1  # in batches
    forgets: bool = False  # members may drop the hashes of closed epochs
    fills: bool = False  # any fork may make a member give up the lane
    overtaken: bool = False  # the origin may sign in an epoch that has ended, and is not up until it has


@cache
def bits(mask):
    return [at for at in range(mask.bit_length()) if mask >> at & 1]


def mask_of(indexes):
    return sum(1 << index for index in set(indexes))


class Members:
    """Numbers the members, those that never lie first. Only those have a state. Lists are by epoch."""

    def __init__(self, scenario):
        epochs = scenario.epochs
        everyone = sorted({name for epoch in epochs for name in epoch.roster})
        truthful = {name for epoch in epochs for name in epoch.roster if name not in epoch.liars}
        self.names = sorted(everyone, key=lambda name: name not in truthful)
        self.count = len(truthful)
        self.correct = self.mask(epochs[-1].roster) & ~self.mask(epochs[-1].liars + scenario.mortal)
        self.loser = self.names.index(scenario.loser) if scenario.loser else None
        self.origin = self.names.index(scenario.origin) if scenario.origin else None
        self.alike = [bits(self.mask(group)) for group in scenario.alike]
        self.liars = [0, *(self.mask(epoch.liars) for epoch in epochs)]
        subsets = range(1 << len(self.names))
        self.quorum = [None, *([self._is_quorum(epoch, each) for each in subsets] for epoch in epochs)]
        self.honest = [None, *([self._is_honest(epoch, each) for each in subsets] for epoch in epochs)]

    def mask(self, names):
        return mask_of(self.names.index(name) for name in names)

    def _is_quorum(self, epoch, members):
        absent = self.mask(epoch.roster) & ~members
        return any(not absent & ~self.mask(liars + crashers) for liars, crashers in epoch.faults)

    def _is_honest(self, epoch, members):
        return all(members & self.mask(epoch.roster) & ~self.mask(liars) for liars, _ in epoch.faults)


class Lane:
    """The tree of batches. Each list is by batch."""

    def __init__(self, scenario):
        rows = [(text + ":").split(":")[:3] for text in scenario.batches.split()]
        self.all = range(len(rows))
        self.labels = [name for name, _, _ in rows]
        self.born = [int(epoch) for _, epoch, _ in rows]
        self.parent = [self.labels.index(parent) if parent else None for _, _, parent in rows]
        self.fake = mask_of(batch for batch in self.all if self.labels[batch] == "fake")
        lineages = [list(self._lineage(batch)) for batch in self.all]
        self.chain = [mask_of(lineage) for lineage in lineages]
        self.window = [mask_of(lineage[: scenario.window]) for lineage in lineages]
        # The part of the chain that lies in the batch's own epoch, which is what a vouch covers there.
        self.covered = [mask_of(a for a in lineages[b] if self.born[a] == self.born[b]) for b in self.all]
        self.place = [100 * self.born[batch] + self.covered[batch].bit_count() for batch in self.all]
        self.same_place = [mask_of(a for a in self.all if self.place[a] == place) for place in self.place]
        self.makes_old = [self._before_window(batch) for batch in self.all]

    def _lineage(self, batch):
        while batch is not None:
            yield batch
            batch = self.parent[batch]

    def _before_window(self, batch):
        if self.window[batch] == self.chain[batch]:
            return NOWHERE
        return min(self.place[each] for each in bits(self.window[batch])) - 1

    def heads(self, batches):
        parents = (self.parent[batch] for batch in bits(batches))
        return batches & ~mask_of(parent for parent in parents if parent is not None)
