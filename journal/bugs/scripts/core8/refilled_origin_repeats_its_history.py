"""An origin that refills its disk while a sleeper returns sends all its lines of the unsigned epoch again.

The group is upgraded from 0.4.0 (RBF_OLD), and gets new keys while e is down. a loses its disk. Just after it
has met its peers, e comes back, and later goes down again. b has a short history and reads with `--after`.
`--control` lets a catch up before e comes back.
"""

import asyncio
import shutil
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "epochs"))
from epoch_rig import FLOOD, rig, upgraded

COUNT = 6000


async def main():
    first, nodes = await upgraded("abcde", "crash:2", FLOOD)
    a, b, _, _, e = nodes
    await b.stop()
    await b.start("--history", 1, "--after", b.events[-1]["position"])
    await rig.all_up(nodes)
    a.say(*(f"line {index} {'x' * 400}" for index in range(COUNT)))
    await rig.must(lambda: all(len(x.got("a")) > COUNT for x in nodes), 60, "no deliveries")
    await e.stop()
    second = rig.Epoch("abcde", "crash:2", FLOOD, after=first)
    for node in nodes[:4]:
        node.move(second)
    await asyncio.sleep(15)
    before = len(b.events)
    await a.stop(signal.SIGKILL)
    shutil.rmtree(a.dir / "state")
    await a.start()
    await rig.must(lambda: a.health and a.health["members"]["b"] == "up", 20, "a does not meet b")
    if rig.CONTROL:
        await rig.all_up(nodes[:4])
    a.process.send_signal(signal.SIGSTOP)
    e.install(second)
    await e.start()
    await rig.all_up(nodes[1:])
    await e.stop()
    a.process.send_signal(signal.SIGCONT)
    await rig.all_up(nodes[:4])
    a.say("new")
    await rig.must(lambda: b.has("new"), 60, "no new line")
    again = [event["event"] for event in b.events[before:] if event["text"] != "new"]
    return again, f"b, which reads with --after, got {len(again)} old lines again, as {set(again)}"


rig.run(main)
