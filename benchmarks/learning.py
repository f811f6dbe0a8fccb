"""What learning gives on held-out requests, in CPU seconds for each answer.

python -m benchmarks.learning train FOLDER [--flat]     on any number of machines, each with its own folder
python -m benchmarks.learning weigh ARM FOLDER... [--flat]

Training searches the requests of tuning.py in rounds, and feeds the learner what a worker would save.
With --flat, both start from values that price rules alone, in place of the fitted ones.
"""

import os
import pickle
import random
import time
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import click
from msgspec.structs import replace

from benchmarks.search import HELD_OUT, Request, cores_option, finds_in, summary
from benchmarks.tuning import TRAINING
from rbfoundry.search.goal import Checked, Found
from rbfoundry.search.learner import Learner
from rbfoundry.search.lessons import Lessons, Weights
from rbfoundry.search.nodes.tactics import SHORTENING, tactics_for
from rbfoundry.search.searcher import Searcher

ARMS = {
    "off": "no weights",
    "on": "the learner's weights",
    "traces": "only the attacks from saved traces",
    "kin": "no weights, but training's best protocols for the same faults, as a cluster passes them on",
    "strangers": "no weights, but training's best protocols for other faults, to be repaired",
}
ROUND_SECONDS = 4.2  # a worker saves its races after about 1, 2 and 4 s

Seed = tuple[Request, Found]
flat_option = click.option("--flat", is_flag=True)


def searcher_for(request: Request, weights: bytes | None, flat: bool) -> Searcher:
    tactics = tactics_for(request.goal.models)
    values = replace(SHORTENING.values, signal_terms=0.3, delivery_terms=0.3) if flat else tactics.values
    return Searcher(request.goal, random.getrandbits(60), weights, tactics=replace(tactics, values=values))


def practise(weights: bytes, flat: bool, request: Request) -> tuple[list[Checked], list[Seed]]:
    searcher, deadline = searcher_for(request, weights, flat), time.process_time() + ROUND_SECONDS
    searcher.aim([(0, request.max_steps)])
    harvests = []
    while time.process_time() < deadline:
        harvests.append(searcher.run(0.1))
    finds = [(request, found) for harvest in harvests for found in harvest.found]
    return [one for harvest in harvests for one in harvest.checked], finds[-1:]


def taught(learner: Learner, verdicts: Sequence[Checked]) -> bytes:
    for one in verdicts:
        learner.learn(one.note, one.verdict.trace is None, one.verdict.trace)
    return learner.weights()


def attempt(
    weights: bytes | None, seeds: Sequence[Seed], flat: bool, cap: float, request: Request
) -> tuple[float, bool]:
    started, searcher = time.process_time(), searcher_for(request, weights, flat)
    for earlier, found in seeds:
        searcher.add_seed(found.source, earlier.n)
    finds = finds_in(searcher, cap, request)
    return time.process_time() - started, request.best(finds) <= request.budget


@click.group(help=__doc__)
def main() -> None: ...


@main.command()
@click.argument("folder", type=click.Path(path_type=Path))
@click.option("--rounds", default=20)
@flat_option
@cores_option
def train(folder: Path, rounds: int, flat: bool, cores: int) -> None:
    learner, verdicts, seeds = Learner(), [], []
    with ProcessPoolExecutor(cores) as pool:
        for _ in range(rounds):
            for checked, finds in pool.map(
                partial(practise, learner.weights(), flat), random.choices(TRAINING, k=cores)
            ):
                taught(learner, checked)
                verdicts += checked
                seeds += finds
    folder.mkdir(parents=True, exist_ok=True)
    (folder / f"training-{os.urandom(4).hex()}.pickle").write_bytes(pickle.dumps((verdicts, seeds)))


@main.command(help="\n\n".join(f"{arm}: {meaning}" for arm, meaning in ARMS.items()))
@click.argument("arm", type=click.Choice(list(ARMS)))
@click.argument("folders", type=click.Path(path_type=Path), nargs=-1)
@click.option("--seeds", default=16)
@click.option("--cap", default=4.0, help="CPU seconds for each search.")
@flat_option
@cores_option
def weigh(arm: str, folders: Sequence[Path], seeds: int, cap: float, flat: bool, cores: int) -> None:
    runs = [
        pickle.loads(file.read_bytes()) for folder in folders for file in folder.glob("training-*.pickle")
    ]
    weights = Weights.from_bytes(taught(Learner(), [one for verdicts, _ in runs for one in verdicts]))
    if arm == "traces":
        weights.families = {name: Lessons(attacks=one.attacks) for name, one in weights.families.items()}
    best = dict(sorted((seed for _, finds in runs for seed in finds), key=lambda seed: -seed[1].messages))
    with ProcessPoolExecutor(cores) as pool:
        for request in HELD_OUT:
            given = [
                seed
                for seed in best.items()
                if arm == ("kin" if seed[0].faults == request.faults else "strangers")
            ]
            one = partial(attempt, weights.to_bytes() if arm in ("on", "traces") else None, given, flat, cap)
            attempts = list(pool.map(one, [request] * seeds))
            click.echo(f"{request}: {summary(attempts)}")


if __name__ == "__main__":
    main()
