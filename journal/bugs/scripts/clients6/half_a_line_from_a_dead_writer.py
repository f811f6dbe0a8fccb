"""A program that dies with half a line written has that half broadcast, or glued to the next writer's line.

The input is a FIFO that the node holds open, as in a rollout's systemd unit. The writer is `sed`, which
buffers as any C program does. In the control it ends by itself.
"""

import os
import subprocess
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "clients"))
import clients_rig as rig

LINES, ALARM = [f"feeder{index:05}.trip_limit=123456" for index in range(400)], "ALARM fire in bay 2"
rig.make_group("abcd", "crash:1")
os.mkfifo(fifo := rig.WORK / "broadcast")
a = rig.Node("a", "--first-start", "--urgent", "ALARM", stdin=os.open(fifo, os.O_RDWR))
b, *others = (rig.Node(name, "--first-start") for name in "bcd")
with fifo.open("wb") as pipe:
    writer = rig.spawn("sed", "", stdin=subprocess.PIPE, stdout=pipe, text=True)
writer.stdin.write("".join(f"{line}\n" for line in LINES))
writer.stdin.flush()
if not rig.until(lambda: b.events("delivery"), 20):
    raise RuntimeError("nothing was delivered")
if not rig.CONTROL:
    writer.terminate()
writer.communicate()
fifo.write_text(f"{ALARM}\n")
if not rig.until(lambda: ALARM in b.output.read_text(), 20):
    raise RuntimeError("the alarm's text did not arrive")
made_up = {event["text"] for event in b.events("delivery", "replayed")} - {*LINES, ALARM}
rig.finish(made_up, f"b delivered {sorted(made_up)}, which nobody wrote")
