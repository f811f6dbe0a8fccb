"""A removal makes a member forget the clocks that it had followed, so an older setting outranks a newer one.

a sends a setting that only d gets, and d stops. a loses its disk, and starts with its clock an hour behind. b
and c answer with true clocks. c is removed, a sends the setting anew, and d returns. `--control` changes only
the keys, and c stays. It needs a C compiler, to shift one process's clock.
"""

import asyncio
import shutil
import signal
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "epochs"))
from epoch_rig import FLOOD, rig

SHIFT = """
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *now) {
    int result = syscall(SYS_clock_gettime, clock, now);
    if (!result && clock == CLOCK_REALTIME) now->tv_sec -= 3600;
    return result;
}
"""
OLD, NEW = "breaker7=closed", "breaker7=open"


async def main():
    library = rig.WORK / "shift.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=SHIFT, text=True, check=True)
    first = rig.Epoch("abcd", "crash:1", FLOOD)
    second = rig.Epoch("abcd" if rig.CONTROL else "abd", "crash:1", FLOOD, first)
    a, b, c, d = nodes = [rig.Node(name, first) for name in "abcd"]
    for node in nodes:
        await node.start("--first-start")
    await rig.all_up(nodes)
    await b.stop()
    await c.stop()
    a.say(OLD)
    await rig.must(lambda: d.has(OLD), 20, "d did not get it")
    await d.stop()
    await a.stop(signal.SIGKILL)
    shutil.rmtree(a.dir / "state")

    await b.start()
    await c.start()
    rig.ENV["LD_PRELOAD"] = str(library)
    await a.start()
    del rig.ENV["LD_PRELOAD"]
    await rig.all_up([a, b, c])
    stayers = [node for node in (a, b, c) if node.name in second.names]
    for node in stayers:
        node.move(second)
    await rig.must(lambda: all(node.health["epoch"] == 2 for node in stayers), 20, "no change")
    await asyncio.sleep(3)
    a.say(NEW)
    await rig.must(lambda: b.has(NEW), 30, "no delivery")

    d.install(second)
    await d.start()
    await rig.must(lambda: all(x.has(OLD) and x.has(NEW) for x in (a, b, d)), 60, "not all have both")
    kept = [max((each["version"], each["text"]) for each in node.got("a"))[1] for node in (a, b, d)]
    return kept != [NEW] * 3, f"a sent {OLD} and then {NEW}; the members keep {kept}"


rig.run(main)
