"""Controllers that are rolled out by host name listen where no peer reaches them.

A machine is a private mount namespace with its own /etc/hosts, so this needs `unshare -rm`. Every address
is on loopback. With --ipv6, each name has only an IPv6 address.
"""

import json
import shutil
import subprocess
import sys

from clients_rig import CONTROL, DATA, ENV, RBF, WORK, finish, free_addresses, must, put, spawn, until

IPV6 = "--ipv6" in sys.argv and not CONTROL
NAMES = [f"rtu{number}" for number in range(1, 5)]
places = {name: place.split(":") for name, place in zip(NAMES, free_addresses(4), strict=True)}
rows = "".join(f"North,{n},1 liar,100,{n},{int(places[n][1]) + i}\n" for i, n in enumerate(NAMES))
put("fleet.csv", f"Group,Controller,Failure kind,Budget,Host,Port\n{rows}")
must("fleet", "fleet.csv", "--data", DATA, "--workers", 2, "--time", 1, "--rollout", "rollout")
(WORK / "bin").mkdir()
put("bin/rbfoundry", f'#!/bin/sh\nexec "{RBF}" "$@"\n').chmod(0o755)
switch = put("nsswitch.conf", "passwd: files\nhosts: files\n")
subprocess.run(["unshare", "-rm", "mount", "--bind", switch, "/etc/nsswitch.conf"], check=True)


def address(name, machine):
    return "::1" if IPV6 else "127.0.1.1" if name == machine and not CONTROL else places[name][0]


def start(machine):
    home = shutil.copytree(WORK / "rollout/north/epoch-1" / machine, WORK / machine)
    hosts = put(f"hosts-{machine}", "".join(f"{address(name, machine)} {name}\n" for name in NAMES))
    script = (
        f"mount --bind {hosts} /etc/hosts && mount --bind {switch} /etc/nsswitch.conf && exec {home}/start"
    )
    with (home / "events").open("wb") as events:
        env = ENV | {"PATH": f"{WORK / 'bin'}:{ENV['PATH']}"}
        return spawn("unshare", "-rm", "sh", "-c", script, env=env, stdin=subprocess.PIPE, stdout=events)


def has_alarm(name):
    lines = (WORK / name / "events").read_text().split("\n")[:-1]
    return any(json.loads(line).get("text") == "alarm" for line in lines)


nodes = [start(name) for name in NAMES]
nodes[0].stdin.write(b"alarm\n")
nodes[0].stdin.flush()
until(lambda: all(map(has_alarm, NAMES)), 15)
count, running = sum(map(has_alarm, NAMES)), sum(node.poll() is None for node in nodes)
finish(count < 4, f"{running} of 4 controllers run, and {count} delivered the alarm")
