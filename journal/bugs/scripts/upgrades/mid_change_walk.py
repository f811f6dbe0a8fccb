"""Upgrades a rollout of 0.6.0 (RBF_OLD) in the middle of a change: mid_change_walk.py SEED MEMBERS KIND.

The group is under load. One member may have been away for an epoch, or may have just lost its folder.
With --control, today's release runs from the start. The judge also sees what 0.6.0 itself did wrong.
"""

import random
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tools"))
from fleet_rig import CONTROL, OLD, RBF, main, until


def change(fleet, away):
    """Signs and copies out one change. Returns who must be restarted."""
    one = random.choice(sorted(fleet.members.keys() - away))
    steps = ["protocol", "add"] if away else ["protocol", "add", "key", "move", "replace", "close"]
    step = random.choice(steps)
    if step in ("add", "replace"):
        fleet.members[f"rtu-{100 + fleet.epoch}"] = fleet.new_address()
    if step == "replace":
        del fleet.members[one]
    if step == "move":
        fleet.members[one] = fleet.new_address()
    options = {"protocol": "--renew-protocol North", "key": f"--new-key North {one}", "close": "--close all"}
    said = fleet.change(*options.get(step, "--time 1").split())
    fleet.say(step, one, said["state"], said["why"])
    if said["state"] != "changed":
        raise RuntimeError("the change was not signed")
    return {one} if step in ("key", "move") else set()


def carry_out(fleet, restarted, away):
    fleet.reload(*fleet.members.keys() - restarted)
    time.sleep(random.choice([0, 0.05, 0.5]))
    fleet.stop(*restarted)
    fleet.start(*fleet.members.keys() - away), fleet.attach(*fleet.members)


def scenario(fleet):
    random.seed(sys.argv[1])
    fleet.fault = sys.argv[3]
    fleet.install(RBF if CONTROL else OLD)
    fleet.begin([f"rtu-{900 + at}" for at in range(int(sys.argv[2]))])
    fleet.attach(*fleet.members)
    for _ in range(random.randint(0, 2)):
        time.sleep(1)
        carry_out(fleet, change(fleet, set()), set())
        if not fleet.settle():
            raise RuntimeError("it does not settle before the upgrade")
    time.sleep(2)
    state, odd = random.choice(["up", "away", "lost", "emptied"]), random.choice(sorted(fleet.members))
    away = set() if state == "up" else {odd}
    fleet.say(state, odd)
    if away:
        fleet.stop(odd, how=signal.SIGKILL) if state == "away" else fleet.lose(odd)
    restarted, reach = change(fleet, away), random.choice(["copied", "one", "all", "all"])
    fleet.say("reaches", reach)
    if reach == "one":
        fleet.reload(random.choice(sorted(fleet.members.keys() - restarted - away)))
    elif reach == "all":
        carry_out(fleet, restarted, away)
    if state == "emptied":
        fleet.start(odd), fleet.attach(odd)
    time.sleep(random.choice([0.02, 0.1, 0.4, 0.7, 1, 3]))
    leaving = [name for name in fleet.running if name not in fleet.members and fleet.runs(name)]
    fleet.stop(*fleet.running, how=random.choice([signal.SIGKILL, signal.SIGTERM]))
    fleet.say("upgrading")
    fleet.install(RBF), fleet.start(*fleet.members, *leaving), fleet.attach(*fleet.members)
    wrong = []
    if not fleet.settle(40):
        wrong.append(f"it does not settle: {[*map(fleet.health, fleet.members)]}")
        fleet.attest(), fleet.settle(20)
    time.sleep(2)
    fleet.is_sending = False
    time.sleep(4)
    until(lambda: not any(fleet.judge()), 15, 2)
    wrong += fleet.judge()
    wrong += [f"{name} runs on" for name in leaving if fleet.runs(name)]
    fleet.say(sum(one[1] == "confirmed" for one in fleet.sent), "confirmed", *wrong)
    return wrong


main(scenario)
