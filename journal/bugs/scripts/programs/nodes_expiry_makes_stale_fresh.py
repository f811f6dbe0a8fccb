"""With `node --expire`, a command that has waited in front of `send` or `send_all` arrives as a `delivery`.

The command expires after 2 s, and waits 5 s: in a named pipe, in a pipe whose first `send` has ended at a
restart of the node, and in a queue. In the control the sender is given the expiry too, and refuses it.
"""

import asyncio
import contextlib
import os
import subprocess
import time

from programs_rig import rig

from rbfoundry.core.errors import InputError
from rbfoundry.live import NodeClient


async def scenario(g):
    g.options = ["--expire", "PULSE=2"]
    await g.begin("abc", "crash:1")
    events = await g.follow("b")
    send = [rig.RBF, "send", "a.socket", *["--expire", "2"] * rig.CONTROL]

    async def send_waiting(reading, writing, text):
        os.write(writing, f"PULSE {text} {time.time()}\n".encode())
        await asyncio.sleep(5)
        sender = subprocess.Popen(send, cwd=g.folder, stdin=reading)
        await asyncio.sleep(2)
        os.close(writing)
        await asyncio.to_thread(sender.wait)

    os.mkfifo(fifo := g.folder / "commands")
    writing = os.open(fifo, os.O_RDWR)
    await send_waiting(os.open(fifo, os.O_RDONLY), writing, "fifo")

    reading, writing = os.pipe()  # as in `program | while :; do rbfoundry send a.socket; done`
    first = subprocess.Popen(send, cwd=g.folder, stdin=reading)
    os.write(writing, b"hello\n")
    await rig.require("the first line", lambda: any(e["text"] == "hello" for e in events))
    await g.stop("a")
    await asyncio.to_thread(first.wait)
    await g.start("a")
    await rig.require("all being up", g.all_up)
    await send_waiting(reading, writing, "restart")

    waiting = iter([f"PULSE queue {time.time()}".encode()])
    await asyncio.sleep(5)
    with contextlib.suppress(InputError):
        answers = NodeClient(g.folder / "a.socket").send_all(waiting, expires_in=2 if rig.CONTROL else None)
        await asyncio.to_thread(list, answers)
    await asyncio.sleep(1)
    stale = [e for e in events if e["event"] == "delivery" and e["text"].startswith("PULSE")]
    for e in stale:
        _, way, written = e["text"].split()
        print(f"{way}: a delivery, dated {e['time'] - float(written):.1f} s after it was written")
    return stale


rig.main(scenario)
