"""Adds to a library the shapes of the training requests on which its own fail.

python -m benchmarks.search.hard_shapes FOLDER FIRST LAST [--small-sites]

`rbfoundry train` gives a request five seconds for its first plan, most of which go to the construction where
links are few. This skips each request that the library serves well, and gives the rest to the annealers
alone. It leaves the ranker's weights as they are, since these requests are no fair sample.
"""

from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path
from random import Random

import click
from msgspec.structs import replace

from rbfoundry.language.plan_bounds import floors, lowest_price
from rbfoundry.search.plans.shapes.library import MOST_SHAPES, Library, Studied, file_name
from rbfoundry.search.plans.shapes.requests import drawn_request
from rbfoundry.search.plans.shapes.shape import NetRules, read_note
from rbfoundry.search.plans.solving import Budget, solve
from rbfoundry.search.plans.tactics import PlanTactics
from rbfoundry.system.durable import write_file
from testbed.networks import topologies

FAULTS = {"byzantine:2 crash:3": 12, "byzantine:1 crash:2": 2, "byzantine:1,outage:1@site": 1.5}
FAULTS |= {"byzantine:2": 1, "byzantine:1": 1, "byzantine:1,crash:1": 1, "crash:2,uniform": 1}
BRIEF, DEEP = Budget(0.5, 0.125, 0.5), Budget(9, 2.5, 9)
TACTICS = PlanTactics(head_start=1e9, building=0, committee_share=0.4)
GOOD = 2.2
"""Times the lower bound."""
MANY_SITES, CLEARLY, NEAR = 4, 0.99, 1.1
"""The fewest sites, a share of the brief search's price, and times the lower bound."""
ROAMING = Budget(4, 1.5, 3)
ROAMING_TACTICS = replace(TACTICS, first_steps=100, fresh_odds=0.5, variant_odds=0.4)


def note_for(folder: Path, number: int) -> bytes:
    problem, limits = drawn_request(f"hard {number}", FAULTS)
    if all(problem.network.neighbours(rank).bit_count() == problem.n - 1 for rank in range(problem.n)):
        return b""
    for budget in (BRIEF, DEEP):
        harvests = solve(problem, limits, number, budget, library=Library(folder), tactics=TACTICS)
        finds = [found for harvest in harvests for found in harvest.found]
        if budget is BRIEF and finds and finds[-1].charges.price <= GOOD * floors(problem).price:
            return b""
    return finds[-1].note if finds else b""


def small_sites_note(folder: Path, number: int) -> bytes:
    """For one origin of a utility's topology with many sites and one liar at most.

    The shape must be clearly cheaper than what a brief search makes of the library.
    """
    _, group, limits = topologies.drawn_request(number)
    problem = group.from_origin(Random(number).choice(group.ranks))
    adversary = problem.adversary
    is_mild = max(map(int.bit_count, adversary.liar_sets)) <= 1 and not adversary.cuts_links
    if not is_mild or len(group.network.sites) < MANY_SITES or not lowest_price(problem, limits.max_delay):
        return b""
    finds, bar = [], None
    for budget, tactics in ((BRIEF, TACTICS), (ROAMING, ROAMING_TACTICS)):
        harvests = solve(problem, limits, number, budget, bar=bar, library=Library(folder), tactics=tactics)
        if finds := [found for harvest in harvests for found in harvest.found]:
            bar = finds[-1].charges._replace(price=int(CLEARLY * finds[-1].charges.price))
        if budget is BRIEF and finds and bar.price <= NEAR * floors(problem).price:
            return b""
    return finds[-1].note if finds else b""


@click.command(help=__doc__)
@click.argument("folder", type=click.Path(path_type=Path, exists=True))
@click.argument("first", type=int)
@click.argument("last", type=int)
@click.option("--cores", type=int)
@click.option("--small-sites", is_flag=True, help="Draw topologies with many small sites.")
def main(folder: Path, first: int, last: int, cores: int | None, small_sites: bool) -> None:
    note_of = small_sites_note if small_sites else note_for
    with ProcessPoolExecutor(cores) as pool:
        numbers = {pool.submit(note_of, folder, number): number for number in range(first, last + 1)}
        for done in as_completed(numbers):
            note = read_note(done.result())
            if note and note.shape and not isinstance(note.shape.rules, NetRules):
                shelf = Library(folder).shelf(note.shelf)
                grown = shelf.learned([Studied.of("", replace(note, lessons=()))], MOST_SHAPES + last)
                write_file(folder / file_name(note.shelf), replace(grown, weights=shelf.weights).to_bytes(15))
                click.echo(f"{numbers[done]}: {note.shelf}")


if __name__ == "__main__":
    main()
