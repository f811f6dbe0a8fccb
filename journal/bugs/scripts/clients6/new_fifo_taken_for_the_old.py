"""A new FIFO that gets the old one's inode number is taken for it, and its first whole line is refused.

Needs a file system that reuses inode numbers, as ext4 does. In the control the old FIFO is kept aside.
"""

import os
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "clients"))
import clients_rig as rig

ALARM, FIFO = "ALARM fire in bay 2", rig.WORK / "broadcast"
rig.make_group("abcd", "crash:1")
others = [rig.Node(name, "--first-start") for name in "bcd"]


def start(*options):
    os.mkfifo(FIFO)
    pipe = os.open(FIFO, os.O_RDWR)
    node = rig.Node("a", *options, stdin=pipe)
    return node, pipe, os.fstat(pipe).st_ino


a, pipe, old = start("--first-start")
os.write(pipe, b"whole\nhalf a li")
if not rig.until(lambda: a.events("confirmed"), 20):
    raise RuntimeError("the group did not start")
a.stop()
os.close(pipe)
FIFO.rename(rig.WORK / "aside") if rig.CONTROL else FIFO.unlink()
for attempt in range(0 if rig.CONTROL else 50):  # The stop may have freed lower numbers.
    os.mkfifo(other := rig.WORK / f"other-{attempt}")
    if other.stat().st_ino == old:
        other.unlink()
        break
a, pipe, new = start()
os.write(pipe, f"{ALARM}\n".encode())
if not rig.until(lambda: len(a.events("accepted", "refused")) == 2, 20):
    raise RuntimeError("the line got no answer")
rig.finish(a.events("refused"), f"same inode: {old == new}; {a.events('accepted', 'refused')[-1]}")
