"""`rbfoundry fleet dossier`: one signed page with the evidence for every group."""

import sys
from functools import cache, partial
from pathlib import Path
from typing import Any, NoReturn

import click
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.api import NotFound
from rbfoundry.cli.connect import cluster_options, consulted
from rbfoundry.cli.fleet import inventories, rollouts
from rbfoundry.cli.options import FILE, file_option, folder_option, json_option, key_option
from rbfoundry.cli.terminal import print_json, printable, status_line
from rbfoundry.client import Client
from rbfoundry.controller.keys import public_key
from rbfoundry.core.errors import InputError
from rbfoundry.explain.words import counted
from rbfoundry.fleet.dossier.page import Finding, examine, gather, write_page
from rbfoundry.fleet.inventory.questions import mapping_path
from rbfoundry.fleet.inventory.reader import ReadOptions
from rbfoundry.fleet.rollout import epochs
from rbfoundry.fleet.rollout.trust import key_report
from rbfoundry.fleet.status.overview import fleet_status
from rbfoundry.system.durable import write_file


@click.command()
@click.argument("file", type=FILE)
@folder_option("--rollout", "folder", required=True, help="The folder that FILE was rolled out to.")
@file_option("--out", default="dossier.html", show_default=True, help="Where the dossier goes.")
@click.option("--status", "asks", is_flag=True, help="Also ask the controllers, and sign what they say.")
@key_option
@inventories.reading_options
@cluster_options
@json_option
def command(
    file: Path,
    folder: Path,
    out: Path,
    asks: bool,
    key_file: Path | None,
    mapping: Path | None,
    cluster: str | None,
    data: Path | None,
    as_json: bool,
    **choices: Any,
) -> None:
    """Write one signed page with the evidence for every group.

    It leads from the rows of the inventory FILE to the request, both proofs, the live run and the files of
    each group's latest epoch. It holds no secret key. Exits with 20 if the evidence for a group has a gap,
    which the page then names.
    """
    if out.suffix.lower() not in (".html", ".htm"):
        raise InputError(f"--out is {out}: a dossier is a web page, so expected a name that ends in .html")
    if not epochs.groups_in(folder):
        raise InputError(f"{folder} holds no rollout: expected the folder that {file} was rolled out to")
    reading = ReadOptions(rosters=True, **choices)
    inventory = inventories.read(file, mapping or mapping_path(file), reading, may_ask=False)
    status = fleet_status(folder, key_file=key_file) if asks else None
    with epochs.opened(folder, key_file) as signer, status_line() as show:
        with consulted(cluster, data, small=True) as client:
            show(f"gathering the evidence for {counted(len(inventory.groups), 'group')}")
            source, report = printable(file.name), cache(partial(key_report, client))
            digest, fetch = inventories.digest_of(file), partial(_request, client)
            dossier = replace(gather(inventory, source, digest, folder, signer, report, fetch), status=status)
        show("checking it, and writing the page")
        findings = list(examine(dossier, public_key(signer.key)))
        with rollouts.writing("No dossier was saved"):
            write_file(out, write_page(dossier, findings, signer.key))
    lines = [f"The dossier is {out}", f"It is signed with the key {signer.public}."]
    conclude(findings, lines, {"dossier": str(out), "key": signer.public}, as_json)


def conclude(
    findings: list[Finding],
    lines: list[str],
    fields: dict[str, object],
    as_json: bool,
    doubts_page: bool = False,
) -> NoReturn:
    gaps = [f"{one.entry.group.name}: {'; '.join(one.gaps)}" for one in findings if one.gaps]
    outcome = "incomplete" if gaps or doubts_page else "complete"
    if as_json:
        groups = [
            {"name": one.entry.group.name, "epoch": one.roster and one.roster.epoch, "gaps": one.gaps}
            for one in findings
        ]
        print_json({"outcome": outcome, **fields, "groups": groups})
    else:
        share = f"{len(findings) - len(gaps):,} of {counted(len(findings), 'group')}"
        but = ", but the page is in doubt" * doubts_page
        click.secho(f"{outcome.upper()}: the evidence is whole for {share}{but}.", bold=True)
        click.echo("\n".join(map(printable, lines)))
        rollouts.print_some(gaps)
    sys.exit(rollouts.INCOMPLETE if gaps or doubts_page else 0)


def _request(client: Client, request_id: str) -> api.Request | None:
    try:
        return client.request(request_id)
    except NotFound:
        return None
