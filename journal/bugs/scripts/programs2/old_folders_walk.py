"""Upgrades groups of 0.3.0 (`OLD_RBF`) as the manual says, with nothing changed. Give the name of a case."""

import asyncio
import os
import signal
import subprocess
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "nodes"))
import nodes_rig as rig

OTHERS = (
    "protocol others\non broadcast: send M to others, deliver\non M from all: send M to others, deliver\n"
)
CASES = {  # members, fault models, protocol, epochs, and what the nodes are given
    "plain": ("abc", ["crash:1"], rig.RELAY, 1, "p.bundle"),
    "unsorted": ("cab", ["crash:2", "crash:1"], rig.RELAY, 3, "p.bundle"),
    "liars": ("dcba", ["byzantine:1", "crash:1,uniform"], rig.BRACHA, 2, "p.bundle"),
    "text": ("abcd", ["byzantine:1"], rig.BRACHA, 1, "p.rbp"),
    "others": ("ab", ["crash:1"], OTHERS, 1, "p.bundle"),
    "changed": ("abc", ["crash:1"], rig.RELAY, 1, "p.bundle"),
}


async def scenario(g):
    members, models, text, epochs, given = CASES[sys.argv[1]]
    g.program, faults = os.environ["OLD_RBF"], [f"--fault={each}" for each in models]
    (g.folder / "p.rbp").write_text(text)
    await g.run("bundle", "p.rbp", f"--n={len(members)}", *faults, "--key=f.key", "--out=p.bundle")
    addresses = [f"{name}=127.0.0.1:{g.port(name)}" for name in members]
    await g.run("keys", "epoch-1", *addresses, *faults, "--foundry", "f.key.pub")
    for epoch in range(1, epochs):
        await g.run("keys", f"epoch-{epoch + 1}", "--after", f"epoch-{epoch}/group.json")

    def start(name, folder, *more):
        words = f"node {given} {folder}/group.json --keys {folder}/{name}.keys --data state-{name}".split()
        with (g.folder / f"{name}.log").open("w") as log:
            g.processes[name] = subprocess.Popen(
                [g.program, *words, *more],
                cwd=g.folder,
                stdin=subprocess.PIPE,
                stdout=log,
                stderr=log,
                bufsize=0,
            )

    for name in members:
        start(name, f"epoch-{epochs}", "--first-start")
    g.processes["a"].stdin.write(b"old line\n")
    await rig.require("the deliveries", lambda: all("old line" in g.log(name) for name in members))
    await asyncio.sleep(5)
    await asyncio.gather(*(g.stop(name, signal.SIGTERM) for name in members))
    g.program = rig.RBF
    if sys.argv[1] == "changed":
        (g.folder / "q.rbp").write_text(OTHERS)
        await g.run("bundle", "q.rbp", "--n=3", *faults, "--key=f.key", f"--out={(given := 'q.bundle')}")
    bundle = ["--bundle", given] * given.endswith("bundle")
    await g.run("keys", "new", "--after", f"epoch-{epochs}/group.json", *bundle)
    for name in members:
        if sys.argv[1] == "changed":
            await g.run("enrol", name, f"--keys=new/{name}.keys", f"--data=state-{name}")
        start(name, "new", "--socket", f"{name}.socket")
    g.epoch, g.members = epochs + 1, list(members)
    if not await rig.within(30, g.all_up):
        g.say(g.log("a")[-600:])
        return True
    await g.send("a", ["new line"])
    log = await g.follow("b")
    await asyncio.sleep(2)
    return [each.get("text") for each in log] != ["old line", "new line"]


rig.main(scenario)
