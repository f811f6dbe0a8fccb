"""What a member delivered alone under RBF_OLD reaches nobody, if it sleeps until the group allows liars.

Four members run `crash:3`. d is switched off last. The others upgrade, and move to new keys and then to
`byzantine:1`. d returns on its own disk, with the newest files. `--control` stays with `crash:3`.
RBF_OLD is release 0.3.0. d restarts once while it is alone, unless `--once` is given.
"""

import asyncio
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "epochs"))
from epoch_rig import FLOOD, rig

CRASHES, LIARS = ("crash:3", FLOOD), ("byzantine:1", rig.bracha(4, 1))


async def main():
    new, rig.RBF = rig.RBF, os.environ["RBF_OLD"]
    epoch = rig.Epoch("abcd", *CRASHES)
    *rest, d = nodes = [rig.Node(name, epoch) for name in "abcd"]
    for node in nodes:
        await node.start("--first-start")
    await rig.all_up(nodes)
    for node in rest:
        await node.stop()
    d.say("alone")
    await rig.must(lambda: d.has("alone"), 10, "no delivery")
    await asyncio.sleep(2)
    await d.stop()
    if "--once" not in sys.argv:
        await d.start()
        d.say("again")
        await rig.must(lambda: d.has("again"), 15, "no delivery")
        await asyncio.sleep(2)
        await d.stop()
    rig.RBF = new
    for node in rest:
        await node.start()
    await rig.all_up(rest)
    for model in CRASHES, CRASHES if rig.CONTROL else LIARS:
        epoch = rig.Epoch("abcd", *model, after=epoch)
        for node in rest:
            node.move(epoch)
        await asyncio.sleep(8)
    d.install(epoch)
    await d.start()
    d.say("later")
    await rig.until(lambda: all(node.has("alone") and node.has("later") for node in nodes), 25)
    rig.note(rest[0].shown(), d.shown(), f"{len(d.confirmed)} confirmed")
    lacking = {text: [node.name for node in nodes if not node.has(text)] for text in ("alone", "later")}
    return any(lacking.values()), f"lacking: {lacking}"


rig.run(main)
