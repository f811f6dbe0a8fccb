"""How many checks repeat a key when many workers share one search, without needing a core for each.

    python benchmarks/repeats.py --n 12 --fault byzantine:1 --budget 33 --workers 50 --hold 0.25

Real searchers take turns, a slice each, on a made-up clock. They swap keys through the coordinator's code,
once every `--hold` seconds of that clock, and hear of each other's finds at once. 500 workers on ten
searches are 50 on each, with a hold of 0.25 s.
"""

import click

from rbfoundry.coordinator.gossip import Cursor, Gossip, pack_key, unpack_keys
from rbfoundry.coordinator.scheduler import KEYS_A_POLL
from rbfoundry.core.model import Model
from rbfoundry.search.goal import Goal
from rbfoundry.search.searcher import Searcher
from rbfoundry.worker.searching import SLICE_SECONDS


@click.command(help=__doc__)
@click.option("--n", default=12)
@click.option("--fault", default="byzantine:1")
@click.option("--budget", default=33)
@click.option("--workers", default=50)
@click.option("--seconds", default=5.0, help="Of each worker's time.")
@click.option("--hold", default=0.25)
def main(n: int, fault: str, budget: int, workers: int, seconds: float, hold: float) -> None:
    goal = Goal(n, (Model.parse(n, fault),), budget)
    searchers = [Searcher(goal, seed) for seed in range(workers)]
    gossip, cursors, unsent = Gossip(), [Cursor() for _ in searchers], [b""] * workers
    every, keys, front = max(1, round(hold / SLICE_SECONDS)), [], []
    for turn in range(round(seconds / SLICE_SECONDS)):
        finds = []
        for number, searcher in enumerate(searchers):
            if (turn + number) % every == 0:
                searcher.add_known(*unpack_keys(gossip.tell("", cursors[number], KEYS_A_POLL)))
                gossip.hear("", unsent[number])
                unsent[number] = b""
            harvest = searcher.run(SLICE_SECONDS)
            keys += [one.key for one in harvest.checked]
            unsent[number] += b"".join(pack_key(one.key, not one.verdict.trace) for one in harvest.checked)
            finds += harvest.found
        for found in sorted(finds, key=lambda found: found.messages):
            if not any(messages <= found.messages and steps <= found.steps for messages, steps in front):
                front.append((found.messages, found.steps))
                for searcher in searchers:
                    searcher.add_seed(found.source, n)
                    searcher.raise_bar(found.messages, found.steps)
    distinct = len(set(keys))
    click.echo(
        f"n={n} {fault}: {100 - 100 * distinct / len(keys):.1f}% of {len(keys):,} checks repeated, "
        f"{60 * distinct / workers / seconds:,.0f} distinct a minute from each worker"
    )


if __name__ == "__main__":
    main()
