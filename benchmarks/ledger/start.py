"""Time from forking five replicas to the first saved write, on a new ledger and on a used one."""

import shutil
import statistics
import tempfile
import time
from pathlib import Path

import click
import uvloop

from testbed.ledger.rig import ALL, Rig, write


async def first_write(rig: Rig, key: bytes) -> float:
    started = time.monotonic()
    rig.start(*ALL)
    client = rig.client()
    if await write(client, {key: b"value"}) != 1:
        raise RuntimeError("the write was not new")
    waited = time.monotonic() - started
    if not await client.settle(60):
        raise RuntimeError("the replicas did not all catch up")
    client.close()
    rig.kill(*ALL)
    return waited


@click.command(help=__doc__)
@click.option("--runs", default=20, show_default=True)
def main(runs: int) -> None:
    waits: dict[str, list[float]] = {"new": [], "restarted": [], "two folders wiped": []}
    for _ in range(runs + 1):
        data = Path(tempfile.mkdtemp())
        with Rig(data) as rig:
            for case, times in waits.items():
                if case == "two folders wiped":
                    rig.wipe(1, 2)
                times.append(1000 * uvloop.run(first_write(rig, case.encode())))
        shutil.rmtree(data)
    for case, (_, *times) in waits.items():  # The first run pays for the imports.
        print(f"{case}: median {statistics.median(times):.0f} ms, worst {max(times):.0f} ms")


if __name__ == "__main__":
    main()
