"""One member's clock is ten years fast for a while, and another member's versions stay there for good.

Three members run under `crash:1`. b never broadcasts. a restarts while c is down, and sends a setting. Then
b's clock is put right, all restart, and a and then c set the same name. `--pair` has only a and b, and nobody
is down. `--control` leaves b's clock alone. It needs a C compiler, to shift one process's clock.
"""

import asyncio
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "epochs"))
from epoch_rig import FLOOD, rig

NAMES = "ab" if "--pair" in sys.argv else "abc"
SHIFT = """
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *now) {
    int result = syscall(SYS_clock_gettime, clock, now);
    if (!result && clock == CLOCK_REALTIME) now->tv_sec += 10 * 365 * 86400L;
    return result;
}
"""


async def main():
    library = rig.WORK / "shift.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=SHIFT, text=True, check=True)
    epoch = rig.Epoch(NAMES, "crash:1", FLOOD)
    a, b, *others = nodes = [rig.Node(name, epoch) for name in NAMES]
    for node in nodes:
        if node is b and not rig.CONTROL:
            rig.ENV["LD_PRELOAD"] = str(library)
        await node.start("--first-start")
        rig.ENV.pop("LD_PRELOAD", None)
    await rig.all_up(nodes)
    for node in (*others, a):
        await node.stop()
    await a.start()
    await rig.all_up([a, b])
    a.say("limit=1")
    await rig.must(lambda: b.has("limit=1"), 20, "no delivery")

    for node in (a, b):
        await node.stop()
    for node in nodes:
        await node.start()
    await rig.all_up(nodes)
    for node, line in ((a, "limit=2"), (nodes[-1], "limit=3")):
        node.say(line)
        await rig.must(lambda line=line: all(x.has(line) for x in nodes), 20, "no delivery")
        await asyncio.sleep(2)
    versions = {event["text"]: event["version"] for event in b.events}
    days = {text: round((int(each[:16], 16) / 1e9 - time.time()) / 86400) for text, each in versions.items()}
    newest = max(versions, key=versions.get)
    return newest != "limit=3", f"the highest version is {newest}; days ahead of every clock: {days}"


rig.run(main)
