"""Clusters and controller groups as separate processes on loopback. It imports nothing of the product.

The product's command comes from RBF. A script exits with 1 if its bug shows, 0 if the product behaves, and 2
if it could not run. `--control` leaves the trigger out.
"""

import contextlib
import http.client
import json
import os
import queue
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

RBF = os.path.abspath(os.environ.get("RBF", "scripts/rbfoundry"))
CONTROL = "--control" in sys.argv
WORK = Path(tempfile.mkdtemp(prefix="rbf-core-"))
ENV = {name: value for name, value in os.environ.items() if not name.startswith("RBFOUNDRY_")} | {
    f"XDG_{kind}_HOME": str(WORK / "home") for kind in ("CONFIG", "DATA", "STATE")
}
BRACHA = """protocol bracha
on broadcast: send INIT to all
on INIT from origin: send ECHO to all
on ECHO from (n+f)/2+1 of all: send READY to all
on READY from f+1 of all: send READY to all
on READY from 2*f+1 of all: deliver
"""
EAGER = """protocol eager
on broadcast: send A to others, deliver
at others on A from all: deliver, send A to others
"""
AT_THE_LIMIT = r"""
/* What a full pids cgroup does, while the file $NO_TASKS exists. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <unistd.h>
static int full(void) { return !access(getenv("NO_TASKS"), F_OK); }
int pthread_create(void *a, void *b, void *c, void *d) {
    int (*real)(void *, void *, void *, void *) = dlsym(RTLD_NEXT, "pthread_create");
    return full() ? EAGAIN : real(a, b, c, d);
}
pid_t fork(void) {
    if (full()) return errno = EAGAIN, -1;
    return ((pid_t(*)(void))dlsym(RTLD_NEXT, "fork"))();
}
"""
_started, _ports = [], set()


def run(main):
    """`main` returns whether the bug showed, and a line that says what happened."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        shown, line = main()
        code = int(bool(shown))
    except BaseException as error:
        traceback.print_exc()
        code, line = 2, repr(error)
    for process in _started:
        end(process)
    if not os.environ.get("KEEP"):
        shutil.rmtree(WORK, ignore_errors=True)
    print(f"{('OK', 'BUG', 'COULD NOT RUN')[code]}: {line}", flush=True)
    os._exit(code)


def spawn(command, **options):
    _started.append(subprocess.Popen(list(map(str, command)), start_new_session=True, **options))
    return _started[-1]


def end(process):
    if process.poll() is None:
        os.killpg(process.pid, signal.SIGKILL)
    process.wait()


def cli(*words, env=ENV, check=True):
    done = subprocess.run([RBF, *map(str, words)], env=env, capture_output=True, text=True, timeout=600)
    if check and done.returncode:
        raise RuntimeError(f"rbfoundry {words}: {done.stdout}{done.stderr}")
    return done


def port():
    """Below the range that the kernel hands out, so that a restarted process finds it free."""
    while True:
        with socket.socket() as probe, contextlib.suppress(OSError):
            probe.bind(("127.0.0.1", number := random.SystemRandom().randrange(10000, 12000)))
            if number not in _ports:
                _ports.add(number)
                return number


def until(test, seconds):
    deadline = time.monotonic() + seconds
    while not (result := test()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return result


def need(test, seconds, what):
    if not (result := until(test, seconds)):
        raise RuntimeError(f"no {what} in {seconds} s")
    return result


def descendants(pid):
    """By process id, the title of each."""
    found = {}
    with contextlib.suppress(OSError):
        for child in map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split()):
            with contextlib.suppress(OSError):
                found[child] = Path(f"/proc/{child}/cmdline").read_text().replace("\0", " ").strip()
                found |= descendants(child)
    return found


def shim(name, source):
    """Compiles a library for LD_PRELOAD."""
    path = WORK / f"{name}.so"
    command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", path, "-ldl"]
    subprocess.run(command, input=source, text=True, check=True)
    return str(path)


class Cluster:
    """Five replicas and two coordinators. Workers are added with `worker`."""

    def __init__(self, replica_env=lambda number: {}):
        self._replica_env = replica_env
        self.folder, self.processes, self.tokens, self._commands = (
            Path(tempfile.mkdtemp(dir=WORK)),
            {},
            {},
            {},
        )
        self.web, self.data = [port(), port()], self.folder / "data"
        self.env = ENV | {
            "RBFOUNDRY_CREDENTIALS": str(self.folder / "credentials"),
            "RBFOUNDRY_REPLICAS": ",".join(f"127.0.0.1:{port()}" for _ in range(5)),
            "RBFOUNDRY_COORDINATORS": ",".join(f"127.0.0.1:{port()}" for _ in range(2)),
        }
        self.cli("credentials", self.folder / "credentials", "--host", "127.0.0.1")
        self.cli("ledger", "format", "--data", self.data)
        self.enrol("operator", "--operator")
        self.up()

    def up(self):
        for number in range(1, 6):
            name = f"replica-{number}"
            self.start(name, "replica", number, "--folder", self.data / name, env=self._replica_env(number))
        for number, web in enumerate(self.web, 1):
            self.start(f"coordinator-{number}", "coordinator", number, "--web", f"127.0.0.1:{web}")
        need(lambda: (self.call("GET", "status")[1] or {}).get("writable", True), 60, "ledger")

    def cli(self, *words, check=True):
        return cli(*words, env=self.env, check=check)

    def enrol(self, name, *options):
        made = self.cli("token", name, *options, "--credentials", self.folder / "credentials")
        self.tokens[name] = made.stdout.strip()

    def start(self, name, *words, env=None, prefix=()):
        """With a name alone, it starts what ran under that name before."""
        if words:
            self._commands[name] = [*prefix, RBF, *words], self.env | (env or {})
        command, env = self._commands[name]
        with open(self.folder / f"{name}.log", "ab") as log:
            self.processes[name] = spawn(command, env=env, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def worker(self, name, count, *options, **how):
        words = "worker", "--folder", self.folder / name, "--count", count, "--name", name, *options
        self.start(name, *words, **how)

    def await_workers(self, count):
        need(lambda: len(self.status().get("workers", ())) == count, 60, f"{count} workers")

    def kill(self, *names):
        for name in names:
            end(self.processes.pop(name))

    def log(self, name):
        return (self.folder / f"{name}.log").read_text(errors="replace")

    def once(self, method, path, body=None, who="operator", via=0, timeout=20):
        """The status and the reply. The status is 0 if none came."""
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.web[via], timeout)) as link:
            try:
                content = None if body is None else json.dumps(body)
                link.request(
                    method, f"/api/v1/{path}", content, {"Authorization": f"Bearer {self.tokens[who]}"}
                )
                reply = link.getresponse()
                return reply.status, json.loads(reply.read())
            except (OSError, http.client.HTTPException):
                return 0, None

    def call(self, method, path, body=None, who="operator", patience=60):
        deadline, via = time.monotonic() + patience, 0
        while (got := self.once(method, path, body, who, via))[0] in (0, 503) and time.monotonic() < deadline:
            via = 1 - via
            time.sleep(0.1)
        return got

    def put(self, path, body=None, who="operator"):
        status, reply = self.call("PUT", path, body, who)
        if status != 200:
            raise RuntimeError(f"PUT {path}: {status} {reply}")
        return reply

    def follow(self, path, seconds):
        """The job once it has ended, or as it is after `seconds`."""
        deadline = time.monotonic() + seconds
        while True:
            job = self.call("GET", f"{path}?wait={min(3, max(0, deadline - time.monotonic())):.2f}")[1]
            if ended(job) or time.monotonic() > deadline:
                return job

    def status(self):
        return self.call("GET", "status")[1] or {}


def ended(job):
    return bool(job) and (job.get("state") in ("done", "cancelled") or job.get("done") is True)


class Node:
    """`events` holds all that it has printed, in all its lives, but for health."""

    def __init__(self, folder, name):
        self.name, self.port, self.folder = name, port(), folder / name
        self.events, self.health, self.position, self.process = [], {}, 0, None
        self.reading = threading.Event()
        self.reading.set()
        self.folder.mkdir()

    def start(self, *options, env=None):
        files = self.folder / "bundle", self.folder / "group.json", "--keys", self.folder / "keys"
        with open(self.folder / "errors", "ab") as errors:
            self.process = spawn(
                [RBF, "node", *files, "--data", self.folder / "data", *options],
                env=ENV | (env or {}),
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=errors,
            )
        self.health, self._input = {}, queue.SimpleQueue()
        self._reader = threading.Thread(target=self._read, args=[self.process.stdout], daemon=True)
        self._reader.start()
        threading.Thread(target=self._write, args=[self.process.stdin, self._input], daemon=True).start()

    def _read(self, pipe):
        while self.reading.wait() and (line := pipe.readline()).endswith(b"\n"):
            event = json.loads(line)
            if event["event"] == "health":
                self.health = event
                continue
            if "text" in event:
                event["text"] = event["text"].rstrip(".")  # Dots are padding.
            self.position = event.get("position", self.position)
            self.events.append(event)

    @staticmethod
    def _write(pipe, lines):
        with contextlib.suppress(OSError), pipe:
            for line in iter(lines.get, None):
                pipe.write(line)
                pipe.flush()

    def say(self, text, size=0):
        self._input.put(text.ljust(size, ".").encode() + b"\n")

    def of(self, *kinds):
        return [event for event in self.events if event["event"] in kinds]

    def texts(self):
        return [event["text"] for event in self.of("delivery", "replayed")]

    def send(self, number):
        self.process.send_signal(number)

    def stop(self, number=signal.SIGKILL):
        self.send(number)
        self.process.wait()
        self._reader.join()
        self._input.put(None)

    def errors(self):
        return (self.folder / "errors").read_text()


class Group:
    def __init__(self, text, n, fault):
        self.folder, self.fault = Path(tempfile.mkdtemp(dir=WORK)), fault
        self.nodes = [Node(self.folder, f"m{number}") for number in range(n)]
        members = [f"{node.name}=127.0.0.1:{node.port}" for node in self.nodes]
        self.epoch("e1", text, n, *members, "--foundry", self.folder / "foundry.key.pub")
        self.install("e1", *self.nodes)

    def epoch(self, name, text, n, *options, after=None):
        source, bundle = self.folder / "p.rbp", self.folder / f"{name}.bundle"
        source.write_text(text)
        key = self.folder / "foundry.key"
        cli("bundle", source, "--n", n, "--fault", self.fault, "--key", key, "--out", bundle)
        options += ("--after", self.folder / after / "group.json") if after else ()
        cli("keys", self.folder / name, "--fault", self.fault, *options)

    def install(self, name, *nodes):
        for node in nodes:
            shutil.copy(self.folder / f"{name}.bundle", node.folder / "bundle")
            shutil.copy(self.folder / name / "group.json", node.folder / "group.json")
            shutil.copy(self.folder / name / f"{node.name}.keys", node.folder / "keys")

    def move(self, name, *nodes):
        self.install(name, *nodes)
        for node in nodes:
            node.send(signal.SIGHUP)

    def start(self, *options):
        for node in self.nodes:
            node.start("--first-start", *options)
        self.await_health()

    def is_well(self):
        healths = [node.health for node in self.nodes]
        return all(one and set(one["members"].values()) == {"up"} and not one["warnings"] for one in healths)

    def await_health(self):
        need(self.is_well, 40, "healthy group")
