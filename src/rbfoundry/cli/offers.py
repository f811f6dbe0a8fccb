"""`--from`: the engineer's own protocols and saved plans."""

from collections.abc import Sequence
from functools import partial
from itertools import islice
from pathlib import Path

import click

from rbfoundry import api
from rbfoundry.cli.files import read_plans
from rbfoundry.cli.terminal import paragraph, printable
from rbfoundry.core.errors import InputError
from rbfoundry.explain import steering

_MOST_SHOWN = 8

from_option = partial(
    click.option, "--from", "sources", metavar="PATH", multiple=True, type=click.Path(path_type=Path)
)


def read_sources(
    paths: Sequence[Path], *, with_plans: bool
) -> tuple[tuple[api.OfferedProtocol, ...], tuple[api.InstalledPlan, ...]]:
    """The protocols in these files and folders, and the plans of any saved answer among them."""
    offered, installed = list[api.OfferedProtocol](), list[api.InstalledPlan]()
    for file in dict.fromkeys(file for path in paths for file in _files(path)):
        name = printable(str(file))
        for source, ranks in read_plans(file):
            if ranks and not with_plans:
                raise InputError(f"{name}: saved plans need --network; expected a protocol file for --from")
            if ranks:
                installed.append(api.InstalledPlan(source, ranks))
            else:
                offered.append(api.OfferedProtocol(source, name[-api.MAX_LABEL :]))
                api.require_few(tuple(offered))
    return tuple(offered), tuple(installed)


def _files(path: Path) -> list[Path]:
    if not path.is_dir():
        return [path]
    found = (one for one in path.rglob("*.[rR][bB][pP]") if one.is_file() and not one.name.startswith("."))
    if files := sorted(islice(found, api.MAX_OFFERS + 1)):
        return files
    raise InputError(f"{printable(str(path))}: expected .rbp files in this folder, or in one below it")


def print_offers(results: Sequence[api.OfferResult]) -> None:
    if not results:
        return
    paragraph(steering.offers_in_words(results))
    refused = steering.refused(results)
    for one in refused[:_MOST_SHOWN]:
        shown = f" (`rbfoundry show {one.key[:12]}`)" if one.key else ""
        detail, *excerpt = one.detail.split("\n")
        paragraph(f"{one.name}: {one.outcome}: {detail}{shown}.", "- ")
        for line in excerpt:
            click.echo(f"  {printable(line)}")
    if more := len(refused[_MOST_SHOWN:]):
        paragraph(f"--json has the reasons for {more:,} more.", "- ")
