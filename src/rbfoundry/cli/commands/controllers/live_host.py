"""`rbfoundry live-host`: lend this machine to live runs."""

import asyncio
import signal
from pathlib import Path

import click

from rbfoundry.cli.options import file_option, folder_option
from rbfoundry.controller.controller import listen
from rbfoundry.live import LocalHost
from rbfoundry.live.remote import read_host_key, serve_host


@click.command()
@click.argument("address", metavar="HOST:PORT")
@file_option("--host-key", required=True, help="A secret of 16 random bytes or more, the same as for `live`.")
@folder_option("--data", required=True, help="Where nodes keep their disks during a run.")
@click.option("--advertise", metavar="NAME", help="How other hosts reach this one.  [default: HOST]")
@click.option(
    "--ports", metavar="FIRST LAST", type=click.IntRange(1, 65535), nargs=2, help="For nodes.  [default: any]"
)
def command(
    address: str, host_key: Path, data: Path, advertise: str | None, ports: tuple[int, int] | None
) -> None:
    """Run nodes for `live --host` on this machine.

    It runs only nodes, and only for callers that hold the key. Runs until SIGTERM or SIGINT.
    """
    key, listening = read_host_key(host_key), listen(address)
    name = address.rpartition(":")[0]

    async def serve() -> None:
        stop = asyncio.Event()
        host = LocalHost(data, advertise or name, name, range(min(ports), max(ports) + 1) if ports else [0])
        for number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(number, stop.set)
        server = serve_host(host, listening, key)
        click.echo(f"Listening on {name}:{listening.getsockname()[1]}.")
        await stop.wait()
        server.close()
        await host.close()

    asyncio.run(serve())
