"""An operator's changes in random order, under load: `changes_walk.py N FAULT SEED STEPS`.

After each, all must be up and confirm, and have every confirmed broadcast once and in order. With `OLD_RBF`
the group begins on 0.5.0. With `FIRST_RBF` it takes its first three steps on that release, 0.6.0.
"""

import asyncio
import contextlib
import itertools
import os
import random
import shutil
import signal
import sys

from removals_rig import rig, upgraded

N, FAULT, SEED, STEPS = int(sys.argv[1]), sys.argv[2], int(sys.argv[3]), int(sys.argv[4])
GENTLE = ["replace", "replace dead", "key"]
KINDS = [*GENTLE, "replace killed", "replace cut", "key dead", "key at once", "close", "lose", "restart all"]
KINDS += ["power cut", "power cut and key", "away", "away", "unsignalled", "empty key", "close and lose"]
dice, numbers, names = random.Random(SEED), itertools.count(), (f"m{at}" for at in itertools.count())
confirmed = []


async def send(g, name, seconds):
    client, text = await g.client(name), f"{name} {next(numbers)}"
    with contextlib.closing(client.writer):
        client.ask("send", text=text, confirm=True)
        async with asyncio.timeout(seconds):
            while (kind := (await client.next())["event"]) == "accepted":
                pass
    if kind == "confirmed":
        confirmed.append(text)
    return kind == "confirmed"


async def load(g, at):
    while True:
        with contextlib.suppress(OSError):
            await send(g, g.members[at], 60)
        await asyncio.sleep(0.05)


async def step(g, kind, name):
    if kind.endswith("dead") or kind == "lose":
        await g.stop(name)
        shutil.rmtree(g.data(name))
    if kind.startswith("replace"):
        new = next(names)
        if kind == "replace cut":
            g.cut(name, [*g.members, new, "*"])
        await g.certify([new if each == name else each for each in g.members])
        await g.give_files()
        if kind == "replace killed":
            await asyncio.sleep(dice.random() / 10)
            await g.stop(name)
            await g.start(name, wait=False)
        await g.start(new)
        if kind == "replace cut":
            await asyncio.sleep(2)
            g.mend()
        await rig.require("the removed member's stop", lambda: not g.runs(name))
    elif kind.startswith("key"):
        await g.certify(None, None, "--new-key", name)
        await g.give_files([each for each in g.members if each != name])
        if kind == "key":
            await rig.require("the old key's stop", lambda: not g.runs(name))
        await g.stop(name, signal.SIGTERM)
        await g.give_files([name])
        await g.start(name)
    elif kind == "close":
        await g.certify(None, None, "--close")
        await g.give_files()
    elif kind == "lose":
        await g.start(name)
    elif kind == "close and lose":
        await step(g, "close", name)
        await step(g, "lose", name)
    elif kind.startswith("power cut"):
        await asyncio.gather(*map(g.stop, g.members))
        shutil.rmtree(g.data(name))
        if kind.endswith("key"):
            await g.certify(None, None, "--new-key", name)
            await g.give_files()
        await asyncio.gather(*map(g.start, g.members))
        if kind.endswith("key"):
            await rig.require("all being up", g.all_up, 40)
            await step(g, "close", name)
    elif kind in ("away", "unsignalled"):
        others = [each for each in g.members if each != name]
        others = [dice.choice(others)] if kind == "away" else others
        await asyncio.gather(*(g.stop(each, signal.SIGTERM) for each in others))
        new = next(names)
        await g.certify([new if each == name else each for each in g.members])
        await g.give_files()
        await g.start(new)
        await asyncio.sleep(2)
        await asyncio.gather(*map(g.start, others))
        await rig.require("the removed member's stop", lambda: not g.runs(name), 40)
    elif kind == "empty key":
        await g.certify(None, None, "--new-key", name)
        await g.give_files([each for each in g.members if each != name])
        await rig.require("the old key's stop", lambda: not g.runs(name), 40)
        await g.give_files([name])
        await step(g, "lose", name)
    else:
        await asyncio.gather(*(g.stop(each, signal.SIGTERM) for each in g.members))
        g.program = rig.RBF
        await asyncio.gather(*map(g.start, g.members))


async def check(g, name, due):
    client = await g.client(name)
    client.ask("follow", after=0)
    events = client.collect()
    await rig.within(20, lambda: due <= {e.get("text") for e in events})
    client.writer.close()
    texts, last = [e["text"] for e in events if "text" in e], {}
    wrong = [e for e in events if "text" not in e] + [f"lacks {text}" for text in due - set(texts)]
    for origin, number in map(str.split, texts):
        if int(number) <= last.get(origin, -1):
            wrong.append(f"{origin} {number} (confirmed: {f'{origin} {number}' in due}) after {last[origin]}")
        last[origin] = int(number)
    if wrong:
        g.say(name, len(wrong), wrong[:5])
    return bool(wrong)


async def scenario(g):
    g.program = os.environ.get("FIRST_RBF", rig.RBF)
    if "OLD_RBF" in os.environ:
        confirmed.extend(f"a {next(numbers)}" for _ in range(1000))
        await upgraded(g, "abcdefg"[:N], FAULT, confirmed)
    else:
        await g.begin("abcdefg"[:N], FAULT)
    g.load = [asyncio.create_task(load(g, at)) for at in range(N)]
    for at in range(STEPS):
        kind = dice.choice(KINDS) if g.program == rig.RBF else dice.choice(GENTLE) if at < 3 else "upgrade"
        g.say(at, kind, name := dice.choice(g.members), "confirmed:", len(confirmed))
        try:
            await step(g, kind, name)
            await rig.require("all being up", g.all_up, 40)
            if not all(await asyncio.gather(*(send(g, each, 30) for each in g.members))):
                raise TimeoutError("a broadcast was not confirmed")
        except (rig.CannotRun, TimeoutError) as error:
            g.say(repr(error))
            for each in g.processes:
                if health := await g.health(each):
                    print(each, *(health[key] for key in ("epoch", "members", "warnings", "alarms")))
            return True
        if any(await asyncio.gather(*(check(g, each, set(confirmed)) for each in g.members))):
            return True
    return False


rig.main(scenario)
