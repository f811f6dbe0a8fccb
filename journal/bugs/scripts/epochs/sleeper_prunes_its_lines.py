"""A sleeper with `--history 1` returns to a group with liars, which neither gets nor misses its lines.

Four members run `crash:3` on RBF_OLD, and d confirms 25 lines of 30 kB alone. The others upgrade, move to
`byzantine:1`, and fill their history. With `--pruned` d has sent 90, and pruned most before it slept.
`--control` gives all the default history.
"""

import asyncio
import os
import sys

from epoch_rig import FLOOD, rig

FLAGS = () if rig.CONTROL else ("--history", "1")
COUNT = 90 if "--pruned" in sys.argv else 25


async def talk(node, count):
    for number in range(count):
        node.say(f"{node.name}{number}".ljust(30_000))
        await asyncio.sleep(0.02)
    await rig.must(lambda: len(node.confirmed) >= count, 30, "not confirmed")
    await asyncio.sleep(2)


async def main():
    new, rig.RBF = rig.RBF, os.environ["RBF_OLD"]
    epoch = rig.Epoch("abcd", "crash:3", FLOOD)
    *rest, d = nodes = [rig.Node(name, epoch) for name in "abcd"]
    for node in nodes:
        await node.start("--first-start", *FLAGS)
    await rig.all_up(nodes)
    for node in rest:
        await node.stop()
    await talk(d, COUNT)
    await d.stop()
    rig.RBF = new
    for node in rest:
        await node.start(*FLAGS)
    await rig.all_up(rest)
    for model in ("crash:3", FLOOD), ("byzantine:1", rig.bracha(4, 1)):
        epoch = rig.Epoch("abcd", *model, after=epoch)
        for node in rest:
            node.move(epoch)
        await asyncio.sleep(8)
    await asyncio.gather(*(talk(node, 40) for node in rest))
    d.install(epoch)
    await d.start(*FLAGS)
    await asyncio.sleep(20)
    seen = [(len(x.got("d")), sum(count for origin, count in x.missed() if origin == "d")) for x in rest]
    is_wrong = any(got + missed != COUNT or got < 25 for got, missed in seen)
    return is_wrong, f"of {COUNT} lines, had and missed: {seen}"


rig.run(main)
