"""Trains the policy from the tuned constants, as a cluster's learner would, and writes the shipped tables."""

import os
from collections import Counter, deque
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import click

from benchmarks import threshold_policy
from rbfoundry.search.policy.training import Trainer
from rbfoundry.search.policy.weights import TABLES, UNTRAINED, Policy


@click.command(help=__doc__)
@click.option("--out", type=click.Path(path_type=Path), default=TABLES, help="A folder for the tables.")
@click.option("--start", type=click.Path(exists=True, path_type=Path), help="Tables to go on from.")
@click.option("--first", default=0, help="The number of the first search.")
@click.option("--searches", default=threshold_policy.SEARCHES, help="The shipped tables had the default.")
@click.option("--cores", default=os.cpu_count())
def main(out, start, first, searches, cores) -> None:
    trainer = Trainer(Policy.load(start) if start else UNTRAINED)
    numbers, running, folded = deque(range(first, first + searches)), deque(), Counter()
    with ProcessPoolExecutor(cores) as pool:
        for done in range(1, searches + 1):
            while numbers and len(running) < 3 * cores:
                running.append(
                    pool.submit(threshold_policy.training_notes, numbers.popleft(), trainer.policy())
                )
            folded.update(trainer.fold(note).value for note in running.popleft().result())
            if done % 200 == 0 or not running:
                trainer.policy().save(out)
                rounds = {head: rounds for head, (rounds, _) in trainer.progress().items()}
                print(f"{done} searches; notes {dict(folded)}; rounds {rounds}", flush=True)


if __name__ == "__main__":
    main()
