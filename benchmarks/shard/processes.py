"""One check on many processes of this machine: parallel efficiency, bytes a state, and the cost of faults.

    python -m benchmarks.shard.processes --shards 32 --n 15 calm kill:0.5 pause:0.5 kill:0.9 kill:spread

A run such as `kill:0.5` strikes a tenth of the shards when half of the states are stored; `spread` strikes
them one by one through the whole check. Every run must be verified with the same count and checksum.
The one-core rate comes from the first seconds of the same space, while its table is small, so the
efficiency shown is on the low side. Separate checks on half and on all of the processors at once show what
the machine allows: if the second share is far below the first, the processors are halves of cores.
"""

import os
import random
import signal
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import click
import psutil

from rbfoundry.check import check
from rbfoundry.core.accounts import CHECKSUMS, Reduction
from rbfoundry.core.model import Model
from rbfoundry.core.verdict import Outcome
from rbfoundry.language.parse import parse, read_source
from rbfoundry.worker.shards.local import LOCAL_TIMING
from rbfoundry.worker.shards.pool import local_pool

BRACHA = Path(__file__).parents[2] / "testbed" / "data" / "protocols" / "bracha.rbp"
SIGNALS = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP}


class Faults:
    """Strikes as the check passes each threshold, and wakes the paused once they are fenced."""

    def __init__(self, run, pids, states):
        kind, _, when = run.partition(":")
        count = 0 if kind == "calm" else max(1, round(len(pids) / 10))
        shares = [(index + 1) / (count + 1) if when == "spread" else float(when) for index in range(count)]
        self.signal = SIGNALS.get(kind)
        self.planned = list(
            zip((share * states for share in shares), random.sample(pids, count), strict=True)
        )
        self.struck = []

    def watch(self, progress):
        while self.planned and progress.states + progress.rate / 4 >= self.planned[0][0]:
            self.struck.append(self.planned.pop(0)[1])
            os.kill(self.struck[-1], self.signal)
        for pid in self.struck[: progress.fenced]:
            os.kill(pid, signal.SIGCONT)


def peak_bytes(pid):
    fields = dict(line.split(":", 1) for line in Path(f"/proc/{pid}/status").read_text().splitlines())
    return int(fields.get("VmHWM", "0").split()[0]) << 10


def rate_alone(protocol, model, reduce, seconds):
    started = time.perf_counter()
    verdict = check(protocol, model, reduce=reduce, seconds=seconds, max_bytes=1 << 36)
    return verdict.states / (time.perf_counter() - started)


def sharded(protocol, model, reduce, shards, run, states):
    with local_pool(shards, psutil.virtual_memory().available // shards, LOCAL_TIMING) as pool:
        pids = list(pool.pids.values())
        faults = Faults(run, pids, states)
        stolen, started = psutil.cpu_times().steal, time.perf_counter()
        verdict = pool.check(protocol, model, reduce=reduce, progress=faults.watch)
        seconds = time.perf_counter() - started
        if verdict.outcome is not Outcome.VERIFIED or faults.planned:
            raise click.ClickException(
                f"{run}: {verdict.reason} {verdict.detail}; unstruck: {faults.planned}"
            )
        times = [psutil.Process(pid).cpu_times() for pid in pids]
        user, system = sum(used.user for used in times), sum(used.system for used in times)
        usage = (
            f"{sum(map(peak_bytes, pids)) / verdict.states:.1f} bytes a state, "
            f"{user / shards:.1f} s user and {system / shards:.1f} s system a shard, "
            f"{(psutil.cpu_times().steal - stolen) / psutil.cpu_count():.1f} s stolen a processor"
        )
    checksum = sum(account.stored.checksum for account in verdict.accounts.ranges) % CHECKSUMS
    return (verdict.states, checksum), seconds, usage


@click.command(help=__doc__)
@click.argument("runs", nargs=-1)
@click.option("--file", type=click.Path(path_type=Path), default=BRACHA)
@click.option("--n", default=15)
@click.option("--fault", default="byzantine:2")
@click.option("--reduce", type=click.Choice([stage.value for stage in Reduction]), default="order")
@click.option("--shards", default=32)
@click.option("--one-core-seconds", default=10.0)
def main(runs, file, n, fault, reduce, shards, one_core_seconds):
    model = Model.parse(n, fault)
    protocol, reduce = parse(read_source(file), model), Reduction(reduce)
    unsharded = partial(rate_alone, protocol, model, reduce)
    one_core = unsharded(one_core_seconds)
    click.echo(f"one core: {one_core:,.0f} states/s")
    for count in (max(shards // 2, 1), shards):
        with ProcessPoolExecutor(count) as copies:
            ceiling = sum(copies.map(unsharded, [one_core_seconds] * count)) / count / one_core
        click.echo(f"{count} separate checks at once reach {ceiling:.0%} of it")
    found, calm_seconds = None, None
    for run in ["calm", *(run for run in runs if run != "calm")]:
        result, seconds, usage = sharded(protocol, model, reduce, shards, run, found[0] if found else 0)
        found, calm_seconds = found or result, calm_seconds or seconds
        if result != found:
            raise click.ClickException(f"{run}: {result} differs from {found}")
        line = f"{run}: {result[0]:,} states in {seconds:.1f} s, "
        if run == "calm":
            click.echo(f"{line}efficiency {result[0] / seconds / shards / one_core:.0%}, {usage}")
        else:
            click.echo(f"{line}{seconds / calm_seconds:.2f} times the calm run")


if __name__ == "__main__":
    main()
