"""At a stop, `node` gives up on a reader that is still reading, so broadcast lines get no `accepted`.

The program reads through Python's usual buffer and takes 50 ms for an event. In the control it takes 5 ms.
"""

import json
import os
import sys
import threading
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "clients"))
import clients_rig as rig

COUNT = 1500
rig.make_group("abcd", "byzantine:1")
reading, writing = os.pipe()
a = rig.Node("a", "--first-start", stdout=writing)
os.close(writing)
b, *others = (rig.Node(name, "--first-start") for name in "bcd")
lines, stopped = [], threading.Event()


def program():
    for line in os.fdopen(reading):
        lines.append(line)
        stopped.wait(0.005 if rig.CONTROL else 0.05)


(reader := threading.Thread(target=program, daemon=True)).start()
if not rig.until(b.sees_all_up, 20):
    raise RuntimeError("the group did not start")
a.say(*(f"pulse {index}" for index in range(COUNT)))
if not rig.until(lambda: len(b.events("delivery")) == COUNT, 30):
    raise RuntimeError("the broadcasts were not delivered")
began = time.monotonic()
a.process.terminate()
code, took = a.process.wait(170), time.monotonic() - began
stopped.set()
reader.join()
answered = sum(json.loads(line)["event"] == "accepted" for line in lines)
rig.finish(answered < COUNT, f"exit {code} after {took:.0f} s; {COUNT} were broadcast, {answered} answered")
