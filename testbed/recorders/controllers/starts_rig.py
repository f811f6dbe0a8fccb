"""A group of real `rbfoundry node` processes, with a proxy on every link."""

import contextlib
import glob
import json
import os
import re
import shlex
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
import zlib
from pathlib import Path

RBF = shlex.split(os.environ.get("RBF", str(Path("scripts/rbfoundry").absolute())))
LIAR = [sys.executable, "-m", "testbed", "chaos", "liar"]
RELAY = "protocol relay\non broadcast: send M to all\non M from all: send M to all, deliver\n"
HANDOVER = "protocol handover\non broadcast: send M to all\non M from origin: deliver\n"
BRACHA = """protocol bracha
on broadcast: send INIT to all
on INIT from origin: send ECHO to all
on ECHO from (n+{liars})/2+1 of all: send READY to all
on READY from {liars}+1 of all: send READY to all
on READY from {liars}+f+1 of all: deliver
"""
_KEPT_CHARACTERS = 40
_ANYONE = "*"  # calls at a member's signed address, which it uses if its own files do not list that member


class CannotRun(Exception):
    pass


def spawn(target, *arguments):
    threading.Thread(target=target, args=arguments, daemon=True).start()


def within(seconds, holds):
    deadline = time.monotonic() + seconds
    while not holds():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


def require(what, holds, seconds=90):
    if not within(seconds, holds):
        raise CannotRun(f"{what} did not happen in {seconds} s")


def hang_up(*sockets):
    for each in sockets:
        with contextlib.suppress(OSError):
            each.shutdown(socket.SHUT_RDWR)


def shortened(text):
    """The record has a large payload's beginning and checksum."""
    if len(text) <= _KEPT_CHARACTERS:
        return text
    return f"{text[:_KEPT_CHARACTERS]} {len(text)} {zlib.crc32(text.encode()):x}"


class Client:
    """One connection to a node's socket. `events` fills as they arrive."""

    def __init__(self, path, on_event=lambda client, event: None):
        self.events, self.has_ended, self._on_event = [], False, on_event
        self._socket = socket.socket(socket.AF_UNIX)
        self._socket.connect(str(path))
        spawn(self._read)

    def _read(self):
        with contextlib.suppress(OSError, ValueError), self._socket, self._socket.makefile("rb") as file:
            while head := file.read(4):
                event = json.loads(file.read(int.from_bytes(head, "big")))
                if "version" in event:
                    event["text"] = shortened(event.get("text") or event.pop("base64", ""))
                self.events.append(event | {"at": time.monotonic()})
                self._on_event(self, event)
        self.has_ended = True

    def ask(self, request, **fields):
        data = json.dumps({"request": request, **fields}).encode()
        with contextlib.suppress(OSError):
            self._socket.sendall(len(data).to_bytes(4, "big") + data)
        return self

    def close(self):
        hang_up(self._socket)


class Group:
    def __init__(self, folder, fault, network=None, protocol=None):
        self.folder, self.fault, self.network, self._protocol = folder, fault, network, protocol
        self.epoch, self.members, self.options, self.has_replaced_a_key = 0, "", [], False
        self.processes, self.used, self.given = {}, set(), {}  # `given` has the epoch of each one's files
        self.liars, self.gives_first_start = {}, True  # each liar has its options
        self._held, self._ports, self._proxies, self._open = [], {}, {}, []
        self._cut, self._stalled = set(), set()
        self.clocks = {}  # by name: when its clock was set, and its lead over the monotonic clock

    @property
    def honest(self):
        return [name for name in self.members if name not in self.liars]

    @property
    def has_fixed_names(self):
        """Plans name their members, and so does a pair whose model has liars."""
        return bool(self.network) or self.is_byzantine_pair

    @property
    def is_byzantine_pair(self):
        return len(self.members) == 2 and "byzantine" in self.fault

    @property
    def _fault_options(self):
        return [f"--fault={model}" for model in self.fault.split(" or ")]

    def port(self, key):
        """It stays bound, so that no other program is given it."""
        if key not in self._ports:
            self._held.append(held := socket.socket())
            held.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            held.bind(("127.0.0.1", 0))
            self._ports[key] = held.getsockname()[1]
        return self._ports[key]

    # The operator.

    def run(self, *arguments):
        done = subprocess.run([*RBF, *map(str, arguments)], cwd=self.folder, capture_output=True, text=True)
        if done.returncode:
            raise CannotRun(f"{arguments} failed: {(done.stdout + done.stderr).strip()[-400:]}")

    def _prove(self):
        self.bundle = f"{len(self.members)}.bundle"
        if not (self.folder / self.bundle).exists():
            source = RELAY
            if liars := re.search(r"byzantine:(\d+)", self.fault):
                source = BRACHA.format(liars=liars[1]) if len(self.members) > 2 else HANDOVER
            (self.folder / "p.rbp").write_text(source)
            model = ["--network", self.network] if self.network else ["--n", len(self.members)]
            model += self._fault_options
            self.run(
                "bundle", self._protocol or "p.rbp", *model, "--key", "foundry.key", "--out", self.bundle
            )

    def certify(self, *arguments, add="", remove="", gone=""):
        """Sign the next certificate. Nobody is given it yet."""
        arguments = [*arguments, *(f"{name}=127.0.0.1:{self._proxy(_ANYONE, name)}" for name in add)]
        arguments += [*(f"--remove={name}" for name in remove), *(f"--gone={name}" for name in gone)]
        if self.epoch:
            witness = max(self.honest, key=self.closing_in)
            arguments += ["--after", f"epoch-{self.epoch}/group.json", "--closing", f"{witness}.json"]
        else:
            arguments += ["--foundry", "foundry.key.pub", *self._fault_options]
            arguments += ["--network", self.network] if self.network else []
        self.members = "".join(name for name in self.members + add if name not in remove + gone)
        self._prove()
        self.run("keys", f"epoch-{self.epoch + 1}", *arguments, "--bundle", self.bundle)
        self.epoch, self.signed_at = self.epoch + 1, time.monotonic()
        self.has_replaced_a_key |= any(str(word).startswith("--new-key") for word in arguments)

    def give_files(self, names=None):
        """Each copy of the group's file names that member's proxies, as behind a NAT."""
        source = self.folder / f"epoch-{self.epoch}"
        for name in names or self.members:
            if self.given.get(name) == self.epoch:
                continue
            self.given[name], file = self.epoch, json.loads((source / "group.json").read_text())
            for member in file["members"]:
                member["address"] = f"127.0.0.1:{self._proxy(name, member['name'])}"
            (self.folder / f"{name}.json").write_text(json.dumps(file))
            shutil.copy(self.folder / self.bundle, self.folder / f"{name}.bundle")
            shutil.copy(source / f"{name}.keys", self.folder)
            if name in self.processes:
                self.processes[name].send_signal(signal.SIGHUP)

    def closing_in(self, name):
        """The epoch for which the member's file has the latest signatures of a closing."""
        with contextlib.suppress(FileNotFoundError):
            file = json.loads((self.folder / f"{name}.json").read_text())
            return max((each["number"] for each in file.get("drained", [])), default=0)
        return -1

    # Devices.

    def set_clock(self, name, error):
        """In seconds. It takes effect within one, if the member was started with a `clock`."""
        self.clocks.setdefault(name, []).append((now := time.monotonic(), time.time() + error - now))
        (new := self.folder / f"{name}.new-clock").write_text(f"{error:+d}")
        return new.replace(self.folder / f"{name}.clock")

    def start(self, name, clock=None):
        env, path = dict(os.environ), self.folder / f"{name}.socket"
        if name in self.liars:
            env["PYTHONPATH"] = os.pathsep.join(sys.path)
        if clock is not None:
            if not (found := glob.glob("/usr/lib*/*/faketime/libfaketimeMT.so.1")):
                raise CannotRun("a wrong clock needs libfaketime")
            env |= {
                "LD_PRELOAD": found[0],
                "FAKETIME_TIMESTAMP_FILE": str(self.set_clock(name, clock)),
                "FAKETIME_CACHE_DURATION": "1",
                "FAKETIME_DONT_FAKE_MONOTONIC": "1",
                "FAKETIME_FORCE_MONOTONIC_FIX": "0",
                "NO_FAKE_STAT": "1",
            }
        role = ["node", "--no-pipes", "--socket", str(path), *self.options]
        command = [*LIAR, *self.liars[name]] if name in self.liars else [*RBF, *role]
        command += [f"{name}.bundle", f"{name}.json", "--keys", f"{name}.keys", "--data", name]
        command += ["--listen", f"127.0.0.1:{self.port(name)}"]
        command += ["--first-start"] * (self.gives_first_start and name not in self.used)
        self.used.add(name)
        with (self.folder / f"{name}.log").open("a") as log:
            print(f"-- started at {time.monotonic():.1f}", file=log, flush=True)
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
                    raise CannotRun(f"{name} did not start: {self.log(name)[-300:]}") from None
                time.sleep(0.02)

    def log(self, name):
        return (self.folder / f"{name}.log").read_text()

    def kill(self, name, how=signal.SIGKILL):
        """Returns the exit code."""
        process = self.processes[name]
        process.send_signal(how)
        require(f"the exit of {name}", lambda: process.poll() is not None)
        del self.processes[name]
        for left in (f"faketime_shm_{process.pid}", f"sem.faketime_sem_{process.pid}"):
            Path("/dev/shm", left).unlink(missing_ok=True)
        return process.returncode

    # Links.

    def _proxy(self, one, other):
        if (one, other) not in self._proxies:
            self._proxies[one, other] = listener = socket.create_server(("127.0.0.1", 0))
            spawn(self._accept, listener, one, other, self.port(other))
        return self._proxies[one, other].getsockname()[1]

    def _accept(self, listener, one, other, port):
        while True:
            near, far = listener.accept()[0], socket.socket()
            if frozenset((one, other)) in self._cut or far.connect_ex(("127.0.0.1", port)):
                near.close(), far.close()
                continue
            self._open.append((frozenset((one, other)), near, far))
            for each in (near, far):
                each.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            spawn(self._serve, near, far, one, other)

    def _serve(self, near, far, one, other):
        (back := threading.Thread(target=self._pump, args=(far, near, other, one), daemon=True)).start()
        self._pump(near, far, one, other)
        back.join()
        near.close(), far.close()

    def _pump(self, source, sink, sender, receiver):
        with contextlib.suppress(OSError):
            while (data := source.recv(1 << 16)) and frozenset((sender, receiver)) not in self._cut:
                while (sender, receiver) in self._stalled:
                    time.sleep(0.05)
                sink.sendall(data)
        hang_up(source, sink)

    def cut(self, name, others):
        self._cut |= {frozenset((name, other)) for other in (*others, _ANYONE)}
        for pair, *ends in list(self._open):
            if pair in self._cut:
                hang_up(*ends)

    def stall(self, name, others):
        """What it sends them is held back until `mend`, and nobody is told."""
        self._stalled |= {(name, other) for other in others}

    def mend(self):
        self._cut, self._stalled = set(), set()

    # Programs.

    def client(self, name, *on_event):
        return Client(self.folder / f"{name}.socket", *on_event)

    def health(self, name, request="health"):
        try:
            client = self.client(name).ask(request)
        except OSError:
            raise CannotRun(f"{name} has stopped by itself: {self.log(name)[-600:]}") from None
        deadline = time.monotonic() + 90
        while not client.events:
            if time.monotonic() > deadline:
                raise CannotRun(f"{name} does not answer")
            time.sleep(0.005)
        client.close()
        return client.events[0]

    def is_up(self, name):
        health = self.health(name)
        return health["epoch"] == self.epoch and all(health["members"].get(x) == "up" for x in self.honest)
