"""Two of seven members are behind at the upgrade from RBF_OLD. One calls the other a liar as they catch up.

It is a race, so the first start is tried up to eight times from copies of the old folders.
With `--control` only one is behind.
"""

import shutil
import subprocess
import time
from pathlib import Path

from fleet_rig import CONTROL, OLD, RBF, main, until
from folders_walk import BRACHA


def scenario(fleet):
    fleet.members = {name: fleet.new_address() for name in "abcdefg"}
    Path("p.rbp").write_text(BRACHA), fleet.install(OLD)
    model = "--fault", "byzantine:2"
    fleet.run("bundle", "p.rbp", "--n", 7, *model, "--key", "f.key", "--out", "p.bundle")
    fleet.run("keys", "files", *map("=".join, fleet.members.items()), *model, "--foundry", "f.key.pub")
    for name in fleet.members:
        (start := Path(f"devices/{name}/start")).parent.mkdir(parents=True), start.touch(0o755)
        words = f"p.bundle files/group.json --keys files/{name}.keys --data devices/{name}/data"
        start.write_text(f'#!/bin/sh\nexec rbfoundry node {words} "$@"\n')
        fleet.running[name] = subprocess.Popen(start, 0, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)
    time.sleep(6)
    for at, stopping in enumerate(["a", "" if CONTROL else "b", "bcdefg"]):
        for name in "cdefg":
            fleet.running[name].stdin.write("".join(f"{name} {at} {n}\n" for n in range(100)).encode())
        time.sleep(4)
        fleet.stop(*stopping)
    fleet.install(RBF), shutil.move("files", "old"), shutil.copytree("devices", "copies")
    fleet.run("keys", "files", "--after", "old/group.json", "--bundle", "p.bundle")
    for attempt in range(1, 9):
        fleet.start(*fleet.members)
        until(lambda: all(map(fleet.health, fleet.members)), 30)
        time.sleep(3)
        if blaming := [one for one in map(fleet.health, fleet.members) if "liar" in one["members"].values()]:
            fleet.say(
                "start", attempt, *((one["member"], one["faults_left"], one["alarms"]) for one in blaming)
            )
            return True
        fleet.stop(*fleet.members), shutil.rmtree("devices"), shutil.copytree("copies", "devices")
    return False


main(scenario)
