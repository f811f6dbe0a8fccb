"""One member for `targets.py`. It uses only calls that release 0.5.0 has too.

It takes its plan as JSON, prints a line once its peers are up, reads the start time, and prints its results.
"""

import asyncio
import gc
import json
import os
import random
import re
import socket
import struct
import sys
import time
import zlib
from array import array
from collections import Counter
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace

import uvloop

import rbfoundry.cli.commands.controllers.node  # noqa: F401 - so that its memory is that of `rbfoundry node`
from rbfoundry.controller.bundle import load_bundle
from rbfoundry.controller.config import Limits
from rbfoundry.controller.controller import Controller
from rbfoundry.controller.events import Delivery
from rbfoundry.controller.group import Group, Keys

DUE, NUMBER = struct.Struct("d"), struct.Struct("Q")
TCP_INFO = struct.Struct("156xI40xQ")  # the segments with data that a connection has sent, and their bytes


def sent_on_all_links():
    """By the kernel's count, without TCP's headers."""
    segments = size = 0
    for descriptor in os.listdir("/proc/self/fd"):
        with suppress(OSError), socket.fromfd(int(descriptor), socket.AF_INET, socket.SOCK_STREAM) as link:
            counts = TCP_INFO.unpack(link.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCP_INFO.size))
            segments, size = segments + counts[0], size + counts[1]
    return segments, size


async def send(node, plan, start):
    """Returns a checksum of the payloads in order."""
    rng, checksum, left = random.Random(f"{plan.seed} {plan.name}"), 0, 1.0
    for remaining in range(plan.counts[plan.name], 0, -1):
        left *= rng.random() ** (1 / remaining)  # the next of so many uniform times, in order
        due = start + plan.sending_seconds * (1 - left)
        while (early := due - time.monotonic()) > 0:
            await asyncio.sleep(max(early, 0.001))
        payload = DUE.pack(due) + rng.randbytes(plan.size - DUE.size)
        checksum = zlib.crc32(payload, checksum)
        await node.submit(payload)
    return checksum


def spam_payload(number, size):
    return NUMBER.pack(number).ljust(size)


async def spam(node, size):
    """Valid broadcasts as fast as the group takes them, so that every member votes on and saves each."""
    for number in range(1 << 62):
        await node.submit(spam_payload(number, size))
        if number % 256 == 0:
            await asyncio.sleep(0)


async def receive(node, plan):
    delays, checksums, spammed = array("f"), Counter(), Counter()
    events, total = node.deliveries(0), sum(plan.counts.values())
    while len(delays) < total:
        event = await anext(events)
        if not isinstance(event, Delivery) or event.late:
            raise RuntimeError(f"{plan.name} did not expect {event!r:.200}")
        if event.origin in plan.counts:
            delays.append(time.monotonic() - DUE.unpack_from(event.payload)[0])
            checksums[event.origin] = zlib.crc32(event.payload, checksums[event.origin])
        elif event.payload == spam_payload(spammed[event.origin], plan.spam_size):
            spammed[event.origin] += 1
        else:
            raise RuntimeError(f"{plan.name} got {event!r:.200} out of its order")
    return delays, {"checksums": checksums, "spam": spammed.total(), "end": time.monotonic()}


async def run(plan):
    folder = Path(plan.folder)
    group, keys = Group.load(folder / f"{plan.name}.json"), Keys.load(folder / f"keys/{plan.name}.keys")
    files = load_bundle(folder / "bundle", group), group, keys, folder / plan.name
    listening = socket.socket(fileno=plan.listening)
    limits = Limits(datagrams=True) if plan.datagrams and hasattr(Limits, "datagrams") else Limits()
    async with Controller(*files, first_start=True, listening=listening, limits=limits) as node:
        while any(node.health().members[name] != "up" for name in plan.running):
            await asyncio.sleep(0.05)
        print("up", flush=True)
        start = float(await asyncio.to_thread(input))
        if plan.name not in plan.counts:
            await spam(node, plan.spam_size)
        receiving = asyncio.create_task(receive(node, plan))
        await asyncio.sleep(start - time.monotonic())
        processor, before = time.process_time(), sent_on_all_links()
        sent = await send(node, plan, start)
        delays, results = await receiving
        await asyncio.sleep(start + plan.watching_seconds - time.monotonic())
        segments, size = (now - then for now, then in zip(sent_on_all_links(), before, strict=True))
        results |= {"sent": sent, "cpu": time.process_time() - processor, "segments": segments, "bytes": size}
        results["kib"] = int(re.search(r"VmHWM:\s*(\d+)", Path("/proc/self/status").read_text())[1])
        (folder / f"{plan.name}.delays").write_bytes(delays.tobytes())
        print(json.dumps(results), flush=True)
        await asyncio.to_thread(sys.stdin.read)


if __name__ == "__main__":
    gc.freeze()
    gc.set_threshold(50_000)
    uvloop.run(run(SimpleNamespace(**json.loads(sys.argv[1]))))
