"""Options that several commands share, so that each is spelled and explained once."""

import math
from collections.abc import Iterable, Sequence
from functools import partial
from pathlib import Path

import click

from rbfoundry.core.errors import InputError
from rbfoundry.core.model import MAX_NODES
from rbfoundry.core.network_file import read_network
from rbfoundry.core.problem import Problem

FILE = click.Path(dir_okay=False, path_type=Path)
FOLDER = click.Path(file_okay=False, path_type=Path)
file_option = partial(click.option, metavar="FILE", type=FILE)
folder_option = partial(click.option, metavar="DIR", type=FOLDER)

_FAULT_HELP = (
    "crash:C, byzantine:B or byzantine:B,crash:C; add ,uniform if a delivery must count even when "
    "its node then crashes."
)


def only_one(
    _context: click.Context | None, _option: click.Parameter | None, models: tuple[str, ...]
) -> str | None:
    """Left to itself, click keeps the last of several, and a pass would seem to cover them all."""
    if len(models) > 1:
        given = " and ".join(map(repr, models))
        advice = f"got {given}, but this command takes one fault model: run it once for each"
        raise click.BadParameter(advice, param_hint="'--fault'")
    return models[0] if models else None


def _a_number(_context: click.Context, _option: click.Parameter, seconds: float | None) -> float | None:
    if seconds is not None and math.isnan(seconds):  # which is in every range
        raise InputError("--time is nan: expected a number of seconds")
    return seconds


def _names(_context: click.Context, _option: click.Parameter, text: str | None) -> tuple[str, ...] | None:
    return None if text is None else tuple(name.strip() for name in text.split(","))


def problem_of(
    n: int | None, network: Path | None, faults: Sequence[str], ranks: Sequence[str] | None = None
) -> Problem:
    if network is not None:
        if n is not None:
            raise InputError("--network replaces --n, since the file lists the nodes: give only one of them")
        return Problem.on_network(read_network(network), faults, ranks)
    if n is None:
        raise click.UsageError("Missing option '--n' or '--network'.")
    if ranks is not None:
        raise InputError("--ranks names the nodes of a network, so it needs --network in place of --n")
    return Problem.of_size(n, faults)


time_option = partial(click.option, "--time", "seconds", metavar="SECONDS", callback=_a_number)
# A command that takes either kind of group has these three, and passes their values to `problem_of`.
size_option = click.option("--n", type=int, help=f"Nodes in the group, up to {MAX_NODES}. Or give --network.")
network_option = file_option(
    "--network", metavar="NET", help="The group's sites, links and domains, as TOML."
)
group_faults_option = click.option(
    "--fault",
    "faults",
    metavar="MODEL",
    required=True,
    multiple=True,
    help=f"{_FAULT_HELP} With --network, a term may end in @DOMAIN, and outage:K@DOMAIN takes whole units. "
    "cut:K adds K cut circuits between sites.",
)
ranks_option = click.option(
    "--ranks",
    metavar="NODE,...",
    callback=_names,
    help="With --network: every node in the plan's order, the origin first.  "
    "[default: those in the plan's comment, or else the network file's order]",
)
key_option = file_option(
    "--key", "key_file", help="The key that signs the rollout.  [default: foundry.key in its folder]"
)
json_option = click.option("--json", "as_json", is_flag=True, help="Print JSON.")


def named_pairs(texts: Iterable[str], form: str) -> list[tuple[str, str]]:
    if bad := [text for text in texts if "=" not in text]:
        raise InputError(f"the argument is {bad[0][:80]!r}: expected {form}")
    return [(name, value) for name, _, value in (text.partition("=") for text in texts)]


def by_name(texts: Iterable[str], form: str) -> dict[str, str]:
    found: dict[str, str] = {}
    for name, value in named_pairs(texts, form):
        if name in found:
            raise InputError(f"{name[:80]!r} is listed twice: expected {form}, and each name once")
        found[name] = value
    return found
