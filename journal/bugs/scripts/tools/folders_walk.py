"""Upgrades four controllers from RBF_OLD with `keys --after`, and then replaces each one's folder in turn.

With `--abrupt` they are killed under load, and converted with `enrol --resend`.
"""

import json
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from fleet_rig import OLD, RBF, main, until

BRACHA = """protocol bracha
on broadcast: send INIT to all
on INIT from origin: send ECHO to all
on ECHO from (n+f)/2+1 of all: send READY to all
on READY from f+1 of all: send READY to all
on READY from 2*f+1 of all: deliver
"""
ABRUPT = "--abrupt" in sys.argv


def scenario(fleet):
    fleet.members = {name: fleet.new_address() for name in "abcd"}
    Path("p.rbp").write_text(BRACHA), fleet.install(OLD)
    fleet.run("keys", "files", *map("=".join, fleet.members.items()), "--fault", "byzantine:1")
    for name in fleet.members:
        (start := Path(f"devices/{name}/start")).parent.mkdir(parents=True), start.touch(0o755)
        words = f"p.rbp files/group.json --keys files/{name}.keys --data devices/{name}/data"
        start.write_text(f'#!/bin/sh\nexec rbfoundry node {words} "$@"\n')
        with open(f"{name}.out", "w") as out:
            fleet.running[name] = subprocess.Popen(start, stdin=subprocess.PIPE, stdout=out, bufsize=0)
    time.sleep(8)
    for number in range(-300, 0):
        for name, process in fleet.running.items():
            process.stdin.write(f"{name} plain {number}\n".encode())
        time.sleep(0.003)
    time.sleep(0 if ABRUPT else 6)
    fleet.stop(*fleet.members, how=signal.SIGKILL if ABRUPT else signal.SIGTERM)
    fleet.install(RBF), shutil.move("files", "old"), fleet.run("keys", "files", "--after", "old/group.json")
    for name in fleet.members:
        printed = [json.loads(line) for line in Path(f"{name}.out").read_text().split("\n")[:-1]]
        fleet.events[name] += [one for one in printed if "position" in one]
        lines = [one["line"] for one in printed if one["event"] == "accepted"] if ABRUPT else range(1, 301)
        fleet.sent += [(f"{name} plain {line - 301}", "confirmed", 1, 0) for line in lines]
        if ABRUPT:
            words = f"enrol {name} --keys files/{name}.keys --data devices/{name}/data --resend"
            fleet.say(fleet.run(*words.split()).stderr)
    fleet.epoch, wrong = 2, []
    for lost in "", *fleet.members:
        fleet.lose(lost), fleet.start(*fleet.members), fleet.attach(*fleet.members)
        if not until(
            lambda: not any(fleet.run("health", f"{n}.socket", codes=()).returncode for n in "ab"), 15
        ):
            fleet.say("not healthy:", fleet.health("a"))
        time.sleep(2)
        for name, events in fleet.events.items():
            new = [one["text"] for one in events if one["event"] == "delivery"]
            lacking = {one[0] for one in fleet.sent if one[2] == 1} - {one.get("text") for one in events}
            missed = sum(one["count"] for one in events if one["event"] == "missed")
            if len(lacking) > missed or len(new) > len({*new}):
                wrong.append(
                    f"lost {lost!r}: {name} lacks {sorted(lacking)[:5]} of {len(lacking)}, missed {missed}"
                )
                wrong.append(f"and got {len(new) - len({*new})} as a delivery twice")
    fleet.is_sending = False
    time.sleep(4)
    print(*(wrong := wrong + ([] if ABRUPT else list(fleet.judge()))), sep="\n")
    return wrong


if __name__ == "__main__":
    main(scenario)
