"""A setting from a call that has timed out outranks the same program's later, confirmed one.

The node is paused for three seconds. With `--cut` it is cut off instead, and the list is longer. The control
has no fault.
"""

import asyncio
import contextlib
import signal
import sys

import nodes_rig as rig

from rbfoundry.live import NodeClient

CUT = "--cut" in sys.argv
COUNT = 10_500 if CUT else 300


def program(path):
    settings = [b"relay%d=1" % number for number in range(COUNT)] + [b"breaker7=closed"]
    with contextlib.suppress(TimeoutError):
        list(NodeClient(path, timeout=2).send_all(settings))
    print("confirmed:", NodeClient(path, timeout=60).send(b"breaker7=open", confirm=True))


async def scenario(g):
    await g.begin("abcd", "byzantine:1")
    await g.send("a", ["hello"])
    events = await g.follow("b")
    if not rig.CONTROL:
        g.cut("a", "bcd") if CUT else g.tell("a", signal.SIGSTOP)
    calls = asyncio.create_task(asyncio.to_thread(program, g.folder / "a.socket"))
    await asyncio.sleep(5 if CUT else 3)
    g.tell("a", signal.SIGCONT)
    g.mend()
    await calls
    await asyncio.sleep(5)
    values = sorted((e["version"], e["text"]) for e in events if e["text"].startswith("breaker7"))
    print("at b, by version:", *values, sep="\n  ")
    return values[-1][1] != "breaker7=open"


rig.main(scenario)
