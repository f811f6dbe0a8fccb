"""Trains the policy from the tuned constants, as a cluster's learner would, and writes the shipped tables."""

import importlib
import os
from collections import Counter, deque
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import click

from rbfoundry.search.policy import threshold_heads
from rbfoundry.search.policy.training import Trainer
from rbfoundry.search.policy.weights import TABLES, UNTRAINED, Policy

KINDS = {
    "thresholds": ("benchmarks.threshold_policy", threshold_heads.HEADS),
}


@click.command(help=__doc__)
@click.argument("kinds", nargs=-1, type=click.Choice(list(KINDS)))
@click.option("--out", type=click.Path(path_type=Path), default=TABLES, help="A folder for the tables.")
@click.option("--start", type=click.Path(exists=True, path_type=Path), help="Tables to go on from.")
@click.option("--first", default=0, help="The number of the first search.")
@click.option("--searches", type=int, help="In place of the number that the shipped tables had.")
@click.option("--cores", default=os.cpu_count())
def main(kinds, out, start, first, searches, cores) -> None:
    for name, heads in (KINDS[kind] for kind in kinds or KINDS):
        module, trainer = (
            importlib.import_module(name),
            Trainer(Policy.load(start) if start else UNTRAINED, heads),
        )
        numbers, running, folded = (
            deque(range(first, first + (searches or module.SEARCHES))),
            deque(),
            Counter(),
        )
        with ProcessPoolExecutor(cores) as pool:
            for done in range(1, len(numbers) + 1):
                while numbers and len(running) < 3 * cores:
                    running.append(pool.submit(module.training_notes, numbers.popleft(), trainer.policy()))
                folded.update(trainer.fold(note).value for note in running.popleft().result())
                if done % 200 == 0 or not running:
                    trainer.policy().save(out)
                    rounds = {head: rounds for head, (rounds, _) in trainer.progress().items()}
                    print(f"{done} searches; notes {dict(folded)}; rounds {rounds}", flush=True)


if __name__ == "__main__":
    main()
