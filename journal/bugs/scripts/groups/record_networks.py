"""Strikes and changes a group on a ring of sites under load, and judges what programs sent and got."""

import argparse
import asyncio
import contextlib
import itertools
import json
import random
import shutil
import signal
import time
from collections import Counter, defaultdict

from groups_rig import main, rig

parser = argparse.ArgumentParser()
parser.add_argument("--seed", type=int, default=0)
parser.add_argument("--seconds", type=int, default=240)
parser.add_argument("--rate", type=float, default=3)
parser.add_argument("--sites", default="2222", help="the size of each")
parser.add_argument("--shape", default="ring", choices=["ring", "gates", "all"])
parser.add_argument("--fault", default="crash:1")
parser.add_argument("--light", default="kill,term,pause,cut,slow,clock,power", help="`full` needs unshare -m")
parser.add_argument("--heavy", default="wipe,old,replace,rekey,close,site,turn,resize")
parser.add_argument("--lose", type=int, default=1, help="how many folders of neighbours a wipe takes at once")
parser.add_argument("--earlier", help="the command of release 0.6.0, which takes the first steps")
parser.add_argument("--stale", action="store_true", help="only one old member gets each epoch's files")
O = parser.parse_args()  # noqa: E741
dice, numbers = random.Random(O.seed), itertools.count()
sent, logs, losses, broken, done = {}, defaultdict(list), defaultdict(list), Counter(), Counter()
busy, leaving, tasks, jobs, ended = set(), set(), [], {}, asyncio.Event()


def links_of(members):
    sites = [list(nodes) for _, nodes in itertools.groupby(members, lambda name: name[0])]
    hops = zip(sites, sites[1:] + sites[:1], strict=True)
    if O.shape == "gates":
        return " ".join(f"{one[-1]}-{other[0]}" for one, other in hops)
    return "all" if O.shape == "all" else " ".join(f"{one[0][0]}-{other[0][0]}" for one, other in hops)


def bad(g, kind, *details):
    broken[kind] += 1
    if broken[kind] <= 3:
        g.say("BROKEN", kind, *details)


def now(g):
    return round(time.monotonic() - g.began, 2)


async def write(g, name):
    async def answers(client, lines):
        ids = {}
        with contextlib.suppress(OSError):
            while event := await client.next():
                line = ids[event.get("id")] = (
                    lines[event["line"] - 1] if "line" in event else ids[event["id"]]
                )
                line |= {event["event"]: now(g)} | {k: event[k] for k in ("id", "error") if k in event}

    while not ended.is_set():
        with contextlib.suppress(OSError):
            client, lines = await g.client(name), []
            tasks.append(task := asyncio.create_task(answers(client, lines)))
            while not (ended.is_set() or task.done()):
                text, urgent = f"{name}:{next(numbers)}", dice.random() < 0.3
                sent[text] = {"text": text, "origin": name, "urgent": urgent, "sent": now(g)}
                lines.append(sent[text])
                size = dice.choice([0] * 20 + [2000, 40000])
                client.ask("send", text=text.ljust(size), urgent=urgent, confirm=True)
                await asyncio.sleep(dice.expovariate(O.rate))
            if not await rig.within(100, lambda: task.done() or all(map(has_verdict, lines))):  # noqa: B023
                bad(g, "no verdict", next(line for line in lines if not has_verdict(line)))
        await asyncio.sleep(0.1)


def has_verdict(line):
    return bool({"confirmed", "unconfirmed", "refused"} & line.keys())


async def read(g, name):
    position = 0
    logs[name].append([])
    while True:
        with contextlib.suppress(OSError):
            client = await g.client(name)
            client.ask("follow", after=position)
            while (event := await client.next())["event"] != "error":
                position = event["position"]
                logs[name][-1].append(event | {"at": now(g), "text": event.get("text", "").rstrip()})
            if len(logs[name]) > len(losses[name]):
                bad(g, "position refused", name, event)
            position = None
            logs[name].append([])
        await asyncio.sleep(0.1)


def install(g, name):
    if "clock" in O.light:
        g.set_clock(name, 0)
    if "full" in O.light:
        g.mount(name, 96)
    jobs[name] = [asyncio.create_task(job(g, name)) for job in (write, read)]


async def strike(g):
    while not ended.is_set():
        await asyncio.sleep(dice.uniform(1, 10))
        kind, pause = dice.choice(O.light.split(",")), dice.choice([0, 0.3, 1, 3, 6, 12])
        if not (free := [m for m in g.processes if g.runs(m) and m not in busy]):
            continue
        name = dice.choice(free)
        names = free if kind == "power" else [name]
        busy.update(names)
        done[kind] += 1
        g.say(kind, *names, pause)
        if kind in ("kill", "term", "power"):
            number = signal.SIGTERM if kind == "term" else signal.SIGKILL
            if "hung" in await asyncio.gather(*(g.stop(m, number) for m in names)):
                bad(g, "stop hangs", name)
            await asyncio.sleep(pause / len(names))
            await asyncio.gather(*map(g.start, names))
        elif kind == "pause":
            g.tell(name, signal.SIGSTOP)
            await asyncio.sleep(pause)
            g.tell(name, signal.SIGCONT)
        elif kind == "cut":
            g.cut(name, [m for m in g.processes if dice.random() < 0.7], dice.choice(["reset", "hold"]))
            await asyncio.sleep(pause)
            g.mend(name)
        elif kind == "slow":
            g.delays = {pair: dice.choice([0, 0.01, 0.05, 0.3]) for pair in g.wires}
            g.stalls = {pair: dice.choice([0, 0.02]) for pair in g.wires}
        elif kind == "clock":
            g.set_clock(name, dice.choice([0, 0, -5, 5, -3600, 3600, -(10**7), 10**7]))
        elif kind == "full":
            g.fill(name, dice.choice([0, 8192, 1 << 20]))
            await asyncio.sleep(pause + 2)
            g.unfill(name)
            await asyncio.sleep(3)
            if not g.runs(name):
                await g.start(name)
        busy.difference_update(names)


@contextlib.asynccontextmanager
async def hold(name):
    await rig.require(f"{name}'s turn", lambda: name not in busy, 120)
    busy.add(name)
    yield
    busy.discard(name)


async def lose(g, kind, name):
    copy = g.folder / "copy"
    if kind == "old":
        async with hold(name):
            await g.stop(name)
            shutil.copytree(g.data(name), copy)
            await g.start(name)
        await change(g, dice.choice(["epoch", "close", "turn"]), name)
        await rig.require("all being up", g.all_up, 120)
    async with hold(name):
        await g.stop(name)
        losses[name].append(now(g) + 0.5)
        shutil.rmtree(g.data(name))
        if kind == "old":
            shutil.move(copy, g.data(name))
        await g.start(name)


async def change(g, kind, name):
    before, members = list(g.members), list(g.members)
    fresh = next(new for at in itertools.count(1) if (new := f"{name[0]}{at}") not in jobs)
    is_large = len(members) > sum(map(int, O.sites))
    if kind == "replace":
        members[members.index(name)] = fresh
    elif kind == "resize" and not is_large:
        members.insert(members.index(name), fresh)
    elif kind == "resize" and sum(m[0] == name[0] for m in members) > int(min(O.sites)):
        members.remove(name)
    elif kind == "site" and len({m[0] for m in members}) > len(O.sites):
        members = [m for m in members if m[0] != name[0]]
    elif kind == "site":
        site = chr(ord(max(jobs)[0]) + 1)
        members += [f"{site}{at + 1}" for at in range(int(O.sites[0]))]
    elif kind == "turn":
        members.sort(key=lambda m: m[0] == name[0])
    elif kind == "shape":
        O.shape = "ring" if O.shape == "all" else "all"
    more = {"rekey": ["--new-key", name], "close": ["--close"]}.get(kind, [])
    if kind == "move":
        address = g._relays.pop(name)
        more = [f"{name}=127.0.0.1:{await g._relay('*', name)}"]
    try:
        await g.certify(members, None, *more, links=links_of(members))
    except rig.CannotRun as error:
        return g.say("refused:", error)
    leaving.update({name} if kind == "rekey" else {*before} - {*members})
    g.say("epoch", g.epoch, *members)
    told = dice.choice([m for m in before if m not in leaving])
    await g.give_files({*members} - leaving - ({*before} - {told} if O.stale else set()), reload=False)
    async with hold(told):
        g.tell(told, signal.SIGHUP)
        await asyncio.sleep(0.5 * O.stale)
    if kind == "move":
        async with hold(name):
            await g.stop(name, signal.SIGTERM)
            address.close()
            await g.start(name)
    for new in (m for m in members if m not in before):
        async with hold(new):
            install(g, new)
            await g.start(new)
    for old in sorted(leaving):
        has_left = await rig.within(135, lambda: old not in busy and not g.runs(old))  # noqa: B023
        if not has_left:
            await g.show()
        async with hold(old):
            if (code := await g.stop(old)) != 3:
                bad(g, "a removed member's exit", old, code, g.log(old)[-300:])
            if kind == "rekey":
                await g.give_files([old])
                await g.start(old)
    leaving.clear()


async def operate(g):
    while not ended.is_set():
        await asyncio.sleep(dice.uniform(0, 4))
        kind, name = dice.choice(O.heavy.split(",")), dice.choice(g.members)
        g.say("*", kind, name)
        done[kind] += 1
        first = g.members.index(name) // O.lose * O.lose
        if kind == "wipe":
            await asyncio.gather(*(lose(g, kind, m) for m in g.members[first : first + O.lose]))
        elif kind == "both":
            other = dice.choice([m for m in g.members if m[0] != name[0]])
            changing = asyncio.create_task(change(g, dice.choice(["replace", "rekey", "site", "turn"]), name))
            await asyncio.sleep(dice.uniform(0, 2))
            await asyncio.gather(lose(g, "wipe", other), changing)
        else:
            await (lose if kind == "old" else change)(g, kind, name)
        if not await rig.within(90, g.all_up):
            return g.say("not up amid the strikes")
        g.unwire()


def is_owed(line):
    kept = not any(at > line["sent"] for at in losses[line["origin"]])
    return "confirmed" in line or ("accepted" in line and kept and "unconfirmed" not in line)


def judge(g):
    owed, meanings = {text for text, line in sent.items() if is_owed(line)}, {}
    for name, lives in logs.items():
        first_times = Counter(e["text"] for life in lives for e in life if e["event"] == "delivery")
        for text in (text for text, count in first_times.items() if count > 1):
            bad(g, "twice a delivery", name, sent[text])
        for life in lives:
            seen, last = set(), {}
            if any(one["position"] >= other["position"] for one, other in itertools.pairwise(life)):
                bad(g, "position falls", name)
            for e in life:
                line = sent.get(text := e["text"])
                if not line or "refused" in line or line.get("id", e["id"]) != e["id"]:
                    bad(g, "missed" if e["event"] == "missed" else "forged", name, e, line)
                    continue
                meaning = e["id"], e["version"], e["origin"]
                if text in seen or meanings.setdefault(text, meaning) != meaning:
                    bad(g, "twice, or two meanings", name, e)
                seen.add(text)
                if name in g.members and life is lives[-1]:
                    owed.add(text)
                if is_owed(line):
                    lane, number = (line["origin"], line["urgent"]), int(text.split(":")[1])
                    if number < last.get(lane, 0):
                        bad(g, "order", name, e, line, last[lane])
                    last[lane] = number
    for name in g.members:
        if lacks := owed - {e["text"] for e in logs[name][-1]}:
            bad(g, "lost", name, len(lacks), [sent[text] for text in sorted(lacks)[:3]])
    highest = defaultdict(str)
    for text, line in sent.items():
        if text in meanings and "confirmed" in line and meanings[text][1] < highest[line["origin"]]:
            bad(g, "version falls", line)
        highest[line["origin"]] = max(highest[line["origin"]], meanings.get(text, ("", ""))[1])
    for name in jobs:
        for sign in ("Traceback", "is ignored until", "bug"):
            if sign in (log := g.log(name)):
                bad(g, "log", name, log[max(0, log.index(sign) - 200) :][:1500])


async def scenario(g):
    members = [f"{chr(97 + site)}{at + 1}" for site, size in enumerate(O.sites) for at in range(int(size))]
    for name in members:
        install(g, name)
    g.links = links_of(members)
    g.program = O.earlier or rig.RBF
    await g.begin(members, O.fault)
    if O.earlier:
        for kind in dice.choices(["replace", "rekey", "close", "turn"], k=3):
            await change(g, kind, dice.choice(g.members))
            await rig.require("all being up", g.all_up)
        g.cut(g.members[0], g.members)
        await change(g, "turn", g.members[0])
        await asyncio.sleep(dice.choice([0.02, 3]))
        await asyncio.gather(*map(g.stop, g.members))
        g.program = rig.RBF
        g.mend()
        await asyncio.gather(*map(g.start, g.members))
        await rig.require("all being up", g.all_up)
    strikes = [asyncio.create_task(job(g)) for job in (operate, strike, strike)]
    await asyncio.wait(strikes[:1], timeout=O.seconds)
    ended.set()
    for error in filter(None, await asyncio.gather(*strikes, return_exceptions=True)):
        bad(g, "a step failed", repr(error))
    if not await rig.within(70, g.all_up):
        bad(g, "not up")
        await g.show()
    await asyncio.gather(*(writer for writer, _ in jobs.values()))
    await asyncio.sleep(12)
    (g.folder / "record.json").write_text(json.dumps([sent, logs, losses]))
    judge(g)
    verdicts = {k: sum(k in line for line in sent.values()) for k in ("sent", "confirmed", "unconfirmed")}
    g.say("SUMMARY", verdicts, dict(done), dict(broken))
    return broken


main(scenario)
