"""Records and checks what programs send and get through a node's pipes and the Python client, under faults.

Standard output is by turns one lasting pipe, a new pipe with `--after`, and a file.
`--disk` needs `unshare -m`.
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import os
import pickle
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections import Counter, defaultdict
from pathlib import Path

import msgspec
from programs_rig import rig

from rbfoundry.core.errors import InputError
from rbfoundry.live import NodeClient

parser = argparse.ArgumentParser()
for option, default in {"n": 3, "seed": 0, "seconds": 120, "rate": 10, "disk": 0, "large": 20}.items():
    parser.add_argument(f"--{option}", type=int, default=default)
parser.add_argument("--share", type=int, help="also the history, so that some is missed")
parser.add_argument("--fault", default="crash:1")
parser.add_argument("--light", default="kill,term,int,hup,pause,cut,part,all,stall")
parser.add_argument("--heavy", default="wipe,old,rekey,replace,close,epoch")
parser.add_argument("--ring", action="store_true", help="run plans on a ring")
O = parser.parse_args()  # noqa: E741
rng, numbers, EXPIRY = random.Random(O.seed), itertools.count(), 2
sends, broken, running = {}, Counter(), threading.Event()
programs = defaultdict(list)  # by member and kind: what each got, with None where it gave up its position
now = time.time


def bad(kind, *details):
    broken[kind] += 1
    if broken[kind] <= 3:
        print("BROKEN", kind, *(str(each)[:900] for each in details), flush=True)


def thread(job, *arguments):
    (started := threading.Thread(target=job, args=arguments, daemon=True)).start()
    return started


def make(name, way):
    text = f"{rng.choice('UUPNNNNNNN')} {name} {way} {next(numbers)}"
    size = rng.randrange(O.large << 10) if rng.random() < 0.05 else 0
    sends[text] = one = {
        "text": text,
        "origin": name,
        "way": way,
        "sent": now(),
        "size": max(size, len(text)),
    }
    return one, text.ljust(size).encode()


def note(one, answer):
    one[answer["event"]] = now()
    one.update({key: answer[key] for key in ("id", "error") if key in answer})


def got(name, kind, event):
    text = event.pop("payload").decode() if "payload" in event else event.get("text", "")
    programs[name, kind].append(event | {"text": text.rstrip(), "size": len(text), "at": now()})


def fields(message):
    return msgspec.to_builtins(message, builtin_types=[bytes])


def call(client, name):
    while running.is_set():
        time.sleep(rng.expovariate(O.rate / 3))
        batch, ids = [make(name, "client") for _ in range(rng.choice([1, 1, 1, 2, 8]))], {}
        with contextlib.suppress(ConnectionError, TimeoutError):
            for answer in map(
                fields, client.send_all([data for _, data in batch], confirm=rng.random() < 0.5)
            ):
                note(one := batch[answer["line"] - 1][0] if "line" in answer else ids[answer["id"]], answer)
                ids[answer.get("id")] = one


def follow(client, name):
    position = None
    while True:
        try:
            for event in client.follow(position):
                got(name, "follow", fields(event))
                position = event.position
                if rng.random() < 0.003:
                    break
        except InputError:
            programs[name, "follow"].append({"event": "reset", "at": now()})
            position = None
        except ConnectionError:
            time.sleep(0.1)


class Piped:
    """The program that starts one member."""

    def __init__(self, g, name):
        self.g, self.name, self.kind = g, name, ("pipe", "after", "file")[(ord(name) + O.seed) % 3]
        self.position, self.reader, self.stalled_until, self.pipe = None, None, 0, os.pipe()
        self.ids, self.file = {}, g.folder / f"{name}.out"
        self.file.touch()
        self.read_to = 0
        client = NodeClient(g.folder / f"{name}.socket", timeout=3)
        thread(follow, client, name)
        self.caller = lambda: thread(call, client, name)

    def start(self, command):
        if self.reader:
            self.reader.join()
        output = self.pipe[1] if self.kind == "pipe" else self.file.open("ab")
        if self.kind == "after":
            self.pipe = os.pipe()
            output = self.pipe[1]
            command = command + ["--after", str(self.position)] * (self.position is not None)
        with (self.g.folder / f"{self.name}.log").open("a") as log:
            print(f"--- start at {now():.1f}", file=log, flush=True)
            node = subprocess.Popen(
                command, cwd=self.g.folder, stdin=-1, stdout=output, stderr=log, bufsize=0
            )
        if self.kind == "after":
            os.close(output)
        lines = []
        thread(self.write, node, lines)
        self.reader = thread(self.read, node, lines)
        return node

    def write(self, node, lines):
        with contextlib.suppress(BrokenPipeError):
            while node.poll() is None:
                time.sleep(rng.expovariate(O.rate))
                for _ in range(rng.choice([1] * 40 + [60]) * running.is_set()):
                    one, data = make(self.name, "stdin")
                    lines.append(one)
                    data += b"\n"
                    while data:
                        data = data[node.stdin.write(data) :]
                    one["written"] = now()  # A full pipe holds the write up, and the node cannot see that.

    def read(self, node, lines):
        rest, answered = b"", 0
        os.set_blocking(self.pipe[0], False)
        while True:
            time.sleep(max(0, self.stalled_until - now()))
            has_ended, data = node.poll() is not None, b""
            if self.kind == "file":
                with self.file.open("rb") as file:
                    file.seek(self.read_to)
                    data = file.read().rpartition(b"\n")
                    data = data[0] + data[1]
                    self.read_to += len(data)
            else:
                with contextlib.suppress(BlockingIOError):
                    data = os.read(self.pipe[0], 1 << 16)
            if not data:
                if has_ended:
                    break
                time.sleep(0.02)
            *whole, rest = (rest + data).split(b"\n")
            for event in map(json.loads, filter(None, whole)):
                if "position" in event:
                    self.position = event["position"]
                    got(self.name, self.kind, event)
                elif "line" in event:
                    if event["line"] != (answered := answered + 1):
                        bad("answers out of order", self.name, event, answered)
                    note(one := lines[event["line"] - 1], event)
                    self.ids[event.get("id")] = one
                elif "id" in event and event["id"] in self.ids:
                    note(self.ids[event["id"]], event)
        for one in lines[answered:] if node.returncode == 0 else ():
            one["refused"] = now()  # Lines that got no answer before a clean stop were not broadcast.
        for one in lines[answered:] if node.returncode == 3 else ():
            one["left"] = now()
        if self.kind == "after":
            os.close(self.pipe[0])


class Trial:
    def __init__(self, g):
        self.g, self.piped, self.busy, self.losses, self.done = g, {}, set(), defaultdict(list), Counter()
        g.start, self.unsure = self.start, set()

    async def start(self, name):
        g = self.g
        if is_new := name not in self.piped:
            self.piped[name] = Piped(g, name)
        words = f"node {name}.bundle {name}.json --keys {name}.keys --socket {name}.socket --urgent U"
        words += f" --expire P={EXPIRY} --data {g.data(name)} --listen 127.0.0.1:{g.port(name)}"
        words += " --first-start" * is_new + " --confirm" * (rng.random() < 0.5)
        words += f" --history {O.share}" * bool(O.share)
        g.used.add(name)
        piped = self.piped[name]
        g.processes[name] = node = await asyncio.to_thread(piped.start, [rig.RBF, *words.split()])

        async def settled():
            return node.poll() is not None or await g.health(name)

        await rig.require(f"the start of {name}", settled)
        if node.poll() == 2 and "the position is" in g.log(name).splitlines()[-1]:
            programs[name, "after"].append({"event": "reset", "at": now()})
            piped.position = None
            await self.start(name)
        if is_new:
            piped.caller()

    async def light(self):
        g, signals = self.g, {"term": signal.SIGTERM, "int": signal.SIGINT}
        while running.is_set():
            await asyncio.sleep(rng.uniform(0.5, 6))
            kind, pause = rng.choice(O.light.split(",")), rng.choice([0, 0.3, 1, 3, 6, 12])
            if not (free := [m for m in g.members if m not in self.busy and m in g.processes]):
                continue
            names = free if kind == "all" else [rng.choice(free)]
            self.busy |= set(names)
            g.say(kind, *names, pause)
            self.done[kind] += 1
            if not g.runs(name := names[0]):
                bad("exit", name, g.processes[name].returncode, g.log(name)[-800:])
                await self.start(name)
            elif kind in ("kill", "term", "int", "all"):
                codes = await asyncio.gather(*(g.stop(m, signals.get(kind, signal.SIGKILL)) for m in names))
                if kind in signals and codes != [0] and "reader took" not in g.log(name)[-200:]:
                    bad("stop", name, codes, g.log(name)[-500:])
                await asyncio.sleep(min(pause, 3))
                await asyncio.gather(*map(self.start, names))
            elif kind == "attest":  # truly, so not on a folder that has yet to catch up
                await g.stop(name)
                g.cut(name, [m for m in g.members if rng.random() < 0.5])
                await self.start(name)
                await asyncio.sleep(rng.choice([0, 3]))
                if name not in self.unsure:
                    await asyncio.to_thread(NodeClient(g.folder / f"{name}.socket").attest)
                await asyncio.sleep(pause)
                g.mend(name)
            elif kind == "hup":
                g.tell(name, signal.SIGHUP)
            elif kind == "stall":
                self.piped[name].stalled_until = now() + pause
            elif kind == "pause":
                g.tell(name, signal.SIGSTOP)
                await asyncio.sleep(pause)
                g.tell(name, signal.SIGCONT)
            elif kind == "full":
                g.fill(name, rng.choice([0, 0, 4096, 1 << 16, 1 << 20]))
                await asyncio.sleep(pause)
                for _ in range(rng.choice([1, 2])):
                    self.done["full", await g.stop(name, signal.SIGTERM)] += 1
                    await self.start(name)
                    await asyncio.sleep(1)
                await g.stop(name, signal.SIGTERM)
                g.unfill(name)
                await self.start(name)
            else:
                others = [m for m in [*g.members, "*"] if kind == "cut" or rng.random() < 0.5]
                g.cut(name, others, rng.choice(["reset", "hold"]))
                await asyncio.sleep(pause + 1)
                g.mend(name)
            self.busy -= set(names)

    async def heavy(self):
        g, spare = self.g, iter("mnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ")
        while running.is_set() and O.heavy:
            await asyncio.sleep(rng.uniform(1, 5))
            if not await rig.within(150, g.all_up):
                return bad("not up", *[await g.health(m) for m in g.members])
            self.unsure.clear()
            kind, name = rng.choice(O.heavy.split(",")), rng.choice(g.members)
            await rig.require(f"{name}'s turn", lambda: name not in self.busy, 120)  # noqa: B023
            self.busy.add(name)
            g.say("*", kind, name)
            self.done[kind] += 1
            if len(g.members) == 1 and kind not in ("close", "epoch"):
                kind = "resize"
            if kind == "live":  # A backup that takes its time, of a member that runs on.
                (copy := g.folder / "copy").mkdir()
                for file in rng.sample(files := sorted(g.data(name).iterdir()), len(files)):
                    with contextlib.suppress(FileNotFoundError, IsADirectoryError):
                        shutil.copy2(file, copy)
                    await asyncio.sleep(rng.uniform(0, 1.5))
            if kind in ("wipe", "old", "live"):
                await g.stop(name, rng.choice([signal.SIGKILL, signal.SIGTERM]))
                if kind == "old":
                    shutil.copytree(g.data(name), g.folder / "copy")
                    await self.start(name)
                    await asyncio.sleep(rng.uniform(1, 6))
                    await g.stop(name)
                self.losses[name].append(now())
                self.unsure.add(name)
                shutil.rmtree(g.data(name))
                if kind != "wipe":
                    shutil.move(g.folder / "copy", g.data(name))
                await self.start(name)
            else:
                kind, _, how = kind.partition("-")  # as in `replace-dead`, `rekey-dead` and `rekey-empty`
                if how == "dead":
                    await g.stop(name)
                    self.losses[name].append(now())
                members = [next(spare) if kind == "replace" and m == name else m for m in g.members]
                fault, more = None, {"rekey": ["--new-key", name], "close": ["--close"]}.get(kind, [])
                if kind == "resize":
                    grows = len(members) == 1 or (len(members) < O.n and rng.random() < 0.45)
                    members = [*members, next(spare)] if grows else [m for m in members if m != name]
                    fault = "byzantine:1" if len(members) > 3 else f"crash:{min(1, len(members) - 1)}"
                    kind = "add" if grows else "replace"
                try:
                    await g.certify(members, fault, *more)
                except rig.CannotRun as error:
                    g.say("refused:", error)
                    kind, members = "refused", g.members
                await g.give_files([m for m in members if m != name or kind != "rekey"])
                for new in set(members) - g.used:
                    self.busy.add(new)
                    self.unsure.add(new)
                    if O.disk:
                        g.mount(new, O.disk)
                    await self.start(new)
                    self.busy.discard(new)
                if kind in ("rekey", "replace") and how != "dead":
                    if not await rig.within(150, lambda: not g.runs(name)):  # noqa: B023
                        bad("removed member stays", await g.health(name))
                    if (code := await g.stop(name)) != 3:
                        bad("removed member's exit", name, code, g.log(name)[-400:])
                if kind == "rekey" and how:
                    self.losses[name].append(now())
                    self.unsure.add(name)
                    shutil.rmtree(g.data(name))
                if kind == "rekey":
                    await g.give_files([name])
                    await self.start(name)
            self.busy.discard(name)

    async def run(self):
        g, names = self.g, "abcdefghijkl"[: O.n]
        running.set()
        for name in names if O.disk else ():
            g.mount(name, O.disk)
        await g.begin(names, O.fault, *["--share", O.share] * bool(O.share))
        strikes = [asyncio.create_task(job()) for job in (self.light, self.light, self.heavy)]
        await asyncio.sleep(O.seconds)
        running.clear()
        await asyncio.gather(*strikes)
        if not await rig.within(120, g.all_up):
            bad("not up at the end", *[await g.health(m) for m in g.members])
        size = None
        while size != (size := sum(map(len, programs.values()))):
            await asyncio.sleep(13)
        for health in [await g.health(m) for m in g.members]:
            if not health or health["unconfirmed"] or any("missed" not in w for w in health["warnings"]):
                bad("unhealthy at the end", health)
        for name in self.piped:
            for word in ["Traceback", "is ignored until", *["damaged"] * ("live" not in O.heavy)]:
                if word in g.log(name):
                    bad("log", name, word)
        (g.folder / "record").write_bytes(pickle.dumps((sends, dict(programs), self.losses)))
        check(g.members, self.losses)
        counts = Counter(key for one in sends.values() for key in one if isinstance(one[key], float))
        counts += Counter(event["event"] for events in programs.values() for event in events)
        g.say("errors:", Counter(one["error"] for one in sends.values() if "error" in one))
        g.say("SUMMARY", dict(self.done), dict(counts), dict(broken))
        return broken


def check(members, losses):
    def is_kept(one):
        return not any(t > one["sent"] for t in losses[one["origin"]])

    def is_safe(one):
        return "confirmed" in one or ("accepted" in one and "unconfirmed" not in one and is_kept(one))

    meanings, owed = {}, {text for text, one in sends.items() if is_safe(one)}
    owed |= {text for text, one in sends.items() if "accepted" in one and is_kept(one)}
    for (name, kind), events in programs.items():
        delivered, seen, tops, position = set(), set(), {}, 0
        is_exact = kind in ("follow", "after")
        for event in events:
            if event["event"] == "reset":
                if not any(t < event["at"] for t in losses[name]):
                    bad("position refused", name, kind)
                seen, tops, position = set(), {}, 0
                continue
            if is_exact and position >= (position := event["position"]):
                bad("position falls", name, kind, event)
            if event["event"] == "missed":
                if not O.share:
                    bad("missed", name, kind, event)
                continue
            one = sends.get(text := event["text"])
            if not one or (one["origin"], one["size"]) != (event["origin"], event["size"]):
                bad("forged", name, kind, event, one)
                continue
            if "refused" in one or "left" in one:
                bad("delivered though unanswered or refused", name, event, one)
            meaning = event["id"], event["version"], event["time"], event["expires"]
            if meanings.setdefault(text, meaning) != meaning or one.get("id", event["id"]) != event["id"]:
                bad("two meanings", name, event, one)
            if text[0] == "P" and not (event["expires"] and event["expires"] <= one["sent"] + EXPIRY + 0.5):
                bad("a waiting command looks fresh", event, one)
            if text[0] == "P" and kind == "follow" and event["event"] != "expired":  # noqa: SIM102
                if event["at"] > event["expires"] + 0.5:
                    bad("late command", name, event)
            if event["event"] == "expired" and event["at"] < (event["expires"] or event["at"] + 1):
                bad("expired too soon", name, event)
            if event["event"] == "delivery" and text in delivered and is_safe(one):
                bad("twice a delivery", name, kind, event, one)
            delivered |= {text} if event["event"] == "delivery" else set()
            if is_exact and text in seen:
                bad("twice after a position", name, kind, event)
            may_be_early = "confirmed" not in one and any(t < one["sent"] for t in losses[one["origin"]])
            if is_exact and is_safe(one) and not may_be_early:  # A lost folder keeps only confirmed ones so.
                if (top := tops.get(lane := (one["origin"], text[0] == "U"), event))["version"] > event[
                    "version"
                ]:
                    bad("order", name, kind, event, one, top)
                tops[lane] = event
            seen.add(text)
            if name in members and not any(t > event["at"] - 15 for t in losses[name]):
                owed.add(text)
    for (name, kind), events in programs.items():
        lacks, missed = owed - {event.get("text") for event in events}, Counter()
        for event in events:
            missed[event.get("origin")] += event.get("count", 0)
        untold = Counter(sends[text]["origin"] for text in lacks) - missed
        if name in members and untold.total() > missed[None]:
            bad("lost", name, kind, untold, missed, sends[min(lacks)])
    last = {}
    for text, one in sends.items():  # One writer's broadcasts, and any two of which one was answered first.
        if text in meanings and is_safe(one):
            for way in ("stdin", "client"):
                before = last.get((one["origin"], way))
                is_earlier = before and (way == one["way"] or before["accepted"] < one["sent"])
                if is_earlier and meanings[before["text"]][1] > meanings[text][1]:
                    bad("version falls", before, one)
            last[one["origin"], one["way"]] = one


if O.ring:
    sys.path.append(str(Path(__file__).parents[1] / "groups"))
    from groups_rig import Network

    class Ring(Network):
        async def certify(self, members=None, fault=None, *more):
            members, fault = list(members or self.members), fault or self.fault
            steps = [1] if fault == "crash:1" else [1, 2]
            links = " ".join(f"{m}-{members[at - step]}" for at, m in enumerate(members) for step in steps)
            self.unwire()
            await super().certify(members, fault, *more, links=links)

    rig.Group = Ring

rig.main(lambda group: Trial(group).run())
