"""Embeds a controller. It prints each event that its reader has handled."""

import argparse
import asyncio
import contextlib
import signal
from pathlib import Path

from rbfoundry.live import Controller, Group, Keys, load_bundle

parser = argparse.ArgumentParser()
parser.add_argument("case")
for name in "bundle", "group", "--keys", "--data", "--socket":
    parser.add_argument(name, type=Path)
for name in "--no-pipes", "--first-start", "--control":
    parser.add_argument(name, action="store_true")
parser.add_argument("--listen")
options = parser.parse_args()


async def act(event):
    if event.payload == b"jam" and Path("jammed").exists():
        Path("jammed").unlink()
        raise TimeoutError
    print("DID", event.payload.decode(), type(event).__name__, flush=True)


async def read(node):
    events = node.deliveries()
    async for event in node.deliveries() if options.control and options.case == "failed" else events:
        await act(event)


async def failed(node):
    while True:
        with contextlib.suppress(TimeoutError):
            await asyncio.create_task(read(node))
        await asyncio.sleep(0.1)


async def swapped(node):
    async def service():
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(read(node))

    old = asyncio.create_task(service())
    while not Path("jammed").exists():
        await asyncio.sleep(0.02)
    Path("jammed").unlink()
    old.cancel()
    if options.control:
        await asyncio.wait([old])
    await asyncio.create_task(read(node))


async def by_hand(node):
    async def handle(event, acts):
        await asyncio.sleep(0.01)
        if acts:
            print("DID", event.payload.decode(), type(event).__name__, flush=True)
        node.handled(event.position)

    async def reader(acts):
        async for event in node.deliveries(confirm=False):
            await (handle(event, acts) if options.control else asyncio.wait_for(handle(event, acts), 5))

    await asyncio.gather(reader(True), reader(False))


async def main():
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, asyncio.current_task().cancel)
    group = Group.load(options.group)
    files = load_bundle(options.bundle, group), group, Keys.load(options.keys), options.data
    async with Controller(*files, first_start=options.first_start, listening=options.listen) as node:
        await {"failed": failed, "swapped": swapped, "by-hand": by_hand}[options.case](node)


with contextlib.suppress(asyncio.CancelledError):
    asyncio.run(main())
