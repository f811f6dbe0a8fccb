"""The ways of sharing the work that the shards do not use, beside the one that they do, in the simulator.

    python -m benchmarks.alternatives.shard_orders

It counts states and simulated seconds, so the figures do not depend on the machine.
"""

from unittest.mock import patch

from rbfoundry.core.verdict import Outcome
from rbfoundry.shard import director
from rbfoundry.shard.holding import Holding
from rbfoundry.shard.plan import WHOLE_STATE
from rbfoundry.shard.shard import Shard
from testbed.known import source
from testbed.shard.simulator import World
from testbed.shard.spaces import job_of, split_for

WORKERS = 10
RIGHT = job_of(source("bracha"), 12, "byzantine:2", "order")
WRONG = job_of(source("wrong-echo-quorum"), 12, "byzantine:2", "order")


class Counting(Holding):
    expansions = travelled = 0

    def work(self):
        done = super().work()
        Counting.expansions += done
        return done

    def insert(self, batch):
        Counting.travelled += len(batch)
        super().insert(batch)


class Uneven(Shard):
    """One worker has half the speed of the others."""

    slow = None
    rests = False

    def work(self, now):
        Uneven.slow = Uneven.slow or self
        self.rests = self is Uneven.slow and not self.rests
        return [] if self.rests else super().work(now)


def run(job, key, *, kill_at=None, expected=Outcome.VERIFIED, **options):
    Counting.expansions, Counting.travelled, Uneven.slow = 0, 0, None
    world = World(job, WORKERS, slice_states=256, key=key, holding_class=Counting, **options)
    if kill_at:
        world.when(lambda: world.stored >= kill_at, lambda: world.kill("worker-0"))
    if (verdict := world.run()).outcome is not expected:
        raise SystemExit(f"{verdict.reason} {verdict.detail}")
    return world, verdict.states


def main():
    key = split_for(RIGHT, WORKERS).key
    for name, its_key in [("whole state", WHOLE_STATE), ("key", key)]:
        world, states = run(RIGHT, its_key)
        kept = sum(shard.holding.room.used for shard in world.shards.values())
        print(f"{name}: {Counting.travelled / states:.2f} bytes a state posted, {kept / states:.1f} kept")
        for share in (0.5, 0.9):
            run(RIGHT, its_key, kill_at=share * states)
            print(f"  a tenth killed at {share:.0%}: {Counting.expansions / states:.2f} expansions a state")
        slowed = run(RIGHT, its_key, shard_class=Uneven)[0]
        print(f"  one at half speed: {slowed.now / world.now:.2f} times as long", flush=True)
    with patch.object(director, "choose_moves", lambda *_: {}):
        fixed = run(RIGHT, key, shard_class=Uneven)[0]
    print(f"  the same if ranges never move: {fixed.now / world.now:.2f}")
    for name, reserve in [("oldest first", 1 << 60), ("newest first past a reserve", 100)]:
        run(WRONG, split_for(WRONG, WORKERS).key, expected=Outcome.FAILED, reserve=reserve)
        print(f"expansions before the violation, {name}: {Counting.expansions:,}")


if __name__ == "__main__":
    main()
