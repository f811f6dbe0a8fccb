"""A group of real `rbfoundry node` processes, with a relay on every link."""

import contextlib
import glob
import json
import os
import shlex
import shutil
import signal
import socket
import subprocess
import threading
import time
from pathlib import Path

RBF = shlex.split(os.environ.get("RBF", str(Path("scripts/rbfoundry").absolute())))
LIAR = ["env", f"PYTHONPATH={Path.cwd()}", f"{Path.cwd()}/.venv/bin/python", "-m", "testbed", "chaos", "liar"]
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


def spawn(target, *arguments):
    threading.Thread(target=target, args=arguments, daemon=True).start()


def within(seconds, holds):
    deadline = time.monotonic() + seconds
    while not holds():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.05)
    return True


def require(what, holds, seconds=90):
    if not within(seconds, holds):
        raise CannotRun(f"{what} did not happen in {seconds} s")


def hang_up(*sockets):
    for each in sockets:
        with contextlib.suppress(OSError):
            each.shutdown(socket.SHUT_RDWR)


class Client:
    """One connection to a node's socket. `events` fills as they arrive."""

    def __init__(self, path):
        self.events, self._socket = [], socket.socket(socket.AF_UNIX)
        self._socket.connect(str(path))
        spawn(self._read)

    def _read(self):
        with contextlib.suppress(OSError, ValueError), self._socket, self._socket.makefile("rb") as file:
            while head := file.read(4):
                event = json.loads(file.read(int.from_bytes(head, "big")))
                self.events.append(event | {"at": time.monotonic()})

    def ask(self, request, **fields):
        return self.send_all([{"request": request, **fields}])

    def send_all(self, requests):
        """In one write."""
        messages = [json.dumps({"request": "send", **fields}).encode() for fields in requests]
        self._socket.sendall(b"".join(len(data).to_bytes(4, "big") + data for data in messages))
        return self

    def count(self, kind):
        return sum(event["event"] == kind for event in self.events)

    def close(self):
        hang_up(self._socket)


class Group:
    def __init__(self, folder):
        self.folder, self.epoch, self.members, self.options = folder, 0, "", []
        self.processes, self.used = {}, set()
        self.liars, self.gives_first_start = {}, True  # each liar has its options
        self._held, self._ports, self._relays, self._open = [], {}, {}, []
        self._cut = set()

    @property
    def honest(self):
        return [name for name in self.members if name not in self.liars]

    def port(self, key):
        """It stays bound, so that no other program is given it."""
        if key not in self._ports:
            self._held.append(held := socket.socket())
            held.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            held.bind(("127.0.0.1", 0))
            self._ports[key] = held.getsockname()[1]
        return self._ports[key]

    # The operator.

    def _run(self, *arguments):
        done = subprocess.run([*RBF, *map(str, arguments)], cwd=self.folder, capture_output=True, text=True)
        if done.returncode:
            raise CannotRun(f"{arguments[0]} failed: {(done.stdout + done.stderr).strip()[-300:]}")

    def certify(self, members=None, fault=None, close=False):
        """Sign the next certificate. Nobody is given it yet."""
        arguments = [
            f"{name}=127.0.0.1:{self.port((name, 'signed'))}"
            for name in members or ""
            if name not in self.members
        ]
        if fault:
            arguments += [f"--remove={name}" for name in self.members if name not in members]
            self.members, self.bundle = members, f"{self.epoch + 1}.bundle"
            (self.folder / "p.rbp").write_text(BRACHA if "byzantine" in fault else RELAY)
            self._run(
                "bundle",
                "p.rbp",
                "--n",
                len(members),
                "--fault",
                fault,
                "--key",
                "foundry.key",
                "--out",
                self.bundle,
            )
            arguments += ["--fault", fault]
        arguments += (
            ["--after", f"epoch-{self.epoch}/group.json"] if self.epoch else ["--foundry", "foundry.key.pub"]
        )
        self.epoch += 1
        self._run("keys", f"epoch-{self.epoch}", *arguments, "--bundle", self.bundle, *["--close"] * close)

    def give_files(self):
        """To every member. Each copy of the group's file names that member's relays, as behind a NAT."""
        source = self.folder / f"epoch-{self.epoch}"
        for name in self.members:
            file = json.loads((source / "group.json").read_text())
            for member in file["members"]:
                member["address"] = f"127.0.0.1:{self._relay(name, member['name'])}"
            (self.folder / f"{name}.json").write_text(json.dumps(file))
            shutil.copy(self.folder / self.bundle, self.folder / f"{name}.bundle")
            if (source / f"{name}.keys").exists():
                shutil.copy(source / f"{name}.keys", self.folder)
        for process in self.processes.values():
            process.send_signal(signal.SIGHUP)

    def change(self, members=None, fault=None, close=False):
        """Begin or change the group as the manual says, and wait until all are `up`."""
        self.certify(members, fault, close)
        self.give_files()
        for name in self.members:
            if name not in self.used:
                self.start(name)
        self.all_up()

    # Devices.

    def set_clock(self, name, error):
        """In seconds. It takes effect within one, if the member was started with a `clock`."""
        (new := self.folder / f"{name}.new-clock").write_text(f"{error:+d}")
        return new.replace(self.folder / f"{name}.clock")

    def start(self, name, clock=None):
        env, path = dict(os.environ), self.folder / f"{name}.socket"
        if clock is not None:
            if not (
                found := glob.glob("/usr/lib*/**/faketime/libfaketimeMT.so.1")
                + glob.glob("/usr/lib*/faketime/libfaketimeMT.so.1")
            ):
                raise CannotRun("a wrong clock needs libfaketime")
            env |= {
                "LD_PRELOAD": found[0],
                "FAKETIME_TIMESTAMP_FILE": str(self.set_clock(name, clock)),
                "FAKETIME_CACHE_DURATION": "1",
                "FAKETIME_DONT_FAKE_MONOTONIC": "1",
                "NO_FAKE_STAT": "1",
            }
            env |= {"FAKETIME_FORCE_MONOTONIC_FIX": "0"}
        role = ["node", "--no-pipes", "--socket", str(path), *self.options]
        command = [*LIAR, *self.liars[name]] if name in self.liars else [*RBF, *role]
        command += [f"{name}.bundle", f"{name}.json", "--keys", f"{name}.keys", "--data", name]
        command += ["--listen", f"127.0.0.1:{self.port(name)}"]
        command += ["--first-start"] * (self.gives_first_start and name not in self.used)
        self.used.add(name)
        with (self.folder / f"{name}.log").open("a") as log:
            self.processes[name] = subprocess.Popen(
                command, cwd=self.folder, env=env, stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )
        deadline = time.monotonic() + 90
        while name not in self.liars:
            try:
                Client(path).close()
                return
            except OSError:
                if self.processes[name].poll() is not None or time.monotonic() > deadline:
                    raise CannotRun(
                        f"{name} did not start: {(self.folder / f'{name}.log').read_text()[-300:]}"
                    ) from None
                time.sleep(0.01)

    def kill(self, names):
        for name in names:
            process = self.processes.pop(name)
            process.kill()
            process.wait()
            for left in (f"faketime_shm_{process.pid}", f"sem.faketime_sem_{process.pid}"):
                Path("/dev/shm", left).unlink(missing_ok=True)

    # Links.

    def _relay(self, one, other):
        if (one, other) not in self._relays:
            self._relays[one, other] = listener = socket.create_server(("127.0.0.1", 0))
            spawn(self._accept, listener, one, other, self.port(other))
        return self._relays[one, other].getsockname()[1]

    def _accept(self, listener, one, other, port):
        while True:
            near, far = listener.accept()[0], socket.socket()
            if frozenset((one, other)) in self._cut or far.connect_ex(("127.0.0.1", port)):
                near.close(), far.close()
                continue
            self._open.append((frozenset((one, other)), near, far))
            for each in (near, far):
                each.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            spawn(self._pump, near, far, one, other)
            spawn(self._pump, far, near, other, one)

    def _pump(self, source, sink, sender, receiver):
        with contextlib.suppress(OSError):
            while (data := source.recv(1 << 16)) and frozenset((sender, receiver)) not in self._cut:
                sink.sendall(data)
        hang_up(source, sink)

    def cut(self, name, others):
        self._cut |= {frozenset((name, other)) for other in others}
        for pair, *ends in list(self._open):
            if pair in self._cut:
                hang_up(*ends)

    def mend(self):
        self._cut = set()

    # Programs.

    def client(self, name):
        return Client(self.folder / f"{name}.socket")

    def health(self, name):
        client = self.client(name).ask("health")
        require(f"an answer from {name}", lambda: client.events)
        client.close()
        return client.events[0]

    def all_up(self):
        def is_well(health):
            return health["epoch"] == self.epoch and all(
                health["members"].get(name) == "up" for name in self.honest
            )

        require("all being up", lambda: all(is_well(self.health(name)) for name in self.honest))
