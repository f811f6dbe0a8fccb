"""Among liars, a member uses up its rounds while a peer is dead, and then its wait is ended. Give a case.

It fails if the member does not come `up`, a later alarm is slow, or the members' events differ.
"""

import asyncio
import shutil
import signal
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "groups"))
from groups_rig import main, rig

from rbfoundry.live import NodeClient

CASE = sys.argv[1]
NETWORK = "a-b a-c a-d b-c b-d c-d e-b e-c e-d"


async def move(g, name):
    await g.stop(name, signal.SIGTERM)
    shutil.copytree(left := g.data(name).rename(g.folder / "left"), g.data(name))
    shutil.rmtree(left)
    await g.start(name)


async def end_the_wait(g, alive):
    async def attest():
        await asyncio.to_thread(NodeClient(g.folder / "a.socket").attest)

    if CASE == "attest":
        await attest()
    elif CASE == "attest-alone":
        await g.stop("a")
        g.cut("a", g.members)
        await g.start("a")
        await attest()
        g.mend()
    elif CASE == "return":
        await g.start("d")
        await rig.within(30, g.all_up)
        await g.stop("d")
    elif CASE == "one-by-one":  # It never has all its peers at once, so it waits on, and this case fails.
        await g.stop("c")
        await g.start("d")
        await asyncio.sleep(8)
        await g.stop("d")
        await g.start("c")
    elif CASE in ("epoch", "close", "rekey", "replace"):
        more = {"close": ["--close"], "rekey": ["--new-key=a"]}.get(CASE, [])
        await g.certify("abce" if CASE == "replace" else "abcd", None, *more)
        if CASE == "rekey":  # The old key is told first, as confirming would otherwise wait for a closing.
            await g.give_files("bc")
            await asyncio.sleep(5)
            await g.stop("a")
        await g.give_files()
        if CASE in ("replace", "rekey"):
            await g.start("e" if CASE == "replace" else "a")
            alive = g.members if CASE == "replace" else alive
    return alive


async def scenario(g):
    g.links = NETWORK if CASE == "network" else "all"
    if CASE == "rollout":  # d is never installed, and nobody is given --first-start
        g.used = set("abcd")
        await g.certify("abcd", "byzantine:1")
        await g.give_files()
        await asyncio.gather(*map(g.start, "abc"))
    else:
        await g.begin("abcde" if CASE == "network" else "abcd", "byzantine:1")
    alive, sent = g.members if CASE == "network" else "abc", ["first"]
    await g.send("b", sent, urgent=True)
    if CASE != "network":
        await g.stop("d")
    for turn in range(7):
        if CASE == "rollout":
            await asyncio.gather(*map(g.stop, alive))
            await asyncio.gather(*map(g.start, alive))
        else:
            await move(g, "a")
        if not await rig.within(18, lambda: g.all_up(alive)):
            g.say("it waits after turn", turn)
            await g.show()
            break
    alive = await end_the_wait(g, alive)
    for step in "ended", "restarted":
        is_up = await rig.within(40, lambda: g.all_up(alive))
        began = time.monotonic()
        sent.append(step)
        await g.send("b", [step], urgent=True)
        g.say(step, f"up: {is_up}, {(took := time.monotonic() - began):.1f} s")
        if not is_up or took > 5:
            await g.show()
            return True
        await g.stop("a")
        await g.start("a")
    logs = [await g.follow(name) for name in alive]
    return not await rig.within(30, lambda: all([e.get("text") for e in log] == sent for log in logs))


main(scenario)
