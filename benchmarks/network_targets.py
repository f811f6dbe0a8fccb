"""Asks for each example network at its best known delays, with default options and an empty ledger.

Each answer must be proven, confirmed live and within 5% of the best known price, in 10 s. Every run starts
its own cluster, and its time includes that. Every plan is proved again. It exits with 1 after a miss.
"""

import json
import math
import os
import subprocess
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from itertools import repeat
from pathlib import Path
from tempfile import TemporaryDirectory

import click

from rbfoundry.core.problem import Problem
from rbfoundry.core.verdict import Outcome
from rbfoundry.proof.prove import PlanVerdict, prove_plan
from testbed.networks.known import FOLDER, NETWORKS, problem_of
from testbed.networks.realistic import drawn_network

SECONDS, MOST_SECONDS, MARGIN = 10, 30, 1.05


def ask(
    problem: Problem,
    max_delay: int | None,
    further: Sequence[str] = (),
    python: str = sys.executable,
    read_logs: Callable[[Path], object] = lambda folder: None,
) -> tuple[float, float]:
    """The mean price, which is infinite without a confirmed answer, and the seconds that it took."""
    with TemporaryDirectory() as folder:
        (network := Path(folder, "network.toml")).write_text(problem.network_text)
        options = [*(f"--fault={fault}" for fault in problem.faults), *further]
        options += [f"--max-delay={max_delay}"] * bool(max_delay) + ["--signed"] * problem.signed
        command = ["timeout", str(MOST_SECONDS), python]
        command += ["-m", "rbfoundry", "search", "--json", f"--network={network}", *options]
        began = time.monotonic()
        done = subprocess.run([*command, f"--data={folder}/data"], capture_output=True, check=False)
        seconds = time.monotonic() - began
        read_logs(Path(folder, "data", "logs"))
    if done.returncode:
        return math.inf, seconds
    answer = json.loads(done.stdout)
    plans = answer["plans"]
    with ProcessPoolExecutor(min(len(plans), os.cpu_count() or 1)) as pool:
        proofs = list(pool.map(_prove, plans, repeat(problem)))
    for plan, (verdict, charges) in zip(plans, proofs, strict=True):
        is_timely = charges.delay <= (max_delay or math.inf)
        if verdict.outcome is not Outcome.VERIFIED or charges.price != plan["price"] or not is_timely:
            raise click.ClickException(f"the plan of {plan['origin']} is not as the answer says")
    return answer["mean_price"], seconds


def _prove(plan: dict, problem: Problem) -> PlanVerdict:
    return prove_plan(plan["source"], problem.ranked(plan["ranks"]))


def cases(names: tuple[str, ...]) -> Iterator[tuple[str, Problem, dict]]:
    for name in names or NETWORKS:
        problem = drawn_network(int(name)) if name.isdigit() else problem_of(name)
        paths = [path for path in (FOLDER / f"{name}.json", FOLDER / f"{name}.fast.json") if path.exists()]
        yield from [(path.stem, problem, json.loads(path.read_text())) for path in paths] or [
            (name, problem, {})
        ]


@click.command(
    help=f"{__doc__}\n\nA number among NAMES stands for a drawn network, which has no known price."
)
@click.argument("names", nargs=-1)
def main(names: tuple[str, ...]) -> None:
    missed = False
    for name, problem, best in cases(names):
        price, seconds = ask(problem, best.get("delay"))
        is_met = (
            price < math.inf and price <= MARGIN * best.get("mean_price", math.inf) and seconds <= SECONDS
        )
        over = f" ({price / best['mean_price'] - 1:+.1%})" if best else ""
        click.echo(f"{'met   ' if is_met else 'MISSED'} {name}: {price:.0f}{over} in {seconds:.1f} s")
        missed |= not is_met
    sys.exit(missed)


if __name__ == "__main__":
    main()
