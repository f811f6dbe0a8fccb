"""After a change, one liar says that it has pruned huge streams of its own, and then fills the history.

With `--control` the streams have one slot each. `--default` keeps the default history, which takes minutes.
"""

import asyncio
import sys

from epoch_rig import rig

from rbfoundry.controller.machine import wire

SLOTS = 1 if rig.CONTROL else (1 << 62) - 1
FLAGS, MIB = ((), 1100) if "--default" in sys.argv else (("--history", "4"), 12)


async def main():
    first = rig.Epoch("xabc", "byzantine:1", rig.bracha(4, 1))
    second = rig.Epoch("xabc", "byzantine:1", rig.bracha(4, 1), after=first)
    nodes = [rig.Node(name, first) for name in "abc"]
    for node in nodes:
        await node.start("--first-start", *FLAGS)
    liar = rig.Liar("x", first)
    liar.agrees = False
    await rig.all_up(nodes)
    for node in nodes:
        node.move(second)
    liar.use(second, "abc")
    await asyncio.sleep(8)

    for generation in range(100):
        stream = liar.stream(generation=generation)
        last = wire.Last(stream, SLOTS - 1, liar.signed(stream, SLOTS - 1, liar.value(b"x")))
        liar.tell(list("abc"), wire.Report([(stream, SLOTS, SLOTS)]), last)
    await rig.until(lambda: all(len(x.missed()) >= 100 for x in nodes), 20)
    rig.note("missed events:", [len(x.missed()) for x in nodes], nodes[0].missed()[:1])
    for slot in range(MIB * 2):
        liar.payloads.clear()
        liar.vote(list("abc"), liar.stream(epoch=2), [(slot, liar.value(b"x" * (1 << 19)))])
        await rig.until(lambda slot=slot: all(not x.alive or len(x.got("x")) > slot for x in nodes), 10)
        if not any(x.alive for x in nodes):
            break
    await asyncio.sleep(2)
    if all(x.alive for x in nodes):
        nodes[0].say("still here")
        await rig.must(lambda: all(x.has("still here") for x in nodes), 20, "no delivery")
        return False, "every correct member runs on"
    rig.note("exit codes:", [x.process.returncode for x in nodes], nodes[0].errors()[-300:])
    for task in liar.tasks:
        task.cancel()
    for node in nodes:
        await node.stop()
        await node.start(*FLAGS)
    await asyncio.sleep(10)
    return (
        True,
        f"correct members ended; after a restart without the liar: {[x.process.returncode for x in nodes]}",
    )


rig.run(main)
