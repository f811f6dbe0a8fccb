"""Replicas that go away and come back by changes of the list alone, while disks are lost or put back.

The ledger must start after every step. At the end, three folders that were left must start no rival.
"""

from collections import Counter

from rbfoundry.ledger.disk import QUORUM
from rbfoundry.net.layout import Address
from testbed.ledger.faults import EVERYONE, MAX_BAD_DISKS
from testbed.ledger.operations import Operator
from testbed.ledger.sites import Folder, Sites

STEPS = 12


class Wanderer(Operator):
    def __init__(self, sites: Sites) -> None:
        super().__init__(sites)
        self._images = [[Folder()] for _ in EVERYONE]

    def settle(self) -> None:
        super().settle()
        self._sites.run(3)

    def take_images(self) -> None:
        for earlier, folder in zip(self._images, self._sites.folders, strict=True):
            earlier.append(folder.copy(self._chance))

    def _bad_disk(self, index: int) -> Folder:
        earlier = self._images[index]
        return self._chance.choice([earlier[0], self._chance.choice(earlier)]).copy(self._chance)

    def _send(self, index: int, address: Address) -> None:
        left, chance = self._leave(index), self._chance
        self._left = [*(other for other in self._left if other.address != address), left]
        self._sites.folders[index] = Folder() if chance.random() < 0.5 else left.folder.copy(chance)
        self._places[index] = address
        self._listed = list(self._places)

    def go_during_a_stop(self) -> None:
        for index in self._chance.sample(self._movable, self._chance.randint(1, MAX_BAD_DISKS)):
            self._send(index, self._new_address())
        self._start(*EVERYONE)

    def go_by_restarts_in_turn(self) -> None:
        """To a new address or an earlier one. The others may run for a while with nothing there."""
        index = self._chance.choice(self._movable)
        earlier = [left.address for left in self._left if left.index == index]
        self._send(index, self._chance.choice([self._new_address(), *earlier]))
        self._sites.counts["returns"] += self._places[index] in earlier
        for other in self._chance.sample(EVERYONE, len(EVERYONE)):
            if other == index and self._chance.random() < 0.5:
                self._start(index)
            elif other != index:
                self._leave(other)
                if self._chance.random() < 0.3:
                    self._sites.folders[other] = self._bad_disk(other)
                self._start(other)
                self._wait_for(other)
        if self._places[index] not in self._sites.running:
            self._start(index)

    def go_with_one_list_left_as_it_was(self, *, loses_its_disk: bool = False) -> None:
        """For two cold starts. The last leader wins each, so it must reach everyone and be reached."""
        sites, last = self._sites, self._listed
        followers = [index for index in EVERYONE if not sites.running[last[index]].machine.leadership]
        index, misled = self._chance.sample(followers, 2)
        self._send(index, self._new_address())
        for is_lost in False, loses_its_disk:
            if is_lost:
                self._leave(index)
                sites.folders[index] = Folder()
            self._start(*EVERYONE)
            sites.start(misled, self._places[misled], last, sites.folders[misled])
            self.settle()
        self._start(*EVERYONE)

    def _wait_for(self, index: int) -> None:
        for _ in range(200):
            if not self._sites.running[self._places[index]].machine.is_current:
                self._sites.run(2)

    def lose_disks(self) -> None:
        """While the others run, or during a stop."""
        lost = self._chance.sample(EVERYONE, self._chance.randint(1, MAX_BAD_DISKS))
        for index in lost:
            self._leave(index)
            self._sites.folders[index] = self._bad_disk(index)
        self._start(*self._chance.choice([lost, EVERYONE]))

    def mistype(self) -> None:
        """One replica's list is wrong during one cold start: it has an unused address, or two are swapped."""
        (misled, wrong, other), listed = self._chance.sample(EVERYONE, 3), list(self._listed)
        if self._chance.random() < 0.5:
            listed[wrong] = self._new_address()
        else:
            listed[wrong], listed[other] = listed[other], listed[wrong]
        self._start(*EVERYONE)
        self._sites.start(misled, self._places[misled], listed, self._sites.folders[misled])
        self._sites.run(self._chance.choice([3, 100]))
        self._start(*EVERYONE)

    def meet_left_folders(self) -> None:
        """Three of them, beside two empty or old disks, all on one list or each on its last."""
        sites, chance = self._sites, self._chance
        choices = [[left for left in self._left if left.index == index] for index in self._movable]
        if sum(map(bool, choices)) < QUORUM:
            return
        self._clients.append(sites.start_client(self._listed))
        self._require_service()
        sites.is_strict = False
        for index in EVERYONE:
            self._leave(index)
        listed, have_one_list = list(self._home), chance.random() < 0.8
        machines = (
            [lefts[0] for lefts in choices] if chance.random() < 0.6 else [*map(chance.choice, choices)]
        )
        for left in machines:
            listed[left.index] = left.address
        for left in machines:
            sites.start(*left._replace(listed=listed if have_one_list else left.listed))
        for index in self._staying:
            folder = chance.choice([self._images[index][1], self._bad_disk(index)])
            sites.start(index, listed[index], listed, folder)
        sites.start_client(listed)
        sites.run(80)
        sites.counts["meetings of left folders"] += 1


def simulate_wandering(seed: int) -> Counter[str]:
    operator = Wanderer(sites := Sites(seed))
    steps = [operator.go_during_a_stop, operator.go_by_restarts_in_turn, operator.lose_disks] * 2
    for _ in range(STEPS):
        operator.take_images()
        sites.chance.choice([*steps, operator.mistype])()
        operator.settle()
    operator.meet_left_folders()
    return sites.counts
