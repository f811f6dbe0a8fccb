"""A pair on 0.5.0 (`OLD_RBF`) is upgraded as it is. One later change makes it seven under byzantine:2.

Nothing fails and all are up, but the new members have neither the old broadcasts nor a `missed`.
With `--four` it becomes four under byzantine:1, and b's folder is lost. The control adds the members first.
"""

import asyncio
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "nodes"))
import nodes_rig as rig

LINES = [f"setting{at}" for at in range(20)]


async def upgrade_a_pair(g):
    g.program = os.environ["OLD_RBF"]
    (g.folder / "p.rbp").write_text(rig.RELAY)
    await g.run("bundle", "p.rbp", "--n=2", "--fault=crash:1", "--key=f.key", "--out=2-crash:1.bundle")
    addresses = [f"{name}=127.0.0.1:{await g._relay('*', name)}" for name in "ab"]
    await g.run("keys", "epoch-1", *addresses, "--fault", "crash:1", "--foundry", "f.key.pub")
    for name in "ab":
        words = f"node 2-crash:1.bundle epoch-1/group.json --keys epoch-1/{name}.keys --first-start".split()
        words += ["--listen", f"127.0.0.1:{g.port(name)}", "--data", g.data(name)]
        with (g.folder / f"{name}.old").open("w") as output:
            g.processes[name] = subprocess.Popen(
                [g.program, *words], cwd=g.folder, stdin=subprocess.PIPE, stdout=output, bufsize=0
            )
    g.processes["a"].stdin.write("\n".join([*LINES, ""]).encode())
    await rig.require("the deliveries", lambda: LINES[-1] in (g.folder / "b.old").read_text())
    await asyncio.sleep(6)
    await asyncio.gather(*(g.stop(name, signal.SIGTERM) for name in "ab"))
    g.program, g.epoch, g.members, g.fault, g.used = rig.RBF, 1, list("ab"), "crash:1", set("ab")
    await g.certify()
    await g.give_files()
    await asyncio.gather(*map(g.start, "ab"))
    await rig.require("all being up", g.all_up)


async def scenario(g):
    await upgrade_a_pair(g)
    members, fault = ("abcd", "byzantine:1") if "--four" in sys.argv else ("abcdefg", "byzantine:2")
    if rig.CONTROL:
        await g.begin(members, "crash:1")
    await g.certify(members, fault)
    if "--four" in sys.argv:
        await g.stop("b")
        shutil.rmtree(g.data("b"))
    await g.give_files()
    await asyncio.gather(*(g.start(name) for name in members if not g.runs(name)))
    await rig.require("all being up", g.all_up)
    await g.send("a", ["later"])
    logs = {name: await g.follow(name) for name in members}
    await asyncio.sleep(30)
    is_short = False
    for name, log in logs.items():
        got = sum(event.get("text") in LINES for event in log)
        missed = sum(event["count"] for event in log if event["event"] == "missed")
        health = await g.health(name)
        g.say(
            f"{name} has {got} of {len(LINES)}, missed {missed},", health["members"][name], health["alarms"]
        )
        is_short |= got + missed < len(LINES)
    return is_short


if __name__ == "__main__":
    rig.main(scenario)
