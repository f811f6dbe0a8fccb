"""Strikes a group of real controllers under load, records what programs saw, and checks each promise."""

import argparse
import asyncio
import contextlib
import itertools
import pickle
import random
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter, defaultdict
from pathlib import Path

import nodes_rig as rig

parser = argparse.ArgumentParser()
for name, default in {
    "n": 4,
    "seed": 0,
    "seconds": 120,
    "rate": 15,
    "share": 0,
    "history": 0,
    "disk": 0,
    "large": 0,
}.items():
    parser.add_argument(f"--{name}", type=int, default=default)
parser.add_argument("--fault", default="byzantine:1")
parser.add_argument("--light", default="kill,term,pause,cut,part,all")
parser.add_argument("--heavy", default="wipe,old,image,add,remove,rekey,close,epoch")
parser.add_argument("--earlier", default="", help="the command of release 0.6.0, which runs first")
parser.add_argument("--embedded", default="")
parser.add_argument("--spared", default="", help="members that are never restarted")
parser.add_argument("--twin", default="", help="a member whose key runs twice, and so lies")
parser.add_argument("--attacks", default="", help="those that the twin makes as `chaos liar` instead")
parser.add_argument("--harsh", action="store_true", help="cut links around each loss and change")
O = parser.parse_args()  # noqa: E741
rng = random.Random(O.seed)


class Trial:
    def __init__(self, g):
        self.g, self.sends, self.logs, self.busy, self.faults = g, {}, defaultdict(list), set(), []
        self.losses, self.sending, self.tasks, self.done = defaultdict(list), True, [], Counter()
        self.copies, self.numbers, self.memory, self.warnings = (
            {},
            itertools.count(),
            defaultdict(list),
            Counter(),
        )
        self.leaving, self.unsure = set(), set()

    def now(self):
        return round(time.monotonic() - self.g.began, 3)

    def bad(self, kind, *details):
        self.faults.append(kind)
        if self.faults.count(kind) <= 3:
            self.g.say("BROKEN", kind, *details)

    @property
    def correct(self):
        return [m for m in self.g.members if m != O.twin]

    def attach(self, name):
        self.tasks += [asyncio.create_task(job(name)) for job in (self.write, self.read, self.watch)]

    async def write(self, name):
        async def answers(client, lines):
            ids = {}
            with contextlib.suppress(OSError):
                while True:
                    e = await client.next()
                    one = lines[e["line"] - 1] if "line" in e else ids[e["id"]]
                    one[e["event"]] = self.now()
                    one.update({k: e[k] for k in ("id", "error") if k in e})
                    ids[e.get("id")] = one

        while self.sending:
            with contextlib.suppress(OSError):
                client, lines = await self.g.client(name), []
                self.tasks.append(task := asyncio.create_task(answers(client, lines)))
                while self.sending and not task.done():
                    for _ in range(rng.choice([1] * 30 + [30])):
                        text, urgent = f"{name}:{next(self.numbers)}", rng.random() < 0.3
                        lines.append(
                            one := {"text": text, "origin": name[0], "urgent": urgent, "sent": self.now()}
                        )
                        self.sends[text] = one
                        more = {"expires_in": 2} if rng.random() < 0.1 else {}
                        size = rng.randrange(O.large << 10) if O.large and rng.random() < 0.2 else 0
                        client.ask("send", text=text.ljust(size), urgent=urgent, confirm=True, **more)
                    await client.writer.drain()
                    await asyncio.sleep(rng.expovariate(O.rate) if rng.random() > 0.07 / O.rate else 8)
            await asyncio.sleep(0.05)

    async def read(self, name):
        position = 0
        self.logs[name].append([])
        while True:
            with contextlib.suppress(OSError):
                client = await self.g.client(name)
                client.ask("follow", after=position)
                while rng.random() > 0.002:
                    e = await client.next()
                    if e["event"] == "error":
                        if name not in self.unsure:
                            self.bad("position refused", name, e)
                        position = None
                        self.logs[name].append([])
                        break
                    self.unsure.discard(name)
                    position, e["at"], e["text"] = e["position"], self.now(), e.get("text", "").rstrip()
                    self.logs[name][-1].append(e)
                client.writer.close()
            await asyncio.sleep(0.05)

    async def watch(self, name):
        g = self.g
        while True:
            await asyncio.sleep(1)
            if (
                name in g.processes
                and not g.runs(name)
                and name not in self.busy | self.leaving
                and name[0] != O.twin
            ):
                self.bad("exit", name, g.processes[name].returncode, g.log(name)[-900:])
                await g.start(name)
            if name[0] != O.twin and (health := await g.health(name)):
                if any(s == "liar" and m != O.twin for m, s in health["members"].items()):
                    self.bad("correct member called a liar", health)
                with contextlib.suppress(OSError, KeyError):
                    pid = g.processes[name].pid
                    pages = int(Path(f"/proc/{pid}/statm").read_text().split()[1])
                    self.memory[name].append(
                        (self.now(), pages >> 8, len(list(Path(f"/proc/{pid}/fd").iterdir())))
                    )

    async def light(self):
        g = self.g
        while self.sending:
            await asyncio.sleep(rng.uniform(1, 9))
            kind, pause = rng.choice(O.light.split(",")), rng.choice([0, 0.3, 1, 3, 5, 12])
            free = [m for m in g.members if m not in self.busy and g.runs(m)]
            free = [m for m in free if m not in O.spared or kind in ("pause", "cut", "part", "clock")]
            if not free:
                continue
            names = free if kind == "all" else [rng.choice(free)]
            self.busy |= set(names)
            g.say(kind, *names, pause)
            name = names[0]
            self.done[kind] += 1
            if kind in ("kill", "term", "all"):
                number = signal.SIGTERM if kind == "term" else signal.SIGKILL
                codes = await asyncio.gather(*(g.stop(m, number) for m in names))
                if kind == "term" and codes != [0] and name not in self.leaving:
                    self.bad("stop", name, codes, g.log(name)[-500:])
                await asyncio.sleep(min(pause, 1) if kind == "all" else pause)
                await asyncio.gather(*(g.start(m) for m in names))
            elif kind == "pause":
                g.tell(name, signal.SIGSTOP)
                await asyncio.sleep(pause)
                g.tell(name, signal.SIGCONT)
            elif kind == "clock":
                g.set_clock(name, rng.choice([0, 0, -5, 5, -3600, 3600, -86400 * 400, 86400 * 400]))
            elif kind == "full":
                g.fill(name, rng.choice([0, 0, 8192, 1 << 20, 3 << 20]))
                await asyncio.sleep(pause + 3)
                if not g.runs(name) or rng.random() < 0.3:
                    g.say("exit on a full disk:", await g.stop(name, signal.SIGTERM))
                    await g.start(name)
                    await asyncio.sleep(1)
                g.unfill(name)
                await asyncio.sleep(2.5)
                if not g.runs(name):
                    await g.start(name)
            else:
                others = [m for m in [*g.members, "*"] if kind == "cut" or rng.random() < 0.5]
                g.cut(name, others, rng.choice(["reset", "hold"]))
                await asyncio.sleep(pause + 1)
                g.mend(name)
            self.busy -= set(names)

    async def take(self, name):
        await rig.require(f"{name}'s turn", lambda: name not in self.busy, 120)
        self.busy.add(name)

    async def heavy(self, plan=None):
        g = self.g
        while self.sending and O.heavy and plan != []:
            await asyncio.sleep(rng.uniform(1, 4))
            if not await rig.within(150, lambda: g.all_up(self.correct)):
                self.bad("not up", [await g.health(m) for m in g.members])
                return
            kind = plan.pop() if plan else rng.choice(O.heavy.split(","))
            name = rng.choice([m for m in self.correct if m not in O.spared])
            if kind in ("add", "remove"):
                kind = "add" if len(g.members) == O.n else "remove"
            g.say("*", kind, name)
            if O.harsh and kind != "close":
                g.cut(name, [m for m in [*g.members, "*"] if rng.random() < 0.5])
                await asyncio.sleep(rng.uniform(0, 2))
            self.done[kind] += 1
            if kind in ("wipe", "old", "image"):
                copy = g.folder / f"copy-{name}"
                if kind != "wipe" and (name not in self.copies or rng.random() < 0.5):
                    await self.take(name)
                    g.tell(name, signal.SIGSTOP)
                    await asyncio.sleep(0.2)
                    shutil.rmtree(copy, ignore_errors=True)
                    subprocess.run(["cp", "-a", g.data(name), copy], check=True)
                    g.tell(name, signal.SIGCONT)
                    self.copies[name] = True
                    self.busy.discard(name)
                    await asyncio.sleep(rng.uniform(0.5, 6))
                await self.take(name)
                await g.stop(name)
                await asyncio.sleep(0.5)
                self.losses[name].append(self.now())
                self.unsure.add(name)
                if kind != "image":
                    shutil.rmtree(g.data(name))
                if kind != "wipe":
                    subprocess.run(["cp", "-aT", copy, g.data(name)], check=True)
                for _ in range(rng.choice([1, 1, 2]) if O.harsh else 0):
                    await g.stop(name)
                    g.mend(name)
                    g.cut(name, away := rng.sample([m for m in g.members if m != name], int(g.fault[-1])))
                    g.set_clock(name, rng.choice([0, -3600, 3600]))
                    g.say("starts without", *away, "and with clock", g.clocks[name])
                    await g.start(name)
                    await asyncio.sleep(rng.choice([3, 5, 14]))
                g.mend(name)
                if not g.runs(name):
                    await g.start(name)
                self.busy.discard(name)
                continue
            members = [m for m in g.members if m != name or kind != "remove"]
            if kind == "add":  # A name may come back, with a new key and its old folder.
                members.append(rng.choice([m for m in "abcdefghijklmnopqrs"[: O.n + 3] if m not in members]))
                if members[-1] in g.used and rng.random() < 0.5:
                    self.losses[members[-1]].append(self.now())
                    self.unsure.add(members[-1])
                    shutil.rmtree(g.data(members[-1]))
            try:
                fault = rng.choice(["crash:1", "byzantine:1"]) if kind == "model" else None
                await g.certify(
                    members, fault, *{"rekey": ["--new-key", name], "close": ["--close"]}.get(kind, [])
                )
            except rig.CannotRun as error:
                g.say("refused:", error)
                g.mend(name)
                continue
            if kind in ("remove", "rekey"):
                self.leaving.add(name)
            given = [m for m in members if m not in self.leaving]
            await g.give_files(given[-1:] if O.harsh else given)
            asyncio.get_running_loop().call_later(rng.uniform(1, 12), g.mend, name)
            if kind == "add":
                self.busy.add(members[-1])
                await g.start(members[-1])
                self.busy.discard(members[-1])
                if members[-1] not in self.logs:
                    self.attach(members[-1])
            if self.leaving:
                if not await rig.within(120, lambda: name not in self.busy and not g.runs(name)):  # noqa: B023
                    self.bad("removed member stays", await g.health(name))
                await self.take(name)
                if (code := await g.stop(name)) != 3:
                    self.bad("removed member's exit", name, code, g.log(name)[-400:])
                if kind == "rekey":
                    await g.give_files([name])
                    await g.start(name)
                self.busy.discard(name)
                self.leaving.clear()

    async def run(self):
        g, names = self.g, "abcdefghijklmnop"[: O.n]
        g.options = ["--history", str(O.history)] * bool(O.history)
        g.commands = {
            m: [sys.executable, Path(__file__).resolve().with_name("embedded_member.py")] for m in O.embedded
        }
        for name in names:
            if O.disk:
                g.mount(name, O.disk)
            if "clock" in O.light:
                g.set_clock(name, 0)
        if "full" in O.light and (not O.disk or "add" in O.heavy or "remove" in O.heavy):
            raise rig.CannotRun("every member whose disk is filled needs one of its own")
        commands = g.commands
        if O.earlier:
            g.program, g.commands = O.earlier, {}
        await g.begin(names, O.fault, *["--share", O.share] * bool(O.share))
        for name in names:
            self.attach(name)
        if O.earlier:
            await self.heavy(rng.choices(["add", "rekey", "close", "epoch", "wipe", "old"], k=4))
            g.cut(g.members[0], g.members)
            await asyncio.sleep(3)
            self.busy |= set(g.members)
            await asyncio.gather(
                *(g.stop(m, rng.choice([signal.SIGTERM, signal.SIGKILL])) for m in g.members)
            )
            g.say("upgrade")
            g.program, g.commands = rig.RBF, commands
            g.mend()
            await asyncio.gather(*(g.start(m) for m in g.members))
            self.busy.clear()
        if O.attacks:
            self.busy.add(O.twin)
            await g.stop(O.twin)
            words = f"chaos liar {O.twin}.bundle {O.twin}.json --keys {O.twin}.keys --seed {O.seed}".split()
            words += ["--data", g.data(O.twin), "--listen", f"127.0.0.1:{g.port(O.twin)}"]
            words += [f"--attack={attack}" for attack in O.attacks.split(",")]
            g.processes[O.twin] = subprocess.Popen([rig.RBF, *words], cwd=g.folder)
        elif O.twin:
            shutil.copy(g.folder / f"{O.twin}.keys", g.folder / f"{O.twin}2.keys")
            await g.give_files([twin := O.twin + "2"])
            half = self.correct[: len(self.correct) // 2]
            g.routes = {(m, O.twin): twin for m in half} | {(O.twin, m): "nobody" for m in half}
            g.routes |= {(twin, m): "nobody" for m in self.correct if m not in half}
            await g.start(twin)
            self.attach(twin)
        strikes = [asyncio.create_task(job()) for job in (self.light, self.light, self.heavy)]
        await asyncio.sleep(O.seconds)
        self.sending = False
        await asyncio.gather(*strikes)
        if not await rig.within(90, lambda: g.all_up(self.correct)):
            self.bad("not up at the end", [await g.health(m) for m in g.members])
        for _ in range(12):
            size = sum(len(logs[-1]) for logs in self.logs.values())
            await asyncio.sleep(15 if O.twin else 5)
            healths = [await g.health(m) for m in self.correct]
            if size == sum(len(logs[-1]) for logs in self.logs.values()) and not any(
                h["unconfirmed"] for h in healths
            ):
                break
        else:
            self.bad("never quiet", healths)
        g.say(
            "round", healths[0]["round"], "warnings at the end:", {w for h in healths for w in h["warnings"]}
        )
        (g.folder / "record").write_bytes(pickle.dumps((self.sends, self.logs, self.losses, self.memory)))
        self.check()
        for name in O.spared:
            g.say("time, MiB and files of", name, self.memory[name][:: len(self.memory[name]) // 14])
        kinds = Counter(
            k
            for s in self.sends.values()
            for k in ("sent", "accepted", "confirmed", "unconfirmed", "refused", "unknown")
            if k in s
        )
        kinds += Counter(e["event"] for logs in self.logs.values() for log in logs for e in log)
        g.say("errors:", Counter(s["error"] for s in self.sends.values() if "error" in s))
        g.say("SUMMARY", dict(self.done), dict(kinds), dict(Counter(self.faults)))
        return self.faults

    def check(self):
        by_id, ids, owed = {}, {}, {}
        for name, logs in self.logs.items():
            delivered = {}
            for log in logs if name[0] != O.twin else ():
                seen, top, position = {}, {}, 0
                for e in log:
                    if e["position"] <= position:
                        self.bad("position falls", name, e)
                    position = e["position"]
                    if e["event"] == "missed":
                        if not O.history and e["origin"] != O.twin:
                            self.bad("needless missed", name, e)
                        continue
                    if O.attacks and e["origin"] == O.twin:
                        e["text"] = e["id"]
                        self.sends.setdefault(e["id"], {"origin": O.twin, "urgent": False})
                    sent = self.sends.get(e["text"])
                    if (
                        not sent
                        or sent["origin"] != e["origin"]
                        or "refused" in sent
                        or sent.get("id", e["id"]) != e["id"]
                    ):
                        self.bad("forged or refused", name, e, sent)
                        continue
                    what = e["text"], e["version"], e["time"], e["expires"]
                    if (
                        by_id.setdefault(e["id"], what) != what
                        or ids.setdefault(e["text"], e["id"]) != e["id"]
                    ):
                        self.bad("two meanings", name, e)
                    if seen.setdefault(e["id"], e) is not e:
                        self.bad("twice in a log", name, e, seen[e["id"]])
                    if (
                        e["event"] == "delivery"
                        and e["origin"] != O.twin
                        and delivered.setdefault(e["id"], e) is not e
                    ):
                        self.bad("twice a delivery", name, e, delivered[e["id"]])
                    if name in self.correct and not any(t > e["at"] - 1 for t in self.losses[name]):
                        owed[e["text"]] = f"delivered by {name}"
                    sent["version"], lane = e["version"], (e["origin"], sent["urgent"])
                    if self.is_safe(sent):
                        if lane in top and top[lane]["version"] > e["version"]:
                            self.bad("order", name, e, sent, top[lane], self.sends[top[lane]["text"]])
                        top[lane] = e
        last = {}
        for text, sent in self.sends.items():
            if self.is_safe(sent):
                owed[text] = "accepted"
                if "version" in sent and "unconfirmed" not in sent:
                    if last.setdefault(sent["origin"], sent)["version"] > sent["version"]:
                        self.bad(
                            "version falls" + ", confirmed" * ("confirmed" in sent),
                            sent,
                            last[sent["origin"]],
                        )
                    last[sent["origin"]] = sent
        for name in self.correct:
            log = self.logs[name][-1]
            has, missed, lacks = {e["text"] for e in log}, Counter(), defaultdict(list)
            for e in log:
                missed[e["origin"]] += e.get("count", 0)
            got = Counter(e["origin"] for e in log if e["event"] != "missed")
            for origin, count in Counter(sent["origin"] for sent in self.sends.values()).items():
                if got[origin] + missed[origin] > count and origin != O.twin and not self.losses[origin]:
                    self.bad("missed counts too many", name, origin, got[origin], missed[origin], count)
            for text in owed:
                if text not in has:
                    lacks[self.sends[text]["origin"]].append(text)
            if name in O.embedded:  # Without a position it goes on from its bookmark.
                earlier = {e["text"] for each in self.logs[name] for e in each}
                lacks = {o: [t for t in texts if t not in earlier] for o, texts in lacks.items()}
            short = {o: texts for o, texts in lacks.items() if len(texts) > missed[o]}
            if sum(len(texts) - missed[o] for o, texts in short.items()) > missed[None]:
                self.bad(
                    "lost",
                    name,
                    dict(missed),
                    [(len(t), owed[t[0]], self.sends[t[0]]) for t in short.values()],
                )

    def is_safe(self, sent):
        """Accepted by a correct origin, and not lost with its folder."""
        if sent["origin"] == O.twin or "accepted" not in sent:
            return False
        kept = not any(t > sent["sent"] for t in self.losses[sent["origin"]])
        return "confirmed" in sent or (kept and "unconfirmed" not in sent)


rig.main(lambda group: Trial(group).run())
