"""Has the programs of release 0.7.0 write the controller folders that the tests of the migration open.

Usage: python -m testbed.record_migration PYTHON [0.5.0], where PYTHON has release 0.7.0 installed.

In the group's life d misses files that all others have pruned, a loses its folder and later gets it back,
which forks its lane, and e takes the place of d. The folders in `level` are from a clean stop. Those in
`uneven` are from later: c has been down, e's program has read nothing, and b has unconfirmed broadcasts.
`events.json` in each has what the release reads from each folder, from many positions and from its bookmark.

With 0.5.0, it upgrades the recorded group of that release, and a sends its unconfirmed broadcasts again.
"""

import asyncio
import hashlib
import json
import shutil
import signal
import subprocess
import sys
import tarfile
import tempfile
import time
from collections import defaultdict
from contextlib import ExitStack, chdir
from pathlib import Path

import msgspec

from rbfoundry.cli.commands.controllers.node import load_member
from rbfoundry.controller.controller import Controller

OPTIONS = "--history", 4, "--urgent", "ALARM", "--expire", "open=30"


def described(event):
    """All of an event's fields, with a digest in place of its payload."""
    fields = msgspec.structs.asdict(event) | {"event": type(event).__name__}
    if "payload" in fields:
        fields["payload"] = hashlib.sha256(fields["payload"]).hexdigest()[:16]
    return {name: value for name, value in fields.items() if name not in ("first", "last")}


class Recording:
    def __init__(self, python, stack):
        self._python, self._stack = python, stack
        self.nodes = {}
        self.positions = defaultdict(list)  # by member: the first and the last that each start has printed
        self._printed = {}

    def command(self, *arguments):
        return [self._python, "-m", "rbfoundry", *map(str, arguments)]

    def run(self, *arguments):
        subprocess.run(self.command(*arguments), check=True)

    def start(self, names, *options):
        for name in names:
            files = "bracha.bundle", "now/group.json", "--keys", f"now/{name}.keys", "--data", name
            command = self.command("node", *files, *OPTIONS, *options)
            node = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
            self._stack.enter_context(node)
            self._stack.callback(node.kill)
            self.nodes[name], self._printed[name] = node, []

    def until(self, name, **fields):
        for event in map(json.loads, self.nodes[name].stdout):
            self._printed[name] += [event["position"]] if "position" in event else []
            if fields.items() <= event.items():
                return event
        raise SystemExit(f"{name} has ended")

    def say(self, name, text):
        print(text, file=self.nodes[name].stdin, flush=True)

    def spread(self, origin, text, to=None):
        print(origin, text[:20], flush=True)
        self.say(origin, text)
        for name in to or self.nodes:
            self.until(name, text=text)

    def stop(self, names, number=signal.SIGTERM):
        for name in names:
            self.nodes[name].send_signal(number)
            self.nodes.pop(name).communicate()
            self.positions[name] += self._printed[name][:1] + self._printed[name][-1:]

    def change(self, *options):
        Path("now").rename(before := tempfile.mkdtemp(dir=".", prefix="before-"))
        self.run("keys", "now", "--after", f"{before}/group.json", "--bundle", "bracha.bundle", *options)
        for name in self.nodes.keys() - {"d"}:
            self.nodes[name].send_signal(signal.SIGHUP)

    def keep(self, kept, names="abce"):
        """Copy the stopped members' folders, and have the release read copies of those."""
        events = {}
        for name in names:
            shutil.copytree(name, Path(kept, name))
            copy = shutil.copytree(name, f"copy-{kept}-{name}")
            command = (
                self._python,
                "-P",
                __file__,
                "read",
                name,
                copy,
                json.dumps([None, 0, *self.positions[name]]),
            )
            events[name] = json.loads(subprocess.check_output(command))
        Path(kept, "events.json").write_text(json.dumps(events))


async def read(name, folder, positions):
    """In the release's Python. Gives each position with its events, or with None if it is refused."""
    files = load_member(Path("bracha.bundle"), Path("now/group.json"), Path(f"now/{name}.keys"))
    found = []
    async with Controller(*files, Path(folder)) as node:
        for position in json.loads(positions):
            try:
                reader, events = node.machine.open_reader(position), []
            except ValueError:
                found.append((position, None))
                continue
            node.wake()
            while reader._done < node.machine.log.last:
                await asyncio.sleep(0.05)
                events += reader.read()
            found.append((position, list(map(described, events))))
    print(json.dumps(found))


def live(group, ports, protocol):
    model = "--fault", "byzantine:1"
    group.run("bundle", protocol, "--n", 4, *model, "--key", "foundry.key", "--out", "bracha.bundle")
    *members, newcomer = (f"{name}=127.0.0.1:{port}" for name, port in zip("abcde", ports, strict=True))
    group.run("keys", "now", *members, *model, "--foundry", "foundry.key.pub", "--share", 4)
    group.start("abcd", "--first-start")
    for origin, text in ("a", "breaker7=open"), ("d", "ALARM 1"), ("b", "open 4"), ("a", "breaker7=shut é"):
        group.spread(origin, text)
    group.stop("b", signal.SIGKILL)
    for number in range(44):
        group.spread("c", f"file {number} " * 30_000)
    group.start("b")
    group.until("b", event="missed")
    group.spread("c", "after the files")
    group.stop("bcd")
    group.say("a", "on the lost branch")
    group.until("a", event="accepted")
    group.stop("a", signal.SIGKILL)
    Path("a").rename("lost")
    group.start("abcd")
    group.spread("a", "on the new branch")
    group.stop("a")
    shutil.rmtree("a")
    Path("lost").rename("a")
    group.start("a")
    for name in "abcd":
        group.until(name, text="on the lost branch")
    group.spread("d", "the last of d")
    group.change("--remove", "d", newcomer)
    group.start("e", "--first-start")
    group.nodes.pop("d").communicate()
    group.spread("e", "ALARM of e")
    group.change("--close")
    for name in "abce":
        group.until(name, epoch=3, faults_left=1)
    for origin in "abce":
        group.spread(origin, f"setting of {origin}")
    time.sleep(10)  # for the confirmations
    group.stop("abce")
    group.keep("level")
    group.start("ab")
    group.start("e", "--no-pipes", "--socket", "e.socket")
    for origin, text in ("a", "c is down"), ("b", "ALARM c is down"), ("a", "open 5"):
        group.spread(origin, text, to="ab")
    time.sleep(10)
    group.stop("ae")
    for text in "unconfirmed", "ALARM unconfirmed":
        group.say("b", text)
        group.until("b", event="accepted")
    group.stop("b", signal.SIGKILL)
    time.sleep(30)  # for the expiries
    group.keep("uneven")


def live_after_an_upgrade(group, ports):
    members = (f"{name}=127.0.0.1:{port}" for name, port in zip("abcd", ports, strict=False))
    group.change(*members)
    group.run("enrol", "a", "--keys", "now/a.keys", "--data", "a", "--resend")
    shutil.copytree("a", "enrolled/a")
    group.start("abcd")
    for name in "abcd":
        group.until(name, text="large unconfirmed " * 100)
    group.spread("b", "after the upgrade")
    time.sleep(10)
    group.stop("abcd")
    group.keep("level", "abcd")


def record(python, earlier=None):
    from testbed.known import DATA  # The release's Python runs this file without the testbed.
    from testbed.ports import reserved_ports
    from testbed.record_controllers import FIXTURES

    with ExitStack() as stack:
        stack.enter_context(chdir(stack.enter_context(tempfile.TemporaryDirectory())))
        group, ports = Recording(python, stack), stack.enter_context(reserved_ports(5))
        if earlier:
            shutil.unpack_archive(FIXTURES / f"{earlier}.tar.xz")
            live_after_an_upgrade(group, ports)
        else:
            live(group, ports, DATA / "protocols/bracha.rbp")
        name, folders = (f"{earlier}-then-0.7.0", "enrolled") if earlier else ("0.7.0", "uneven")
        with tarfile.open(FIXTURES / f"{name}.tar.xz", "w:xz") as archive:
            for each in "level", folders, "now", "bracha.bundle":
                archive.add(each)


if __name__ == "__main__":
    asyncio.run(read(*sys.argv[2:])) if sys.argv[1] == "read" else record(*sys.argv[1:])
