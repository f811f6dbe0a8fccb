"""A trial of checkpoints for sharded checks, on the production machines in the simulator.

Run it from the project's root, with that on PYTHONPATH. It takes about three minutes.
../../shards-have-no-checkpoint.md has the design and the results.
"""

import copy
from dataclasses import dataclass
from functools import partial

import numpy as np

from rbfoundry.check._native import ffi
from rbfoundry.shard.holding import Holding
from rbfoundry.shard.host import Host
from rbfoundry.shard.job import open_space
from testbed.known import source
from testbed.shard.simulator import World
from testbed.shard.spaces import GRAPH, RARE, TREE, job_of, key_of
from testbed.shard.storm import keyed_storm, storm
from tests.shard.test_simulation import alone, assert_like_one_process

LARGER = job_of(source("bracha"), 10, "byzantine:2", "order")
FIELDS = "arrivals", "interior", "border", "border_states", "packed", "packed_states", "_noticed"


@dataclass
class Copy:
    states: bytes
    books: object
    tallies: list
    fields: dict


def true_copy(saved):
    pass


def saving(disk, every, spoil=true_copy):
    class Saving(Holding):
        expanded = slices = loaded = 0

        def work(self):
            done = super().work()
            Saving.expanded, self.slices = Saving.expanded + done, self.slices + 1
            if every and self.slices % every == 0 and self.violation is None and not self._unseeded:
                self.save()
            return done

        def save(self):
            """What a range has sent to itself must have arrived: it will not be sent again."""
            for life, batch in self.take_batches(flush=[self._incarnation]):
                if life == self._incarnation:
                    self.insert(batch)
                else:
                    self._sealed.append((life, batch))
            for index, cell in self.partitions.items():
                disk[self.layout, index] = Copy(
                    cell.store.states(0, len(cell.store)),
                    ffi.new("Counters *", cell.store.native.counters),
                    [cell.generated.copy(), cell.received.copy(), cell.struck.copy()],
                    copy.deepcopy({name: getattr(cell, name) for name in FIELDS}),
                )

        def assign(self, plan):
            self.layout = len(plan.owners), plan.key
            super().assign(plan)

        def seed(self, cell):
            if len(cell.store) or (saved := disk.get((self.layout, cell.index))) is None:
                return super().seed(cell)
            spoil(saved)
            cell.store.insert(saved.states)
            cell.store.native.counters = saved.books[0]
            cell.generated[:], cell.received[:], cell.struck[:] = saved.tallies
            vars(cell).update(copy.deepcopy(saved.fields))
            if cell.packed:
                cell.store.native.max_states = len(cell.store)
                self.room.charge(sum(map(len, cell.packed)))
            others = np.arange(self.layout[0]) != cell.index
            cell.settle_with(others, (1 << self.layout[0]) - 1 - (1 << cell.index))
            self.owed += cell.border_states
            Saving.loaded += 1

    return Saving


def restart_all(world, states):
    """Once the check has that many."""
    world.when(lambda: world.stored >= states, lambda: list(map(world.restart, world.addresses)))


def work_with_one_restart(key, every):
    holding, states = saving({}, every), alone(LARGER).states
    world = World(LARGER, 4, slice_states=128, key=key, holding_class=holding)
    restart_all(world, 0.8 * states)
    assert_like_one_process(world)
    return round(holding.expanded / states, 2)


def work_on_own_disks(key, seed, pause):
    """Each worker reads only its own copies. All stop at once, and start again `pause` seconds apart."""
    world = World(LARGER, 4, seed, slice_states=128, key=key)
    holdings = {address: saving({}, 20) for address in world.addresses}

    def start(address):
        def open_shard(job):
            world.holding_class = holdings[address]
            return world._open_shard(job)

        world.hosts[address] = Host(open_shard, world.timing)

    def stop_all():
        for turn, address in enumerate(world.addresses):
            world.kill(address), world.after(turn * pause, partial(start, address))

    for address in world.addresses:
        start(address)
    world.when(lambda: world.stored >= 0.8 * alone(LARGER).states, stop_all)
    assert_like_one_process(world)
    return round(sum(holding.expanded for holding in holdings.values()) / alone(LARGER).states, 2)


def storms():
    loaded = 0
    for seed in range(25):
        for job in TREE, GRAPH, *RARE.values():
            for weather in storm, keyed_storm:
                world = weather(job, seed)
                world.holding_class = holding = saving({}, 2)
                restart_all(world, 20 + 5 * seed)
                if job not in RARE.values():
                    assert_like_one_process(world)
                elif world.run().outcome != "failed":
                    raise RuntimeError(f"seed {seed} missed the violation")
                loaded += holding.loaded
    return loaded


def lose_frontier(saved):
    for name in "arrivals", "interior":
        saved.fields[name] = type(saved.fields[name])(32)


def call_finished(saved):
    lose_frontier(saved)
    saved.books.expanded = saved.books.stored
    saved.fields["_noticed"] = len(saved.states) // open_space(RARE["tree"]).width


def outcomes(spoil):
    found = []
    for seed in range(20):
        world = World(job := RARE["tree"], 3, seed, slice_states=1, key=key_of(job))
        world.holding_class = saving({}, 1, spoil)
        restart_all(world, 30 + 5 * seed)
        found.append(world.run().outcome.value)
    return {outcome: found.count(outcome) for outcome in sorted(set(found))}


if __name__ == "__main__":
    for name, key in ("thin", key_of(LARGER, regions=256)), ("thick", b""):
        without, with_copies = work_with_one_restart(key, 0), work_with_one_restart(key, 20)
        print(
            f"{name} borders: {without} expansions a state without copies, and {with_copies} with", flush=True
        )
        for pause in 0, 1:
            work = [work_on_own_disks(key, seed, pause) for seed in range(3)]
            print(f"  on the workers' own disks, started {pause} s apart: {work}", flush=True)
    print(f"200 storms ended as one process does, with {storms()} ranges loaded", flush=True)
    for spoil in true_copy, lose_frontier, call_finished:
        print(f"a wrong protocol, {spoil.__name__}: {outcomes(spoil)}")
