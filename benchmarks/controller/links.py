"""What a large setting costs on the wire, and how long alarms wait beside it on slow uplinks.

    python -m benchmarks.controller.links --n 7 --protocol testbed/data/records/n7/byzantine2-n7-49-at-4.rbp
    python -m benchmarks.controller.links --n 16 --mbit 0        no limit: only the copies are of interest

Real controllers talk through proxies. Each member has one uplink, on which its connections take turns by
packet, or with --fifo wait in one queue. Alarms are 300 bytes, five a second from each of two members, while
the first member sends the setting. A delay runs from the call until the last member's program has the
payload.
"""

import argparse
import asyncio
import itertools
import json
import math
import os
import socket
import statistics
import tempfile
import time
from contextlib import AsyncExitStack, suppress
from pathlib import Path

import uvloop
from msgspec.structs import replace

from rbfoundry.controller.controller import Controller
from rbfoundry.controller.group import Member, make_group
from rbfoundry.controller.links import Links
from rbfoundry.controller.proving import prove_bundle
from rbfoundry.core.model import Model

PACKET_BYTES, HEADER_BYTES = 1448, 66
ALARM_SECONDS = 0.2


class Uplink:
    def __init__(self, options):
        self.options, self.bytes, self.free_at = options, 0, 0.0

    async def pump(self, reader, writer):
        options, loop = self.options, asyncio.get_running_loop()
        line = asyncio.Queue()

        async def arrive():
            while True:
                due, data = await line.get()
                await asyncio.sleep(due - time.monotonic())
                writer.write(data)

        arriving = loop.create_task(arrive())
        with suppress(OSError):
            while data := await reader.read(PACKET_BYTES if options.mbit else 1 << 16):
                self.bytes += len(data)
                seconds = (len(data) + HEADER_BYTES) * 8e-6 / options.mbit if options.mbit else 0.0
                self.free_at = max(self.free_at, time.monotonic()) + seconds
                line.put_nowait((self.free_at + options.delay_ms / 1000, data))
                if options.mbit and not options.fifo:
                    await asyncio.sleep(self.free_at - time.monotonic() - 0.001)
        arriving.cancel()
        writer.close()


async def start_group(options, folder, resources):
    model = Model.parse(options.n, options.fault)
    bundle, uplinks = prove_bundle(options.protocol, [model]), [Uplink(options) for _ in range(model.n)]
    sockets = [socket.create_server(("127.0.0.1", 0)) for _ in uplinks]
    members = [Member(f"n{i}", f"127.0.0.1:{s.getsockname()[1]}") for i, s in enumerate(sockets)]
    group, keys = make_group("links", members, [model.fault])
    nodes, Links.second_dial_seconds = [], math.inf  # or the later of a pair would dial past the proxies
    for i in reversed(range(model.n)):
        seen = list(members)
        for j in range(i + 1, model.n):

            async def relay(reader, writer, i=i, j=j):
                far_reader, far_writer = await asyncio.open_connection(*sockets[j].getsockname())
                await asyncio.gather(uplinks[i].pump(reader, far_writer), uplinks[j].pump(far_reader, writer))

            server = await asyncio.start_server(relay, "127.0.0.1", 0)
            seen[j] = Member(f"n{j}", f"127.0.0.1:{server.sockets[0].getsockname()[1]}")
        files = bundle, replace(group, members=tuple(seen)), keys[i], folder / str(i)
        nodes.insert(
            0, await resources.enter_async_context(Controller(*files, first_start=True, listening=sockets[i]))
        )
    return nodes, uplinks


async def measure(options, folder):
    async with AsyncExitStack() as resources:
        nodes, uplinks = await start_group(options, folder, resources)
        waiting = {}

        async def read(node):
            async for event in node.deliveries():
                left, done = waiting[event.payload]
                left.remove(node)
                if not left:
                    done.set()

        async def delay(node, size=300, urgent=False):
            payload, began = os.urandom(size), time.monotonic()
            waiting[payload] = set(nodes), asyncio.Event()
            await node.broadcast(payload, urgent=urgent)
            await waiting[payload][1].wait()
            return round((time.monotonic() - began) * 1000)

        async def alarms(going_on):
            own, others = [], []
            for node in itertools.takewhile(lambda _: going_on(len(own)), itertools.cycle(nodes[1:])):
                for delays, call in (own, delay(nodes[0], urgent=True)), (others, delay(node)):
                    delays.append(asyncio.create_task(call))
                    await asyncio.sleep(ALARM_SECONDS / 2)
            both = {"own_urgent": await asyncio.gather(*own), "other_origins": await asyncio.gather(*others)}
            return {
                name: {"median": statistics.median(each), "max": max(each)} for name, each in both.items()
            }

        readers = [asyncio.create_task(read(node)) for node in nodes]
        while any(set(node.health().members.values()) != {"up"} for node in nodes):
            await asyncio.sleep(0.1)
        figures = {"n": options.n, "calm_ms": await alarms(lambda count: count < 15)}
        before = sum(uplink.bytes for uplink in uplinks)
        figures["setting_ms"] = await delay(nodes[0], options.kib << 10)
        await asyncio.sleep(0.5)
        sent = sum(uplink.bytes for uplink in uplinks) - before
        figures["copies_a_peer"] = round(sent / (options.kib << 10) / (options.n - 1), 3)
        setting = asyncio.create_task(delay(nodes[0], options.kib << 10))
        figures["beside_the_setting_ms"] = await alarms(lambda count: not setting.done())
        print(json.dumps(figures), flush=True)
    await asyncio.gather(*readers)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--protocol", type=Path, default=Path(__file__).parents[1] / "data/discovered-16.rbp")
    parser.add_argument("--n", type=int, default=16)
    parser.add_argument("--fault", default="byzantine:2")
    parser.add_argument("--mbit", type=float, default=2, help="of each uplink; 0 for no limit")
    parser.add_argument("--delay-ms", type=float, default=0, help="each way")
    parser.add_argument("--fifo", action="store_true")
    parser.add_argument("--kib", type=int, default=256)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="controller-links-") as name:
        uvloop.run(measure(options, Path(name)))


if __name__ == "__main__":
    main()
