"""Runs benchmarks/mixes.py on the scheduling designs that lost, in turn with the product's.

    python benchmarks/alternatives/scheduling.py prove-all,moving-front -- burst
    python benchmarks/alternatives/scheduling.py late-live,short-stretch -- open
    python benchmarks/alternatives/scheduling.py no-batches -- hits

Each design is a few changed lines in a temporary copy of the package. The journal has the figures.
"""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import click

import rbfoundry

MIXES = Path(__file__).parent.parent / "mixes.py"
DESIGNS = {
    "product": [],
    # Every find is proved as soon as it is reported.
    "prove-all": [("coordinator/sizes/candidates.py", "    owed: bool = False", "    owed: bool = True")],
    # Finds are still proved while a request waits for its live run, and may cost it its winner.
    "moving-front": [("coordinator/sizes/search.py", "any(other.is_closing for", "any(False for")],
    # A winner is run only when its search has ended, or early however many problems there are.
    "late-live": [("coordinator/sizes/waiting.py", "left <= moment.roomy * policy.HEAD_START", "left <= 0")],
    "always-early": [("coordinator/policy.py", "ROOMY_WORKERS = 8", "ROOMY_WORKERS = 0")],
    # A problem that is far from its bound gets no more time than any other.
    "short-stretch": [("coordinator/policy.py", "TIME_LIMIT + TIME_LIMIT_GROWTH * gap", "TIME_LIMIT")],
    # On a crowded cluster, every size is searched by itself, and none waits for a smaller one's search.
    "no-following": [("coordinator/sizes/waiting.py", "= may_follow and", "= False and")],
    # A search gets any free worker, and one that has a job keeps its search.
    "no-return": [
        ("coordinator/sizes/staffing.py", "workers.holders.get(problem_id, {})", "{}"),
        ("coordinator/sizes/staffing.py", "islice(burdened, unneeded)", "()"),
    ],
    # The scheduler closes a `--first` request, and not the write that saves its proof.
    "late-first": [
        ("catalog/requests/lifecycle.py", "BY_A_PROOF = 8", "BY_A_PROOF = 0"),
        ("coordinator/searches.py", "effort_is_due |= any(", "effort_is_due |= False and any("),
    ],
    # Every engineer gets the same share, however long their requests have run.
    "equal-shares": [("coordinator/shares.py", "AGE_FACTOR = 3", "AGE_FACTOR = 1")],
    # Each request is a command of its own.
    "no-batches": [
        ("coordinator/serving/intake.py", "MOST_IN_A_BATCH = 64", "MOST_IN_A_BATCH = 1"),
        ("coordinator/serving/intake.py", "MOST_BATCHES = 2", "MOST_BATCHES = 999"),
    ],
    # Each command works out its fronts anew.
    "no-memory": [("catalog/atlas/fronts.py", "MOST_REMEMBERED = 4096", "MOST_REMEMBERED = -1")],
}


def build(design: str, folder: Path) -> None:
    package = shutil.copytree(Path(rbfoundry.__file__).parent, folder / "rbfoundry")
    for name, old, new in DESIGNS[design]:
        text = (package / name).read_text()
        if text.count(old) != 1:
            raise click.ClickException(f"{name} no longer holds {old!r} exactly once")
        (package / name).write_text(text.replace(old, new))


@click.command(help=__doc__)
@click.argument("designs")
@click.argument("arguments", nargs=-1)
@click.option("--rounds", default=3)
def main(designs: str, arguments: tuple[str, ...], rounds: int) -> None:
    names = ["product", *designs.split(",")]
    if not DESIGNS.keys() >= set(names):
        raise click.UsageError(f"{designs}: expected some of {','.join(list(DESIGNS)[1:])}")
    with tempfile.TemporaryDirectory() as root:
        for name in names:
            build(name, Path(root, name))
        for seed in range(1, rounds + 1):
            for name in names:
                line = [sys.executable, str(MIXES), *arguments, "--seed", str(seed)]
                environment = os.environ | {"PYTHONPATH": str(Path(root, name))}
                printed = subprocess.check_output(line, env=environment, text=True)
                for figures in printed.splitlines()[:-1]:
                    click.echo(f"{name:13} {figures}")


if __name__ == "__main__":
    main()
