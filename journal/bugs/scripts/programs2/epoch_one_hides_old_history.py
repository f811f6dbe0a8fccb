"""Release 0.6.0 (`MID_RBF`) has begun a new group on a folder of 0.5.0 (`OLD_RBF`), beside three empty ones.

On today's release, a member on an empty folder neither gets the old broadcast nor reports it.
In the control, 0.6.0 follows the old group's file, so that its first certificate has number 2.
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

FAULT = "byzantine:1"


async def scenario(g):
    g.program = os.environ["OLD_RBF"]
    (g.folder / "p.rbp").write_text(rig.BRACHA)
    await g.run(*f"bundle p.rbp --n 4 --fault {FAULT} --key f.key --out 4-{FAULT}.bundle".split())
    addresses = [f"{name}=127.0.0.1:{await g._relay('*', name)}" for name in "abcd"]
    await g.run("keys", "epoch-1", *addresses, "--fault", FAULT, "--foundry", "f.key.pub")
    for name in "abcd":
        words = f"node 4-{FAULT}.bundle epoch-1/group.json --keys epoch-1/{name}.keys --first-start".split()
        words += ["--listen", f"127.0.0.1:{g.port(name)}", "--data", g.data(name)]
        with (g.folder / f"{name}.old").open("w") as output:
            g.processes[name] = subprocess.Popen(
                [g.program, *words], cwd=g.folder, stdin=subprocess.PIPE, stdout=output, bufsize=0
            )
    g.processes["a"].stdin.write(b"old line\n")
    await rig.require("the delivery", lambda: "old line" in (g.folder / "b.old").read_text())
    await asyncio.sleep(5)
    await asyncio.gather(*(g.stop(name, signal.SIGTERM) for name in "abcd"))
    g.program, g.used = os.environ["MID_RBF"], set("abcd")
    if rig.CONTROL:
        g.epoch, g.members = 1, list("abcd")
    else:
        shutil.rmtree(g.folder / "epoch-1")
    await g.certify("abcd", FAULT)
    await g.give_files()
    for name in "bcd":
        shutil.rmtree(g.data(name))
    for g.program in os.environ["MID_RBF"], rig.RBF:
        await asyncio.gather(*(g.stop(name, signal.SIGTERM) for name in "abcd"))
        await asyncio.gather(*map(g.start, "abcd"))
        await rig.require("all being up", g.all_up)
    logs = {name: await g.follow(name) for name in "ad"}
    await asyncio.sleep(25)
    g.say({name: [each["event"] for each in log] for name, log in logs.items()})
    return not logs["d"]


rig.main(scenario)
