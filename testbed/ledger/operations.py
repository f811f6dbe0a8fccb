"""An operator who moves, copies, replaces and restores replicas, while the machines that were left come back.

The ledger must run on all five after every step. No folder that was left behind is deleted, lists are often
out of date, and empty, old and foreign disks never total more than two.
"""

import copy
import itertools
from collections import Counter
from collections.abc import Callable, Iterable
from typing import NamedTuple

from rbfoundry.ledger.addresses import AddressBook
from rbfoundry.ledger.disk import QUORUM, REPLICAS, Entry, Identity, Meta
from rbfoundry.ledger.state import Command, applied_position, note_upgrade
from testbed.ledger.faults import CALM_TICKS, EVERYONE, MAX_BAD_DISKS
from testbed.ledger.memory import MemoryDisk, MemoryLog, MemoryTable
from testbed.ledger.promises import Promises, Violation
from testbed.ledger.sites import Folder, Sites

STEPS = 6


class Machine(NamedTuple):
    """What `Sites.start` takes."""

    index: int
    address: str
    ledger: str
    listed: list[str]
    folder: Folder


class Operator:
    def __init__(self, sites: Sites) -> None:
        self.sites, self._chance, self._numbers = sites, sites.chance, itertools.count(1)
        self.places = [self.new_address() for _ in EVERYONE]
        self.lists = [list(self.places) for _ in EVERYONE]
        """Each replica's own."""
        self.folders = [Folder() for _ in EVERYONE]
        self._left: list[Machine] = []
        self._strays: list[list[Folder]] = [[] for _ in EVERYONE]
        """For each replica, the old images and foreign folders that could be put in place of its own."""
        self._client = sites.start_client(self.places)
        self._found(Folder(), ())

    def new_address(self) -> str:
        return f"machine:{next(self._numbers)}"

    def _machine(self, index: int) -> Machine:
        listed = [*self.lists[index][:index], self.places[index], *self.lists[index][index + 1 :]]
        return Machine(index, self.places[index], self.sites.ledger, listed, self.folders[index])

    def start(self, indexes: Iterable[int] = EVERYONE) -> None:
        self.sites.current = self.places
        for index in indexes:
            self.sites.start(*self._machine(index))

    def stop(self, indexes: Iterable[int] = EVERYONE) -> None:
        for index in indexes:
            self.sites.stop(self.places[index])

    def _some(self, most: int = MAX_BAD_DISKS, least: int = 1) -> list[int]:
        return self._chance.sample(EVERYONE, self._chance.randint(least, most))

    def _until(self, condition: Callable[[], bool], complaint: str) -> None:
        deadline = self.sites.now + CALM_TICKS
        while not condition():
            if self.sites.now > deadline:
                raise Violation(complaint)
            self.sites.run(1)

    def _is_current(self, index: int, saved: int = 0) -> bool:
        process = self.sites.running[self.places[index]].process
        return process is not None and process.machine.is_current and process.machine.held >= saved

    def settle(self) -> None:
        """All five hold a write that began after this call."""
        self.require_service()
        saved = len(self.sites.promises.saved)
        self._until(lambda: all(self._is_current(i, saved) for i in EVERYONE), "the ledger had not recovered")

    def require_service(self) -> None:
        before = len(self.sites.promises.tickets)
        self._until(lambda: len(self.sites.promises.tickets) > before, "the ledger had not recovered")

    def require_every_record(self) -> None:
        self._client.alive, promises = False, self.sites.promises
        processes = [self.sites.running[place].process for place in self.places]
        self._until(
            lambda: all(p.machine.commit == len(promises.saved) for p in processes),
            "the ledger had not recovered",
        )
        for process in processes:
            promises.ends_with(process.table)

    def _new_client(self) -> None:
        """Its list is one of the replicas', if that still has a present address."""
        listed = self._chance.choice(self.lists)
        self._client.alive = False
        self._client = self.sites.start_client(listed if set(listed) & set(self.places) else self.places)

    def _relist(self, indexes: Iterable[int] = EVERYONE) -> None:
        for index in indexes:
            self.lists[index] = list(self.places)

    def send(self, index: int, address: str, folder: Folder | None = None) -> None:
        """Its folder stays behind, and it gets a copy of that or an empty one."""
        self.stop([index])
        self._left = [*(left for left in self._left if left.address != address), self._machine(index)]
        self.folders[index] = folder or self._chance.choice(
            [Folder(), self.folders[index].copy(self._chance)]
        )
        self.places[index] = address

    def announce(self, index: int) -> None:
        """What `ledger move` does."""
        replicas = [self.sites.running[place] for place in self.places if place in self.sites.running]
        seats = [r.process.machine.seating.roster.seats[index] for r in replicas if r.process]
        book = AddressBook(self.sites.ledger, self._chance.choice(self.lists))
        for replica in replicas:
            book.learn(replica.book.seats)
        former = [*(r.book.route(index) for r in replicas), *(seat.address for seat in seats if seat.address)]
        moved = book.announcement(index, self.places[index], former, max(seat.version for seat in seats))
        for replica in replicas:
            replica.book.learn(moved)

    def _found(self, source: Folder, elsewhere: Iterable[int]) -> None:
        """Some of the new folders are copied to other machines before the first start."""
        sites, disk = self.sites, source.copy(self._chance).disk
        disk.save(Meta(Identity(name := f"ledger-{next(self._numbers)}"), disk.meta.view, blank=False))
        log, saved = disk.log, sites.promises.saved
        sites.ledger, sites.promises = name, Promises()
        logged = [log.read(op, op, 0)[0] for op in range(log.base.op + 1, log.last.op + 1)]
        sites.promises.saved = [*saved[: log.base.op], *logged]
        if log.last.op:
            log.append(
                [notice := Entry(log.last.view, Command(name.encode(), 0, 0, 0, "", name.encode()).body())]
            )
            log.synced = disk.floor = log.last.op
            sites.promises.saved.append(notice)
        self.folders = [Folder(disk).copy(self._chance, is_bad=False) for _ in EVERYONE]
        self._relist()
        for index in elsewhere:
            self.send(index, self.new_address(), self.folders[index].copy(self._chance))
        self.start()
        for index in elsewhere:
            self.announce(index)
        self._new_client(), self.settle()

    # Steps

    def move(self) -> None:
        """With `ledger move`, perhaps back to an earlier address, and perhaps just before a power cut."""
        chance, moving, is_cut = self._chance, self._some(), self._chance.random() < 0.3
        for index in moving:
            earlier = [m for m in self._left if (m.index, m.ledger) == (index, self.sites.ledger)]
            if (back := chance.choice([None, *earlier[-1:]])) and back.address not in self.places:
                self.sites.counts["moves back"] += 1
                self.send(index, back.address, None if is_cut else Folder(back.folder.disk))
            else:
                self.send(index, self.new_address())
            self.start([index]), self.announce(index)
        if is_cut:
            self.sites.run(chance.random() * 4), self.start()
            for index in moving:
                self.announce(index)

    def move_three_at_once(self) -> None:
        """Nothing may be saved until they go back, or the operator says that their old folders are gone."""
        sites, chance = self.sites, self._chance
        # A client that had yet to hear of the last two moves would be left with no present address.
        self._until(
            lambda: list(map(self._client.book.route, EVERYONE)) == self.places, "a client missed a move"
        )
        moving = chance.sample(EVERYONE, QUORUM)
        before, left = [self._machine(index) for index in moving], self._left
        # What one of them acknowledged from its seat may still be saved, once the other two have it.
        acknowledged = max(self.folders[index].disk.log.synced for index in moving)
        for index in moving:
            self.send(
                index, self.new_address(), self.folders[index].copy(chance) if index == moving[0] else None
            )
        sites.run(2), self.start(chance.choice([moving, EVERYONE]))
        saved = max(len(sites.promises.saved), acknowledged)
        for index in moving:
            self.announce(index)
        sites.run(4)
        if len(sites.promises.saved) > saved:
            raise Violation("the ledger ran with three replicas that had no seats")
        self._left = left
        if chance.random() < 0.5:
            sites.running[self.places[moving[0]]].book.is_vouched = True
            self._left = [*left, *before[1:]]
            return
        self.stop(moving)
        for machine in before:
            self.places[machine.index], self.folders[machine.index] = machine.address, machine.folder
            if memory := sites.memories.get((machine.address, machine.index)):
                sites.displaced.add(memory.incarnation)
        self.start(moving)
        for index in moving:
            self.announce(index)
        self.settle(), sites.run(3), self.settle()

    def move_by_the_list(self) -> None:
        """During a stop, and one list may be left as it was."""
        for index in (moving := self._some()):
            self.send(index, self.new_address())
        self._relist(), self.start()
        if self._chance.random() < 0.5:
            self.settle()
            misled = self._chance.choice([index for index in EVERYONE if index not in moving])
            self.lists[misled] = list(self._left[-len(moving)].listed)
            self.stop(moving)
            for index in moving:
                self.folders[index] = self._chance.choice([Folder(), self.folders[index]])
            self.start()

    def move_by_restarts_in_turn(self) -> None:
        self.send(moving := self._chance.choice(EVERYONE), self.new_address())
        for index in self._chance.sample(EVERYONE, len(EVERYONE)):
            self._relist([index]), self.start([index])
            if index != moving:
                self._until(
                    lambda index=index: self._is_current(index), "a restarted replica had not recovered"
                )

    def move_together(self) -> None:
        """The five folders that are left are a whole ledger, so only two of them may come back."""
        self.stop()
        for index in EVERYONE:
            self._strays[index].append(self.folders[index].copy(self._chance))
            self.places[index] = self.new_address()
        self._relist(), self.start(), self._new_client()

    def start_a_copy(self) -> None:
        """On other machines, or with `up`. It runs beside the original, which goes on saving."""
        sites, chance = self.sites, self._chance
        listed, is_local = [self.new_address() for _ in EVERYONE], chance.random() < 0.5
        folders = [folder.copy(chance) for folder in self.folders]
        sites.of_copies.update(listed)
        client = sites.start_client(listed)
        for _ in range(chance.randint(1, 3)):
            for index, folder in enumerate(folders):
                sites.start(index, listed[index], sites.ledger, listed, folder, is_local=is_local)
            sites.run(chance.choice([2, 8]))
        client.alive = False
        for index, folder in enumerate(folders):
            sites.stop(listed[index]), self._strays[index].append(folder)

    def _bad_folder(self, index: int) -> Folder:
        strays = self._strays[index]
        return self._chance.choice([Folder(), *strays[-2:], *self._chance.choices(strays, k=1)]).copy(
            self._chance
        )

    def _leave_some_behind_in_the_log(self) -> None:
        self.stop(self._some(least=0)), self.require_service(), self.require_service()

    def lose_disks(self) -> None:
        """While the others run, or during a stop."""
        if is_stop := self._chance.random() < 0.6:
            self._leave_some_behind_in_the_log()
        self.stop(lost := self._some())
        for index in lost:
            self.folders[index] = self._bad_folder(index)
        self.start(EVERYONE if is_stop else lost)

    def put_a_backup_in_place(self) -> None:
        """It has one replica's state and runs, with no log and no seat. It may also come back later."""
        lender = self.sites.running[self._chance.choice(self.places)].process
        position, meta = applied_position(lender.table), lender.disk.meta
        disk = MemoryDisk(Meta(meta.identity, position.view, blank=False, history=meta.history))
        disk.checkpoint, disk.floor = MemoryTable(lender.table.pairs), position.op
        self.sites.run(self._chance.choice([0, 0, 8]))
        self.stop(lost := self._some())
        for index in lost:
            self._strays[index].append(backup := Folder(disk).copy(self._chance))
            self.folders[index] = backup.copy(self._chance)
        self.start(self._chance.choice([EVERYONE, lost]))

    def upgrade_beside_a_copy(self) -> None:
        """Both ran before format 8. The copy's folders are put in place for the upgrade, or come later."""
        sites, chance = self.sites, self._chance
        if is_idle := chance.random() < 0.3:
            self.stop()
        self.start_a_copy()
        if not is_idle:
            self.start(chance.choice([(), EVERYONE])), self.settle(), self._leave_some_behind_in_the_log()
        self.stop(), sites.run(0.5), sites.memories.clear()
        self._client.alive, sites.ledger = False, f"ledger-{next(self._numbers)}"
        for index in EVERYONE:
            for folder in self.folders[index], *self._strays[index][-2:]:
                _upgrade(folder.disk, sites.ledger)
        for index in (mixed_in := self._some(least=0)):
            self.folders[index] = self._strays[index][-1].copy(chance)
        # A folder that cannot be compared with the winner's would look the same if it were a copy's.
        logs = [folder.disk.log for folder in self.folders]
        latest = [log for log in logs if log.last == max(log.last for log in logs)]
        unclear = [i for i in EVERYONE if not all(_is_seen_to_lead_to(logs[i], log) for log in latest)]
        for index in unclear:
            self.folders[index].is_bad = True
        self._relist(), self.start(), self._new_client(), sites.run(40)
        if (mixed_in or unclear) and any(sites.running[at].process.machine.disputed_by for at in self.places):
            sites.counts["upgrades that wait beside a copy" if mixed_in else "upgrades that wait"] += 1
            self._attest_without(mixed_in)
        self.settle(), self.require_every_record(), self._new_client()

    def _attest_without(self, doubted: list[int]) -> None:
        machines = [self.sites.running[place].process.machine for place in self.places]
        ranked = sorted(set(EVERYONE) - set(doubted), key=lambda i: machines[i].log.last, reverse=True)
        self.stop(rest := sorted(set(EVERYONE) - set(ranked[:QUORUM])))
        era = Identity(self.sites.ledger, 1, next(self._numbers))
        for index in ranked[:QUORUM]:
            self.sites.give(self.sites.running[self.places[index]], machines[index].attest, era)
        for index in rest:
            self.folders[index] = Folder()
        self.start(rest)

    def restore(self) -> None:
        """At the same addresses, or with three moved. The old machines at other addresses run on."""
        old = [self._machine(index) for index in EVERYONE]
        for index in EVERYONE if self._chance.random() < 0.5 else self._some(QUORUM, 0):
            self.places[index] = self.new_address()
        for place in self.places:
            self.sites.stop(place)
        self._left += [machine for machine in old if machine.address not in self.places]
        self._client.alive = False
        self._found(self._chance.choice(self.folders), self._some(REPLICAS - 1, 0))
        self._left += [m for m in old if m.address not in self.places and m not in self._left]
        self._stop_the_others()

    def _stop_the_others(self) -> None:
        for address in sorted(set(self.sites.running) - set(self.places)):
            self.sites.stop(address)

    def meet_old_machines(self) -> None:
        """They start on their last lists, while up to two replicas are down or get empty disks."""
        self.stop(down := self._some(least=0))
        for left in self._chance.sample(self._left, min(len(self._left), 6)):
            if left.address not in self.places and left.address not in self.sites.running:
                self.sites.start(*left._replace(folder=left.folder.copy(self._chance)))
                self.sites.counts["returning machines"] += 1
        self.sites.run(self._chance.choice([3, 10]))
        self.require_service()
        for index in down:
            self.folders[index] = self._chance.choice([Folder(), self.folders[index]])
        self.start(down), self.settle(), self._stop_the_others()

    def leave_it_to_old_machines(self) -> None:
        """Five folders start on one list: present ones, left ones and up to two bad. Then that is undone."""
        sites, chance = self.sites, self._chance
        self._leave_some_behind_in_the_log(), self.stop()
        self._client.alive, kept, sites.current = False, sites.promises, ()
        memories = sites.memories
        for _ in range(2):
            sites.memories = dict(memories)
            sites.promises = copy.copy(kept)
            sites.promises.saved, sites.promises.tickets = list(kept.saved), dict(kept.tickets)
            sites.promises.leaders = {}
            lefts = [[m for m in self._left if m.index == index] for index in EVERYONE]
            five = [chance.choice([self._machine(index), *lefts[index] * 4]) for index in EVERYONE]
            fewest_left = sorted(EVERYONE, key=lambda i: (bool(lefts[i]), chance.random()))
            for index in fewest_left[: chance.choice([1, MAX_BAD_DISKS, MAX_BAD_DISKS])]:
                five[index] = self._machine(index)._replace(folder=self._bad_folder(index))
            listed = [machine.address for machine in five]
            for machine in five:
                sites.start(*machine._replace(listed=listed, folder=machine.folder.copy(chance)))
            client = sites.start_client(listed)
            sites.run(6)
            sites.counts["meetings of left folders"] += len(set(listed) - set(self.places)) >= QUORUM
            client.alive = False
            for address in listed:
                sites.stop(address)
            sites.run(0.5)  # No message outlasts what is undone.
        sites.promises, sites.memories = kept, memories
        self.start(), self._new_client()

    def take_images(self) -> None:
        for strays, folder in zip(self._strays, self.folders, strict=True):
            strays.append(folder.copy(self._chance))


def _is_seen_to_lead_to(log: MemoryLog, later: MemoryLog) -> bool:
    """Both hold its last entry. Both hold its last command too, or no command has followed that."""
    if later.view_at(log.last.op) != log.last.view:
        return False
    shared = range(max(log.base.op, later.base.op) + 1, log.last.op + 1)
    has_command = shared.start == 1 or any(log.read(op, op, 0)[0].is_command for op in shared)
    further = range(log.last.op + 1, later.last.op + 1)
    return has_command or not any(later.read(op, op, 0)[0].is_command for op in further)


def _upgrade(disk: MemoryDisk, name: str) -> None:
    """A folder from before format 8 has no runs and no seat. A new name voids its rosters."""
    disk.save(Meta(Identity(name), disk.meta.view, disk.meta.blank))
    disk.checkpoint = MemoryTable(disk.checkpoint.pairs)
    note_upgrade(disk.checkpoint, 7)


def simulate_operations(seed: int) -> Counter[str]:
    operator = Operator(sites := Sites(seed))
    steps = [operator.move, operator.move, operator.move_by_the_list, operator.move_by_restarts_in_turn]
    steps += [operator.move_together, operator.start_a_copy, operator.start_a_copy, operator.restore]
    steps += [
        operator.lose_disks,
        operator.lose_disks,
        operator.meet_old_machines,
        operator.move_three_at_once,
        operator.put_a_backup_in_place,
        operator.upgrade_beside_a_copy,
    ]
    for step in *sites.chance.choices(steps, k=STEPS), operator.leave_it_to_old_machines:
        operator.take_images(), step(), operator.settle()
        sites.counts[step.__name__.replace("_", " ")] += 1
    operator.require_every_record()
    return sites.counts
