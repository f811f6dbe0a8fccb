"""A member is removed while its program is slow to read, and exits with 3 without having written all answers.

The control sends SIGTERM, after which the exit code says so.
"""

import asyncio
import fcntl
import subprocess
import sys
import termios
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "nodes"))
import nodes_rig as rig


def unread(pipe):
    return int.from_bytes(fcntl.ioctl(pipe, termios.FIONREAD, bytes(4)), sys.byteorder)


async def scenario(g):
    await g.certify("abc", "crash:1")
    await g.give_files()
    await asyncio.gather(g.start("b"), g.start("c"))
    words = f"node a.bundle a.json --keys a.keys --first-start --listen 127.0.0.1:{g.port('a')} --data"
    g.processes["a"] = node = subprocess.Popen(
        [rig.RBF, *words.split(), g.data("a")], cwd=g.folder, stdin=-1, stdout=-1, bufsize=0
    )
    fcntl.fcntl(node.stdout, fcntl.F_SETPIPE_SZ, 1 << 20)  # as an earlier stop leaves a lasting pipe
    events = await g.follow("b")
    lines, held = 0, None
    while held != (held := unread(node.stdout)) or not lines:  # until the pipe is full
        node.stdin.write(b"line\n" * 50)
        lines += 50
        await rig.require("the deliveries", lambda: len(events) == lines)  # noqa: B023
        await asyncio.sleep(0.2)
    if rig.CONTROL:
        node.terminate()
    else:
        await g.certify("bc")
        await g.give_files()
    await rig.require("the exit", lambda: node.poll() is not None)
    answers = node.stdout.read().count(b'"accepted"')
    g.say(f"exit {node.returncode}, {answers} answers, {len(events)} delivered")
    return answers < lines and node.returncode != 1


rig.main(scenario)
