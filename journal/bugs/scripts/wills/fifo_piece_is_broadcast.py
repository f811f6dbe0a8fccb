"""A node on a named pipe is killed inside a line, and restored from a backup. It broadcasts the line's rest.

The writer keeps the pipe open, and each reader opens it anew. `--control` keeps the folder.
With `--to-send`, `rbfoundry send` reads next. With `--from-send`, it read first.
"""

import asyncio
import os
import shutil
import subprocess
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "nodes"))
import nodes_rig as rig

LINES = [f"set feeder{number:05}.limit=1500" for number in range(200)]
NODE = "node a.bundle a.json --keys a.keys --data disk-a/data --socket a.socket --one-writer --listen"


async def scenario(g):
    async def read_with(is_send):
        await g.stop("send"), await g.stop("a")
        if is_send:
            await g.start("a")
        words = "send a.socket" if is_send else f"{NODE} 127.0.0.1:{g.port('a')}"
        g.processes["send" if is_send else "a"] = subprocess.Popen(
            f"exec {rig.RBF} {words} < fifo > answers", shell=True, cwd=g.folder
        )
        await rig.require("all being up", g.all_up)

    to_send, from_send = ("--to-send" in sys.argv), ("--from-send" in sys.argv)
    os.mkfifo(g.folder / "fifo")
    sink, data = os.open(g.folder / "fifo", os.O_RDWR), "".join(f"{line}\n" for line in LINES).encode()
    await g.begin("abc", "crash:1")
    log = await g.follow("b")
    if not from_send:
        await read_with(False)
        await g.stop("a")
        shutil.copytree(g.data("a"), g.folder / "backup")
    await read_with(from_send)
    os.write(sink, data[:4096])  # as a buffered writer does
    await asyncio.sleep(4)
    if not (rig.CONTROL or to_send or from_send):
        await g.stop("a")
        shutil.rmtree(g.data("a"))
        shutil.copytree(g.folder / "backup", g.data("a"))
    await read_with(to_send)
    os.write(sink, data[4096:])
    await rig.require("the last line", lambda: log and log[-1]["text"] == LINES[-1])
    pieces = [(event["event"], event["text"]) for event in log if event["text"] not in LINES]
    print(f"b has {len(log)} events; never written: {pieces}")
    return pieces


rig.main(scenario)
