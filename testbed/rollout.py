"""Makes a rollout with the command, and runs a group from its folders as its operators would."""

import json
import os
import shutil
import signal
import subprocess
import sys
import time
from contextlib import ExitStack, closing, suppress
from pathlib import Path

from rbfoundry.controller.events import Delivery
from rbfoundry.controller.node.client import NodeClient
from rbfoundry.fleet.inventory.reader import read_inventory

PATH = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
PATIENCE = 120


def confirm_groups(inventory, mapping):
    """Writes a mapping file that says that every group is in service."""
    names = " | ".join(group.name for group in read_inventory(Path(inventory)).groups)
    Path(mapping).write_text(f"groups.confirmed = {json.dumps(names, ensure_ascii=False)}\n")


def fleet(inventory, folder, *options):
    """What the rollout did about each group."""
    confirm_groups(inventory, mapping := folder / "confirmed.toml")
    places = ["--data", folder / "ledger", "--out", folder / "report", "--rollout", folder / "rollout"]
    command = ["rbfoundry", "fleet", inventory, "--json", "--mapping", mapping, *places, *options]
    done = subprocess.run(command, env=os.environ | {"PATH": PATH}, stdout=subprocess.PIPE, check=True)
    return json.loads(done.stdout)["rollout"]


class Device:
    """One controller's machine, with `root` in place of /. It is stopped when `stack` closes."""

    def __init__(self, stack, home, root):
        self.name, self._stack, self._root, group = home.name, stack, root, home.parts[-3]
        self.files, self.state = root / "etc/rbfoundry" / group, root / "state"
        self.socket = root / "run/socket"
        self.client = NodeClient(self.socket, timeout=PATIENCE)
        self.process = None
        self.install(home)

    def install(self, home):
        shutil.copytree(home, self.files, dirs_exist_ok=True)
        return self

    def start(self, *options):
        """Does what systemd would with the unit."""
        (unit,) = self.files.glob("*.service")
        (line,) = (line for line in unit.read_text().splitlines() if line.startswith("ExecStart="))
        command = [word.replace("/etc", f"{self._root}/etc") for word in line.partition("=")[2].split()]
        for folder in self.state, self.socket.parent:
            folder.mkdir(exist_ok=True)
        folders = {"STATE_DIRECTORY": str(self.state), "RUNTIME_DIRECTORY": str(self.socket.parent)}
        environment = os.environ | {"PATH": PATH} | folders
        self.process = subprocess.Popen([*command, *options], env=environment, stdin=subprocess.DEVNULL)
        self._stack.enter_context(self.process)
        self._stack.callback(self.process.kill)
        return self

    def reload(self):
        self.process.send_signal(signal.SIGHUP)

    def stop(self, number=signal.SIGTERM):
        self.process.send_signal(number)
        return self.process.wait()

    def read_until(self, is_enough, after=None):
        """The events up to the first with which their list is enough."""
        events = []
        with closing(self.client.follow(after)) as following:
            while not is_enough(events):
                events.append(next(following))
        return events


def settle(devices, epoch=None):
    """Wait until each device shows all of them as up, in that epoch."""
    deadline = time.monotonic() + PATIENCE
    for device in devices:
        health = None
        while not (
            health
            and epoch in (None, health.epoch)
            and all(health.members.get(one.name) == "up" for one in devices)
        ):
            if device.process.poll() is not None or time.monotonic() > deadline:
                raise RuntimeError(
                    f"{device.name} has not settled: exit code {device.process.poll()}, {health}"
                )
            time.sleep(0.02)
            with suppress(ConnectionError):
                health = device.client.health()


def all_to_all(devices, text):
    """Each device broadcasts `text`. Returns the number of deliveries, once all have delivered all."""
    ids = {device.client.send(text) for device in devices}
    for device in devices:
        events = device.read_until(lambda events: ids <= {event.id for event in events}, after=0)
        got = [
            (event.origin, event.payload, isinstance(event, Delivery)) for event in events if event.id in ids
        ]
        assert sorted(got) == sorted((one.name, text, True) for one in devices)
    return len(devices) ** 2


def started(stack, epoch, roots):
    """A group that has never run, from an epoch's folders."""
    homes = sorted(Path(epoch).glob("[!.]*"))
    devices = [
        Device(stack, home, roots / home.parts[-3] / home.name).start("--first-start") for home in homes
    ]
    settle(devices)
    return devices


def exchange(epoch, roots):
    """Starts a group from an epoch's folders, and has every member broadcast once."""
    with ExitStack() as stack:
        return all_to_all(started(stack, epoch, roots), b"hello")
