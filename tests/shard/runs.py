"""Simulated sharded checks, and what their results must be."""

from functools import cache

import pytest

from rbfoundry.check import check
from rbfoundry.core.verdict import Outcome, Reason
from rbfoundry.language.parse import parse
from rbfoundry.shard.router import LABEL_BYTES
from rbfoundry.shard.shard import Shard
from testbed.shard.simulator import World
from testbed.shard.spaces import GRAPH, TREE, map_of, split
from testbed.shard.storm import totals

SPACES = pytest.mark.parametrize("job", [TREE, GRAPH], ids=["tree", "graph"])


@cache
def alone(job):
    return check(parse(job.source, job.model), job.model, reduce=job.reduce)


def assert_like_one_process(world):
    verdict = world.run()
    assert verdict.outcome is Outcome.VERIFIED, verdict.detail
    assert verdict.states == len(map_of(world.job).successors)
    assert totals(verdict.accounts) == totals(alone(world.job).accounts)
    return verdict


def half_way(world, action):
    world.when(lambda: world.stored > alone(world.job).states // 2, action)


def run_until(world, seconds):
    end = world.now + seconds
    while world.now < end:
        world.step()


WORKERS = 5


class Aim:
    """Under a key only some states travel, so `target` is one that always does. `inner` may be any."""

    def __init__(self, job, seed, key):
        self.job, self.seed, self.key = job, seed, key
        self.map = map_of(job)
        gates = [gate for gate in self.map.gates() if gate not in self.map.initial]
        deep_gates = [gate for gate in gates if self.always_travels(gate)][-3:]
        self.target = deep_gates[seed % len(deep_gates)]
        self.inner = gates[-3:][seed % len(gates[-3:])]

    def always_travels(self, state):
        mask = int.from_bytes(self.key) if self.key else -1
        families = [(parent, kin) for parent, kin in self.map.successors.items() if state in kin]
        return all(
            any((int.from_bytes(parent) ^ int.from_bytes(child)) & mask for child in kin)
            for parent, kin in families
        )

    def world(self, **planted):
        return World(self.job, WORKERS, self.seed, slice_states=16, key=self.key, **planted)

    def records(self, batch):
        return [(r[:LABEL_BYTES], r[LABEL_BYTES:]) for r in split(batch, LABEL_BYTES + self.map.width)]

    def hits(self, batch):
        return isinstance(batch, bytes) and any(state == self.target for _, state in self.records(batch))

    def partition_of(self, holding):
        """The partition that has the target in its frontier."""
        for partition in holding.partitions.values():
            partition.notice(partition.arrivals)
            waiting = [
                partition.store.states(at.start, at.stop) for f in frontiers(partition) for at in f.intervals
            ]
            if self.target in split(b"".join(waiting), self.map.width):
                return partition
        return None

    def waits_in(self, holding):
        return self.partition_of(holding) is not None

    def holder(self, world):
        """The worker that has the target in its frontier."""
        return next((at for at, shard in world.shards.items() if self.waits_in(shard.holding)), None)


def frontiers(partition):
    return partition.arrivals, partition.interior


def assert_caught(world):
    verdict = world.run()
    assert verdict.reason is Reason.UNBALANCED, verdict.detail
    assert verdict.outcome is Outcome.INCONCLUSIVE
    assert "range" in verdict.detail or "placements" in verdict.detail


def assert_fails_with_a_trace(world):
    verdict = world.run()
    assert verdict.outcome is Outcome.FAILED, verdict.detail
    assert verdict.trace.steps


def waiting_for(aim, is_struck):
    """A shard that leaves the target in its frontier until the test has struck."""

    class Waiting(Shard):
        def work(self, now):
            return [] if not is_struck() and aim.waits_in(self.holding) else super().work(now)

    return Waiting
