"""Changes one group at random, rolls each change out to real controllers as docs/fleet.md says, and compares.

Usage: rollout_walk.py SEED STEPS [--busy] [--control]. Some runs of `fleet` are killed first. With --busy the
copying is slow, and the controllers broadcast meanwhile. The control only renews.
"""

import json
import random
import subprocess
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "clients2"))
from rollout_rig import Machine, rig, settled

SEED, STEPS = map(int, sys.argv[1:3])
BUSY = "--busy" in sys.argv
KINDS = {"1 crash": 2, "2 crashes": 3, "3 crashes": 4, "2 crashes, uniform": 5, "1 liar": 4}
KINDS |= {"1 liar or 2 crashes": 5, "2 liars": 7, "1 liar plus 1 crash": 7}
dice, free = random.Random(SEED), rig.free_addresses(60)
cluster = rig.up()["address"]
members, kind, machines, sent = {i: free.pop() for i in range(5)}, "2 crashes", {}, set()


def fleet(wanted, kind, *args):
    rows = "".join(f'North,c{i},{address},"{kind}",400\n' for i, address in wanted.items())
    rig.put("fleet.csv", "Group,Controller,Address,Failure kind,Budget\n" + rows)
    command = "fleet", "fleet.csv", "--rollout", "ro", "--cluster", cluster, "--time", 1, "--json", *args
    if dice.random() < 0.3:
        doomed = rig.spawn(rig.RBF, *command, stdout=subprocess.PIPE)
        count = len(list(rig.WORK.glob("ro/north/*")))
        rig.until(lambda: len(list(rig.WORK.glob("ro/north/*"))) > count or doomed.poll() is not None, 60)
        doomed.kill()
        if said := doomed.communicate()[0]:
            return json.loads(said)["rollout"][0]
    return json.loads(rig.rbf(*command).stdout)["rollout"][0]


def changed():
    wanted, new_kind = dict(members), kind
    for _ in range(0 if rig.CONTROL else dice.choice([1, 1, 2, 3])):
        what = dice.choice(["add", "add", "remove", "remove", "move", "swap", "kind", "kind", "replace"])
        one, other = dice.sample(sorted(wanted), 2)
        absent = [i for i in range(10) if i not in wanted]
        if what == "add":
            wanted |= {i: free.pop() for i in dice.sample(absent, min(len(absent), dice.randint(1, 3)))}
        elif what == "remove":
            for i in dice.sample(sorted(wanted), min(len(wanted) - 2, dice.randint(1, 3))):
                del wanted[i]
        elif what == "move":
            wanted[one] = free.pop()
        elif what == "swap":
            wanted[one], wanted[other] = wanted[other], wanted[one]
        elif what == "replace" and absent:
            wanted[dice.choice(absent)] = wanted.pop(one)
        else:
            new_kind = dice.choice(list(KINDS))
    return (wanted, new_kind) if len(wanted) >= KINDS[new_kind] else changed()


for step in range(STEPS):
    wanted, new_kind = changed() if step else (members, kind)
    change = fleet(wanted, new_kind, *(["--renew", "North"] * ((wanted, new_kind) == (members, kind))))
    print(step, sorted(wanted), new_kind, change["state"], change["why"][:200], flush=True)
    if change["state"] == "blocked":
        continue
    epoch, began = rig.WORK / change["folder"], time.monotonic()
    for i in [i for i in machines if wanted.get(i) != members[i]]:
        machines.pop(i).stop()
    for i in dice.sample(sorted(wanted), len(wanted)):
        if i in machines:
            machines[i].reload(epoch)
        else:
            machines[i] = Machine(i, epoch)
        for machine in machines.values() if BUSY else ():
            lines = [f"{machine.name} step {step} turn {i} line {k}" for k in range(5)]
            machine.say(*lines)
            sent.update(lines)
        time.sleep(dice.choice([0, 0.5, 4] if BUSY else [0, 0, 0.5]))
    members, kind = wanted, new_kind
    for machine in machines.values():
        machine.say(text := f"{machine.name} step {step}")
        sent.add(text)
    is_settled = settled(machines.values(), int(epoch.name[6:]), 90)
    is_whole = rig.until(lambda: all(set(one.texts()) == sent for one in machines.values()), 60)
    twice = [
        one.name for one in machines.values() if len(d := one.events("delivery")) > len({e["id"] for e in d})
    ]
    print(f"    {time.monotonic() - began:.0f} s", flush=True)
    if not (is_settled and is_whole) or twice:
        for one in machines.values():
            print(
                one.name, one.process.poll(), sorted(sent ^ set(one.texts())), one.health(), one.errors()[-3:]
            )
        rig.finish(True, f"settled: {is_settled}, same sets: {is_whole}, delivered twice at: {twice}")
    time.sleep(11)
rig.finish(False, f"{STEPS} steps, {len(sent)} broadcasts")
