"""On 0.5.0 (`OLD_RBF`), c stops after 500 of 900 broadcasts, and a and b prune the oldest. All are upgraded.

Then d joins. It gets all 900, and also a `missed`. In the control nobody prunes.
With `--far` there are 1,500, so that some are really gone, and the counts are too high.
"""

import asyncio
import os
import signal
import subprocess
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "nodes"))
import nodes_rig as rig

LINES = [f"setting{at}".ljust(100_000) for at in range(1500 if "--far" in sys.argv else 900)]


async def upgrade(g, seen_by_c, prunes):
    async def write(lines, upto):
        pipe = g.processes["a"].stdin
        await asyncio.to_thread(lambda: (pipe.write("\n".join([*lines, ""]).encode()), pipe.flush()))
        await rig.require("the deliveries", lambda: (g.folder / "b.old").stat().st_size > upto * 100_000)
        await asyncio.sleep(6)

    g.program = os.environ["OLD_RBF"]
    (g.folder / "p.rbp").write_text(rig.RELAY)
    await g.run("bundle", "p.rbp", "--n=3", "--fault=crash:1", "--key=f.key", "--out=3-crash:1.bundle")
    addresses = [f"{name}=127.0.0.1:{await g._relay('*', name)}" for name in "abc"]
    await g.run("keys", "epoch-1", *addresses, "--fault", "crash:1", "--foundry", "f.key.pub")
    for name in "abc":
        words = f"node 3-crash:1.bundle epoch-1/group.json --keys epoch-1/{name}.keys --first-start".split()
        words += ["--listen", f"127.0.0.1:{g.port(name)}", "--data", g.data(name)]
        words += ["--history", "64"] * prunes
        with (g.folder / f"{name}.old").open("w") as output:
            g.processes[name] = subprocess.Popen(
                [g.program, *words], cwd=g.folder, stdin=subprocess.PIPE, stdout=output
            )
    await asyncio.sleep(3)
    await write(LINES[:seen_by_c], seen_by_c)
    await g.stop("c", signal.SIGTERM)
    await write(LINES[seen_by_c:], len(LINES))
    await asyncio.gather(*(g.stop(name, signal.SIGTERM) for name in "abc"))
    g.program, g.epoch, g.members, g.fault, g.used = rig.RBF, 1, list("abc"), "crash:1", set("abc")
    await g.certify()
    await g.give_files()
    await asyncio.gather(*map(g.start, "abc"))
    await rig.require("all being up", g.all_up)


async def count(g, name):
    events = await g.follow(name)
    await asyncio.sleep(25)
    got = len({event["text"] for event in events if "text" in event})
    missed = [event["count"] for event in events if event["event"] == "missed"]
    print(f"of {len(LINES)}, {name} has {got} and has missed {missed}:", (await g.health(name))["alarms"])
    return got + sum(missed)


async def scenario(g):
    await upgrade(g, 500, prunes=not rig.CONTROL)
    await g.begin("abcd", "crash:1")
    return max(await asyncio.gather(count(g, "c"), count(g, "d"))) > len(LINES)


if __name__ == "__main__":
    rig.main(scenario)
