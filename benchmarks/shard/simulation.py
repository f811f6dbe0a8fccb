"""Many seeds of the shard simulator. Run from the root: python -m benchmarks.shard.simulation --seeds 20000

Each seed is one check under random faults, half of them with a key and random moves too.
 A right protocol must end with the tallies of a single process,
and a wrong one with a trace that replays.
"""

from concurrent.futures import ProcessPoolExecutor

import click

from rbfoundry.check import check
from rbfoundry.language.parse import parse
from testbed.shard.spaces import GRAPH, RARE, TREE
from testbed.shard.storm import keyed_storm, storm, totals

JOBS = [TREE, GRAPH, *RARE.values()]


def flaw_in(seed):
    job = JOBS[seed % len(JOBS)]
    expected = check(parse(job.source, job.model), job.model, reduce=job.reduce)
    try:
        verdict = (keyed_storm if seed // len(JOBS) % 2 else storm)(job, seed).run()
    except TimeoutError as error:
        return str(error)
    if verdict.reason is not expected.reason:
        return f"seed {seed}: {verdict.reason} ({verdict.detail}): expected {expected.reason}"
    if verdict.accounts and totals(verdict.accounts) != totals(expected.accounts):
        return f"seed {seed}: the tallies differ from a single process's"
    return None


@click.command(help=__doc__)
@click.option("--seeds", default=20_000)
@click.option("--first", default=0)
@click.option("--processes", type=int)
def main(seeds, first, processes):
    with ProcessPoolExecutor(processes) as pool:
        problems = list(filter(None, pool.map(flaw_in, range(first, first + seeds), chunksize=20)))
    click.echo("\n".join([*problems, f"{seeds - len(problems):,} of {seeds:,} seeds passed"]))
    raise SystemExit(bool(problems))


if __name__ == "__main__":
    main()
