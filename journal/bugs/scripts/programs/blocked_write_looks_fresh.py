"""A command whose write waits at a full pipe is dated from when the node gets to the pipe.

With `--control` the pipe has room for it, so it waits inside.
"""

import asyncio
import json
import signal
import subprocess
import sys
import time

from programs_rig import rig


async def scenario(g):
    await g.begin("ab", "crash:1")
    await g.stop("a")
    words = "node a.bundle a.json --keys a.keys --socket a.socket --expire P=2"
    words += f" --data {g.data('a')} --listen 127.0.0.1:{g.port('a')}"
    with (output := g.folder / "events").open("wb") as file:
        node = subprocess.Popen([rig.RBF, *words.split()], cwd=g.folder, stdin=-1, stdout=file, bufsize=0)
    g.processes["a"] = node
    node.send_signal(signal.SIGSTOP)  # a slow start
    asyncio.get_running_loop().call_later(4, node.send_signal, signal.SIGCONT)
    node.stdin.write((b"N".ljust(4095) + b"\n") * (15 if "--control" in sys.argv else 16))
    began = time.time()
    await asyncio.to_thread(node.stdin.write, b"PULSE\n")
    took = time.time() - began
    await rig.require("the command", lambda: b"PULSE" in (data := output.read_bytes()) and data[-1:] == b"\n")
    [event] = (json.loads(line) for line in output.read_text().splitlines() if "PULSE" in line)
    g.say(
        f"the write took {took:.2f} s: {event['event']}, dated {event['time'] - began:+.2f} s from its call"
    )
    return event["time"] > began + 0.5


rig.main(scenario)
