"""A clean stop of `node` takes half a line out of its input, and the next life broadcasts the other half.

The program keeps one pipe open across the restart, and writes whole lines through an ordinary buffer.
In the control the node is not restarted.
"""

import os
import sys
import threading
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "clients"))
import clients_rig as rig

LINES = [f"feeder{index:05}.trip_limit={index * 7919 % 100000:05}" for index in range(20000)]
rig.make_group("abcd", "byzantine:1")
reading, writing = os.pipe()
a = rig.Node("a", "--first-start", stdin=reading)
b, *others = (rig.Node(name, "--first-start") for name in "bcd")
if not rig.until(b.sees_all_up, 20):
    raise RuntimeError("the group did not start")


def program():
    with os.fdopen(writing, "w") as pipe:
        pipe.write("".join(f"{line}\n" for line in LINES))


threading.Thread(target=program, daemon=True).start()
while not a.events("accepted"):
    time.sleep(0.005)
if not rig.CONTROL:
    print("the stop exited with", a.stop())
    a = rig.Node("a", stdin=reading)
if not rig.until(lambda: LINES[-1] in b.output.read_text()[-100000:], 60):
    raise RuntimeError("the last line did not arrive")
texts = {event["text"] for event in b.events("delivery", "replayed")}
made_up = texts - set(LINES)
rig.finish(
    made_up, f"b delivered {sorted(made_up)}, which nobody wrote; {len(set(LINES) - texts)} never came"
)
