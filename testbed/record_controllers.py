"""Has each earlier release write controller folders and a rollout, which the tests of upgrades then open.

Usage: python -m testbed.record_controllers [COMMIT...]

In each group, a, c and d broadcast through a change of epoch, and c sends enough to make b and d prune. Then
d starts again on an empty folder. In the end b is killed, c and d are stopped, and a accepts broadcasts that
nobody is left to confirm. `events.json` has what that release prints for each folder with `--after 0`.
"""

import hashlib
import json
import shutil
import signal
import subprocess
import sys
import tarfile
import tempfile
import time
from contextlib import ExitStack, chdir
from pathlib import Path

from testbed.known import DATA
from testbed.ports import reserved_ports

ROOT = Path(__file__).parents[1]
FIXTURES = ROOT / "tests/data/controllers"
RELEASES = {
    "429ed82": "0.1.0",
    "c3cf6a9": "0.2.0",
    "7a4463d": "0.3.0",
    "4f8a40f": "0.4.0",
    "b61f0fd": "0.5.0",
}
LOGGED = "delivery", "replayed", "missed"
INVENTORY = "Group,Controller,Failure kind,Budget,IP address\n" + "".join(
    f"{group},{group[0]}{host},1 crash,30,127.9.{network}.{host}\n"
    for network, group in enumerate(("North", "South"), 1)
    for host in range(1, 5)
)


def summary(event):
    """A printed event, with a digest in place of its text."""
    text = event.get("text")
    return event if text is None else event | {"text": hashlib.sha256(text.encode()).hexdigest()[:16]}


class Release:
    def __init__(self, commit, source):
        archive = subprocess.run(["git", "archive", commit], cwd=ROOT, stdout=subprocess.PIPE, check=True)
        subprocess.run(["tar", "-x", "-C", source], input=archive.stdout, check=True)
        self.has_lanes = self.has_rollouts = RELEASES[commit] >= "0.4.0"
        subprocess.run([sys.executable, "-m", "venv", f"{source}/.venv"], check=True)
        self._python = f"{source}/.venv/bin/python"
        subprocess.run([self._python, "-m", "pip", "install", "-q", source], check=True)

    def start(self, *arguments, **options):
        command = [self._python, "-m", "rbfoundry", *map(str, arguments)]
        return subprocess.Popen(command, text=True, **options)

    def run(self, *arguments):
        if self.start(*arguments).wait():
            raise SystemExit(f"{arguments[0]} failed")


class Node:
    def __init__(self, stack, release, name, folder, *options):
        options += ("--urgent", "ALARM") * release.has_lanes + ("--history", 1) * (name in "bd")
        files = "bracha.bundle", "now/group.json", "--keys", f"now/{name}.keys", "--data", folder
        self.process = release.start("node", *files, *options, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        stack.enter_context(self.process)
        stack.callback(self.process.kill)
        self.log = []

    def until(self, condition):
        for event in map(json.loads, self.process.stdout):
            self.log += [event] * (event["event"] in LOGGED)
            if condition(event):
                return
        raise SystemExit("a node has ended")

    def say(self, text):
        print(text, file=self.process.stdin, flush=True)

    def stop(self, number):
        self.process.send_signal(number)
        self.process.communicate()


def _spread(nodes, origin, text):
    nodes[origin].say(text)
    for node in nodes.values():
        node.until(lambda event: event.get("text") == text)


def record_group(release, stack, ports):
    model = "--fault", "byzantine:1"
    release.run(
        "bundle",
        DATA / "protocols/bracha.rbp",
        "--n",
        4,
        *model,
        "--key",
        "foundry.key",
        "--out",
        "bracha.bundle",
    )
    members = [f"{name}=127.0.0.1:{port}" for name, port in zip("abcd", ports, strict=True)]
    release.run("keys", "now", *members, *model, "--foundry", "foundry.key.pub")
    nodes = {name: Node(stack, release, name, name, "--first-start") for name in "abcd"}
    for origin, text in ("a", "breaker7=open"), ("d", "ALARM 1"), ("a", "breaker7=closed é"):
        _spread(nodes, origin, text)
    Path("now").rename("first")
    release.run("keys", "now", "--after", "first/group.json")
    for node in nodes.values():
        node.process.send_signal(signal.SIGHUP)
    for node in nodes.values():
        node.until(lambda event: event.get("epoch") == 2 and event["faults_left"] == 1)
    for number in range(12):
        _spread(nodes, "c", f"file {number} " * 20_000)
    nodes["d"].stop(signal.SIGKILL)
    shutil.rmtree("d")
    nodes["d"] = Node(stack, release, "d", "d")
    nodes["d"].until(lambda event: event.get("text", "").startswith("file 11"))
    for origin, text in ("d", "d is back"), ("c", "small " * 100), ("a", "breaker7=open again"):
        _spread(nodes, origin, text)
    time.sleep(2)  # Releases before 0.4.0 do not say when a broadcast is confirmed.
    for name, number in ("b", signal.SIGKILL), ("c", signal.SIGTERM), ("d", signal.SIGTERM):
        nodes[name].stop(number)
    for text in "unconfirmed", "large unconfirmed " * 100, "ALARM unconfirmed":
        nodes["a"].say(text)
        nodes["a"].until(lambda event: event["event"] == "accepted")
    nodes["a"].stop(signal.SIGKILL)
    events = {}
    for name, node in nodes.items():
        reader = Node(stack, release, name, shutil.copytree(name, f"copy-{name}"), "--after", 0)
        reader.until(lambda event, last=node.log[-1]: event.get("position") == last["position"])
        reader.stop(signal.SIGKILL)
        shutil.rmtree(f"copy-{name}")
        events[name] = list(map(summary, reader.log))
    Path("events.json").write_text(json.dumps(events))
    shutil.rmtree("first")


def record_rollout(release):
    """North has two epochs, and South has one."""
    Path("fleet.csv").write_text(INVENTORY)
    Path("fleet.mapping.toml").write_text('groups.confirmed = "North | South"\n')
    command = (
        "fleet",
        "fleet.csv",
        "--rollout",
        "rollout",
        "--data",
        "ledger",
        "--out",
        "report",
        "--workers",
        2,
    )
    release.run(*command)
    release.run(*command, "--renew", "North")
    shutil.rmtree("ledger")
    shutil.rmtree("report")


def record(commit):
    with ExitStack() as stack:
        source, work = (stack.enter_context(tempfile.TemporaryDirectory()) for _ in range(2))
        release = Release(commit, source)
        stack.enter_context(chdir(work))
        record_group(release, stack, stack.enter_context(reserved_ports(4)))
        if release.has_rollouts:
            record_rollout(release)
        FIXTURES.mkdir(parents=True, exist_ok=True)
        with tarfile.open(FIXTURES / f"{RELEASES[commit]}.tar.xz", "w:xz") as archive:
            archive.add(".")


if __name__ == "__main__":
    for each in sys.argv[1:] or RELEASES:
        record(each)
