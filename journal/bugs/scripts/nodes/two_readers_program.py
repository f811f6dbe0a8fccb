"""Embeds a controller, with an actuator and another reader. It prints what the actuator has carried out."""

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
    if event.payload != b"first" and Path("jammed").exists():
        print("TRYING", flush=True)
        await asyncio.sleep(1)
        raise TimeoutError
    print("DID", event.payload.decode(), type(event).__name__, flush=True)


async def actuator(node, by_hand=False):
    async for event in node.deliveries(confirm=not by_hand):
        await act(event)
        if by_hand:
            node.handled(event.position)


async def seasoned_actuator(node):
    async def probe():
        raise TimeoutError

    with contextlib.suppress(ExceptionGroup):
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(probe())
    async for event in node.deliveries():
        while True:
            with contextlib.suppress(TimeoutError):
                await act(event)
                break
            await asyncio.sleep(3)


async def historian(node, by_hand=False):
    async for event in node.deliveries(confirm=not by_hand):
        if by_hand:
            node.handled(event.position)


async def retrying(attempt, pause=3):
    while True:
        with contextlib.suppress(TimeoutError):
            await attempt()
        await asyncio.sleep(pause)


async def on_demand(attempt):
    while not Path("demand").exists():
        await asyncio.sleep(0.02)
    await attempt()


async def look_once(node):
    async for _ in node.deliveries():
        break


async def main():
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, asyncio.current_task().cancel)
    group = Group.load(options.group)
    files = load_bundle(options.bundle, group), group, Keys.load(options.keys), options.data
    async with Controller(*files, first_start=options.first_start, listening=options.listen) as node:
        first, second = {
            "late": (lambda: retrying(lambda: actuator(node)), lambda: on_demand(lambda: historian(node))),
            "group": (lambda: seasoned_actuator(node), lambda: on_demand(lambda: historian(node))),
            "by-hand": (lambda: retrying(lambda: actuator(node, True)), lambda: historian(node, True)),
            "wait-for": (
                lambda: retrying(lambda: asyncio.wait_for(actuator(node), 0.5), 0),
                lambda: look_once(node),
            ),
        }[options.case]
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(first())
            if not options.control:
                tasks.create_task(second())


with contextlib.suppress(asyncio.CancelledError):
    asyncio.run(main())
