"""A program and its node restart together on one FIFO, and the new program's first whole line is refused.

Both ends were closed, so the FIFO is empty and nothing is left of any earlier line. The program is `cat`.
In the control it has finished before the stop.
"""

import os
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "clients"))
import clients_rig as rig

ALARM, FIFO = "ALARM fire in bay 2", rig.WORK / "broadcast"
COUNT = 100 if rig.CONTROL else 200_000
rig.make_group("abcd", "crash:1")
others = [rig.Node(name, "--first-start") for name in "bcd"]
os.mkfifo(FIFO)


def start(file, *options):
    reading = os.open(FIFO, os.O_RDONLY | os.O_NONBLOCK)
    with FIFO.open("w") as writing:
        os.set_blocking(reading, True)
        program = rig.spawn("cat", file, stdout=writing)
    node = rig.Node("a", "--urgent", "ALARM", *options, stdin=reading)
    os.close(reading)
    return node, program


settings = "".join(f"feeder{index:06}.trip_limit=040210\n" for index in range(COUNT))
a, program = start(rig.put("settings.txt", settings), "--first-start")
if not rig.until(lambda: a.events("confirmed"), 30):
    raise RuntimeError("the group did not start")
a.stop()
program.kill()
program.wait()
before = len(a.events("accepted", "refused"))
a, program = start(rig.put("alarm.txt", f"{ALARM}\n"))
if not rig.until(lambda: len(a.events("accepted", "refused")) > before, 30):
    raise RuntimeError("the line got no answer")
rig.finish(a.events("refused"), f"the alarm's answer is {a.events('accepted', 'refused')[-1]}")
