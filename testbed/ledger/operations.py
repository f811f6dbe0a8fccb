"""An operator who moves, replaces and restores replicas and tries out backups, while old machines come back.

Only `relist` brings a list up to date, and no folder that was left behind is deleted.
"""

import itertools
from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

from rbfoundry.core.errors import InputError
from rbfoundry.ledger.disk import QUORUM, Identity, Meta
from rbfoundry.ledger.health import ReplicaStatus
from rbfoundry.net.layout import Address
from rbfoundry.replica import moves
from testbed.ledger.faults import CALM_TICKS, EVERYONE, MAX_BAD_DISKS
from testbed.ledger.promises import Violation
from testbed.ledger.sites import Folder, Party, Sites

STEPS = 10


class Left(NamedTuple):
    """A machine that is no longer meant to run."""

    index: int
    address: Address
    listed: list[Address]
    folder: Folder


class Operator:
    def __init__(self, sites: Sites) -> None:
        self._sites, self._chance = sites, sites.chance
        self._numbers = itertools.count(1)
        self._home = [self._new_address() for _ in EVERYONE]
        self._listed = self._home
        self._staying = self._chance.sample(EVERYONE, MAX_BAD_DISKS)
        """These never move, so the first list always leads to the ledger."""
        self._movable = sorted(set(EVERYONE) - set(self._staying))
        self._left: list[Left] = []
        self._clients: list[Party] = []
        self._found(Folder())

    def _new_address(self) -> Address:
        return Address("machine", next(self._numbers))

    def _restored(self, source: Folder) -> list[Folder]:
        meta = Meta(Identity(f"{next(self._numbers)}-ledger"), source.disk.meta.view, blank=False)
        folders = [Folder(source.copy(self._chance).disk) for _ in EVERYONE]
        for folder in folders:
            folder.disk.save(meta)
        return folders

    def _found(self, source: Folder, elsewhere: Sequence[int] = ()) -> None:
        sites = self._sites
        sites.folders, self._places = self._restored(source), list(self._home)
        sites.ledger = sites.folders[0].disk.meta.origin
        for index in elsewhere:
            self._places[index] = self._new_address()
        self._start(*EVERYONE)
        for index in elsewhere:
            self._announce(index, list(EVERYONE))
        self.settle()
        self._clients = [sites.start_client(self._home) for _ in range(2)]

    def _list_of(self, index: int) -> list[Address]:
        return [*self._listed[:index], self._places[index], *self._listed[index + 1 :]]

    def _start(self, *indexes: int) -> None:
        for index in indexes:
            self._sites.start(index, self._places[index], self._list_of(index), self._sites.folders[index])

    def _leave(self, index: int) -> Left:
        self._sites.stop(self._places[index])
        return Left(index, self._places[index], self._list_of(index), self._sites.folders[index])

    def _is_at_rest(self) -> bool:
        replicas = [self._sites.running[place] for place in self._places]
        known = replicas[0].book.known
        are_agreed = all(replica.machine.is_current and replica.book.known == known for replica in replicas)
        return are_agreed and known.ledger == self._sites.ledger

    def settle(self) -> None:
        deadline = self._sites.now + CALM_TICKS
        while not self._is_at_rest():
            if self._sites.now > deadline:
                raise Violation(f"the ledger had not recovered {CALM_TICKS} ticks after the last fault")
            self._sites.run(2)

    def _require_service(self) -> None:
        before, deadline = self._sites.counts["answers"], self._sites.now + CALM_TICKS
        while self._sites.counts["answers"] < before + 4:
            if self._sites.now > deadline:
                raise Violation("the ledger has stopped")
            self._sites.run(2)

    def _status(self, index: int) -> ReplicaStatus:
        machine = self._sites.running[self._places[index]].machine
        return ReplicaStatus(
            index + 1,
            "recovering",
            identity=machine.disk.meta.identity,
            head_view=machine.log.last.view,
            blank=machine.disk.meta.blank,
            view=machine.view,
            places=machine.disk.meta.places,
            relisted=tuple(other + 1 for other in machine.places.relisted),
            returned=tuple(other + 1 for other in machine.places.returned),
        )

    def _announce(self, index: int, witnesses: list[int]) -> bool:
        """What `ledger move` does."""
        sites = self._sites
        *others, _ = statuses = [self._status(other) for other in (*witnesses, index)]
        try:
            moves.require_witnesses([other for other in others if other not in moves.relisted(statuses)])
        except InputError:
            sites.counts["refused moves"] += 1
            return False
        operator, told = Party(self._home), [self._places[other] for other in (*witnesses, index)]
        operator.book.begin_with(sites.folders[self._staying[0]].moves)
        operator.book.learn([operator.book.draft(index, self._places[index])])
        for address in told:
            sites.share(operator, address, is_trusted=True)
        sites.counts["moves"] += 1
        return True

    def move(self) -> None:
        """Some are stopped at once, and the rest after the first move. One that is refused goes back."""
        sites, chance = self._sites, self._chance
        moving = chance.sample(self._movable, chance.choice([1, QUORUM, QUORUM]))
        wiped = chance.sample(moving, min(chance.randint(0, MAX_BAD_DISKS), len(moving)))
        if chance.random() < 0.5:
            self._start(*EVERYONE)
        stopped = {index: self._leave(index) for index in moving[: chance.randint(1, QUORUM)]}
        for index in moving:
            left = stopped.pop(index)
            self._places[index] = self._new_address()
            sites.folders[index] = Folder() if index in wiped else left.folder.copy(chance)
            self._start(index)
            if self._announce(index, [other for other in EVERYONE if other not in (index, *stopped)]):
                self._left.append(left)
            else:
                self._leave(index)
                self._places[index], sites.folders[index] = left.address, left.folder
                self._start(index)
            later = moving[moving.index(index) + 1 :]
            stopped |= {other: self._leave(other) for other in later if other not in stopped}

    def relist(self, *, keeps_images: bool) -> None:
        """Three go elsewhere in one or more stops, each ended by a start on the new list. Moves may follow.

        Then the old machines start beside two empty or old disks, on the first list.
        """
        sites, chance = self._sites, self._chance
        waiting, images = chance.sample(self._movable, QUORUM), {index: [Folder()] for index in self._staying}
        while waiting and self._is_at_rest():
            if keeps_images:
                for index, earlier in images.items():
                    earlier.append(sites.folders[index].copy(chance))
            going = [waiting.pop() for _ in range(chance.randint(1, len(waiting)))]
            wiped = going[: chance.randint(0, MAX_BAD_DISKS)]
            for index in going:
                self._left.append(left := self._leave(index))
                self._places[index] = self._new_address()
                sites.folders[index] = Folder() if index in wiped else left.folder.copy(chance)
            self._listed = list(self._places)
            self._start(*EVERYONE)
            self._clients.append(sites.start_client(self._listed))
            sites.run(chance.choice([0, 1, 2, 40]))
            for index in going[: chance.randint(0, QUORUM)]:
                self._announce(index, [other for other in EVERYONE if other != index])
            sites.run(60)
            if len(going) < QUORUM:
                self.settle()
                sites.counts["starts on a new list"] += 1
        sites.is_strict, self._listed = False, self._home
        self._leave_to_old_machines({index: chance.choice(earlier) for index, earlier in images.items()})

    def restore(self) -> None:
        """At the first addresses, or with three moved at once. Those that had moved may run on."""
        sites, do_they_stop = self._sites, self._chance.random() < 0.5
        for index, place in enumerate(self._places):
            self._left.append(Left(index, place, self._list_of(index), sites.folders[index]))
            if do_they_stop or place in self._home:
                sites.stop(place)
        for party in self._clients:
            party.alive = False
        self._found(self._chance.choice(sites.folders), self._chance.choice([(), self._movable]))
        self._stop_the_others()

    def replace(self) -> None:
        for index in self._chance.sample(EVERYONE, self._chance.randint(1, MAX_BAD_DISKS)):
            self._leave(index)
            self._sites.folders[index] = Folder()
            self._start(index)

    def restart_a_client(self) -> None:
        self._clients.pop(0).alive = False
        self._clients.append(self._sites.start_client(self._home))

    def _wake(self, machines: list[Left]) -> None:
        for left in machines:
            if left.address not in self._sites.running and left.address not in self._places:
                self._sites.start(*left._replace(folder=left.folder.copy(self._chance)))
                self._sites.counts["returning machines"] += 1

    def _stop_the_others(self) -> None:
        for address in list(self._sites.running):
            if address not in self._places:
                self._sites.stop(address)

    def meet_old_machines(self) -> None:
        """They start and restart, while up to two replicas are down or lose their disks."""
        down = self._chance.sample(self._movable, self._chance.randint(0, MAX_BAD_DISKS))
        for index in down:
            self._leave(index)
        for _ in range(3):
            self._wake(self._chance.sample(self._left, len(self._left)))
            self._sites.run(self._chance.choice([5, 40]))
            self.restart_a_client()
            self._require_service()
            if not down:
                self.replace()
                self.settle()
            self._stop_the_others()
        self._start(*down)

    def leave_it_to_old_machines(self) -> None:
        """Those that moved are down, and the two that stayed lose their disks."""
        self._sites.is_strict = False
        self._leave_to_old_machines({index: Folder() for index in self._staying})
        self._start(*self._movable)
        self.settle()
        self._stop_the_others()
        self._sites.is_strict = True

    def _leave_to_old_machines(self, bad: dict[int, Folder]) -> None:
        sites = self._sites
        for index in EVERYONE:
            self._leave(index)
        for index, folder in bad.items():
            sites.folders[index] = folder
        self._start(*self._staying)
        for left in self._left:
            if left.folder.disk.meta.origin == sites.ledger:
                sites.run(self._chance.choice([0, 20]))
                self._wake([left])
        self.restart_a_client()
        sites.run(80)

    def use_earlier_folders(self) -> None:
        """One or two replicas are started on their folders of a ledger before a restore."""
        sites = self._sites
        earlier = [left for left in self._left if left.folder.disk.meta.origin != sites.ledger]
        most = MAX_BAD_DISKS if self._places == self._home else 1
        for left in self._chance.sample(earlier, min(len(earlier), most)):
            self._leave(left.index)
            sites.folders[left.index] = left.folder.copy(self._chance)
            self._start(left.index)
        if self._chance.random() < 0.5:
            self._start(*EVERYONE)

    def try_out_a_backup(self) -> None:
        """On the machines that were left, and on new ones for the rest, or else with the first list."""
        sites, is_careful = self._sites, self._chance.random() < 0.7
        listed = [self._new_address() if is_careful and home in self._places else home for home in self._home]
        for index, folder in enumerate(self._restored(sites.folders[0])):
            if listed[index] not in self._places:
                sites.start(index, listed[index], listed, folder)
        sites.run(50)
        self.restart_a_client()
        self._require_service()
        if is_careful:  # An empty disk that is on the lists of two ledgers may join either.
            self.replace()
            self.settle()
        self._stop_the_others()


def simulate_operations(seed: int) -> Counter[str]:
    operator = Operator(sites := Sites(seed))
    steps = [operator.move, operator.move, operator.restore, operator.replace, operator.meet_old_machines]
    steps += [operator.leave_it_to_old_machines, operator.use_earlier_folders, operator.try_out_a_backup]
    for _ in range(STEPS):
        sites.run(sites.chance.choice([2, 15]))
        (step := sites.chance.choice(steps))()
        sites.counts[step.__name__.replace("_", " ")] += 1
        operator.settle()
    sites.accepting = False
    sites.run(10)
    for replica in sites.running.values():
        sites.promises[sites.ledger].ends_with(replica.process.table)
    return sites.counts


def simulate_new_lists(seed: int, *, keeps_images: bool = True) -> Counter[str]:
    operator = Operator(sites := Sites(seed))
    sites.run(15), operator.relist(keeps_images=keeps_images)
    return sites.counts


def simulate_rivals(seed: int) -> Counter[str]:
    """The folders that one round of moves has left meet two empty disks."""
    operator = Operator(sites := Sites(seed))
    operator.move(), operator.settle(), sites.run(15)
    operator.leave_it_to_old_machines()
    return sites.counts
