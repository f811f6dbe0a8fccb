"""Loses or restores one folder at a time, disturbs the start, and checks `up`, order, versions and verdicts.

Arguments: MEMBERS FAULT SEED SECONDS [--new-keys] [OPTION OF `keys`]...
"""

import asyncio
import random
import shutil
import signal
import sys
import time
from collections import Counter

import nodes_rig as rig

NAMES, FAULT, SEED, SECONDS, *MORE = (word for word in sys.argv[1:] if word != "--new-keys")
QUIET = ["rekey", "rekey", "nothing"] if "--new-keys" in sys.argv else ["nothing", "nothing", "restart"]
rng = random.Random(SEED)


class Walk:
    def __init__(self, g):
        self.g, self.sent, self.faults, self.done = g, [], [], Counter()

    def bad(self, *words):
        self.faults.append(words)
        self.g.say("BAD", *words)

    async def send(self, name, size=0, until=None, urgent=None):
        text, urgent = f"{name}{len(self.sent)}", rng.random() < 0.4 if urgent is None else urgent
        answers = await self.g.send(name, [text.ljust(size)], until, urgent=urgent)
        self.sent.append((text, urgent, answers, self.g.processes[name]))
        await self.g.health(name)

    def having(self, *kinds):
        return [text for text, _, answers, _ in self.sent if any(e["event"] in kinds for e in answers)]

    async def history(self, name):
        events, count = await self.g.follow(name, None), -1
        client = self.g._kept[-1]
        while count != len(events):
            count = len(events)
            await asyncio.sleep(0.7)
        client.writer.close()
        return events

    async def restart(self, name):
        await self.g.stop(name, rng.choice([signal.SIGKILL, signal.SIGTERM]))
        await self.g.start(name)

    async def act(self, what, name):
        g, peers = self.g, NAMES.replace(name, "")
        g.say(what, name)
        self.done[what] += 1
        if what == "restart":
            await self.restart(name)
        elif what == "rekey":
            await g.stop(name, signal.SIGTERM)
            await g.certify(None, None, "--new-key", name)
            await g.give_files()
            await g.start(name)
        elif what == "peer":
            await self.restart(rng.choice(peers))
        elif what in ("epoch", "close"):
            await g.certify(None, None, *["--close"] * (what == "close" and g.epoch > 1))
            await g.give_files()
        elif what in ("reset", "hold"):
            g.cut(name, peers + "*", what)
            await asyncio.sleep(rng.choice([0, 1, 4]))
            g.mend()
        elif what == "send":
            for _ in range(3):
                await self.send(name)

    async def step(self):
        g, name = self.g, rng.choice(NAMES)
        peers, backup = NAMES.replace(name, ""), g.folder / "backup"
        if not (backup := backup / name).exists() or rng.random() < 0.6:
            shutil.rmtree(backup, ignore_errors=True)
            g.tell(name, signal.SIGSTOP)
            await asyncio.sleep(0.1)
            shutil.copytree(g.data(name), backup)
            g.tell(name, signal.SIGCONT)
        for _ in range(2):
            for _ in range(rng.randrange(6)):
                await self.send(rng.choice(NAMES + name), rng.choice([0, 900_000]), "confirmed")
            await self.act(rng.choice([*QUIET, "epoch", "close"]), name)
            await rig.require("all being up", g.all_up)
        if rng.random() < 0.6:
            g.cut(name, rng.sample(peers, max(1, len(peers) - 1)))
            await self.act("send", name)
            await asyncio.sleep(0.2)
        await g.stop(name)
        g.mend()
        owed, how = self.having("confirmed"), rng.choice(["empty", "copy", "image", "image"])
        if how == "image":
            for path in g.data(name).glob("history.db-*"):
                path.unlink()
            for path in backup.glob("history.db*"):
                shutil.copyfile(path, g.data(name) / path.name)
        else:
            shutil.rmtree(g.data(name))
            if how == "copy":
                shutil.copytree(backup, g.data(name))
        g.set_clock(name, rng.choice([0, 0, -5, -3600]))
        g.cut(name, away := rng.sample(peers, rng.choice([0, 1])))
        g.say("without", away, "clock", g.clocks[name])
        await self.act(how, name)
        g.delays = {frozenset((name, peer)): 0.03 for peer in peers}
        await g.start(name)
        for _ in range(rng.randrange(1, 5)):
            await self.act(
                rng.choice(["send", "send", "send", "restart", "peer", "epoch", "reset", "hold"]), name
            )
            await asyncio.sleep(rng.choice([0, 0.5, 2.5]))
        g.mend()
        await rig.require("all being up after the loss", g.all_up, 90)
        g.cut(name, peers + "*", "hold")
        has = {e.get("text", "").strip() for e in await self.history(name)}
        if lacks := [text for text in owed if text not in has]:
            self.bad("up, but lacks", name, lacks)
        g.delays = {}
        g.mend()
        for urgent in (False, True):
            await self.send(name, 0, "confirmed", urgent)
        await self.check()

    async def check(self):
        await rig.require("all being up at rest", self.g.all_up)
        live = {text for text, *_, process in self.sent if process.poll() is None}
        if not await rig.within(20, lambda: live <= set(self.having("confirmed", "unconfirmed", "refused"))):
            self.bad("no verdict", live - set(self.having("confirmed", "unconfirmed", "refused")))
        confirmed, lanes = self.having("confirmed"), {text: urgent for text, urgent, *_ in self.sent}
        for name, events in zip(NAMES, await asyncio.gather(*map(self.history, NAMES)), strict=True):
            texts = [e["text"].strip() for e in events if "text" in e]
            versions = {e["text"].strip(): e["version"] for e in events if "text" in e}
            if len(texts) != len(versions) or set(confirmed) - set(texts):
                self.bad("lost or repeated", name, set(confirmed) - set(texts))
            for origin in NAMES:
                its = [text for text in lanes if text[0] == origin and text in versions]
                if its != (ranked := sorted(its, key=versions.get)):
                    self.bad("versions", name, ranked)
                for urgent in (False, True):
                    lane = [text for text in its if text in confirmed and lanes[text] == urgent]
                    if lane != (got := [text for text in texts if text in lane]):
                        self.bad("order", name, urgent, got)

    async def run(self):
        g = self.g
        await g.begin(NAMES, FAULT, *MORE)
        try:
            while time.monotonic() < g.began + int(SECONDS) and not self.faults:
                await self.step()
        except rig.CannotRun as error:
            self.bad(error, [await g.health(name) for name in NAMES])
        g.say(len(self.sent), "sent", len(self.having("unconfirmed")), "unconfirmed", dict(self.done))
        return self.faults


if __name__ == "__main__":
    rig.main(lambda group: Walk(group).run())
