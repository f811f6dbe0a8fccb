"""`rbfoundry atlas`: the best that the search has found for each group size and set of fault models."""

import re

import click

from rbfoundry.api import Atlas, Cell, Design
from rbfoundry.cli.connect import consulting
from rbfoundry.cli.options import json_option
from rbfoundry.cli.terminal import heading, paragraph, print_json, table
from rbfoundry.client import Client
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import MAX_NODES, Model
from rbfoundry.core.terms import Kind
from rbfoundry.explain.answers import ATLAS
from rbfoundry.explain.plans import front_in_words
from rbfoundry.explain.words import summed_up

PLOT_WIDTH = 24


@click.command()
@click.option("--n", type=int, help="Only this group size.")
@click.option("--fault", "faults", metavar="MODEL", multiple=True, help="Only this set of fault models.")
@consulting(small=True)
@json_option
def command(client: Client, n: int | None, faults: tuple[str, ...], as_json: bool) -> None:
    """Show each front that the search has found, its lower bound, the gap and the effort spent."""
    wanted = {*map(_spelled, faults)}

    def is_wanted(entry: Cell | Design) -> bool:
        return n in (None, entry.n) and wanted in (set(), {*map(_spelled, entry.faults)})

    atlas = client.atlas()
    cells, networks = tuple(filter(is_wanted, atlas.cells)), tuple(filter(is_wanted, atlas.networks))
    if as_json:
        print_json(Atlas(cells, None, networks))
        return
    heading(summed_up("problem", [*(cell.state for cell in cells), *["on a network"] * len(networks)]))
    dearest = max((_cheapest(cell) for cell in cells), default=0)
    table(
        ("Faults", "n", "Front", "Bound", "Gap", "CPU s", "Requests", "State", "Messages"),
        (
            (
                cell.title,
                cell.n,
                " ".join(f"{point.messages}@{point.steps}{'*' * point.offered}" for point in cell.front)
                or None,
                cell.lower_bound,
                cell.gap,
                round(cell.effort.cpu_seconds),
                cell.requests,
                cell.state,
                _bar(cell, max(dearest, 1)),
            )
            for cell in cells
        ),
    )
    click.echo(
        "\nA front is messages@steps, cheapest first. In the last column, # is the bound and + the gap."
        "\nA protocol with a * was offered by an engineer."
        "\nWith a gap of 0 a front's cheapest is optimal, and the search stays open only for fewer steps."
    )
    if networks:
        click.echo("\nOn networks, a front is price@delay/sends: ms, and the most that one node sends.\n")
        table(
            ("Request", "Label", "Faults", "n", "Origins", "Front"),
            (
                (
                    one.request,
                    one.label,
                    one.title,
                    one.n,
                    ",".join(front.origins),
                    front_in_words(front) or None,
                )
                for one in networks
                for front in one.fronts
            ),
        )
        click.echo()
    paragraph(ATLAS)


def _spelled(fault: str) -> str:
    """As the atlas has it. Only a threshold model has several spellings."""
    try:
        return Model.parse(MAX_NODES, fault).fault
    except InputError:
        if re.fullmatch(rf"(({'|'.join(Kind)}):\d+(@[\w.-]+)?,)+(uniform,)?", f"{fault},"):
            return fault
        raise


def _cheapest(cell: Cell) -> int:
    return cell.front[0].messages if cell.front else cell.lower_bound or 0


def _bar(cell: Cell, dearest: int) -> str:
    bound, whole = (round(PLOT_WIDTH * count / dearest) for count in (cell.lower_bound or 0, _cheapest(cell)))
    return "#" * bound + "+" * max(whole - bound, bool(cell.gap))
