"""A member is removed while the answer to an alarm on its input is held behind a line that waits.

The peers deliver the alarm, but the node exits with 3 and never answers it. The control sends SIGTERM.
"""

import asyncio
import json
import shutil
import signal
import subprocess
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "nodes"))
import nodes_rig as rig


async def scenario(g):
    await g.begin("abc", "crash:1")
    await asyncio.gather(g.stop("a", signal.SIGTERM), g.stop("c"))
    shutil.copytree(g.data("a").rename(g.folder / "left"), g.data("a"))  # so ordinary lines wait for c
    words = f"node a.bundle a.json --keys a.keys --urgent ALARM --listen 127.0.0.1:{g.port('a')} --data"
    with (output := g.folder / "output").open("w") as file:
        g.processes["a"] = node = subprocess.Popen(
            [rig.RBF, *words.split(), g.data("a")], cwd=g.folder, stdin=-1, stdout=file, bufsize=0
        )
    events = await g.follow("b")
    node.stdin.write(b"setting\nALARM\n")
    await rig.require("the alarm", lambda: events)
    await asyncio.sleep(1)
    if rig.CONTROL:
        node.terminate()
    else:
        await g.certify("bc")
        await g.give_files("bc")
        await asyncio.sleep(2)
        await g.start("c")
    await rig.require("the exit", lambda: node.poll() is not None)
    answers = [each for each in map(json.loads, output.read_text().splitlines()) if "line" in each]
    g.say("exit", node.returncode, "answers", answers, "delivered", [each["text"] for each in events])
    return not any(each["event"] == "accepted" and each["line"] == 2 for each in answers)


rig.main(scenario)
