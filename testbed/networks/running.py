"""An example network's group on real processes, set up with the operator's commands.

Each link is a proxy that counts its bytes and can be cut. Without a link, a member's address is dead.
"""

import asyncio
import json
import re
import subprocess
import sys
from collections import Counter
from contextlib import ExitStack, asynccontextmanager, suppress
from types import SimpleNamespace

from click.testing import CliRunner

from rbfoundry.cli.main import cli
from rbfoundry.controller.node.client import NodeClient
from rbfoundry.net.layout import Address
from rbfoundry.system.durable import write_file
from testbed.chaos import with_testbed
from testbed.chaos.network import LOOPBACK, Network
from testbed.networks.bundles import answer_file
from testbed.networks.known import FOLDER, problem_of
from testbed.ports import reserved_ports

PATIENCE = 180
_TOKEN = b"for-the-metrics-of-a-test"
_SAMPLE = re.compile(r'link_(\w+)_total\{direction="sent",peer="(.+)"\} (\S+)')


class CountingNetwork(Network):
    def __init__(self):
        super().__init__()
        self.bytes = Counter()  # by sender and receiver

    async def drained(self):
        while self._connections:
            await asyncio.sleep(0.01)

    async def _pump(self, source, sink, reader, writer):
        async def read(most):
            data = await reader.read(most)
            self.bytes[source, sink] += len(data)
            return data

        await super()._pump(source, sink, SimpleNamespace(read=read), writer)


def _run(*arguments):
    done = CliRunner().invoke(cli, list(map(str, arguments)), catch_exceptions=False)
    assert done.exit_code == 0, done.output
    return done.stdout.strip()


class RunningGroup:
    def __init__(self, name, folder, stack):
        self.problem, self.links, self._folder, self._stack = (
            problem_of(name),
            CountingNetwork(),
            folder,
            stack,
        )
        self.names, self._processes = self.problem.ranks, {}
        stack.callback(self.links.close)
        ports = iter(stack.enter_context(reserved_ports(3 * len(self.names))))
        self._listen, self._metrics, unreachable = (
            {node: Address(LOOPBACK, next(ports)) for node in self.names} for _ in range(3)
        )
        on = "--network", FOLDER / f"{name}.toml", "--fault", *self.problem.faults
        _run("bundle", answer_file(name), *on, "--key", folder / "key", "--out", folder / "bundle")
        members = [f"{node}={address}" for node, address in unreachable.items()]
        members += [f"--key={_run('enrol', node, '--keys', folder / f'{node}.keys')}" for node in self.names]
        _run(
            "keys",
            folder / "epoch",
            *members,
            *on,
            "--foundry",
            folder / "key.pub",
            "--bundle",
            folder / "bundle",
        )

    async def wire(self):
        network = self.problem.network
        for at, node in enumerate(self.names):
            file = json.loads((self._folder / "epoch" / "group.json").read_text())
            for member in file["members"]:
                if (peer := member["name"]) in network.names(network.neighbours(at)):
                    member["address"] = str(await self.links.link(node, peer, self._listen[peer]))
            (self._folder / f"{node}.json").write_text(json.dumps(file))

    def start(self, node, attack=None):
        """With an `attack` of `chaos liar`, it is a liar."""
        self.kill(node)
        honest = ["node", "--no-pipes", f"--socket={node}.socket", f"--metrics={self._metrics[node]}"]
        honest.append("--metrics-token=token")
        write_file(self._folder / "token", _TOKEN, secret=True)
        command = ["chaos", "liar", f"--attack={attack}"] if attack else honest
        command += [
            "bundle",
            f"{node}.json",
            f"--keys={node}.keys",
            f"--data={node}",
            f"--listen={self._listen[node]}",
        ]
        program = [sys.executable, "-m", "testbed" if attack else "rbfoundry"]
        process = subprocess.Popen([*program, *command], cwd=self._folder, env=with_testbed())
        self._processes[node] = self._stack.enter_context(process)
        self._stack.callback(process.kill)

    def kill(self, node):
        if process := self._processes.pop(node, None):
            process.kill()
            process.wait()

    def client(self, node):
        return NodeClient(self._folder / f"{node}.socket", timeout=PATIENCE)

    async def settle(self, nodes):
        """Wait until each of them shows all of them as up, and has nothing unconfirmed."""
        async with asyncio.timeout(PATIENCE):
            for node in nodes:
                while True:
                    with suppress(ConnectionError):
                        health = await asyncio.to_thread(self.client(node).health)
                        if not health.unconfirmed and {health.members[one] for one in nodes} == {"up"}:
                            break
                    await asyncio.sleep(0.05)

    async def send(self, node, payload):
        return await asyncio.to_thread(self.client(node).send, payload)

    async def events_up_to(self, node, ids):
        def read():
            events, waiting = [], set(ids)
            for event in self.client(node).follow(0):
                events.append(event)
                waiting.discard(event.id)
                if not waiting:
                    break
            return events

        return await asyncio.to_thread(read)

    async def sent(self, unit):
        """Messages, frames or bytes so far, by sender and receiver, as the members' metrics give them."""
        counts = Counter()
        for node in self.names:
            reader, writer = await asyncio.open_connection(*self._metrics[node])
            writer.write(b"GET /metrics HTTP/1.1\r\nAuthorization: Bearer %s\r\n\r\n" % _TOKEN)
            samples = _SAMPLE.findall((await reader.read()).decode())
            counts.update({(node, peer): round(float(count)) for its, peer, count in samples if its == unit})
            writer.close()
        return counts


@asynccontextmanager
async def running(name, folder):
    with ExitStack() as stack:
        group = RunningGroup(name, folder, stack)
        await group.wire()
        for node in group.names:
            group.start(node)
        await group.settle(group.names)
        yield group
    await group.links.drained()
