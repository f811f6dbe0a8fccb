"""Options that several commands share, so that each is spelled and explained once."""

import math
from functools import partial
from pathlib import Path

import click

from rbfoundry.core.errors import InputError
from rbfoundry.core.model import MAX_NODES

FILE = click.Path(dir_okay=False, path_type=Path)
FOLDER = click.Path(file_okay=False, path_type=Path)
file_option = partial(click.option, metavar="FILE", type=FILE)
folder_option = partial(click.option, metavar="DIR", type=FOLDER)

_FAULT_HELP = "crash:C, byzantine:B or byzantine:B,crash:C; add ,uniform to count crashers' deliveries."


def only_one(_context: click.Context, _option: click.Parameter, models: tuple[str, ...]) -> str | None:
    """Left to itself, click keeps the last of several, and a pass would seem to cover them all."""
    if len(models) > 1:
        given = " and ".join(map(repr, models))
        raise click.BadParameter(f"got {given}, but this command takes one fault model: run it once for each")
    return models[0] if models else None


def _a_number(_context: click.Context, _option: click.Parameter, seconds: float | None) -> float | None:
    if seconds is not None and math.isnan(seconds):  # which is in every range
        raise InputError("--time is nan: expected a number of seconds")
    return seconds


time_option = partial(click.option, "--time", "seconds", metavar="SECONDS", callback=_a_number)
n_option = click.option("--n", type=int, required=True, help=f"Nodes in the group, up to {MAX_NODES}.")
fault_option = click.option(
    "--fault", metavar="MODEL", required=True, multiple=True, callback=only_one, help=_FAULT_HELP
)
faults_option = click.option(
    "--fault", "faults", metavar="MODEL", required=True, multiple=True, help=f"{_FAULT_HELP} May be repeated."
)
json_option = click.option("--json", "as_json", is_flag=True, help="Print JSON.")
