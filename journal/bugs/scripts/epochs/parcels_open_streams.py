"""After a change from a crash model, one liar carries parcels that each open a stream in the old epoch.

With `--control` it carries as many, all of one stream.
"""

import asyncio
import itertools

import psutil
from epoch_rig import FLOOD, rig

from rbfoundry.controller.machine import wire
from rbfoundry.controller.machine.signatures import Parcel

SECONDS = 40


async def main():
    first = rig.Epoch("xabc", "crash:1", FLOOD)
    second = rig.Epoch("xabc", "byzantine:1", rig.bracha(4, 1), after=first)
    nodes = [rig.Node(name, first) for name in "abc"]
    for node in nodes:
        await node.start("--first-start", "--history", "1")
    liar = rig.Liar("x", first)
    await rig.all_up(nodes)
    for node in nodes:
        node.move(second)
    liar.use(second, "abc")
    await asyncio.sleep(8)
    lane = liar.stream(epoch=2, lane=wire.CARRY)

    def parcel(number):
        stream, slot = (liar.stream(), number) if rig.CONTROL else (liar.stream(generation=number), 0)
        raw = liar.signed(stream, slot, liar.value(b"x"))
        return number, liar.value(Parcel(stream, slot, raw, wire.read_value(raw), b"").packed())

    async def flood():
        for start in itertools.count(0, 50):
            liar.vote(list("abc"), lane, [parcel(start + each) for each in range(50)])
            await asyncio.sleep(0.1)
            await rig.until(lambda start=start: len(nodes[0].events) >= start - 200, SECONDS)

    rig.BACKGROUND.append(task := asyncio.create_task(flood()))
    await asyncio.sleep(SECONDS)
    task.cancel()
    await asyncio.sleep(5)
    enough = 1000 if rig.CONTROL else 200  # past its share of streams, a carrier's parcels wait
    await rig.must(lambda: len(nodes[0].events) > enough, 1, "too few parcels landed")
    process = psutil.Process(nodes[0].process.pid)
    before = sum(process.cpu_times()[:2])
    await asyncio.sleep(3)
    cores = (sum(process.cpu_times()[:2]) - before) / 3
    streams = sum(wire.StreamName.read(each).origin == "x" for each in liar.taken)
    return streams > 1000, f"{len(nodes[0].events)} parcels left {streams} streams; {cores:.2f} cores at rest"


rig.run(main)
