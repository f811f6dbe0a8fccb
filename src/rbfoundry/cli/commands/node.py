"""`rbfoundry node`: run one controller."""

import gc
import os
import sys
from functools import partial
from pathlib import Path

import click
import uvloop

from rbfoundry.cli.options import FILE, file_option, folder_option
from rbfoundry.cli.terminal import printable
from rbfoundry.controller.bundle import Bundle, load_bundle
from rbfoundry.controller.config import Limits
from rbfoundry.controller.controller import Controller, ControllerStopped
from rbfoundry.controller.daemon import Daemon
from rbfoundry.controller.group import Group, Keys


@click.command()
@click.argument("protocol", metavar="BUNDLE|FILE.rbp", type=FILE)
@click.argument("group_file", metavar="GROUP.json", type=FILE)
@file_option("--keys", "keys_file", required=True, help="This member's key file.")
@folder_option("--data", required=True, help="This member's own folder.")
@click.option("--first-start", is_flag=True, help="This member has never run before. Not for a lost disk.")
@click.option("--listen", metavar="HOST:PORT", help="Listen here, not on the address in the group file.")
@click.option(
    "--after", metavar="POSITION", type=click.IntRange(0), help="Print the log from after this event."
)
@click.option("--base64", "binary", is_flag=True, help="Payloads in and out are base64, not text.")
@click.option(
    "--history",
    metavar="MIB",
    type=click.IntRange(1),
    default=1024,
    show_default=True,
    help="Deliveries to keep.",
)
@click.option(
    "--urgent", metavar="PREFIX", help="Payloads that start with this never wait behind this node's others."
)
@click.option("--backlog", metavar="MIB", type=click.IntRange(8), hidden=True, expose_value=False)
def command(
    protocol: Path,
    group_file: Path,
    keys_file: Path,
    data: Path,
    first_start: bool,
    listen: str | None,
    after: int | None,
    binary: bool,
    history: int,
    urgent: str | None,
) -> None:
    """Run one controller of a group.

    Each line of input is broadcast. Deliveries and the group's health are printed as JSON, one object a line.
    A bundle's signature is checked, and a .rbp file is proven first. SIGHUP reads the three files again, to
    move to a new epoch.
    """
    load = partial(load_member, protocol, group_file, keys_file)
    files = load()
    gc.freeze()
    gc.set_threshold(50_000)

    async def serve() -> int:
        prefix = None if urgent is None else os.fsencode(urgent)
        daemon = Daemon(load, after=after, binary=binary, urgent=prefix)
        controller = Controller(
            *files,
            data,
            first_start=first_start,
            listening=listen,
            limits=Limits(history_bytes=history << 20),
            on_alarm=lambda text: daemon.tell_operator(printable(f"ALARM: {text}")),
        )
        try:
            await daemon.run(controller)
        except ControllerStopped as error:
            daemon.tell_operator(printable(f"error: {error}"))
            return 1
        finally:
            await daemon.flush_errors()
        return 0

    sys.exit(uvloop.run(serve()))


def load_member(protocol: Path, group_file: Path, keys_file: Path) -> tuple[Bundle, Group, Keys]:
    group, keys = Group.load(group_file), Keys.load(keys_file)
    if protocol.suffix.lower() != ".rbp":
        return load_bundle(protocol, group), group, keys
    from rbfoundry.cli.proofs import prove_bundle  # A controller with a bundle never loads the checkers.

    return prove_bundle(protocol, group.models), group, keys
