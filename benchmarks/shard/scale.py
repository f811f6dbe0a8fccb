"""Many uneven machines in the simulator, on the production clocks: python -m benchmarks.shard.scale

It shows how long shards wait: at the start, for the slowest, and after a loss. Messages take time but cost no
processor time, so this is an upper bound on the efficiency of real machines, and no measurement of them.
"""

import random
from unittest.mock import patch

import click

from rbfoundry.core.verdict import Outcome
from rbfoundry.shard.messages import Timing
from rbfoundry.shard.shard import Shard
from testbed.known import source
from testbed.shard import simulator
from testbed.shard.spaces import job_of, split_for

TURNS_A_SECOND = 0.8 / simulator.STEP_SECONDS


def run(job, workers, slice_states, fault, struck_at):
    """Speeds lie between a half and one, but one machine has a fifth. Returns states, seconds, efficiency."""
    rng, speeds = random.Random(0), []

    class Uneven(Shard):
        def __init__(self, *arguments):
            super().__init__(*arguments)
            self.speed, self.credit = rng.uniform(0.5, 1) if speeds else 0.2, 0.0
            speeds.append(self.speed)

        def work(self, now):
            self.credit = min(self.credit + self.speed * slice_states, slice_states)
            if self.credit <= 0:
                return []
            before = self.holding.frontier - self.holding.stored + self.holding.owed
            outgoing = super().work(now)
            self.credit -= before - (self.holding.frontier - self.holding.stored + self.holding.owed)
            return outgoing

    key = split_for(job, workers).key
    world = simulator.World(
        job, workers, key=key, slice_states=slice_states, reserve=1000, shard_class=Uneven
    )
    for victim in world.addresses[7::10] if fault else ():
        strike = world.kill if fault == "kill" else lambda address: world.pause(address, 30.0)
        world.when(lambda: world.now >= struck_at, lambda at=victim, strike=strike: strike(at))
    verdict = world.run()
    if verdict.outcome is not Outcome.VERIFIED:
        raise click.ClickException(f"{verdict.reason} {verdict.detail}")
    ideal = verdict.states / (sum(speeds[:workers]) * slice_states * TURNS_A_SECOND)
    return verdict.states, world.now, ideal / world.now


@click.command(help=__doc__)
@click.argument("runs", nargs=-1)
@click.option("--workers", default=200)
@click.option("--n", default=16)
@click.option("--slice-states", default=640, help="Sets the speed: by default n=16 lasts as long as n=19.")
def main(runs, workers, n, slice_states):
    job, calm = job_of(source("bracha"), n, "byzantine:2", "order"), 0.0
    for name in ["calm", *runs]:
        fault, _, share = name.removeprefix("calm").partition(":")
        with patch.object(simulator, "TIMING", Timing()):
            states, seconds, efficiency = run(job, workers, slice_states, fault, float(share or 0) * calm)
        calm = calm or seconds
        figure = f"{seconds / calm:.2f} times the calm run" if fault else f"efficiency {efficiency:.0%}"
        click.echo(f"{name}: {states:,} states in {seconds:.1f} simulated s, {figure}")


if __name__ == "__main__":
    main()
