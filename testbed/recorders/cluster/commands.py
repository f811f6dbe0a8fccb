"""Records `fleet`, `study`, rollouts and dossiers on drawn inventories, while faults overlap.

Some commands are paused, interrupted or killed, and run again.
--control leaves all faults out. See README.md.
"""

import argparse
import asyncio
import contextlib
import csv
import itertools
import json
import random
import re
import signal
from pathlib import Path

from . import judge_commands, shapes
from .inventories import Inventories, write
from .rig import RBF, REPLICAS, Cluster, run
from .withdrawals import Troubles, settle

PATIENCE_SECONDS = 400
STEPS = {
    "fleet": "fleet groups.csv",
    "study": "study groups.csv",
    "accept": "study groups.csv",
    "propose": "fleet groups.csv --rollout rollout --dry-run --save change.json --offline",
    "apply": "fleet apply change.json --offline",
    "dossier": "fleet dossier groups.csv --rollout rollout --out dossier.html",
    "assess": "fleet check-dossier dossier.html --key rollout/foundry.key.pub --prove",
}


class Load:
    strike_children = shapes.Load.strike_children

    def __init__(self, c, args):
        self.c, self.args, self.rng, self.running = c, args, random.Random(args.seed), True
        self.inventories, self.count = Inventories(self.rng, args.designs), itertools.count()
        self.requests, self.keys = set(), set()

    async def meddle(self, process, how):
        await asyncio.sleep(self.rng.uniform(1, 5))
        with contextlib.suppress(ProcessLookupError):
            process.send_signal(getattr(signal, how))
            if how == "SIGSTOP":
                await asyncio.sleep(self.rng.choice([1, 5, 12]))
                process.send_signal(signal.SIGCONT)

    async def command(self, who, folder, groups, step, words=(), how=None):
        """Runs one command on the folder's inventory, and returns what it printed."""
        c, sent, out = self.c, self.c.now(), folder / f"out-{next(self.count)}"
        options = ["--out", out] * (step in ("fleet", "study"))
        options += ["--cluster", ",".join(c.web)] * (step != "assess")
        process = await asyncio.create_subprocess_exec(
            *(RBF, *STEPS[step].split(), *words, *options, "--json"),
            cwd=folder,
            env=c.env | {"RBFOUNDRY_TOKEN": c.tokens[who]},
            stdin=asyncio.subprocess.DEVNULL,
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.PIPE,
            preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
        )
        meddling = asyncio.ensure_future(self.meddle(process, how) if how else asyncio.sleep(0))
        try:
            await asyncio.wait(
                [ending := asyncio.ensure_future(process.communicate())], timeout=PATIENCE_SECONDS
            )
        finally:
            meddling.cancel()
            if is_stuck := process.returncode is None:
                process.kill()
        printed, errors = await ending
        reply = json.loads(printed) if printed.endswith(b"}\n") else None
        ran = {"who": who, "sent": sent, "step": step, "words": words, "groups": groups, "signal": how}
        ended = {
            "stuck": is_stuck,
            "code": process.returncode,
            "reply": reply,
            "errors": errors.decode()[-2000:],
        }
        if how == "SIGINT" and not reply:
            ended["left"] = (await c.call("GET", f"requests?engineer={who}&open=true", patience=200))[1]
        c.note(
            "command",
            **ran,
            **ended,
            folder=folder.name,
            files=files_in(out) | files_in(folder / "rollout") if reply else None,
        )
        for one in (
            reply["groups" if step == "fleet" else "rows"] if reply and step in ("fleet", "study") else ()
        ):
            self.requests |= {one["request"]} - {None}
            proofs = [plan["proof"] for plan in one["plans"]] + (one.get("protocol") or {}).get("proofs", [])
            self.keys |= {proof["key"] for proof in proofs}
        return reply

    async def until_answered(self, name, folder, groups, step, words=()):
        """A command that is cut short has an engineer of its own, whose requests can be listed."""
        how = self.rng.choice([None] * 4 + ["SIGSTOP", "SIGINT", "SIGKILL"] * (not self.args.control))
        if how in ("SIGINT", "SIGKILL"):
            await self.c.enrol(who := f"{name}{next(self.count)}")
            await self.command(who, folder, groups, step, words, how)
        return await self.command(name, folder, groups, step, words, how if how == "SIGSTOP" else None)

    def options(self):
        return self.rng.choice([[], [], ["--unsigned"]]) + self.rng.choice([[], [], ["--time", "1"]])

    async def fleets(self, name):
        while self.running:
            groups = self.inventories.fleet(self.rng.randint(2, self.args.size))
            write(folder := self.c.folder / f"fleet-{next(self.count)}", groups)
            reply = await self.until_answered(name, folder, groups, "fleet", self.options())
            for group, answer in zip(groups, reply["groups"] if reply else (), strict=False):
                self.inventories.notice(group, answer["plans"])

    async def studies(self, name):
        """A suggestion that needs no new controller is accepted, and `fleet` must then serve the group."""
        while self.running:
            group, options = self.inventories.for_study(), self.options()
            write(folder := self.c.folder / f"study-{next(self.count)}", [group])
            links = {"drop each link" if link["exists"] else "buy each link" for link in group["links"]}
            changes = self.rng.choice([[], [*sorted(links), "survive crash:1"]])
            words = [*options, *(f"--what-if={change}" for change in changes)]
            reply = await self.until_answered(name, folder, [group], "study", words)
            rows = [row for row in (reply or {}).get("rows", ()) if row["suggested"]]
            if rows := [row for row in rows if "controller" not in row["variant"]]:
                row = self.rng.choice(rows)
                words = [*options, f"--accept={group['name']}: {row['variant']}"]
                await self.command(name, folder, [group], "accept", words)
                changed = group | {field: row["design"][field] for field in judge_commands.DESIGNED}
                await self.command(name, folder, [changed | {"is_accepted": True}], "fleet", options)

    async def rollouts(self, name):
        while self.running:
            groups, words = self.inventories.fleet(4), self.rng.choice([[], ["--unsigned"]])
            write(folder := self.c.folder / f"rollout-{next(self.count)}", groups)
            reply = await self.until_answered(name, folder, groups, "propose", words)
            if reply and any(one["state"] == "new" for one in reply["rollout"]):
                await self.until_answered(name, folder, groups, "apply")
                await self.command(name, folder, groups, "dossier", words)
                await self.command(name, folder, groups, "assess")


def files_in(out: Path):
    """A report's table, and by path its protocols and plans, or the bundles of a rollout."""
    paths = [*out.glob("protocols/*.rbp"), *out.glob("plans/*.json"), *out.glob("*/epoch-*/*/*.bundle")]
    files = {str(path.relative_to(out)): path.read_text() for path in paths}
    for path in out.glob("*.csv"):
        files["table"] = list(csv.DictReader(path.read_text("utf-8-sig").splitlines()))
    return files


async def main():
    parser = argparse.ArgumentParser(description=__doc__)
    defaults = {"seed": 1, "seconds": 240, "workers": 3, "size": 12, "designs": 6, "folder": ""}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    parser.add_argument("--control", action="store_true")
    args = parser.parse_args()
    async with Cluster(args.workers, args.folder or None) as c:
        c.record = (c.folder / "record.jsonl").open("w", buffering=1)
        await asyncio.gather(*map(c.enrol, shapes.ENGINEERS))
        await c.up()
        t = Troubles(c, load := Load(c, args), args)
        faults = (
            () if args.control else (t.ledger, t.coordinators, t.workers, t.learner, load.strike_children)
        )
        clients = load.fleets("ann"), load.rollouts("bob"), load.studies("cy"), load.studies("ann")
        everyone = asyncio.gather(*clients, *(loop() for loop in faults))
        await asyncio.wait([everyone], timeout=args.seconds)
        load.running = False
        await everyone
        await settle(c, 300)
        leader = await c.recovered() or REPLICAS[0]
        c.kill(*(lost := (leader, t.rng.choice([name for name in REPLICAS if name != leader]))))
        t.disks.wipe(*lost)
        c.phase = "final"
        paths = [f"requests/{name}" for name in load.requests] + [f"keys/{key}" for key in load.keys]
        for path in *paths, "alarms":
            await c.call("GET", path)
        some = [("fetch", name) for name in sorted(load.requests)[:6]] + [
            ("show", key) for key in sorted(load.keys)[:6]
        ]
        for words in ("atlas",), ("atlas", "--json"), ("requests",), ("status",), *some:
            done = await c.command(*words)
            c.note("reading", words=words, code=done.returncode, errors=done.stderr[-2000:])
        lines = [(name, line[:3000]) for name in c.roles for line in c.log(name).splitlines()]
        c.note("end", errors=[one for one in lines if not re.search('"(info|warning)"', one[1])])
        c.kill(*c.roles)
        return judge_commands.judge(map(json.loads, (c.folder / "record.jsonl").read_text().splitlines()))


if __name__ == "__main__":
    run(main)
