"""A member that joined long ago, and always gives `--after`, gets a new alarm as `replayed`.

The alarm is its origin's first urgent line since the member joined, and is sent again in a new epoch before
it is confirmed. With `--control` the origin has sent another urgent line before.
"""

import asyncio
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "liars"))
import group_rig as rig

URGENT = "--urgent", "ALARM"


async def main():
    first = rig.Epoch("abcdefg", "byzantine:1", rig.bracha(7, 1))
    second = rig.Epoch("abcdefgh", "byzantine:1", rig.bracha(8, 1), after=first)
    nodes = [rig.Node(name, first) for name in "abcdefg"]
    for node in nodes:
        await node.start("--first-start", *URGENT)
    await rig.all_up(nodes)
    for node in nodes:
        node.move(second)
    nodes.append(joiner := rig.Node("h", second))
    await joiner.start("--first-start", *URGENT)
    await rig.all_up(nodes)
    await rig.must(lambda: not any(node.health["warnings"] for node in nodes), 30, "no seal")
    origin = nodes[0]
    origin.say(*["ALARM earlier"] * rig.CONTROL, "ordinary")
    await rig.must(lambda: all(len(node.events) > rig.CONTROL for node in nodes), 20, "no deliveries")
    await asyncio.sleep(1)
    for node in nodes[1:]:
        await node.stop()
    origin.say("ALARM trip")
    await rig.must(lambda: len(origin.accepted) > 1 + rig.CONTROL, 20, "it was not accepted")
    await origin.stop()
    third = rig.Epoch("abcdefgh", "byzantine:1", rig.bracha(8, 1), after=second)
    for node in nodes:
        node.install(third)
    for node in [*nodes[1:], origin]:
        if node is origin:
            await rig.all_up(nodes[1:])
            await asyncio.sleep(4)
        await node.start("--after", str(node.events[-1]["position"]), *URGENT)
    await rig.must(lambda: all(node.has("ALARM trip") for node in nodes), 40, "the alarm did not come")
    kinds = {node.name: node.events[-1]["event"] for node in nodes}
    return kinds["h"] != "delivery", f"the alarm came as {kinds}"


rig.run(main)
