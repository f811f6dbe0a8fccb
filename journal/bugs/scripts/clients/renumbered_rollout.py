"""A group is rolled out anew under its old name while d is off. Later d is switched on with its old data.

It must refuse the new group's files, or else deliver just what the others do. `--crash` runs crash:1.
The control keeps to the first folder.
"""

import json
import shutil
import signal
import sys
import time

from clients_rig import CONTROL, DATA, WORK, Node, finish, free_addresses, must, put, until, up

up()
fault = "crash:1" if "--crash" in sys.argv else "byzantine:1"
rows = [f"g,{name},{fault},100,{at}\n" for name, at in zip("abcd", free_addresses(4), strict=True)]
file = put("fleet.csv", "".join(["Group,Controller,Failure kind,Budget,Address\n", *rows]))


def install(folder, *more):
    """Rolls out, and puts the files where `Node` reads them."""
    options = "--data", DATA, "--time", 1, "--json", "--key", "foundry.key", "--rollout", folder
    epoch = WORK / json.loads(must("fleet", file, *options, *more))["rollout"][0]["folder"]
    (WORK / "epoch-1").mkdir(exist_ok=True)
    shutil.copy(epoch / "a/protocol.bundle", WORK / "found.bundle")
    shutil.copy(epoch / "a/group.json", WORK / "epoch-1")
    for name in "abcd":
        shutil.copy(epoch / name / "member.keys", WORK / f"epoch-1/{name}.keys")


def texts(node):
    return {event["text"] for event in node.events("delivery", "replayed")}


def require(test):
    if not until(test, 40):
        raise RuntimeError("the group did not get there")


def all_up(nodes, epoch):
    def is_good(health):
        states = [health.get("members", {}).get(node.name) for node in nodes]
        return health.get("epoch") == epoch and set(states) == {"up"} and not health["warnings"]

    require(lambda: all(is_good(node.health()) for node in nodes))


def say(nodes, *lines):
    nodes[0].say(*lines)
    require(lambda: all(lines[-1] in texts(node) for node in nodes))


install("rollout")
*three, d = nodes = [Node(name) for name in "abcd"]
all_up(nodes, 1)
say(nodes, "old0", "old1", "old2")
d.stop()
folder = "rollout" if CONTROL else "rollout-new"
if not CONTROL:
    for node in three:
        node.stop()
        shutil.rmtree(WORK / f"state-{node.name}")
        node.output.unlink()
    install(folder)
    all_up(three := [Node(name) for name in "abc"], 1)
say(three, *(new := [f"new{number}" for number in range(5)]))
install(folder, "--renew", "g")
for node in three:
    node.process.send_signal(signal.SIGHUP)
all_up(three, 2)
before, d = [texts(node) for node in three], Node("d")
until(lambda: d.process.poll() is not None, 10)
is_refused = d.process.poll() == 2 and not CONTROL
all_up(running := three if is_refused else [*three, d], 2)
say(running, "last")
time.sleep(12)
lacks = [] if is_refused else sorted(set(new) - texts(d))
stale = sorted(set().union(*(texts(node) - had - {"last"} for node, had in zip(three, before, strict=True))))
said = (WORK / "d.errors").read_text().strip()[-200:] if is_refused else f"it never gets {lacks}"
finish(lacks or stale, f"d: {said}; the others are given {stale} of the earlier group")
