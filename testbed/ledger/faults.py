"""What goes wrong in a simulated run, and the run itself: faults first, then calm, in which all must recover.

Each seed draws its own mixture of faults. Wiped, old and fenced disks never total more than two.
"""

import itertools
import math
from collections import Counter

from rbfoundry.ledger.disk import QUORUM, REPLICAS, Identity, Meta
from rbfoundry.ledger.messages import Ack, Elect, Message, Status, Vote
from rbfoundry.ledger.timing import PATIENCE_TICKS
from testbed.ledger.memory import MemoryDisk
from testbed.ledger.promises import Violation
from testbed.ledger.world import CLIENTS, Weather, World

STORM_TICKS = 200
CALM_TICKS = 400
SLOW_SYNCS = 40
MAX_BAD_DISKS = REPLICAS - QUORUM
EVERYONE = range(REPLICAS)


class Storm:
    def __init__(
        self, world: World, slow_appliers: bool, twins: bool, second_chances: bool, attests: bool = True
    ) -> None:
        """With `second_chances`, many incarnations end in a disk error, and `attest` invites more disks."""
        self._world, self._second_chances = world, second_chances
        chance = self._chance = world.chance
        self._raging = True
        self._old_disks = [[disk.after_power_loss(chance)] for disk in world.disks]
        world.weather = Weather(
            loss=chance.choice([0, 0.02, 0.2]),
            duplication=chance.choice([0, 0.02, 0.2]),
            stragglers=chance.choice([0, 0.02, 0.2]),
            delay=chance.choice([0.05, 0.3, 2]),
            sync_delay=chance.choice([0.05, 0.5, 3]),
        )
        faults = [self._crash, self._outage, self._partition, self._pause, self._isolate_leader]
        faults += [self._clock_jump, self._false_alarm, self._attest, self._copy_disks]
        self._faults = chance.sample(faults, chance.randint(2, len(faults)))
        self._gap = chance.choice([4, 10, 25])
        self._amnesia = chance.choice([0, 0.1, 0.6])
        self._campaigns: set[int] = set()
        self._old_guard: set[int] = set()
        if chance.random() < 0.2:
            # The subtlest errors need an old leader, a campaign and one forgetful voter, with all else well.
            world.weather = Weather(delay=chance.choice([0.05, 0.3]))
            self._faults, self._gap, self._amnesia = [self._isolate_leader], 15, chance.choice([0.2, 0.6])
        if twins:
            self._faults = [self._twin, *(fault for fault in self._faults if fault != self._attest)]
        if not attests:
            self._faults = [fault for fault in self._faults if fault != self._attest]
        world.on_send = self._strike_at_promise
        world.after(chance.uniform(0, 10), self._strike)
        if slow_appliers:
            self._stall_applying()

    def end(self) -> None:
        self._raging = False
        self._world.weather = Weather()
        self._world.cut.clear()
        while self._world.twins:
            self._world.twins.popitem()[1][0].alive = False
        for index in EVERYONE:
            self._world.restart(index)

    def _strike(self) -> None:
        if self._raging:
            fault = self._chance.choice(self._faults)
            self._world.counts[fault.__name__.strip("_").replace("_", " ")] += 1
            fault()
            self._world.after(self._chance.expovariate(1 / self._gap), self._strike)

    def _strike_at_promise(self, receiver: int, message: Message) -> None:
        """Make a replica forget a vote or an acknowledgement while it is still in flight."""
        if not self._raging or not self._amnesia or message.header.status is not Status.RECOVERED:
            return
        sender, odds = message.header.sender, 0.0
        if isinstance(message, Elect) and message.header.view not in self._campaigns:
            self._campaigns.add(message.header.view)
            if self._chance.random() < self._amnesia:  # Only one voter hears of the campaign at first.
                deaf = self._chance.sample(sorted(set(EVERYONE) - {sender}), QUORUM)
                self._cut_for({(sender, other) for other in deaf}, 3)
        elif isinstance(message, Vote) and message.granted:
            odds = self._amnesia
        elif isinstance(message, Ack):
            odds = self._amnesia / 100
        if self._chance.random() < odds:
            self._world.after(0, self._forget, sender, receiver)

    def _forget(self, index: int, creditor: int) -> None:
        """It restarts away from the replica that it gave its word to, who later finds one ally."""
        self._bounce(index, 0, spoil=1)
        delay = self._world.weather.delay
        self._world.after(self._chance.uniform(0, 2 * delay), self._split, {creditor})
        ally = self._chance.choice(sorted(set(EVERYONE) - {index, creditor} - self._old_guard))
        self._world.after(self._chance.choice([2 * delay, 1, 4, 10]), self._split, {creditor, ally})

    def _split(self, side: set[int]) -> None:
        if self._raging:
            self._world.cut.clear()
            rest = set(EVERYONE) - side
            self._cut_for({*itertools.product(side, rest), *itertools.product(rest, side)})

    def _crash(self) -> None:
        self._bounce(self._chance.choice(EVERYONE), self._chance.choice([0.1, 5, 40]), spoil=0.5)

    def _outage(self) -> None:
        for index in self._chance.sample(EVERYONE, self._chance.randint(QUORUM, REPLICAS)):
            self._bounce(index, self._chance.choice([1, 1, 20]), spoil=0.5)

    def _bounce(self, index: int, downtime: float, spoil: float) -> None:
        world, chance = self._world, self._chance
        if not self._raging:
            return
        if self._second_chances and chance.random() < 0.7:
            world.fail_disk(index)
        else:
            world.crash(index)
        if chance.random() < spoil and len(world.bad | {index}) <= MAX_BAD_DISKS:
            world.bad.add(index)
            wiped = chance.random() < 0.3 and not world.is_first_start
            world.counts["wiped disks" if wiped else "old disks"] += 1
            old = chance.choice([self._old_disks[index][-1], chance.choice(self._old_disks[index])])
            world.disks[index] = MemoryDisk(Meta()) if wiped else old.after_power_loss(chance)
        world.after(chance.random() * downtime, world.restart, index)

    def _twin(self) -> None:
        """A machine that was taken for lost is replaced. Then it wakes, and two others still talk to it."""
        world, chance = self._world, self._chance
        index = chance.choice(EVERYONE)
        if not (world.twins or world.bad) and world.processes[index].alive:
            misled: set[int] = set()
            world.processes[index].paused_until = world.now + 15
            world.replace_machine(index, misled)
            world.after(15, self._mislead, index, misled)

    def _mislead(self, index: int, misled: set[int]) -> None:
        if self._raging:
            misled.update(self._chance.sample(sorted(set(EVERYONE) - {index}), 2))
            rest = set(EVERYONE) - misled - {index}
            self._cut_for({*itertools.product(misled, rest), *itertools.product(rest, misled)}, 100)

    def _copy_disks(self) -> None:
        for copies, disk in zip(self._old_disks, self._world.disks, strict=True):
            copies.append(disk.after_power_loss(self._chance))

    def _partition(self) -> None:
        links = list(itertools.permutations(EVERYONE, 2))
        side = self._chance.sample(EVERYONE, self._chance.randint(1, 2))
        across = {(a, b) for a, b in links if (a in side) != (b in side)}
        self._cut_for(across if self._chance.random() < 0.6 else set(self._chance.sample(links, 8)))

    def _isolate_leader(self) -> None:
        for process in self._world.processes:
            if process.alive and process.machine.leadership is not None:
                self._copy_disks()  # An image from before its seat changed would be as harmless as no disk.
                self._old_guard = {process.machine.index, self._chance.choice(EVERYONE)}
                self._split(self._old_guard)
                self._world.after(self._world.weather.delay, self._false_alarm)

    def _cut_for(self, links: set[tuple[int, int]], ticks: float = 0) -> None:
        until = self._world.now + (ticks or self._chance.choice([3, 15, 60]))
        for link in links:
            self._world.cut[link] = max(self._world.cut.get(link, 0), until)

    def _pause(self) -> None:
        self._chance.choice(self._world.processes).paused_until = self._world.now + self._chance.uniform(
            0, 60
        )

    def _stall_applying(self) -> None:
        if self._raging:
            process = self._chance.choice(self._world.processes)
            process.applies_from = self._world.now + self._chance.uniform(0, 80)
            self._world.after(self._chance.expovariate(1 / 10), self._stall_applying)

    def slow_down_leaders(self) -> None:
        """They then hand over amid the other faults."""
        world = self._world
        leads = (self._raging and process.machine.leadership is not None for process in world.processes)
        world.missed_ticks = [10 * is_leader for is_leader in leads]
        if self._raging:
            world.after(self._chance.expovariate(1 / 15), self.slow_down_leaders)

    def _clock_jump(self) -> None:
        process = self._chance.choice(self._world.processes)
        for _ in range(self._chance.randint(1, 2 * PATIENCE_TICKS + 1)):
            self._world.give(process, process.machine.tick)

    def _false_alarm(self) -> None:
        for process in self._chance.sample(self._world.processes, self._chance.randint(QUORUM, REPLICAS)):
            if process.machine.leader is not None:
                self._world.give(process, process.machine.suspect, process.machine.leader)

    def _attest(self) -> None:
        """An honest operator, who attests three current disks while the other two may still be running."""
        world = self._world
        current = [p for p in world.processes if p.alive and p.machine.index not in world.bad]
        current = [process for process in current if process.paused_until <= world.now]
        if len(current) >= QUORUM and not world.is_first_start and self._chance.random() < 0.3:
            chosen = self._chance.sample(current, QUORUM)
            world.identity = Identity(world.identity.origin, world.identity.era + 1, next(world._serial))
            world.bad = set(EVERYONE) - {process.machine.index for process in chosen}
            world.counts["attestations"] += 1
            latest = max(process.machine.log.last for process in chosen)
            for process in world.processes if self._second_chances else ():
                meta = process.disk.meta
                if not meta.blank and process.machine.log.last <= latest:
                    world.give(process, process.machine.invite, world.identity)
            for process in chosen:
                world.give(process, process.machine.attest, world.identity)


def simulate(
    seed: int,
    *,
    slow_appliers: bool = False,
    upgraded: bool = False,
    twins: bool = False,
    second_chances: bool = False,
    cramped: bool = False,
    follower_reads: bool = False,
    is_new: bool = False,
    slow_leaders: bool = False,
) -> Counter[str]:
    """Run one seed, and return counts of what happened in it. Raises Violation."""
    world = World(seed, upgraded=upgraded, is_new=is_new)
    world.cramped, world.follower_reads = cramped, follower_reads
    storm = Storm(world, slow_appliers, twins, second_chances)
    if slow_leaders:
        storm.slow_down_leaders()
    world.run(STORM_TICKS)
    storm.end()
    return recover(world)


def recover(world: World) -> Counter[str]:
    """The faults have ended, so all five must come to hold everything that was acknowledged."""
    deadline = world.now + CALM_TICKS
    world.run(5)
    world.accepting = False
    while not _settled(world):
        if world.now > deadline:
            raise Violation(f"the ledger had not recovered {CALM_TICKS} ticks after the last fault")
        world.run(2)
    world.promises.ends_with(world.processes[0].table)
    world.counts["views"] = len(world.promises.leaders)
    world.counts["saved entries"] = len(world.promises.saved)
    return world.counts


def simulate_slow_syncs(seed: int) -> Counter[str]:
    """Syncs that outlast an election, and stay so, while the leader is lost or all five start again."""
    world = World(seed)
    chance = world.chance
    world.run(30)
    slowest = chance.choice([0.6, 1.3, 3, 10]) * PATIENCE_TICKS
    for index in chance.sample(EVERYONE, chance.randint(1, REPLICAS)):
        world.slow_syncs[index] = chance.choice([slowest, chance.uniform(0, slowest)])
    leader = next(process.machine.index for process in world.processes if process.machine.leadership)
    cold = chance.random() < 0.3
    for index in EVERYONE if cold else {leader, chance.choice(EVERYONE)}:
        world.crash(index)
        if cold:
            world.restart(index)
    goal, deadline = len(world.promises.tickets) + 2 * CLIENTS, world.now + CALM_TICKS + SLOW_SYNCS * slowest
    while len(world.promises.tickets) < goal:
        if world.now > deadline:
            raise Violation(f"the ledger had not recovered after {SLOW_SYNCS} of its slowest syncs")
        world.run(10)
    return world.counts


def simulate_slow_machines(seed: int) -> Counter[str]:
    """The leader and any others become slow, and stay so. The lead moves if three are fast, and rests."""
    world = World(seed)
    chance = world.chance
    world.run(30)
    first = next(process.machine.index for process in world.processes if process.machine.leadership)
    slow, ticks = {first, *chance.sample(EVERYONE, chance.choice([0, 1, 1, 3, 5]))}, chance.uniform(10, 40)
    for index in slow:
        if seed % 2:
            world.slow_syncs[index] = ticks * chance.uniform(1, 1.5)
        else:
            world.missed_ticks[index] = chance.randint(3, 6)
    world.run(CALM_TICKS)
    views, saved = len(world.promises.leaders), len(world.promises.tickets)
    world.run(2 * CALM_TICKS)
    (leader,) = (process.machine.index for process in world.processes if process.machine.leadership)
    if len(world.promises.leaders) > views or len(world.promises.tickets) == saved:
        raise Violation(f"the lead did not come to rest, with replicas {sorted(slow)} slow")
    if len(slow) > MAX_BAD_DISKS and views > 1:
        raise Violation(f"the lead moved, though replicas {sorted(slow)} are all slow")
    if len(slow) <= MAX_BAD_DISKS and leader in slow:
        raise Violation(f"replica {leader} leads, though only {sorted(slow)} are slow")
    world.counts["hand-overs"] = views - 1
    return world.counts


def simulate_held_cuts(seed: int) -> Counter[str]:
    """Three replicas hear each other. Any other link may be cut, one way or both, and stays so."""
    world = World(seed)
    chance = world.chance
    world.run(30)
    for _ in range(3):
        three, odds = set(chance.sample(EVERYONE, QUORUM)), chance.choice([0.3, 0.6, 0.9])
        others = [link for link in itertools.permutations(EVERYONE, 2) if not three >= set(link)]
        world.cut = {link: math.inf for link in others if chance.random() < odds}
        if chance.random() < 0.5:
            world.cut |= {(b, a): math.inf for a, b in world.cut}
        world.run(CALM_TICKS / 2)
        for _ in range(3):
            before = len(world.promises.tickets)
            world.run(CALM_TICKS / 8)
            if len(world.promises.tickets) == before:
                raise Violation(f"nothing was saved, though replicas {sorted(three)} hear each other")
    world.counts["views"] = len(world.promises.leaders)
    return world.counts


def _settled(world: World) -> bool:
    return (
        not world.open_calls
        and not world.bad
        and all(process.machine.status is Status.RECOVERED for process in world.processes)
        and all(process.machine.commit == len(world.promises.saved) for process in world.processes)
        and all(process.table.pairs == world.processes[0].table.pairs for process in world.processes)
    )
