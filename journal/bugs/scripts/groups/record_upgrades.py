"""Takes folders through earlier releases under faults: `record_upgrades.py N FAULT SEED COMMAND...`.

The commands are those of 0.3.0, 0.5.0 and 0.6.0, or some of them. On today's release, members then lose their
folders, get back those of any earlier release, and are replaced. Each must end with every broadcast, once.
"""

import asyncio
import itertools
import json
import random
import shutil
import signal
import subprocess
import sys
from collections import Counter, defaultdict

from groups_rig import main, rig

N, FAULT, SEED, *RELEASES = sys.argv[1:]
dice, numbers, owed, backups = random.Random(SEED), itertools.count(), set(), defaultdict(list)
meanings = {}


def texts_of(name):
    texts = [f"{dice.choice('!--')}{name}:{next(numbers)}" for _ in range(dice.choice([1, 5, 60]))]
    owed.update(texts)
    return [text.ljust(dice.choice([0] * 9 + [512, 513, 1024, 20000, 300000])) for text in texts]


def start_old(g, name):
    words = f"node {name}.bundle {name}.json --keys {name}.keys --listen 127.0.0.1:{g.port(name)}".split()
    words += ["--data", g.data(name), *["--first-start"] * (name not in g.used), *g.options]
    g.used.add(name)
    with (g.folder / f"{name}.old").open("a") as output, (g.folder / f"{name}.log").open("a") as log:
        g.processes[name] = subprocess.Popen(
            [g.program, *words], cwd=g.folder, stdin=subprocess.PIPE, stdout=output, stderr=log, bufsize=0
        )


async def send_old(g):
    lasts = []
    for name, process in g.processes.items():
        texts = texts_of(name)
        await asyncio.to_thread(process.stdin.write, "\n".join([*texts, ""]).encode())
        lasts.append(texts[-1])
    outputs = [g.folder / f"{name}.old" for name in g.processes]
    for output, last in itertools.product(outputs, lasts):
        await rig.require("an old delivery", lambda: last in output.read_text())  # noqa: B023
    await asyncio.sleep(4)


async def run_old(g):
    g.members, g.fault, g.bundle = list("abcdefg"[: int(N)]), FAULT, f"{N}-{FAULT}.bundle"
    g.wires = {*map(frozenset, itertools.combinations(g.members, 2))}
    if not g.epoch:
        (g.folder / "p.rbp").write_text(rig.BRACHA if "byzantine" in FAULT else rig.RELAY)
        await g.run(*f"bundle p.rbp --n {N} --fault {FAULT} --key f.key --out {g.bundle}".split())
        addresses = [f"{name}=127.0.0.1:{await g._relay('*', name)}" for name in g.members]
        await g.run("keys", "epoch-1", *addresses, "--fault", FAULT, "--foundry", "f.key.pub")
        g.epoch = 1
        await g.give_files()
    for name in g.members:
        start_old(g, name)
    await send_old(g)
    for kind in [*dice.sample(["kill", "wipe", "epoch"], 2), "away"][: 3 if int(N) > 2 else 2]:
        g.say(kind, name := dice.choice(g.members))
        if kind == "epoch":
            await g.run("keys", f"epoch-{g.epoch + 1}", "--after", f"epoch-{g.epoch}/group.json")
            g.epoch += 1
            await g.give_files()
        else:
            await g.stop(name)
            if kind == "wipe":
                shutil.rmtree(g.data(name))
            if kind != "away":
                start_old(g, name)
        await send_old(g)
    for name in g.members:
        for line in (g.folder / f"{name}.old").read_text().splitlines():
            if {"text", "version"} <= (event := json.loads(line)).keys():
                meanings.setdefault(event["text"].strip(), (event["id"], event["version"]))


async def send(g):
    await rig.require("all being up", g.all_up)
    await asyncio.gather(*(g.send(name, texts_of(name)) for name in g.members))


async def check(g, name):
    events = await g.follow(name)
    await rig.within(25, lambda: owed <= {event.get("text", "").strip() for event in events})
    g._kept[-1].writer.close()
    counts = Counter(event["text"].strip() for event in events if "text" in event)
    wrong = [event for event in events if "text" not in event]
    wrong += [(text, counts[text]) for text in owed | {*counts} if counts[text] != 1 or text not in owed]
    for event in (event for event in events if "text" in event):
        meaning = event["id"], event["version"]
        if meanings.setdefault(text := event["text"].strip(), meaning) != meaning:
            wrong.append((text, meaning, meanings[text]))
    ranked = sorted(counts, key=lambda text: (text[1], int(text[3:])))
    for one, other in itertools.pairwise(ranked):
        if one[1] == other[1] and meanings[one][1] >= meanings[other][1]:
            wrong.append((one, "outranks", other))
    if wrong:
        g.say("BROKEN", name, len(wrong), wrong[:4])
    return bool(wrong)


async def step(g, kind, name):
    if kind in ("wipe", "restore"):
        await g.stop(name)
        shutil.rmtree(g.data(name))
        if kind == "restore" and backups[name]:
            shutil.copytree(backup := dice.choice(backups[name]), g.data(name))
            g.say(backup.name)
        await g.start(name)
    elif kind == "close":
        await g.certify(None, None, "--close")
        await g.give_files()
    else:
        new = name if kind == "rekey" else chr(ord(max(g.used)) + 1)
        await g.certify(
            [new if m == name else m for m in g.members], None, *["--new-key", name] * (new == name)
        )
        await g.give_files([m for m in g.members if m != name])
        if new != name:
            await g.start(new)
        await rig.require("the removed member's stop", lambda: not g.runs(name))
        if new == name:
            await g.give_files([name])
            await g.start(name)


async def scenario(g):
    g.links = "all"
    for g.program in [*RELEASES, rig.RBF]:
        g.say(version := (await g.run("--version")).strip())
        g.options = ["--urgent", "!"] * ("0.3." not in version)
        if "0.3." in version or "0.5." in version:
            await run_old(g)
        else:
            if not (g.folder / f"epoch-{g.epoch}/operator.key").exists():
                await g.certify("abcdefg"[: int(N)], FAULT)
                await g.give_files()
            await asyncio.gather(*map(g.start, g.members))
            await send(g)
        await asyncio.gather(*(g.stop(m, dice.choice([signal.SIGTERM, signal.SIGKILL])) for m in g.members))
        for name in g.members if g.program != rig.RBF else ():
            backups[name].append(shutil.copytree(g.data(name), g.folder / f"{name}-{len(backups[name])}"))
    await asyncio.gather(*map(g.start, g.members))
    try:
        for kind in dice.choices(["restore"] * 4 + ["wipe", "close", "close", "rekey", "replace"], k=14):
            await send(g)
            if any([await check(g, name) for name in g.members]):
                return True
            g.say(kind, name := dice.choice(g.members))
            await step(g, kind, name)
        await send(g)
    except rig.CannotRun as error:
        g.say("BROKEN", error)
        await g.show()
        return True
    await asyncio.sleep(12)
    g.say("SUMMARY", len(owed), "broadcasts")
    return any([await check(g, name) for name in g.members])


main(scenario)
