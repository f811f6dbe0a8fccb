"""A removed member gives a sleeper another value for a slot. The sleeper then seals while its peers are off.

With `--control` they stay on, and it learns of the seal from them.
"""

import asyncio

from epoch_rig import FLOOD, rig


async def main():
    first = rig.Epoch("xabd", "crash:3", FLOOD)
    second = rig.Epoch("abd", "crash:2", FLOOD, after=first)
    a, b, d = nodes = [rig.Node(name, first) for name in "abd"]
    for node in nodes:
        await node.start("--first-start")
    liar = rig.Liar("x", first)
    liar.agrees = False
    await rig.all_up(nodes)
    await d.stop()
    liar.vote(list("ab"), liar.stream(), [(0, liar.value(b"CLOSED"))])
    await rig.must(lambda: a.has("CLOSED") and b.has("CLOSED"), 20, "no deliveries")
    for node in a, b:
        node.move(second)
    await asyncio.sleep(20)
    for node in () if rig.CONTROL else (a, b):
        await node.stop()
    await d.start()
    await rig.must(lambda: liar.connected("d"), 20, "the removed member is not admitted")
    liar.vote("d", liar.stream(), [(0, liar.value(b"OPEN"))])
    await rig.must(lambda: d.has("OPEN"), 20, "the sleeper is not deceived")
    d.move(second)
    await asyncio.sleep(20)
    for node in () if rig.CONTROL else (a, b):
        await node.start()
    await rig.until(lambda: all(node.has("OPEN") and node.has("CLOSED") for node in nodes), 30)
    seen = {node.name: tuple(sorted({event["text"] for event in node.events})) for node in nodes}
    return len(set(seen.values())) > 1, f"delivered: {seen}"


rig.run(main)
