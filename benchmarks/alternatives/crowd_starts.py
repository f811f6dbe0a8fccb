"""Lays what the search over crowds finds on a network, in the cheapest assignment of ranks that it can find.

It lost to the committees: see journal/search/committees.md. NUMBERS are requests of benchmarks.dense_networks
whose faults are over single nodes. A missing link is priced at 1,000.
"""

from random import Random

import click
import numpy as np

from benchmarks.dense_networks import dense_request
from rbfoundry.core.model import Model
from rbfoundry.language.tariff import traffic
from rbfoundry.search.crowds.convert import to_protocol
from rbfoundry.search.crowds.explorer import Explorer
from rbfoundry.search.crowds.tactics import TABLE
from rbfoundry.search.goal import Goal

DESCENTS, WORK = 200, 2_500_000


def cheapest_assignment(protocol, prices) -> float:
    """Steepest descent by swaps, from many random orders at once. The origin stays first."""
    n, rng, rows = protocol.n, np.random.default_rng(0), np.arange(DESCENTS)
    flow = np.zeros((n, n))
    for pair, count in traffic(protocol).items():
        flow[pair] += count
        flow[pair[::-1]] += count
    orders = np.array([[0, *rng.permutation(n - 1) + 1] for _ in rows])
    while True:
        placed = prices[orders[:, :, None], orders[:, None, :]]
        moved = flow @ placed
        own = np.einsum("rii->ri", moved)
        change = moved + moved.transpose(0, 2, 1) - own[:, :, None] - own[:, None, :] + 2 * flow * placed
        change[:, 0] = change[:, :, 0] = 0
        one, other = np.divmod(change.reshape(DESCENTS, -1).argmin(1), n)
        if not one.any():
            return own.sum(1).min() / 2
        orders[rows, one], orders[rows, other] = orders[rows, other], orders[rows, one]


def best_price(problem) -> float:
    goal, finds = Goal(problem.n, tuple(Model.parse(problem.n, fault) for fault in problem.faults)), []
    explorer = Explorer(goal, TABLE, Random(1), lambda found, *_: finds.append(found))
    while explorer.work < WORK:
        explorer.step()
    prices = np.array([[link.price if link else 1000 for link in row] for row in problem.network.links])
    circuits = (found.circuit.resized(problem.n, Random(0)) for found in finds)
    return min(cheapest_assignment(to_protocol(circuit), prices) for circuit in circuits if circuit)


@click.command(help=__doc__)
@click.argument("numbers", nargs=-1, type=int)
def main(numbers: tuple[int, ...]) -> None:
    for number in numbers:
        click.echo(f"{number}: {best_price(dense_request(number)):.0f}")


if __name__ == "__main__":
    main()
