"""`rbfoundry node`: run one controller."""

import codecs
import gc
import os
import re
import sys
from functools import partial
from pathlib import Path

import click
import uvloop

from rbfoundry.cli.options import FILE, file_option, folder_option
from rbfoundry.cli.terminal import printable
from rbfoundry.controller.bundle import Bundle, load_bundle
from rbfoundry.controller.config import Limits
from rbfoundry.controller.controller import Controller, ControllerStopped, Removed
from rbfoundry.controller.group import Group, Keys
from rbfoundry.controller.node.daemon import Daemon, Options
from rbfoundry.controller.node.feed import Marks
from rbfoundry.controller.node.input import may_hold_lines
from rbfoundry.controller.node.messages import checked_expiry
from rbfoundry.core.errors import InputError
from rbfoundry.system.processes import allow_many_files

FAILED, REMOVED = 1, 3


def _read_token(path: Path) -> bytes:
    token = path.read_bytes().removeprefix(codecs.BOM_UTF8).strip()
    if not re.fullmatch(rb"[!-~]{16,1024}", token):
        raise InputError(f"{path}: expected a token of 16 to 1,024 visible ASCII characters")
    return token


def _expiry(text: str) -> tuple[bytes, float]:
    prefix, equals, number = text.rpartition("=")
    try:
        return os.fsencode(prefix), checked_expiry(float(number if equals else ""))
    except ValueError:
        raise InputError(f"--expire is {text!r}: expected PREFIX=SECONDS, such as PULSE=5") from None


@click.command()
@click.argument("protocol", metavar="BUNDLE|FILE.rbp", type=FILE)
@click.argument("group_file", metavar="GROUP.json", type=FILE)
@file_option("--keys", "keys_file", required=True, help="This member's key file.")
@folder_option("--data", required=True, help="This member's own folder.")
@click.option("--first-start", is_flag=True, help="This member has never run before. Not for a lost disk.")
@file_option("--archive", help="The history from before the group's upgrade, if this member may lack it.")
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
    "--urgent", metavar="PREFIX", help="Payloads that start with this never wait behind ordinary ones."
)
@click.option(
    "--expire",
    metavar="PREFIX=SECONDS",
    multiple=True,
    help="Payloads that start so expire. May be repeated.",
)
@click.option("--confirm", is_flag=True, help="Ask peers to confirm each line of input at once.")
@click.option(
    "--socket",
    metavar="PATH",
    type=click.Path(path_type=Path),
    help="Serve programs here, not on `socket` in the data folder.",
)
@click.option("--no-pipes", is_flag=True, help="Read no input and print no events.")
@click.option("--one-writer", is_flag=True, help="Broadcast the lines of input, which one program writes.")
@click.option("--metrics", metavar="HOST:PORT", help="Serve Prometheus metrics here.")
@file_option("--metrics-token", help="A file with the bearer token that --metrics demands.")
@click.option("--datagrams", is_flag=True, help="Also send votes over UDP, for long links that lose packets.")
@click.option("--backlog", metavar="MIB", type=click.IntRange(8), hidden=True, expose_value=False)
def command(
    protocol: Path,
    group_file: Path,
    keys_file: Path,
    data: Path,
    first_start: bool,
    archive: Path | None,
    listen: str | None,
    after: int | None,
    binary: bool,
    history: int,
    urgent: str | None,
    expire: tuple[str, ...],
    confirm: bool,
    socket: Path | None,
    no_pipes: bool,
    one_writer: bool,
    metrics: str | None,
    metrics_token: Path | None,
    datagrams: bool,
) -> None:
    """Run one controller of a group.

    Any number of programs can use `send`, `receive` and `health` on its socket. Deliveries and the group's
    health are also printed as JSON, one object a line. A bundle's signature is checked, and a .rbp file is
    proven first. SIGHUP reads the three files again, to move to a new epoch.
    """
    if no_pipes and (after is not None or binary or confirm):
        raise InputError("--after, --base64 and --confirm apply to the pipes: expected none with --no-pipes")
    if no_pipes and one_writer and sys.stdin and may_hold_lines(0):
        raise InputError(
            "--no-pipes reads no input, so --one-writer would broadcast nothing: "
            "leave --no-pipes out, and send the output to /dev/null if you want no events"
        )
    if not (no_pipes or one_writer) and (confirm or (sys.stdin and may_hold_lines(0))):
        raise InputError(
            "standard input is not read, since the lines of two writers can mix there: use the socket with "
            "--no-pipes or </dev/null, or give --one-writer if only one program writes at a time"
        )
    if (metrics is None) != (metrics_token is None):
        raise InputError("metrics name the group's members: expected --metrics and --metrics-token together")
    token = _read_token(metrics_token) if metrics_token else b""
    marks = Marks(None if urgent is None else os.fsencode(urgent), tuple(map(_expiry, expire)))
    options = Options(
        pipes=not no_pipes,
        reads_input=one_writer,
        after=after,
        binary=binary,
        confirm=confirm,
        marks=marks,
        socket=socket or (None if one_writer and not no_pipes else data / "socket"),
        metrics=metrics,
        metrics_token=token,
    )
    allow_many_files()  # A stalled reader may hold two.
    load = partial(load_member, protocol, group_file, keys_file)
    files = load()
    gc.freeze()
    gc.set_threshold(50_000)

    async def serve() -> int:
        daemon = Daemon(load, group_file, options)
        controller = Controller(
            *files,
            data,
            first_start=first_start,
            archive=archive,
            listening=listen,
            limits=Limits(history_bytes=history << 20, datagrams=datagrams),
            on_alarm=lambda text: daemon.tell_operator(printable(f"ALARM: {text}")),
        )
        try:
            await daemon.run(controller)
        except ControllerStopped as error:
            daemon.tell_operator(printable(f"error: {error}"))
            return REMOVED if isinstance(error, Removed) else FAILED
        finally:
            await daemon.finish()
        return 0

    sys.exit(uvloop.run(serve()))


def load_member(protocol: Path, group_file: Path, keys_file: Path) -> tuple[Bundle, Group, Keys]:
    group, keys = Group.load(group_file), Keys.load(keys_file)
    if protocol.suffix.lower() != ".rbp":
        return load_bundle(protocol, group), group, keys
    if group.certificate.layout:
        raise InputError(f"{protocol} is one protocol: a group on a network needs a bundle of plans")
    from rbfoundry.controller.proving import (
        prove_bundle,  # A controller with a bundle never loads the checkers.
    )

    return prove_bundle(protocol, group.models), group, keys
