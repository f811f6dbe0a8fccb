"""A program writes 1,000 alarms, each on a connection that it then closes. All must be sent, in order.

By default the node is paused, and another closed connection has left 4,000 readings first.
With `cut`, the alarms are ordinary ones, and the node is cut off with a full lane. Control: no fault.
"""

import asyncio
import json
import os
import signal
import socket
import sys

from nodes_rig import CONTROL, main, within

CUT = "cut" in sys.argv
COUNT = int(os.environ.get("COUNT", "1000"))
READINGS = int(os.environ.get("READINGS", "4000"))


def write(group, texts, **fields):
    requests = [json.dumps({"request": "send", "text": text, **fields}).encode() for text in texts]
    with socket.socket(socket.AF_UNIX) as connection:
        connection.settimeout(10)
        connection.connect(str(group.folder / "a.socket"))
        connection.sendall(b"".join(len(data).to_bytes(4) + data for data in requests))


async def scenario(group):
    await group.begin("abc", "crash:1")
    events = await group.follow("b")
    await group.send("a", ["first"])
    if CUT:
        group.cut("a", "" if CONTROL else "bc*")
        await group.send("a", ["x" * 500_000] * 30, until=None)
        await asyncio.sleep(3)
    elif not CONTROL:
        group.tell("a", signal.SIGSTOP)
    write(group, [f"reading {number}" for number in range(READINGS)])
    for number in range(COUNT):
        write(group, [f"ALARM {number}"], urgent=not CUT)
        await asyncio.sleep(0.003)
    group.tell("a", signal.SIGCONT)
    group.mend()
    await within(6, lambda: len(events) > COUNT)
    await group.send("a", ["last"], urgent=not CUT)
    await within(20, lambda: events[-1].get("text") == "last")
    got = [int(event["text"][6:]) for event in events if event.get("text", "").startswith("ALARM")]
    lost = sorted(set(range(COUNT)) - set(got))
    group.say(f"{len(lost)} of {COUNT} lost", lost[:1], lost[-1:], "in order:", got == sorted(got))
    group.say("warnings:", (await group.health("a"))["warnings"], {event["event"] for event in events})
    return got != list(range(COUNT))


main(scenario)
