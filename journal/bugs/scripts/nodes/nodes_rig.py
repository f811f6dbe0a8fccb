"""Real controllers as separate processes, with a relay on every link. Run it from the checkout's root."""

import asyncio
import contextlib
import glob
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

ROOT = Path(__file__).resolve().parents[4]
RBF = os.environ.get("RBF", str(ROOT / "scripts/rbfoundry"))
CONTROL = "--control" in sys.argv
RELAY = "protocol relay\non broadcast: send M to all\non M from all: send M to all, deliver\n"
BRACHA = """protocol bracha
on broadcast: send INIT to all
on INIT from origin: send ECHO to all
on ECHO from (n+f)/2+1 of all: send READY to all
on READY from f+1 of all: send READY to all
on READY from 2*f+1 of all: deliver
"""


class CannotRun(Exception):
    pass


async def within(seconds, holds):
    deadline = time.monotonic() + seconds
    while True:
        result = holds()
        if await result if asyncio.iscoroutine(result) else result:
            return True
        if time.monotonic() > deadline:
            return False
        await asyncio.sleep(0.1)


async def require(what, holds, seconds=60):
    if not await within(seconds, holds):
        raise CannotRun(f"{what} did not happen in {seconds} s")


class Client:
    def __init__(self, reader, writer):
        self.reader, self.writer = reader, writer

    def ask(self, request, **fields):
        data = json.dumps({"request": request, **fields}).encode()
        self.writer.write(len(data).to_bytes(4) + data)

    async def next(self):
        try:
            return json.loads(await self.reader.readexactly(int.from_bytes(await self.reader.readexactly(4))))
        except asyncio.IncompleteReadError:
            raise ConnectionError from None

    def collect(self):
        """A list that fills as events arrive."""

        async def read():
            with contextlib.suppress(OSError):
                while True:
                    event = await self.next()
                    events.append(event | ({"text": event["text"][:60]} if "text" in event else {}))

        events = []
        self.task = asyncio.create_task(read())
        return events


class Group:
    def __init__(self, folder):
        self.folder, self.epoch, self.members, self.fault = Path(folder), 0, [], None
        self.processes, self.used, self.options, self.commands = {}, set(), [], {}
        self.cuts, self.clocks, self.mounts, self.routes, self.delays = {}, {}, [], {}, {}
        self._ports, self._relays, self._open, self._kept = {}, {}, set(), []
        self.began, self.program = time.monotonic(), RBF

    def say(self, *words):
        print(f"{time.monotonic() - self.began:7.1f}", *words, flush=True)

    def port(self, key):
        if key not in self._ports:
            self._ports[key] = held = socket.socket()
            held.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            held.bind(("127.0.0.1", 0))
        return self._ports[key].getsockname()[1]

    async def run(self, *arguments):
        command = [self.program, *map(str, arguments)]
        done = await asyncio.to_thread(
            subprocess.run, command, cwd=self.folder, capture_output=True, text=True
        )
        if done.returncode:
            raise CannotRun(f"{arguments[0]}: {(done.stdout + done.stderr).strip()[-400:]}")
        return done.stdout

    async def certify(self, members=None, fault=None, *more):
        members, fault = list(members or self.members), fault or self.fault
        bundle = f"{len(members)}-{fault}.bundle"
        if not (self.folder / bundle).exists():
            (self.folder / "p.rbp").write_text(BRACHA if "byzantine" in fault else RELAY)
            await self.run(
                *f"bundle p.rbp --n {len(members)} --fault {fault} --key f.key --out {bundle}".split()
            )
        words = [f"{m}=127.0.0.1:{await self._relay('*', m)}" for m in members if m not in self.members]
        words += [f"--remove={m}" for m in self.members if m not in members]
        words += ["--after", f"epoch-{self.epoch}/group.json"] if self.epoch else ["--foundry", "f.key.pub"]
        await self.run("keys", f"epoch-{self.epoch + 1}", *words, "--fault", fault, "--bundle", bundle, *more)
        self.epoch, self.members, self.fault, self.bundle = self.epoch + 1, members, fault, bundle

    async def give_files(self, names=None):
        source = self.folder / f"epoch-{self.epoch}"
        for name in names or self.members:
            file = json.loads((source / "group.json").read_text())
            for member in file["members"]:
                member["address"] = f"127.0.0.1:{await self._relay(name, member['name'])}"
            (self.folder / "draft").write_text(json.dumps(file))
            (self.folder / "draft").rename(self.folder / f"{name}.json")
            Path(shutil.copy(self.folder / self.bundle, self.folder / "draft")).rename(
                self.folder / f"{name}.bundle"
            )
            if (source / f"{name}.keys").exists():
                shutil.copy(source / f"{name}.keys", self.folder)
            self.tell(name, signal.SIGHUP)

    async def begin(self, members, fault, *more):
        await self.certify(members, fault, *more)
        await self.give_files()
        await asyncio.gather(*(self.start(name) for name in self.members if name not in self.used))
        await require("all being up", self.all_up)

    def mount(self, name, mebibytes):
        """A file system of its own for a member's folder. Run under `unshare -m`."""
        (path := self.folder / f"disk-{name}").mkdir()
        if subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={mebibytes}m", "tmpfs", path]).returncode:
            raise CannotRun("a tmpfs cannot be mounted")
        self.mounts.append(path)

    def data(self, name):
        (self.folder / f"disk-{name}").mkdir(exist_ok=True)
        return self.folder / f"disk-{name}" / "data"

    def fill(self, name, leave=0):
        disk = self.data(name).parent
        with (disk / "filler").open("ab", buffering=0) as file, contextlib.suppress(OSError):
            while (room := shutil.disk_usage(disk).free - leave) > 0:
                file.write(bytes(min(room, 1 << 20)))

    def unfill(self, name):
        (self.data(name).parent / "filler").unlink(missing_ok=True)

    def set_clock(self, name, seconds):
        self.clocks[name] = seconds
        (self.folder / "draft").write_text(f"{seconds:+d}\n")
        (self.folder / "draft").rename(self.folder / f"{name}.clock")

    async def start(self, name, *more, wait=True):
        env = dict(os.environ)
        if name in self.clocks:
            if not (found := glob.glob("/usr/lib*/*/faketime/libfaketimeMT.so.1")):
                raise CannotRun("a wrong clock needs libfaketime")
            env |= {"LD_PRELOAD": found[0], "FAKETIME_TIMESTAMP_FILE": str(self.folder / f"{name}.clock")}
            env |= {"FAKETIME_DONT_FAKE_MONOTONIC": "1", "NO_FAKE_STAT": "1", "FAKETIME_CACHE_DURATION": "1"}
            env |= {"FAKETIME_FORCE_MONOTONIC_FIX": "0", "FAKETIME_DISABLE_SHM": "1"}
        command = [
            *self.commands.get(name, [self.program, "node"]),
            f"{name}.bundle",
            f"{name}.json",
            "--no-pipes",
        ]
        command += ["--keys", f"{name}.keys", "--data", self.data(name), "--socket", f"{name}.socket"]
        command += ["--listen", f"127.0.0.1:{self.port(name)}", *self.options, *more]
        command += ["--first-start"] * (name not in self.used)
        self.used.add(name)
        with (self.folder / f"{name}.log").open("a") as log:
            print(f"--- start at {time.monotonic() - self.began:.1f}", file=log, flush=True)
            self.processes[name] = process = subprocess.Popen(
                command, cwd=self.folder, env=env, stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )

        async def settled():
            return process.poll() is not None or await self.health(name)

        if wait:
            await require(f"the start of {name}", settled)

    def log(self, name):
        return (self.folder / f"{name}.log").read_text()

    def runs(self, name):
        return name in self.processes and self.processes[name].poll() is None

    def tell(self, name, number):
        if self.runs(name):
            self.processes[name].send_signal(number)

    async def stop(self, name, number=signal.SIGKILL):
        self.tell(name, number)
        if process := self.processes.pop(name, None):
            if not await within(30, lambda: process.poll() is not None):
                process.kill()
                process.wait()
                return "hung"
            for left in (f"faketime_shm_{process.pid}", f"sem.faketime_sem_{process.pid}"):
                Path("/dev/shm", left).unlink(missing_ok=True)
        return process and process.returncode

    async def _relay(self, one, other):
        pair = frozenset((one, other))

        async def pump(source, sink):
            with contextlib.suppress(OSError):
                while data := await source.read(1 << 16):
                    while self.cuts.get(pair) == "hold":
                        await asyncio.sleep(0.05)
                    if pair in self.delays:
                        await asyncio.sleep(self.delays[pair])
                    sink.write(data)
                    await sink.drain()
            sink.close()

        async def serve(reader, writer):
            with contextlib.suppress(OSError, asyncio.CancelledError):
                if self.cuts.get(pair) != "reset":
                    far = await asyncio.open_connection(
                        "127.0.0.1", self.port(self.routes.get((one, other), other))
                    )
                    self._open.add(entry := (pair, writer, far[1]))
                    await asyncio.gather(pump(reader, far[1]), pump(far[0], writer))
                    self._open.discard(entry)
            writer.close()

        if (one, other) not in self._relays:
            self._relays[one, other] = await asyncio.start_server(serve, "127.0.0.1", 0)
        return self._relays[one, other].sockets[0].getsockname()[1]

    def cut(self, name, others, how="reset"):
        """Among the others, `*` stands for whoever dials the address in the certificate."""
        self.cuts |= {frozenset((name, other)): how for other in others}
        for pair, *ends in list(self._open):
            for end in ends if self.cuts.get(pair) == "reset" else ():
                end.transport.abort()

    def mend(self, name=None):
        self.cuts = {pair: how for pair, how in self.cuts.items() if name and name not in pair}

    async def client(self, name):
        return Client(*await asyncio.open_unix_connection(self.folder / f"{name}.socket"))

    async def follow(self, name, after=0):
        self._kept.append(client := await self.client(name))
        client.ask("follow", after=after)
        return client.collect()

    async def send(self, name, texts, until="confirmed", seconds=60, **fields):
        self._kept.append(client := await self.client(name))
        for text in texts:
            client.ask("send", text=text, confirm=True, **fields)
        events = client.collect()
        if until:
            await require(
                f"{name}'s being {until}",
                lambda: sum(e["event"] == until for e in events) == len(texts),
                seconds,
            )
        return events

    async def health(self, name):
        with contextlib.suppress(OSError):
            client = await self.client(name)
            with contextlib.closing(client.writer):
                client.ask("health")
                return await asyncio.wait_for(client.next(), 3)

    async def all_up(self, names=None):
        names = names or self.members
        healths = [await self.health(name) for name in names]
        return all(
            h and h["epoch"] == self.epoch and all(h["members"].get(m) == "up" for m in names)
            for h in healths
        )


def main(scenario):
    """`scenario(group)` returns whether the bug showed. `KEEP` names a folder to use and keep."""

    async def run(group):
        try:
            return int(bool(await scenario(group)))
        except Exception:
            traceback.print_exc()
            return 2
        finally:
            for task in asyncio.all_tasks() - {asyncio.current_task()}:
                task.cancel()
            for name in list(group.processes):
                await group.stop(name)
            for path in group.mounts:
                subprocess.run(["umount", path])

    signal.signal(signal.SIGHUP, signal.SIG_IGN)  # which a starting member inherits
    folder = os.environ.get("KEEP") or tempfile.mkdtemp()
    os.makedirs(folder, exist_ok=True)
    code = asyncio.run(run(Group(folder)))
    if "KEEP" not in os.environ:
        shutil.rmtree(folder)
    print(("it behaves", "THE BUG SHOWS", "it could not run")[code])
    sys.exit(code)
