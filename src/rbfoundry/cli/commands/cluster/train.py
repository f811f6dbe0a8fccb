"""`rbfoundry train`: build a library of shapes for the search on networks."""

from collections import Counter
from pathlib import Path
from statistics import geometric_mean

import click

from rbfoundry.cli.options import folder_option
from rbfoundry.cli.roles import made_folder
from rbfoundry.core.errors import InputError
from rbfoundry.search.plans.shapes.requests import FAULTS, require_trainable
from rbfoundry.search.plans.shapes.training import export, train
from rbfoundry.system.processes import usable_cores

_REPORT_PERIOD = 500  # requests


@click.command()
@folder_option(
    "--folder", required=True, help="For the library in training. If it has one, training goes on."
)
@click.option(
    "--requests", type=click.IntRange(0), default=20_000, show_default=True, help="To draw and serve."
)
@click.option("--cores", type=click.IntRange(1), help="[default: all]")
@click.option(
    "--fault",
    "faults",
    multiple=True,
    help="Train on this in place of the usual fault models. It may use @site and @vendor, and a space parts "
    "models of which any one may apply. May be repeated.",
)
@folder_option(
    "--export", "target", help="Then write the most useful shapes to this folder, as a release has them."
)
@click.option(
    "--megabytes",
    type=click.FloatRange(0, 1000, min_open=True),
    default=19,
    show_default=True,
    help="The most to export.",
)
def command(
    folder: Path,
    requests: int,
    cores: int | None,
    faults: tuple[str, ...],
    target: Path | None,
    megabytes: float,
) -> None:
    """Train a library of shapes on drawn networks, from nothing. It takes about two CPU seconds a request."""
    for fault in faults:
        require_trainable(fault)
    folder, target = made_folder(folder), target and made_folder(target)
    if target == folder:
        raise InputError(
            f"--export is {target}, which is the --folder: expected another, since it drops shapes"
        )
    excesses, tally = list[float](), Counter[bool]()
    for served in train(folder, requests, cores or usable_cores(), dict.fromkeys(faults, 1.0) or FAULTS):
        tally[bool(served.excess)] += 1
        excesses += [served.excess] if served.excess else []
        if excesses and (tally.total() % _REPORT_PERIOD == 0 or tally.total() == requests):
            click.echo(
                f"{tally[True]:,} of {tally.total():,} requests have had a plan. "
                f"The last {len(excesses):,} cost {geometric_mean(excesses):.3f} times their lower bounds."
            )
            excesses.clear()
    if target:
        shapes, size = export(folder, target, round(megabytes * 1e6))
        click.echo(f"Wrote {shapes:,} shapes to {target}, in {size / 1e6:.1f} MB.")
