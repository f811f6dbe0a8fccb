"""With `--urgent`, `accepted` events no longer come in the order of the lines.

A program writes 5,000 lines and an alarm while the peers are down. After a restart it goes on behind the last
accepted line, which was right up to release 0.4.0. `--control` leaves the alarm out.
"""

import asyncio
import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "epochs"))
from epoch_rig import FLOOD, rig

LINES = [f"line {number}" for number in range(5000)] + ["last" if rig.CONTROL else "ALARM"]


class Writer(rig.Node):
    last = 0

    async def _read(self, process):
        while (line := await process.stdout.readline()).endswith(b"\n"):
            if (event := json.loads(line))["event"] == "accepted":
                self.last = event["line"]


async def main():
    epoch = rig.Epoch("abc", "crash:1", FLOOD)
    a, b, c = Writer("a", epoch), rig.Node("b", epoch), rig.Node("c", epoch)
    await a.start("--first-start", "--urgent", "ALARM")
    a.say(*LINES)
    await rig.must(lambda: a.last >= 2048, 30, "nothing is accepted")
    await asyncio.sleep(3)
    await a.stop()
    last = a.last
    await a.start("--urgent", "ALARM")
    a.say(*LINES[last:])
    for node in b, c:
        await node.start("--first-start")
    await rig.until(lambda: len(b.events) == len(LINES), 30)
    return len(b.events) < len(LINES), f"it went on after line {last}; b has {len(b.events)} of {len(LINES)}"


rig.run(main)
