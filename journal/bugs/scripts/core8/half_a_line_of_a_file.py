"""`while :; do rbfoundry node ...; done < lines.txt`: the second life broadcasts the second half of a line.

The lives share one open file, and so its offset. In the control the node is not restarted.
"""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "clients"))
import clients_rig as rig

LINES = [f"feeder{index:05}.trip_limit={index * 7919 % 100000:05}" for index in range(12000)]
rig.make_group("abcd", "crash:1")
b, *others = (rig.Node(name, "--first-start") for name in "bcd")
with rig.put("lines.txt", "".join(f"{line}\n" for line in LINES)).open("rb") as file:
    a = rig.Node("a", "--first-start", stdin=file)
    if not rig.until(lambda: a.events("accepted"), 30):
        raise RuntimeError("the node did not start")
    if not rig.CONTROL:
        print("the stop exited with", a.stop())
        a = rig.Node("a", stdin=file)
if not rig.until(lambda: LINES[-1] in b.output.read_text()[-100000:], 90):
    raise RuntimeError("the last line did not arrive")
made_up = {event["text"] for event in b.events("delivery", "replayed")} - set(LINES)
rig.finish(made_up, f"b delivered {sorted(made_up)}, which nobody wrote")
