"""A backup is copied over a killed member's folder, where SQLite's log stays. It shows `up`, but is damaged.

Its peer's disk is then replaced, and the pair's confirmed broadcasts are gone. The control deletes that log.
"""

import shutil
import signal

import nodes_rig as rig


async def scenario(g):
    async def send(count, size):
        for _ in range(count):
            texts.append(f"n{len(texts)}")
            await g.send("ab"[len(texts) % 2], [texts[-1].ljust(size)])

    async def is_up_with_restarts():
        if not g.runs("a"):
            await g.start("a")
        return await g.all_up()

    texts = []
    await g.begin("ab", "crash:1")
    await send(30, 100)
    await g.stop("a", signal.SIGTERM)
    shutil.copytree(g.data("a"), g.folder / "backup")
    await g.start("a")
    await send(50, 30_000)
    await rig.within(3, bool)
    await g.stop("a")
    if rig.CONTROL:
        (g.data("a") / "history.db-wal").unlink()
    shutil.copytree(g.folder / "backup", g.data("a"), dirs_exist_ok=True)
    await rig.require("a's being up", is_up_with_restarts)
    await rig.within(15, bool)
    await rig.require("a's being up", is_up_with_restarts)
    for name in "ab":
        await g.run("health", f"{name}.socket")
    g.say("health is well at both, so b's disk is replaced")
    await g.stop("b", signal.SIGTERM)
    shutil.rmtree(g.data("b"))
    await g.start("b")
    await rig.require("both being up", is_up_with_restarts)
    events = await g.follow("b", None)
    await rig.within(10, lambda: len(events) == len(texts))
    print(f"b has {len(events)} events of {len(texts)} confirmed broadcasts", g.log("a"), sep="\n")
    return {e.get("text", "").strip() for e in events} != set(texts)


rig.main(scenario)
