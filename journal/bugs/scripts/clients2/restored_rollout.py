"""A rollout's folder is restored from a backup that lacks the last epoch, and the group then grows."""

import shutil
import sys
import time

from rollout_rig import Machine, fleet, require, rig, settled

kind = "crash:1" if "--crash" in sys.argv else "byzantine:1"
rig.up()
first = fleet(range(4), kind)
group = [Machine(i, first) for i in range(4)]
require(settled(group, 1))
group[0].say("one")
shutil.copytree(rig.WORK / "ro", rig.WORK / "backup")

second = fleet(range(5), kind)
for one in group:
    one.reload(second)
group.append(Machine(4, second))
require(settled(group, 2))
group[0].say("two")
require(rig.until(lambda: all("two" in one.texts() for one in group), 20))

if not rig.CONTROL:
    shutil.rmtree(rig.WORK / "ro")
    (rig.WORK / "backup").rename(rig.WORK / "ro")
    again = fleet(range(5), kind)  # It says "changed", so it is copied out.
    for one in group:
        one.reload(again)
    time.sleep(3)
    print("c0:", group[0].errors()[-1:])
    if "--restart" in sys.argv:
        group[1].stop()
        group[1].start()
        time.sleep(4)
        print("c1 after a restart:", group[1].process.poll(), group[1].errors()[-1:])

third = fleet(range(6), kind)
for one in group:
    one.reload(third)
    if one.process.poll() is not None:
        one.start()
group.append(Machine(5, third))
is_settled = settled(group, 3, 40)
group[0].say("three")
rig.until(lambda: all(one.texts() == ["one", "three", "two"] for one in group), 40)
for one in group:
    health = one.health()
    print(one.name, one.texts(), health["epoch"], health["members"], health["warnings"], one.errors()[-1:])
is_split = any(one.texts() != ["one", "three", "two"] for one in group)
rig.finish(is_split or not is_settled, f"split: {is_split}; settled: {is_settled}")
