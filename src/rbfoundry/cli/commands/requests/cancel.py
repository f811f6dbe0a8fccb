"""`rbfoundry cancel`: end a request, or any other task that `status` lists."""

import click

from rbfoundry import api
from rbfoundry.cli.connect import consulting
from rbfoundry.cli.options import json_option
from rbfoundry.cli.terminal import paragraph, print_json
from rbfoundry.client import Client
from rbfoundry.explain.answers import unproven_in_words

_CANCELLED: dict[api.TaskKind, str] = {
    "atlas": "It stays stopped until a request has to wait for the same problem.",
    "live-run": "Its protocol is run when an answer next needs it.",
    "repeated-proof": "Its protocol is not served until it has been proved again.",
}


@click.command()
@click.argument("name", metavar="ID")
@click.option(
    "--kind",
    type=click.Choice(["request", "batch", "check", "audit"]),
    help="Which one, if several have this id.",
)
@consulting(small=True)
@json_option
def command(client: Client, name: str, kind: str | None, as_json: bool) -> None:
    """Cancel a request, a batch, a check, an audit or any other task that `status` lists.

    What has been proven stays saved.
    """
    if (ended := _cancel(client, name, kind)).kind != "request":
        _report(ended, as_json)
        return
    request = client.request(name)
    if as_json:
        print_json(request)
        return
    click.echo(f"{name} {'is cancelled' if request.state == 'cancelled' else 'was already answered'}")
    if unproven := unproven_in_words(request):
        paragraph(unproven)


def _cancel(client: Client, name: str, kind: str | None) -> api.Cancellation:
    if kind == "request":
        return api.Cancellation(name, "request", client.cancel(name).state == "cancelled")
    if kind == "batch":
        client.batch_page(name)  # A mistyped id must not become a cancelled batch.
        return api.Cancellation(name, "batch", client.cancel_batch(name).cancelled)
    if kind == "check":
        return api.Cancellation(name, "check", client.cancel_check(name).state == "cancelled")
    return client.cancel_audit(name) if kind else client.cancel_task(name)


def _report(result: api.Cancellation, as_json: bool) -> None:
    if as_json:
        print_json(result)
        return
    click.echo(f"{result.id} {'is cancelled' if result.cancelled else 'had already ended'}")
    if result.kind in _CANCELLED:
        paragraph(_CANCELLED[result.kind])
