"""After a change, one liar says that it has pruned thousands of streams of its own in the sealed epoch.

With `--control` it sends the same bytes, but has said that it has handed over.
"""

import asyncio
import statistics
import time

import psutil
from epoch_rig import rig
from msgspec.structs import replace

from rbfoundry.controller.machine import wire

SECONDS = 60


async def delay(nodes, label):
    """The median time in which an urgent line of one member reaches all."""
    times = []
    for number in range(5):
        text, began = f"ALARM {label} {number}", time.time()
        nodes[0].say(text)
        await rig.until(lambda text=text: all(x.has(text) for x in nodes), 6)
        times.append(time.time() - began)
        await asyncio.sleep(0.2)
    return round(statistics.median(times), 2)


async def idle_cost(nodes):
    process = psutil.Process(nodes[0].process.pid)
    before = sum(process.cpu_times()[:2])
    await asyncio.sleep(3)
    return round((sum(process.cpu_times()[:2]) - before) / 3, 2), process.memory_info().rss >> 20


async def main():
    first = rig.Epoch("xabc", "byzantine:1", rig.bracha(4, 1))
    second = rig.Epoch("xabc", "byzantine:1", rig.bracha(4, 1), after=first)
    nodes, flags = [rig.Node(name, first) for name in "abc"], ("--urgent", "ALARM", "--history", "1")
    for node in nodes:
        await node.start("--first-start", *flags)
    liar = rig.Liar("x", first)
    liar.agrees = False
    await rig.all_up(nodes)
    for node in nodes:
        node.move(second)
    liar.use(second, "abc")
    if rig.CONTROL:
        status = liar.status
        liar.status = lambda: replace(status(), oldest=2, handed_over=0)
    await asyncio.sleep(8)
    rig.note("before: delay", await delay(nodes, "before"), "cores and MiB", await idle_cost(nodes))

    async def flood():
        for start in range(100, 1 << 30, 50):
            streams = [liar.stream(generation=start + each) for each in range(50)]
            lasts = [wire.Last(each, 0, liar.signed(each, 0, liar.value(b"x"))) for each in streams]
            liar.tell(list("abc"), wire.Report([(each, 1, 1) for each in streams]), *lasts)
            await asyncio.sleep(0.1)

    rig.BACKGROUND.append(asyncio.create_task(flood()))
    await asyncio.sleep(SECONDS)
    seconds, (cores, size) = await delay(nodes, "during"), await idle_cost(nodes)
    for task in *liar.tasks, *rig.BACKGROUND:
        task.cancel()
    for peer in "abc":
        liar.reconnect(peer)
    await asyncio.sleep(10)
    rig.note(len(nodes[0].missed()), "missed;", nodes[0].shown())
    rig.note("the liar has left: delay", await delay(nodes, "left"), "cores and MiB", await idle_cost(nodes))
    return cores > 0.5, f"an alarm takes {seconds} s, and a correct member uses {cores} cores and {size} MiB"


rig.run(main)
