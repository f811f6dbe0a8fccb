"""A clean stop of `node` with a busy reader tears a line, and turns unread broadcasts into `replayed`."""

import json
import os
import threading
import time

from clients_rig import CONTROL, Node, finish, make_group, until

COUNT = 1000
make_group("abcd", "byzantine:1")
reading, writing = os.pipe()
a = Node("a", "--first-start", stdout=writing)
os.close(writing)
b, *others = (Node(name, "--first-start") for name in "bcd")
lines, stopped = [], threading.Event()


def program():
    """It takes 20 ms for an event, and reads its input to the end."""
    for line in os.fdopen(reading, "rb"):
        lines.append(line)
        stopped.wait(0 if CONTROL else 0.02)


(reader := threading.Thread(target=program, daemon=True)).start()
if not until(b.sees_all_up, 20):
    raise RuntimeError("the group did not start")
b.say(*(f"pulse {index}" for index in range(COUNT)))
if not until(lambda: len(b.events("confirmed")) == COUNT, 30):
    raise RuntimeError("the broadcasts were not confirmed")
time.sleep(1)
code = a.stop()
stopped.set()
reader.join()
torn = [line for line in lines if not line.endswith(b"\n")]
had = {json.loads(line).get("text") for line in lines if line not in torn}
a = Node("a")
until(lambda: len(had - {None} | {e["text"] for e in a.events("delivery", "replayed")}) == COUNT, 20)
time.sleep(1)
never = [event for event in a.events("replayed") if event["text"] not in had]
finish(
    len(never) > 1 or torn,
    f"exit {code}; {len(torn)} torn lines; {len(never)} of {COUNT} came only as `replayed`",
)
