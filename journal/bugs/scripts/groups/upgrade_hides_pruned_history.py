"""On 0.5.0 (`OLD_RBF`), c is away while a and b confirm more than their history keeps. All are then upgraded.

c lacks broadcasts, and gets no `missed`. With `--empty` it was there, and loses its folder after the upgrade.
In the control the history keeps everything.
"""

import asyncio
import os
import shutil
import signal
import subprocess
import sys

from groups_rig import rig

LINES = [f"setting{at}".ljust(100_000) for at in range(1500)]


async def scenario(g):
    g.program, is_emptied = os.environ["OLD_RBF"], "--empty" in sys.argv
    (g.folder / "p.rbp").write_text(rig.RELAY)
    await g.run("bundle", "p.rbp", "--n=3", "--fault=crash:1", "--key=f.key", "--out=3-crash:1.bundle")
    addresses = [f"{name}=127.0.0.1:{await g._relay('*', name)}" for name in "abc"]
    await g.run("keys", "epoch-1", *addresses, "--fault", "crash:1", "--foundry", "f.key.pub")
    for name in "abc":
        words = f"node 3-crash:1.bundle epoch-1/group.json --keys epoch-1/{name}.keys --first-start".split()
        words += ["--listen", f"127.0.0.1:{g.port(name)}", "--data", g.data(name)]
        words += [] if rig.CONTROL else ["--history", "64"]
        with (g.folder / f"{name}.old").open("w") as output:
            g.processes[name] = subprocess.Popen(
                [g.program, *words], cwd=g.folder, stdin=subprocess.PIPE, stdout=output
            )
    await asyncio.sleep(3)
    if not is_emptied:
        await g.stop("c", signal.SIGTERM)
    pipe = g.processes["a"].stdin
    await asyncio.to_thread(lambda: (pipe.write("\n".join([*LINES, ""]).encode()), pipe.flush()))
    await rig.require("the deliveries", lambda: (g.folder / "b.old").stat().st_size > sum(map(len, LINES)))
    await asyncio.sleep(6)
    await asyncio.gather(*(g.stop(name, signal.SIGTERM) for name in "abc"))
    g.program, g.epoch, g.members, g.fault, g.used = rig.RBF, 1, list("abc"), "crash:1", set("abc")
    await g.certify()
    await g.give_files()
    await asyncio.gather(*map(g.start, "abc"))
    await rig.require("all being up", g.all_up)
    if is_emptied:
        await g.stop("c")
        shutil.rmtree(g.data("c"))
        await g.start("c")
        await rig.require("all being up again", g.all_up)
    events = await g.follow("c")
    await asyncio.sleep(30)
    got, missed = sum("text" in event for event in events), sum(event.get("count", 0) for event in events)
    health = await g.health("c")
    print(f"of {len(LINES)}, c has {got} and has missed {missed}:", health["members"], health["warnings"])
    return got + missed < len(LINES)


rig.main(scenario)
