"""A member on an empty folder gets the history from before an upgrade after the origin's later broadcasts.

`OLD_RBF` names the command of release 0.5.0. In the control the member keeps its folder.
"""

import asyncio
import os
import shutil
import signal
import subprocess

import nodes_rig as rig


async def scenario(g):
    g.program, bundle = os.environ["OLD_RBF"], "3-crash:1.bundle"
    (g.folder / "p.rbp").write_text(rig.RELAY)
    await g.run(*f"bundle p.rbp --n 3 --fault crash:1 --key f.key --out {bundle}".split())
    addresses = [f"{name}=127.0.0.1:{g.port(name)}" for name in "abc"]
    await g.run("keys", "epoch-1", *addresses, "--fault", "crash:1", "--foundry", "f.key.pub")
    for name in "abc":
        words = f"node {bundle} epoch-1/group.json --keys epoch-1/{name}.keys --first-start --data".split()
        with (g.folder / f"{name}.old").open("w") as output:
            g.processes[name] = subprocess.Popen(
                [g.program, *words, g.data(name)],
                cwd=g.folder,
                stdin=subprocess.PIPE,
                stdout=output,
                bufsize=0,
            )
    g.processes["a"].stdin.write(b"relay=1\n" * 2000 + b"breaker7=closed\n")
    await rig.require(
        "the deliveries", lambda: all("breaker7" in (g.folder / f"{m}.old").read_text() for m in "abc")
    )
    await asyncio.sleep(4)
    await asyncio.gather(*(g.stop(name, signal.SIGTERM) for name in "abc"))

    g.program, g.epoch, g.members, g.fault, g.used = rig.RBF, 1, list("abc"), "crash:1", set("abc")
    await g.certify()
    await g.give_files()
    await asyncio.gather(*map(g.start, "abc"))
    await g.send("a", ["breaker7=open"])
    await rig.require("all being up", g.all_up)
    await g.stop("c")
    if not rig.CONTROL:
        shutil.rmtree(g.data("c"))
    await g.start("c")
    events = await g.follow("c", None)
    await rig.require("c's catching up", lambda: len(events) == 2002)
    texts = [e["text"] for e in events if "breaker7" in e["text"]]
    print("c got:", texts)
    return texts[-1] != "breaker7=open"


rig.main(scenario)
