"""Latency, load and memory of a group of controllers beside liars, each member in its own process.

    python -m benchmarks.controller.live_load --rate 500 --seconds 10         delay at a steady rate
    python -m benchmarks.controller.live_load --rate 0 --alarms 100000        the most that the group carries
    python -m benchmarks.controller.live_load --liars restart                 faulty nodes are killed in turn
    python -m benchmarks.controller.live_load --protocol testbed/data/protocols/bracha.rbp ...

Half of the alarms come from one node, at random times. A delay runs from when an alarm was due until a node's
program has it, so it includes the origin's and the receiver's syncs. Every node's deliveries are compared
with what each origin sent, in order. The default protocol is a discovered one of 99 messages in 3 steps.
"""

import argparse
import asyncio
import gc
import itertools
import json
import multiprocessing
import random
import socket
import struct
import sys
import tempfile
import time
import zlib
from array import array
from collections import Counter
from functools import partial
from pathlib import Path

import numpy as np
import psutil
import uvloop

from rbfoundry.controller.config import Limits
from rbfoundry.controller.controller import Controller
from rbfoundry.controller.events import Delivery
from rbfoundry.controller.group import Member, make_group
from rbfoundry.controller.proving import prove_bundle
from rbfoundry.core.model import Model
from testbed.chaos.controllers.liar import Attacker, LyingController

DUE = struct.Struct("d")
START_SECONDS = 1.5
MEMORY_SAMPLES = 10
RESTART_SECONDS = 1.0
BURST_SECONDS = 0.002


async def attack(name, node):
    """One of the attacks of `chaos controllers`, with hardly a pause between its bursts."""
    machine = node.machine
    machine.liar, machine.withholds_votes = Attacker(node, random.getrandbits(32)), True
    for number in itertools.count():
        if machine.can_attack:
            machine.liar.burst(name, number)
            node.wake()
        await asyncio.sleep(BURST_SECONDS)


async def spam(node):
    """Valid broadcasts as fast as the group takes them, so that every member answers and saves each."""
    while True:
        await node.submit(bytes(300))


async def stay_silent(node):
    node.links.send = lambda key, frame: None


# By name: what a liar does.
LIARS = {
    "conflict": partial(attack, "equivocate"),
    "flood": partial(attack, "flood"),
    "spam": spam,
    "reconnect": partial(attack, "reconnect"),
    "silent": stay_silent,
    "honest": None,
    "restart": None,
}


async def send(node, count, options, rng, start):
    """Returns a checksum of the payloads in order."""
    length = options.alarms / options.rate if options.rate else 0.0
    checksum, left = 0, 1.0
    for remaining in range(count, 0, -1):
        left *= rng.random() ** (1 / remaining)  # the next of `count` uniform times, in order
        offset = length * (1 - left)
        if (early := start + offset - time.monotonic()) > 0:
            await asyncio.sleep(early + 0.0005)  # the loop's timers round to a millisecond
        payload = DUE.pack(start + offset) + rng.randbytes(options.size - DUE.size)
        checksum = zlib.crc32(payload, checksum)
        await node.submit(payload)
    return checksum


async def receive(node, total, origins):
    # Allocated and touched now, so that the measurement itself does not grow.
    delays, checksums, memory, seen = array("f", [1.0]) * total, Counter(), [], 0
    async for event in node.deliveries():
        if event.origin is not None and event.origin not in origins:
            continue
        if not isinstance(event, Delivery) or event.late:
            raise RuntimeError(f"unexpected event: {event}")
        delays[seen] = time.monotonic() - DUE.unpack_from(event.payload)[0]
        checksums[event.origin] = zlib.crc32(event.payload, checksums[event.origin])
        seen += 1
        if seen % max(total // MEMORY_SAMPLES, 1) == 0:
            memory.append(psutil.Process().memory_info().rss >> 20)
        if seen == total:
            return delays, checksums, memory, time.monotonic()


async def member(index, setting, pipe, first_start):
    options, bundle, group, keys, sockets, folder, counts, start = setting
    kind, mischief = (Controller, None) if index in counts else (LyingController, LIARS[options.liars])
    node = kind(
        bundle,
        group,
        keys[index],
        folder / str(index),
        first_start=first_start,
        listening=sockets[index],
        limits=Limits(history_bytes=options.history << 20),
    )
    async with node:
        if index in counts:
            receiving = asyncio.create_task(
                receive(node, sum(counts.values()), {f"n{each}" for each in counts})
            )
            await asyncio.sleep(start - time.monotonic())
            cpu = time.process_time()
            sent = await send(node, counts[index], options, random.Random(f"{options.seed} {index}"), start)
            received = await receiving
            health = node.health()
            result = (
                sent,
                *received,
                time.process_time() - cpu,
                health.messages_sent + health.messages_received,
            )
            await asyncio.to_thread(pipe.send, result)
        elif mischief is not None:
            await asyncio.sleep(start - time.monotonic() - 0.5)
            await mischief(node)
        await asyncio.to_thread(pipe.recv)


def run_member(*arguments):
    gc.freeze()
    gc.set_threshold(50_000)
    uvloop.run(member(*arguments))


def measure(options, path, folder):
    model = Model.parse(options.n, options.fault)
    bundle = prove_bundle(path, [model])
    sockets = [socket.create_server(("127.0.0.1", 0)) for _ in range(model.n)]
    members = [Member(f"n{i}", f"127.0.0.1:{s.getsockname()[1]}") for i, s in enumerate(sockets)]
    group, keys = make_group("load", members, [model.fault])
    liars = {1 + i * (model.n // model.liars) for i in range(model.liars)}
    others = [index for index in range(1, model.n) if index not in liars]
    counts = dict.fromkeys(others, options.alarms // 2 // len(others))
    counts[0] = options.alarms - sum(counts.values())
    start = time.monotonic() + START_SECONDS
    setting = options, bundle, group, keys, sockets, folder, counts, start
    context, pipes, processes = multiprocessing.get_context("fork"), {}, {}

    def launch(index, first_start):
        pipes[index], theirs = context.Pipe()
        arguments = index, setting, theirs, first_start
        processes[index] = context.Process(target=run_member, args=arguments, daemon=True)
        processes[index].start()
        theirs.close()

    for index in range(model.n):
        launch(index, True)
    time.sleep(START_SECONDS)
    for index in itertools.cycle(liars) if options.liars == "restart" else ():
        if pipes[0].poll(RESTART_SECONDS / 2):
            break
        processes[index].kill()
        processes[index].join()
        time.sleep(RESTART_SECONDS / 2)
        launch(index, False)
    results = {index: pipes[index].recv() for index in counts}
    for process in processes.values():
        process.kill()
        process.join()
    sent = {f"n{index}": result[0] for index, result in results.items() if counts[index]}
    if any(dict(result[2]) != sent for result in results.values()):
        sys.exit("a node's deliveries differ from what was broadcast")
    _, delays, _, memory, ends, cpu, messages = zip(*results.values(), strict=True)
    seconds, delays = max(ends) - start, np.concatenate(delays) * 1000
    figures = {
        "protocol": f"{bundle.proofs[0].messages}@{bundle.proofs[0].steps}",
        "liars": options.liars,
        "alarms": options.alarms,
        "per_second": round(options.alarms / seconds),
        "busiest_cpu_share": round(max(cpu) / seconds, 2),
        "busiest_cpu_us_per_alarm": round(max(cpu) / options.alarms * 1e6, 1),
        "busiest_messages_per_alarm": round(max(messages) / options.alarms, 1),
        "largest_mib_by_tenth": np.max(memory, axis=0).tolist(),
    }
    if options.rate:
        figures |= {f"p{share}_ms": round(float(np.percentile(delays, share)), 1) for share in (50, 99, 100)}
    return figures


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--protocol", type=Path, default=Path(__file__).parents[1] / "data/discovered-16.rbp")
    parser.add_argument("--n", type=int, default=16)
    parser.add_argument("--fault", default="byzantine:2")
    parser.add_argument("--liars", choices=LIARS, default="conflict")
    parser.add_argument("--rate", type=float, default=500, help="alarms a second; 0 for as fast as possible")
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--alarms", type=int, help="instead of --seconds")
    parser.add_argument("--size", type=int, default=300)
    parser.add_argument("--history", type=int, default=1024, help="MiB of deliveries that each node keeps")
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 32))
    options = parser.parse_args()
    options.alarms = options.alarms or int(options.rate * options.seconds)
    with tempfile.TemporaryDirectory(prefix="live-load-") as name:
        print(json.dumps(measure(options, options.protocol, Path(name))))


if __name__ == "__main__":
    main()
