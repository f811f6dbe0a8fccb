"""A member is removed while its program writes lines, and reads slowly, stops or goes away. Give a case.

It fails if the node exits with 0 or 3 although a delivered line has no answer, or if its next start does not
exit with 3.
"""

import asyncio
import contextlib
import fcntl
import json
import os
import subprocess
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "nodes"))
import nodes_rig as rig

CASE = sys.argv[1]  # steady, slow, stalled, wide, gone or term


async def scenario(g):
    def start(*more):
        words = f"node a.bundle a.json --keys a.keys --confirm --listen 127.0.0.1:{g.port('a')} --data"
        command = [rig.RBF, *words.split(), g.data("a"), *more]
        g.processes["a"] = subprocess.Popen(command, cwd=g.folder, stdin=-1, stdout=-1, bufsize=0)
        return g.processes["a"]

    await g.certify("abc", "crash:1")
    await g.give_files()
    await asyncio.gather(g.start("b"), g.start("c"))
    node, events, output = start("--first-start"), await g.follow("b"), bytearray()
    for pipe in node.stdin, node.stdout:
        os.set_blocking(pipe.fileno(), False)
    if CASE in ("wide", "term"):
        fcntl.fcntl(node.stdout, fcntl.F_SETPIPE_SZ, 1 << 20)

    sizes = {"steady": 1 << 20, "slow": 1 << 12}  # of each read

    async def program():
        lines = 0
        while node.poll() is None:
            with contextlib.suppress(BrokenPipeError):
                lines += bool(node.stdin.write(b"".join(b"%d\n" % (20 * lines + at) for at in range(1, 21))))
            if size := sizes.get(CASE):
                output.extend(node.stdout.read(size) or b"")
            await asyncio.sleep(0.05)

    task = asyncio.create_task(program())
    await rig.require("the deliveries", lambda: events)
    await asyncio.sleep(6)
    await g.certify("bc")
    await g.give_files()
    await asyncio.sleep(1)
    if CASE == "gone":
        node.stdout.close()
    elif CASE == "term":
        node.terminate()
    else:  # A removed node waits until its last event has been read.
        await asyncio.sleep(15)
        sizes.setdefault(CASE, 1 << 20)
    if not await rig.within(60, lambda: node.poll() is not None):
        g.say("it runs on")
        return True
    await task
    while CASE != "gone" and (data := node.stdout.read(1 << 20)):
        output.extend(data)
    await asyncio.sleep(3)
    answers = [json.loads(line) for line in output.split(b"\n")[:-1]]
    accepted = {str(each["line"]) for each in answers if each["event"] == "accepted"}
    delivered = {each["text"] for each in events}
    g.say(f"exit {node.returncode}, {len(accepted)} accepted, {len(delivered)} delivered")
    again = start()
    reading = asyncio.create_task(asyncio.to_thread(again.stdout.readall))
    await rig.within(40, lambda: again.poll() is not None)
    g.say("then", code := await g.stop("a"))
    await reading
    await asyncio.sleep(2)
    lost = accepted - {each["text"] for each in events}
    return (node.returncode != 1 and delivered - accepted) or lost or code != 3


rig.main(scenario)
