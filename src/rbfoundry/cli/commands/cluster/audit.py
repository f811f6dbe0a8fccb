"""`rbfoundry audit`: check the saved verdicts again."""

import click

from rbfoundry import api
from rbfoundry.cli.connect import consulting, workers_option
from rbfoundry.cli.options import json_option
from rbfoundry.cli.terminal import print_json, status_line
from rbfoundry.client import Client
from rbfoundry.client.calls import naming

DISPUTED, UNDECIDED = 10, 20


@click.command()
@consulting()
@workers_option
@json_option
def command(client: Client, as_json: bool) -> None:
    """Replay every saved trace, and have the independent re-checker prove every verified protocol again.

    A verdict that does not hold is disputed. Exits with 0 if all hold, 10 if any was disputed, and 20 if the
    re-checker ran out of time on some, or the audit was cancelled.
    """
    with status_line() as show:
        with naming("audit", name := api.new_id(), KeyboardInterrupt):
            audit = client.start_audit(name)
        with naming("audit", audit.id):
            while not audit.done:
                show(f"{audit.audited:,} of {audit.total:,} verdicts audited")
                audit = client.audit(audit.id, wait=1.0)
    if as_json:
        print_json(audit)
    else:
        reach = (
            f"Cancelled with {audit.audited:,} of {audit.total:,}" if audit.cancelled else f"{audit.total:,}"
        )
        click.echo(f"{reach} audited: {len(audit.disputed):,} disputed, {audit.undecided:,} undecided.")
        for key in audit.disputed:
            click.secho(f"ALARM: see `rbfoundry show {key[:16]}`", fg="red", bold=True)
    raise SystemExit(DISPUTED if audit.disputed else UNDECIDED if audit.undecided else 0)
