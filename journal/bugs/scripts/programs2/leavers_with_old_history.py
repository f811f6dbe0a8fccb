"""Five of 0.5.0 (`OLD_RBF`) under byzantine:1 are upgraded, move to a network, and change. Give a case.

It fails if a removed member runs on, or a member lacks the old history. In the control nobody is dead.
"""

import asyncio
import os
import signal
import subprocess
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "groups"))
from groups_rig import main, rig

FAULT, SQUARE = "byzantine:1", "a-b a-c a-d b-c b-d c-d"
LINKS = f"{SQUARE} e-b e-c e-d"
CASES = {  # the next members, their links, and who is dead
    "remove": ("abcd", SQUARE, "d"),
    "replace": ("abcdf", f"{SQUARE} f-b f-c f-d", "d"),
    "far": ("abcdf", f"{SQUARE} f-a f-b f-d", "d"),
    "grow": ("abcdfg", f"{SQUARE} f-a f-b f-g g-c g-d", "d"),
    "inner": ("abcdf", f"{SQUARE} f-a f-b f-c", "a"),
}


async def scenario(g):
    members, links, dead = CASES[sys.argv[1]]
    g.program, g.members, g.fault, g.bundle = os.environ["OLD_RBF"], list("abcde"), FAULT, f"5-{FAULT}.bundle"
    g.wires, g.links = {frozenset((one, other)) for one in g.members for other in g.members}, "all"
    (g.folder / "p.rbp").write_text(rig.BRACHA)
    await g.run(*f"bundle p.rbp --n 5 --fault {FAULT} --key f.key --out {g.bundle}".split())
    addresses = [f"{name}=127.0.0.1:{await g._relay('*', name)}" for name in g.members]
    await g.run("keys", "epoch-1", *addresses, "--fault", FAULT, "--foundry", "f.key.pub")
    for name in g.members:
        words = f"node {g.bundle} epoch-1/group.json --keys epoch-1/{name}.keys --first-start".split()
        words += ["--listen", f"127.0.0.1:{g.port(name)}", "--data", g.data(name)]
        with (g.folder / f"{name}.old").open("w") as output:
            g.processes[name] = subprocess.Popen(
                [g.program, *words], cwd=g.folder, stdin=subprocess.PIPE, stdout=output, bufsize=0
            )
    g.processes["e"].stdin.write(b"old line\n")
    await rig.require("the delivery", lambda: "old line" in (g.folder / "b.old").read_text())
    await asyncio.sleep(5)
    await asyncio.gather(*(g.stop(name, signal.SIGTERM) for name in g.members))
    g.program, g.epoch, g.used = rig.RBF, 1, set(g.members)
    await g.certify()
    await g.give_files()
    await asyncio.gather(*map(g.start, g.members))
    await rig.require("all being up", g.all_up)
    await g.certify(links=LINKS)
    await g.give_files()
    await rig.require("all being up", g.all_up)
    g.unwire()
    await g.send("e", ["later"])
    await g.certify(members, links=links)
    await g.stop("" if rig.CONTROL else dead)
    await g.give_files()
    await asyncio.gather(*(g.start(name) for name in members if name not in g.used))
    g.say("changed")
    has_left = await rig.within(60, lambda: not g.runs("e"))
    is_up = await rig.within(30, lambda: g.all_up([name for name in members if g.runs(name)]))
    await g.show()
    log = await g.follow(members[-1] if g.runs(members[-1]) else "a")
    await asyncio.sleep(12)
    g.say(has_left, is_up, got := [each.get("text") for each in log])
    return not (has_left and is_up and got == ["old line", "later"])


main(scenario)
