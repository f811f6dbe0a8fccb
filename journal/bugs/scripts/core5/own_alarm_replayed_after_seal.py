"""An origin gets its own new alarm as `replayed` if a seal makes it send that again.

a has restarted without a position, and has written nothing since. It is cut off while the others change keys,
and accepts an alarm. `--control` leaves the change out.
"""

import asyncio
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "epochs"))
from epoch_rig import Stallable, rig


async def main():
    first = rig.Epoch("abcd", "byzantine:1", rig.bracha(4, 1))
    second = first if rig.CONTROL else rig.Epoch("abcd", "byzantine:1", rig.bracha(4, 1), after=first)
    nodes = a, *rest = [Stallable("a", first), *(rig.Node(name, first) for name in "bcd")]
    for node in nodes:
        await node.start("--first-start")
    await rig.all_up(nodes)
    await a.stop(signal.SIGKILL)
    await a.start()
    await rig.all_up(nodes)
    await asyncio.sleep(2)
    a.flows.clear()
    await rig.must(lambda: all(x.health["members"]["a"] != "up" for x in rest), 40, "a is still in reach")
    for node in rest:
        node.move(second)
    await asyncio.sleep(3)
    await rig.must(lambda: not any(x.health["warnings"] for x in rest), 40, "no seal")
    a.say("alarm")
    await rig.must(lambda: a.accepted, 10, "not accepted")
    a.move(second)
    a.flows.set()
    await rig.must(lambda: all(node.has("alarm") for node in nodes), 60, "no delivery")
    kinds = {node.name: node.events[0]["event"] for node in nodes}
    return "replayed" in kinds.values(), str(kinds)


rig.run(main)
