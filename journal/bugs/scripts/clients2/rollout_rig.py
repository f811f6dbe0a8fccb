"""Runs a rollout's controllers from copies of their folders, as docs/fleet.md says."""

import json
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "clients"))
import clients_rig as rig

ADDRESSES = rig.free_addresses(12)


def fleet(members, kind, *args):
    rows = "".join(f'North,c{i},{ADDRESSES[i]},"{kind}",200\n' for i in members)
    rig.put("fleet.csv", "Group,Controller,Address,Failure kind,Budget\n" + rows)
    done = rig.rbf("fleet", "fleet.csv", "--rollout", "ro", "--data", rig.DATA, "--time", 1, "--json", *args)
    change = json.loads(done.stdout)["rollout"][0]
    print(f"fleet exits with {done.returncode}: {change}")
    return rig.WORK / change["folder"]


class Machine(rig.Node):
    def __init__(self, index, epoch):
        self.name = f"c{index}"
        self.home, self.output = rig.WORK / self.name, rig.WORK / f"{self.name}.events"
        self.copy(epoch)
        self.start()

    def copy(self, epoch):
        shutil.copytree(epoch / self.name, self.home, dirs_exist_ok=True)

    def start(self):
        env = rig.ENV | {"PATH": f"{Path(rig.RBF).parent}{os.pathsep}{rig.ENV['PATH']}"}
        with self.output.open("ab") as events, (rig.WORK / f"{self.name}.errors").open("ab") as errors:
            streams = {"stdin": subprocess.PIPE, "stdout": events, "stderr": errors}
            self.process = rig.spawn(self.home / "start", env=env, **streams)

    def reload(self, epoch):
        self.copy(epoch)
        self.process.send_signal(signal.SIGHUP)

    def texts(self):
        return sorted({event["text"] for event in self.events("delivery", "replayed")})

    def errors(self):
        return (rig.WORK / f"{self.name}.errors").read_text().splitlines()


def settled(machines, epoch, seconds=30):
    def is_settled(one):
        return one.sees_all_up() and one.health()["epoch"] == epoch and not one.health()["warnings"]

    return rig.until(lambda: all(map(is_settled, machines)), seconds)


def require(is_ready):
    if not is_ready:
        raise RuntimeError("the group did not get ready")
