"""After SIGTERM, lines that an urgent one has passed are saved and broadcast, but get no `accepted`.

The program reads its pipe all the time, at 5,000 events a second. `--control` leaves the alarm out.
"""

import asyncio
import json
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "epochs"))
from epoch_rig import FLOOD, rig

LINES = [f"line {number}" for number in range(100_000)] + ["last" if rig.CONTROL else "ALARM"]


def read(process, answered):
    for line in process.stdout:
        if line.endswith(b"\n") and (event := json.loads(line))["event"] == "accepted":
            answered.append(event["line"])
            if not len(answered) % 50:
                time.sleep(0.01)


async def main():
    a, answered = rig.Node("a", rig.Epoch("abc", "crash:1", FLOOD)), []
    (a.dir / "in").write_text("\n".join(LINES) + "\n")
    words = [rig.RBF, "node", "bundle", "group.json", "--keys", "keys", "--data", "state", "--first-start"]
    with (a.dir / "in").open() as lines:
        process = subprocess.Popen(
            [*words, "--urgent", "ALARM"], cwd=a.dir, env=rig.ENV, stdin=lines, stdout=subprocess.PIPE
        )
    reader = asyncio.create_task(asyncio.to_thread(read, process, answered))
    try:
        await rig.until(lambda: len(answered) > 2048, 8)
    finally:
        process.terminate()
    await reader
    await a.start()
    await rig.must(lambda: a.health, 60, "no health")
    saved, count = a.health["unconfirmed"], len(answered)
    return count < saved, f"it exited with {process.wait()}; {saved:,} lines are saved, {count:,} answered"


rig.run(main)
