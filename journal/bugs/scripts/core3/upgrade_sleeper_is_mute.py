"""A member that slept through the upgrade and a change to liars is never heard again.

Four members run `crash:3` on RBF_OLD's files. d is the last to be switched off, and confirms one line alone.
The others move to new keys, and then to `byzantine:1`. d returns on its own disk, with the newest files.
`--control` leaves that line out.
"""

import asyncio
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "epochs"))
from epoch_rig import FLOOD, rig, upgraded

LIARS = "byzantine:1", rig.bracha(4, 1)


async def main():
    epoch, nodes = await upgraded("abcd", "crash:3", FLOOD)
    *rest, d = nodes
    for node in rest:
        await node.stop()
    if not rig.CONTROL:
        d.say("alone")
    await asyncio.sleep(2)
    await d.stop()
    for node in rest:
        await node.start()
    await rig.all_up(rest)
    for model in ("crash:3", FLOOD), LIARS:
        epoch = rig.Epoch("abcd", *model, after=epoch)
        for node in rest:
            node.move(epoch)
        await asyncio.sleep(9)
    d.install(epoch)
    await d.start()
    await asyncio.sleep(8)
    d.say("later")

    def lacking():
        return [node.name for node in nodes if not node.has("later")]

    if await rig.until(lambda: not lacking(), 25):
        return False, "every member has the later line"
    lacked, is_confirmed = lacking(), d.accepted[-1] in d.confirmed
    rig.note(rest[0].shown(), d.shown())
    epoch = rig.Epoch("abcd", *LIARS, after=epoch)
    for node in nodes:
        node.move(epoch)
    await rig.until(lambda: not lacking(), 15)
    return True, f"confirmed: {is_confirmed}; lacking at {lacked}, and after another epoch at {lacking()}"


rig.run(main)
