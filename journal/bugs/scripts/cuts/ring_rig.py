"""A rollout on a network, run as real processes behind proxies that can cut any pair."""

# ruff: noqa: S101, SIM115

import asyncio
import json
import os
import random
import socket
import subprocess
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

RBF = os.environ.get("RBF", "rbfoundry")
WORK = Path(sys.argv[1])
WORK.mkdir(parents=True, exist_ok=True)


def rbf(*words, **options):
    command = [options.pop("exe", RBF), *map(str, words)]
    return subprocess.run(command, cwd=WORK, capture_output=True, text=True, timeout=300, **options)


def ring(names):
    links = [
        f'{{ between = ["s{a}", "s{b}"], price = 10, delay = 5 }},'
        for a, b in zip(names, names[1:] + names[0], strict=False)
    ]
    sites = [f's{a} = ["{a}"]' for a in names]
    return "\n".join(["lan = { price = 1, delay = 1 }", "links = [", *links, "]", "[sites]", *sites, ""])


class Group:
    def __init__(self, names, network, fault):
        self.names, self.nodes, self.cut, self.open = list(names), {}, {}, []
        self.host = f"127.{random.randint(64, 250)}.{random.randint(1, 250)}.1"
        self.ports = {name: 21000 + at for at, name in enumerate(names)}
        (WORK / "net.toml").write_text(network)
        rows = [f'North,{n},"{fault}",net.toml,{self.host}:{p}' for n, p in self.ports.items()]
        (WORK / "fleet.csv").write_text(
            "\n".join(["Group,Controller,Failure kind,Network file,Address", *rows, ""])
        )
        self.roll_out()
        self.loop = asyncio.new_event_loop()
        for name, port in self.ports.items():
            serve = asyncio.start_server(lambda r, w, name=name: self._proxy(name, r, w), self.host, port)
            self.loop.run_until_complete(serve)
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def roll_out(self, *more):
        data = os.environ.get("DATA", "data")
        done = rbf(
            "fleet",
            "fleet.csv",
            "--data",
            data,
            "--time",
            1,
            "--rollout",
            "rollout",
            "--out",
            "report",
            *more,
        )
        assert done.returncode == 0, done.stdout + done.stderr
        latest = max((WORK / "rollout/north").glob("epoch-*"), key=lambda one: int(one.name[6:]))
        assert rbf("fleet", "export", latest, "devices").returncode == 0

    def start(self, *names):
        for name in names:
            words = ["node", "protocol.bundle", "group.json", "--keys", "member.keys", "--data", "data"]
            words += ["--no-pipes", "--listen", f"{self.host}:{self.ports[name] + 100}"]
            log = open(WORK / f"{name}.log", "ab")
            self.nodes[name] = subprocess.Popen([RBF, *words], cwd=WORK / "devices" / name, stderr=log)

    def socket(self, name):
        return str(WORK / "devices" / name / "data/socket")

    def settle(self, seconds=90):
        end = time.time() + seconds
        for name in self.names:
            while rbf("health", self.socket(name)).returncode:
                assert time.time() < end, rbf("health", self.socket(name))
                time.sleep(0.2)

    def status(self):
        [group] = json.loads(rbf("fleet", "status", "rollout", "--json", "--time", 10).stdout)["groups"]
        return group["verdict"], group["margin"], group["problems"]

    def sever(self, pairs, how):
        """`how` is "reset", "silent", or "narrow", which stalls large packets. Other pairs are mended."""
        self.cut = {frozenset(pair): how for pair in pairs}
        for pair, writer in list(self.open):
            if self.cut.get(pair) == "reset":
                self.loop.call_soon_threadsafe(writer.transport.abort)

    def close(self):
        for node in self.nodes.values():
            node.kill()
            node.wait()

    def _caller(self, host, port):
        local = f"{socket.inet_aton(host)[::-1].hex().upper()}:{port:04X}"
        rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()]
        inodes = {f"socket:[{row[9]}]" for row in rows if row[1] == local}
        for name, node in self.nodes.items():
            for fd in Path(f"/proc/{node.pid}/fd").glob("*"):
                with suppress(OSError):
                    if os.readlink(fd) in inodes:
                        return name
        return "monitor"

    async def _proxy(self, name, reader, writer):
        async def pump(source, sink):
            with suppress(OSError):
                while data := await source.read(65536):
                    while pair in self.cut and (self.cut[pair] != "narrow" or len(data) > 1400):
                        await asyncio.sleep(0.05)
                    sink.write(data)
                    await sink.drain()
            while self.cut.get(pair) == "silent":
                await asyncio.sleep(0.05)
            sink.close()

        pair = frozenset((name, self._caller(*writer.get_extra_info("peername"))))
        with suppress(OSError):
            if self.cut.get(pair) != "reset":
                inner = await asyncio.open_connection(self.host, self.ports[name] + 100)
                self.open += [(pair, writer), (pair, inner[1])]
                await asyncio.gather(pump(reader, inner[1]), pump(inner[0], writer))
        writer.close()
