"""`rbfoundry send`: broadcast through a running controller's socket."""

import base64
import binascii
import os
from collections.abc import Callable, Iterator
from functools import partial
from itertools import count

import click

from rbfoundry.cli.terminal import print_json
from rbfoundry.controller.events import NotConfirmed
from rbfoundry.controller.node.client import NodeClient
from rbfoundry.controller.node.messages import Refused, Unconfirmed
from rbfoundry.core.errors import InputError


def _decoded(numbers: Iterator[int], text: bytes) -> bytes:
    number = next(numbers)
    try:
        return base64.b64decode(text, validate=True)
    except binascii.Error as error:
        raise InputError(f"line {number}: expected base64: {error}") from None


@click.command()
@click.argument("socket", metavar="SOCKET")
@click.argument("texts", metavar="[TEXT]...", nargs=-1)
@click.option("--urgent", is_flag=True, help="Never wait behind ordinary broadcasts.")
@click.option("--expire", metavar="SECONDS", type=float, help="Members print it as expired after this long.")
@click.option("--confirm", is_flag=True, help="Wait until it would survive the loss of this controller.")
@click.option("--base64", "binary", is_flag=True, help="Payloads are base64, not text.")
@click.option(
    "--timeout",
    metavar="SECONDS",
    type=click.FloatRange(0, 1e9, min_open=True),
    help="Give up if the controller does not answer for this long.",
)
def command(
    socket: str,
    texts: tuple[str, ...],
    urgent: bool,
    expire: float | None,
    confirm: bool,
    binary: bool,
    timeout: float | None,
) -> None:
    """Broadcast through a running controller.

    Each TEXT is one broadcast. Without any, each line of input is. The answers are printed as JSON.
    The exit code is 0 if all were accepted, 2 if one was refused or will not be confirmed, and 1 if the
    controller stopped or was silent.
    """
    decode: Callable[[bytes], bytes] = partial(_decoded, count(1)) if binary else bytes
    client, payloads = NodeClient(socket, timeout=timeout), [decode(os.fsencode(text)) for text in texts]
    send = partial(client.send_all, payloads) if texts else partial(client.send_lines, 0, decode)
    answers = send(urgent=urgent, expires_in=expire, confirm=confirm)
    refusal = failure = None
    for answer in answers:
        print_json(answer)
        if isinstance(answer, Refused):
            refusal = refusal or answer
        elif isinstance(answer, Unconfirmed):
            failure = failure or answer
    if refusal:
        raise InputError(f"line {refusal.line} was refused: {refusal.error}")
    if failure:
        raise NotConfirmed.because(failure.error)
