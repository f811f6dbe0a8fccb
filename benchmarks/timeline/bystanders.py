"""Times other engineers' requests beside a batch: each asks for a new network, under a token of their own.

Start it together with the batch, on the same cluster. It prints when each request began, and its wait.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click

from benchmarks.mixes import Cluster
from rbfoundry import api
from rbfoundry.client import Client
from testbed.networks.realistic import drawn_network

FIRST_NETWORK = 9_000_000
"""No fleet of the benchmarks draws a network with so high a number."""


@click.command(help=__doc__)
@click.option("--cluster", "addresses", required=True, help="The coordinators' addresses.")
@click.option("--credentials", required=True, type=click.Path(path_type=Path, exists=True))
@click.option("--requests", "count", default=20, show_default=True)
@click.option("--every", default=4.0, show_default=True, help="Seconds between two requests.")
@click.option("--first", default=0, help="Skip this many networks, which the cluster has already seen.")
def main(addresses: str, credentials: Path, count: int, every: float, first: int) -> None:
    clients, began = Cluster(addresses.split(","), credentials).clients(count), time.monotonic()

    def visit(number: int, client: Client) -> float:
        problem = drawn_network(FIRST_NETWORK + first + number)
        time.sleep(max(0, began + number * every - time.monotonic()))
        asked = time.monotonic()
        request = client.search(api.Question(faults=problem.faults, network=problem.network_text))
        wait = time.monotonic() - asked
        outcome = request.answer and request.answer.outcome
        click.echo(f"At {asked - began:.0f} s, n={problem.n} {problem.faults[0]}: {outcome} in {wait:.1f} s")
        return wait

    with ThreadPoolExecutor(count) as pool:
        waits = sorted(pool.map(visit, range(count), clients))
    click.echo(f"The median wait was {waits[count // 2]:.1f} s, and the longest {waits[-1]:.1f} s.")


if __name__ == "__main__":
    main()
