"""After one skip, a member gets every new broadcast of an origin as `replayed`, for as long as all run on.

d has crashed and restarted once, long before. It is then paused while the group changes its keys and a sends
more than the history holds. It comes back, reports `missed`, and all show all as `up`. Pulses that a sends
after that are never a `delivery` at d. Nobody lies and no disk is lost.

`--restart` has no change of epoch: a restarts instead. `--liars` runs `byzantine:1`, with the change.
`--control` keeps the default history, so that nothing is skipped.
"""

import asyncio
import signal
import sys
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "epochs"))
from epoch_rig import FLOOD, rig

FLAGS = () if rig.CONTROL else ("--history", "1")
MODEL = ("byzantine:1", rig.bracha(4, 1)) if "--liars" in sys.argv else ("crash:1", FLOOD)
RESTART = "--restart" in sys.argv


async def main():
    epoch = rig.Epoch("abcd", *MODEL)
    a, b, c, d = nodes = [rig.Node(name, epoch) for name in "abcd"]
    for node in nodes:
        await node.start("--first-start", *FLAGS)
    await rig.all_up(nodes)
    for node in (b, d):
        await node.stop(signal.SIGKILL)
        await node.start(*FLAGS)
        await rig.all_up(nodes)
    a.say("before")
    await rig.must(lambda: d.has("before"), 20, "no delivery")

    d.process.send_signal(signal.SIGSTOP)
    await rig.must(lambda: all(x.health["members"]["d"] != "up" for x in (a, b, c)), 30, "d is still up")
    if RESTART:
        await a.stop()
        await a.start(*FLAGS)
    else:
        epoch = rig.Epoch("abcd", *MODEL, after=epoch)
        for node in nodes:
            node.move(epoch)
        await rig.must(lambda: a.health["epoch"] == 2 and not a.health["warnings"], 60, "no seal")
    await rig.all_up([a, b, c])
    a.say(*["x" * 100_000] * 30)
    await rig.must(lambda: len(a.confirmed) == 31, 30, "not confirmed")
    await asyncio.sleep(2)
    d.process.send_signal(signal.SIGCONT)
    await asyncio.sleep(5)
    await rig.all_up(nodes)

    for number in range(20):
        a.say(f"pulse {number}")
        await asyncio.sleep(1)
    await rig.must(lambda: all(x.has("pulse 19") for x in nodes), 20, "no delivery")
    kinds = {x.name: dict(Counter(e["event"] for e in x.got("a") if "pulse" in e["text"])) for x in nodes}
    return "replayed" in kinds["d"], f"20 s of new pulses came as {kinds}; d missed {d.missed()}"


rig.run(main)
