"""The rig of real controllers, on a network whose missing links are really missing.

Each member has one address, in front of which a proxy finds out which member's process is calling.
A node's site is the first letter of its name. Links are written "a1-b1 b-c", and a site stands for its nodes.
"""

import asyncio
import contextlib
import itertools
import json
import os
import random
import shutil
import signal
import socket
import struct
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "nodes"))
import nodes_rig as rig


def pairs_of(nodes, links):
    ends = [link.split("-") for link in links.split()]
    return {
        frozenset((one, other))
        for one, other in itertools.permutations(nodes, 2)
        if one[0] == other[0] or any(x in (one, one[0]) and y in (other, other[0]) for x, y in ends)
    }


def flood(origin, nodes, pairs):
    ranks = [origin, *(node for node in nodes if node != origin)]
    role = {node: f"r{at}" if at else "origin" for at, node in enumerate(ranks)}
    lines = ["protocol flood", *(f"role {role[node]} = 1" for node in ranks[1:])]
    lines.append("on broadcast: send M to origin")
    for node in ranks:
        near = "+".join(role[other] for other in ranks if frozenset((node, other)) in pairs)
        lines.append(f"at {role[node]} on M from all: send M to {near}, deliver")
    return {"origin": origin, "ranks": ranks, "source": "\n".join(lines)}


def inode_of(port, far_port):
    """Of the loopback connection from one port to the other."""
    here = socket.inet_aton("127.0.0.1").ljust(16, b"\0")
    body = struct.pack("=BBxxi", socket.AF_INET, socket.IPPROTO_TCP, -1) + struct.pack(">HH", port, far_port)
    body += here + here + struct.pack("=Iii", 0, -1, -1)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, 4) as kernel:  # NETLINK_SOCK_DIAG
        kernel.send(struct.pack("=IHHII", 16 + len(body), 20, 1, 0, 0) + body)
        answer = kernel.recv(4096)
    return struct.unpack_from("=I", answer, 84)[0] if answer[4] == 20 else 0


class Network(rig.Group):
    def __init__(self, folder):
        super().__init__(folder)
        self.wires, self.pairs, self.links, self.stalls, self._bundles = set(), set(), "", {}, {}
        self.rates, self._free_at = {}, {}  # bytes a second in each direction of a link

    async def certify(self, members=None, fault=None, *more, links=None):
        """The links "all" mean one protocol and no network. Earlier links stay until `unwire`."""
        members, fault, links = list(members or self.members), fault or self.fault, links or self.links
        full = {*map(frozenset, itertools.combinations(members, 2))}
        pairs = full if links == "all" else pairs_of(members, links)
        if links == "all":
            if self.links == "all":  # a removed member can also reach the new ones
                self.wires |= {*map(frozenset, itertools.combinations({*members, *self.members}, 2))}
            await super().certify(members, fault, *more)
        else:
            stem = self._bundles.setdefault((*members, fault, links), f"net-{len(self._bundles)}")
            if not (self.folder / f"{stem}.bundle").exists():
                await self._plan(stem, members, fault, pairs)
            words = [f"{m}=127.0.0.1:{await self._relay('*', m)}" for m in members if m not in self.members]
            words += [f"--remove={m}" for m in self.members if m not in members]
            words.append(f"--after=epoch-{self.epoch}/group.json" if self.epoch else "--foundry=f.key.pub")
            words += f"--fault {fault} --network {stem}.toml --bundle {stem}.bundle".split()
            await self.run("keys", f"epoch-{self.epoch + 1}", *words, *more)
            self.epoch, self.members, self.fault = self.epoch + 1, members, fault
            self.bundle = f"{stem}.bundle"
        self.links, self.pairs = links, pairs
        self.wires |= pairs

    async def _plan(self, stem, members, fault, pairs):
        links = (
            f"{{ between = {sorted(pair)}, price = 10, delay = 5 }}" for pair in sorted(map(sorted, pairs))
        )
        sites = (
            f"site-{site} = {[m for m in members if m[0] == site]}" for site in {m[0]: 0 for m in members}
        )
        lines = ["lan = { price = 1, delay = 1 }", f"links = [{', '.join(links)}]", "[sites]", *sites]
        (self.folder / f"{stem}.toml").write_text("\n".join(lines))
        where = f"--network {stem}.toml --fault {fault}"
        if "byzantine" in fault:
            await self.run(*f"search {where} --first --workers 2 --out {stem}.json".split())
        else:
            plans = [flood(origin, members, pairs) for origin in members]
            (self.folder / f"{stem}.json").write_text(json.dumps({"outcome": "found", "plans": plans}))
        await self.run(*f"bundle {stem}.json {where} --key f.key --out {stem}.bundle".split())

    def unwire(self):
        self.wires = set(self.pairs)
        for pair, *ends in list(self._open):
            for end in () if pair in self.wires else ends:
                end.transport.abort()

    async def give_files(self, names=None, reload=True):
        source = self.folder / f"epoch-{self.epoch}"
        for name in names or self.members:
            files = {"json": source / "group.json", "bundle": self.folder / self.bundle}
            for ending, file in (files | {"keys": source / f"{name}.keys"}).items():
                if file.exists():
                    Path(shutil.copy(file, self.folder / "draft")).rename(self.folder / f"{name}.{ending}")
            if reload:
                self.tell(name, signal.SIGHUP)

    def _caller(self, writer):
        ports = (writer.get_extra_info(end)[1] for end in ("peername", "sockname"))
        wanted = f"socket:[{inode_of(*ports)}]"
        for name, process in self.processes.items():
            with contextlib.suppress(OSError):
                for file in os.listdir(f"/proc/{process.pid}/fd"):
                    with contextlib.suppress(OSError):
                        if os.readlink(f"/proc/{process.pid}/fd/{file}") == wanted:
                            return name

    async def _relay(self, _, name):
        async def pump(source, sink, pair, sender):
            async def write():
                while piece := await pieces.get():
                    if (wait := piece[0] - time.monotonic()) > 0:
                        await asyncio.sleep(wait)
                    while self.cuts.get(pair) == "hold":
                        await asyncio.sleep(0.05)
                    with contextlib.suppress(OSError):
                        if not sink.is_closing():
                            sink.write(piece[1])
                            await sink.drain()
                sink.close()

            pieces = asyncio.Queue(256)
            writing = asyncio.create_task(write())
            with contextlib.suppress(OSError):
                while data := await source.read(4096 if pair in self.rates else 1 << 16):
                    if pair in self.rates:
                        begins = max(self._free_at.get((pair, sender), 0), time.monotonic())
                        self._free_at[pair, sender] = ends = begins + len(data) / self.rates[pair]
                        await asyncio.sleep(ends - time.monotonic())
                    lost = random.random() < self.stalls.get(pair, 0)  # TCP then sends it again
                    await pieces.put((time.monotonic() + self.delays.get(pair, 0) + 0.6 * lost, data))
            await pieces.put(None)
            await writing

        async def serve(reader, writer):
            with contextlib.suppress(OSError, TypeError, asyncio.CancelledError):
                pair = frozenset((caller := self._caller(writer), name))
                if pair in self.wires and self.cuts.get(pair) != "reset":
                    far = await asyncio.open_connection("127.0.0.1", self.port(name))
                    self._open.add(entry := (pair, writer, far[1]))
                    await asyncio.gather(pump(reader, far[1], pair, caller), pump(far[0], writer, pair, name))
                    self._open.discard(entry)
            writer.close()

        if name not in self._relays:
            self._relays[name] = await asyncio.start_server(serve, "127.0.0.1", 0)
        return self._relays[name].sockets[0].getsockname()[1]

    async def show(self):
        for name, process in list(self.processes.items()):
            if health := await self.health(name):
                states = {m: state for m, state in health["members"].items() if state != "up"}
                self.say(name, health["epoch"], states, health["warnings"], health["alarms"][-2:])
            else:
                self.say(name, "has exited with", process.poll())


def main(scenario):
    rig.Group = Network
    rig.main(scenario)
