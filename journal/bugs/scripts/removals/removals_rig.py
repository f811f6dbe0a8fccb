"""The rig of real controllers, with a group that begins on release 0.5.0, whose command is `OLD_RBF`."""

import asyncio
import os
import signal
import subprocess
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "nodes"))
import nodes_rig as rig


async def upgraded(g, names, fault, lines):
    """a broadcasts the lines on the old release, and then all start on today's."""
    g.program, bundle = os.environ["OLD_RBF"], f"{len(names)}-{fault}.bundle"
    (g.folder / "p.rbp").write_text(rig.BRACHA if "byzantine" in fault else rig.RELAY)
    await g.run(*f"bundle p.rbp --n {len(names)} --fault {fault} --key f.key --out {bundle}".split())
    addresses = [f"{name}=127.0.0.1:{await g._relay('*', name)}" for name in names]
    await g.run("keys", "epoch-1", *addresses, "--fault", fault, "--foundry", "f.key.pub")
    for name in names:
        words = f"node {bundle} epoch-1/group.json --keys epoch-1/{name}.keys --first-start".split()
        words += ["--listen", f"127.0.0.1:{g.port(name)}", "--data", g.data(name)]
        with (g.folder / f"{name}.old").open("w") as output:
            g.processes[name] = subprocess.Popen(
                [g.program, *words], cwd=g.folder, stdin=subprocess.PIPE, stdout=output
            )
    pipe = g.processes["a"].stdin
    await asyncio.to_thread(lambda: (pipe.write("\n".join([*lines, ""]).encode()), pipe.flush()))
    await rig.require(
        "the deliveries", lambda: all(lines[-1] in (g.folder / f"{m}.old").read_text() for m in names)
    )
    await asyncio.sleep(4)
    await asyncio.gather(*(g.stop(name, signal.SIGTERM) for name in names))
    g.program, g.epoch, g.members, g.fault, g.used = rig.RBF, 1, list(names), fault, set(names)
    await g.certify()
    await g.give_files()
    await asyncio.gather(*map(g.start, names))
    await rig.require("all being up", g.all_up)
