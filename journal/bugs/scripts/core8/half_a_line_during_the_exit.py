"""A long line that is written while `node` stops is half read with no mark, and its rest is broadcast.

The program keeps one pipe across the restarts, and writes each line whole, in one write. It does so a few
milliseconds after SIGTERM. In the control it waits until the node has ended.
"""

import os
import sys
import threading
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "clients"))
import clients_rig as rig

LINE, DELAYS = "settings " + "x" * 100_000, [index * 3 / 1000 for index in range(14)]
rig.make_group("abcd", "crash:1")
reading, writing = os.pipe()
b, *others = (rig.Node(name, "--first-start") for name in "bcd")
a, torn = rig.Node("a", "--first-start", stdin=reading), []


def texts():
    return [event["text"] for event in b.events("delivery", "replayed")]


def say(line):
    os.write(writing, f"{line}\n".encode())
    if not rig.until(lambda: line in texts(), 30):
        raise RuntimeError("a line did not arrive")


for delay in DELAYS:
    say(f"before {delay}")
    a.process.terminate()
    a.process.wait(30) if rig.CONTROL else time.sleep(delay)
    writer = threading.Thread(target=os.write, args=(writing, f"{LINE}\n".encode()), daemon=True)
    writer.start()
    code, count = a.process.wait(30), len(texts())
    a = rig.Node("a", stdin=reading)
    writer.join()
    say(f"after {delay}")
    torn += [(delay, code, len(text)) for text in texts()[count:] if text.startswith("x")]
    a.stop()  # The next life has split no line yet.
    a = rig.Node("a", stdin=reading)
rig.finish(torn, f"b delivered the end of a line; delay, exit code and length: {torn}")
