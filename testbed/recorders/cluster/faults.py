"""The faults. Each strikes only processes, links and folders of the recorder's own cluster."""

import asyncio
import contextlib
import itertools
import random
import resource
import shutil
import signal
from pathlib import Path

import psutil

from .load import CANARY
from .rig import COORDINATORS, REPLICAS, ended


class Faults:
    """Each gets the replicas, the leader first. At most two disks are ever bad."""

    KINDS = (
        "kill_two",
        "pause_two",
        "cut_leader",
        "one_way",
        "bridge",
        "empty_disks",
        "old_disks",
        "corrupt",
        "rot_running",
        "full_disks",
        "slow_disks",
        "failing_syncs",
        "cold_start",
        "forgetful_voter",
        "attest",
        "storm",
        "kill_coordinator",
        "pause_coordinator",
        "isolate_coordinator",
        "coordinator_without_ledger",
        "coordinator_without_workers",
        "coordinators_apart",
        "kill_workers",
        "pause_workers",
        "isolate_workers",
        "workers_without_ledger",
        "worker_disks",
        "learner",
        "slow_links",
        "kill_children",
        "pause_children",
        "machine",
        "drain",
        "clean_restart",
    )

    def __init__(self, c, load, seed):
        self.c, self.load, self.rng = c, load, random.Random(f"faults {seed}")

    async def strike(self, kinds, seconds):
        c, until = self.c, self.c.now() + seconds
        for kind in itertools.cycle(self.rng.sample(kinds, len(kinds))):
            if c.now() > until or not (leader := await c.recovered()):
                break
            order = [leader, *self.rng.sample([name for name in REPLICAS if name != leader], 4)]
            status = (await c.call("GET", "status", timeout=3))[1] or {}
            active = [one["name"] for one in status.get("coordinators", []) if one["state"] == "active"]
            self.active = (active or COORDINATORS)[0]
            c.note("fault", what=kind, order=order, active=self.active)
            await getattr(self, kind)(*order)
            c.note("mended", what=kind)
            self.mend()
            await asyncio.sleep(1)

    def mend(self):
        self.c.heal()
        self.c.resume(*self.c.paused)
        self.c.disks(REPLICAS, "")
        self.c.start(*self.c.roles)

    async def last(self, *choices):
        await asyncio.sleep(self.rng.choice(choices or (1, 3, 6, 12)))

    async def canary(self, patience=40):
        """The fault leaves a quorum, a coordinator and workers in touch, so work must end while it lasts."""
        c, began = self.c, self.c.now()
        await asyncio.sleep(self.rng.choice([2, 5]))
        path = f"checks/canary-{next(self.load.count)}"
        if (await c.call("PUT", path, CANARY, "canary", patience=15, timeout=3))[0] == 200:
            self.load.paths.append(path)
        c.note("canary", path=path, ended=ended(await c.follow(path, patience)), seconds=c.now() - began)

    def how(self):
        return self.rng.choice(["hold", "refuse"])

    def limit(self, names, size):
        for name in names:
            pid = self.c.processes[name].pid
            with contextlib.suppress(OSError):
                for one in [pid, *map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split())]:
                    resource.prlimit(one, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))

    def wipe(self, *names):
        for name in names:
            shutil.rmtree(self.c.disk(name), ignore_errors=True)

    async def copy(self, name):
        shutil.rmtree(copy := self.c.folder / "copies" / name, ignore_errors=True)
        self.c.signal([name], signal.SIGSTOP)
        await asyncio.sleep(0.03)
        with contextlib.suppress(shutil.Error):
            await asyncio.to_thread(
                shutil.copytree, self.c.disk(name), copy, ignore=shutil.ignore_patterns("set-*")
            )
        self.c.signal([name], signal.SIGCONT)

    def roll_back(self, *names):
        self.wipe(*names)
        for name in names:
            shutil.copytree(self.c.folder / "copies" / name, self.c.disk(name))

    def damage(self, name, ways):
        files = [f for f in sorted(self.c.disk(name).rglob("*")) if f.is_file() and "set-aside" not in str(f)]
        for file in self.rng.sample(files, self.rng.choice([1, 1, 3])):
            with contextlib.suppress(OSError, ValueError), open(file, "r+b") as opened:
                at, how = self.rng.randrange(file.stat().st_size), self.rng.choice(ways)
                self.c.note("damage", file=str(file.relative_to(self.c.folder)), at=at, how=how)
                byte = opened.read(at + 1)[-1] ^ 0x10
                opened.seek(at)
                if how == "flip":
                    opened.write(bytes([byte]))
                else:
                    {"cut": opened.truncate, "delete": file.unlink}[how]()

    # The ledger

    async def kill_two(self, leader, a, *_):
        self.c.kill(leader, a)
        await self.canary()

    async def pause_two(self, leader, a, *_):
        self.c.pause(leader, a)
        await self.canary()

    async def cut_leader(self, leader, a, *rest):
        self.c.cut([leader, a], rest, self.how())
        await self.canary()

    async def one_way(self, leader, *rest):
        self.c.cut(*self.rng.choice([([leader], rest), (rest, [leader])]), one_way=True)
        await self.canary()

    async def bridge(self, leader, a, b, c, d):
        self.c.cut([leader, a], [c, d], self.how())
        await self.canary()

    async def empty_disks(self, leader, a, *_):
        self.c.kill(leader, a)
        self.wipe(leader, a)
        await self.last(0, 2)

    async def old_disks(self, leader, a, *_):
        await self.copy(leader), await self.copy(a)
        await self.last(1, 4)
        self.c.kill(leader, a)
        self.roll_back(leader, a)

    async def corrupt(self, leader, a, *_):
        self.c.kill(leader, a)
        for name in leader, a:
            self.damage(name, ["flip", "cut", "delete"])

    async def rot_running(self, leader, a, *_):
        self.damage(leader, ["flip"])
        self.c.kill(a)
        self.wipe(a)
        self.c.start(a)
        await self.c.recovered()
        self.c.kill(leader)  # Or it would be a third bad disk later.

    async def full_disks(self, *order):
        self.limit(names := order[: self.rng.randint(1, 5)], 0)
        await self.last(1, 3)
        self.limit(names, resource.RLIM_INFINITY)

    async def slow_disks(self, *order):
        self.c.disks(
            self.rng.sample(order, count := self.rng.randint(1, 5)),
            f"slow {self.rng.choice([100, 500, 2000])}",
        )
        await (self.canary() if count < 3 else self.last(6))

    async def failing_syncs(self, *order):
        self.c.disks(order[: self.rng.randint(1, 5)], f"fail {self.rng.choice([5, 30, 100])}")
        await self.last(3, 6)

    async def cold_start(self, leader, a, b, c, d):
        await self.copy(a)
        self.c.cut([leader, a, b], [c, d])
        await asyncio.sleep(1.5)
        self.c.kill(
            *self.rng.choice([self.c.roles, REPLICAS])
        )  # Only b's disk is left with the latest writes.
        self.wipe(leader)
        self.roll_back(a)

    async def forgetful_voter(self, leader, a, b, c, d):
        await self.copy(a)
        self.c.cut([leader, a, b], [c, d], "refuse")
        await asyncio.sleep(1.5)
        self.c.kill(a)
        self.roll_back(a)
        self.c.pause(leader, b)
        self.c.heal()
        self.c.start(a)
        await asyncio.sleep(3)

    async def attest(self, leader, a, b, c, d):
        self.c.kill(leader, a, b)
        self.c.start(b)
        for _ in range(10):
            await asyncio.sleep(0.5)
            current = ",".join(name[-1] for name in (b, c, d))
            if not (await self.c.cli("ledger", "attest", "--current", current, check=False)).returncode:
                break
        await asyncio.sleep(1)

    async def storm(self, leader, a, *_):
        c, rng = self.c, self.rng
        await self.copy(a)
        for _ in range(14):
            names, act = rng.sample(REPLICAS, rng.choice([1, 1, 2, 3])), rng.randrange(6)
            if act == 0:
                c.pause(*names)
            elif act == 1:
                c.cut(names, [r for r in REPLICAS if r not in names], self.how(), one_way=rng.random() < 0.3)
            elif act == 2:
                c.heal(), c.resume(*c.paused)
            else:
                c.kill(*names)
                self.wipe(*{leader} & set(names)), self.roll_back(*{a} & set(names))
                c.start(*names)
            await asyncio.sleep(rng.random() * 1.2)

    async def slow_links(self, *_):
        self.c.cut(self.rng.sample(self.c.roles, 3), self.c.roles, self.rng.choice([0.02, 0.1]))
        await self.last(8)

    # The other roles

    def some_workers(self):
        return self.rng.sample(self.c.workers, self.rng.randint(1, len(self.c.workers) - 2))

    async def kill_coordinator(self, *_):
        self.c.kill(*self.rng.choice([[self.active], COORDINATORS]))
        await self.last(0, 1, 6)

    async def pause_coordinator(self, *_):
        self.c.pause(self.active)
        await self.last()

    async def isolate_coordinator(self, *_):
        self.c.cut([self.active], self.c.roles, self.how())
        await self.canary()

    async def coordinator_without_ledger(self, *_):
        self.c.cut([self.active], REPLICAS, self.how())
        await self.canary()

    async def coordinator_without_workers(self, *_):
        self.c.cut([self.active], self.c.workers, self.how())
        await self.canary(60)

    async def coordinators_apart(self, *_):
        self.c.cut(COORDINATORS, COORDINATORS, self.how())
        await self.canary()

    async def kill_workers(self, *_):
        self.c.kill(*self.rng.choice([self.some_workers(), self.c.workers]))
        await self.last(0, 3)

    async def pause_workers(self, *_):
        self.c.pause(*self.rng.choice([self.some_workers(), self.c.workers]))
        await self.last()

    async def isolate_workers(self, *_):
        self.c.cut(self.some_workers(), self.c.roles, self.how())
        await asyncio.gather(self.canary(), self.last())

    async def workers_without_ledger(self, *_):
        self.c.cut(self.some_workers(), REPLICAS, self.how())
        await asyncio.gather(self.canary(), self.last())

    async def worker_disks(self, *_):
        self.limit(names := self.some_workers(), 0)
        await self.last(3, 6)
        self.limit(names, resource.RLIM_INFINITY)

    async def learner(self, *_):
        await self.copy("learner")
        await self.last(2)
        self.c.kill("learner")
        self.rng.choice([self.wipe, self.roll_back, lambda name: None])("learner")

    async def strike_children(self, number, rest):
        """The processes that roles start: proofs, nodes of live runs, and pools."""
        for _ in range(4):
            children = []
            for process in self.c.processes.values():
                with contextlib.suppress(psutil.Error):
                    children += psutil.Process(process.pid).children(recursive=True)
            struck = self.rng.sample(children, min(3, len(children)))
            for sent in number, signal.SIGCONT:
                for child in struck:
                    with contextlib.suppress(psutil.Error):
                        child.send_signal(sent)
                await asyncio.sleep(rest if sent == number else 0)

    async def kill_children(self, *_):
        await self.strike_children(signal.SIGKILL, 0.7)

    async def pause_children(self, *_):
        await self.strike_children(signal.SIGSTOP, self.rng.choice([0.5, 3]))

    async def machine(self, leader, *_):
        self.c.kill(leader, self.active, *self.some_workers())
        await self.last(0, 2)

    async def drain(self, *_):
        files = [self.c.disk(name) / "drain" for name in self.some_workers()]
        for file in files:
            file.parent.mkdir(exist_ok=True)
            file.touch()
        await asyncio.gather(self.canary(), self.last())
        for file in files:
            file.unlink()

    async def clean_restart(self, *_):
        self.c.signal(self.c.roles, signal.SIGTERM)
        for name in self.c.roles:
            await asyncio.to_thread(self.c.processes[name].wait, 60)
            del self.c.processes[name]

    async def sabotage(self):
        self.c.kill(*REPLICAS)
        for name in REPLICAS:
            await self.copy(name)
        self.mend()
        await self.c.recovered(), await asyncio.sleep(4)
        self.c.kill(*self.c.roles)
        self.roll_back(*REPLICAS)
        self.mend()
