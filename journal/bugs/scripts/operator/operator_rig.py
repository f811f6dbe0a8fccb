"""What the scripts in this folder share: a temporary home, the product's commands, and HTTP calls.

RBF names the command under test, and RBF_OLD that of an earlier release. KEEP=1 keeps the temporary folder.
"""

import contextlib
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request
from pathlib import Path

RBF = os.path.abspath(os.environ.get("RBF", "scripts/rbfoundry"))
OLD = os.environ.get("RBF_OLD") and os.path.abspath(os.environ["RBF_OLD"])
CONTROL = "--control" in sys.argv
BRACHA = """protocol bracha
on broadcast: send INIT to all
on INIT from origin: send ECHO to all
on ECHO from (n+f)/2+1 of all: send READY to all
on READY from f+1 of all: send READY to all
on READY from 2*f+1 of all: deliver
"""
IMPOSSIBLE = {"n": 4, "faults": ["byzantine:1"], "budget": 1}
"""A request that is saved and answered with no worker."""


class Home:
    def __init__(self):
        self.dir = Path(tempfile.mkdtemp(prefix="rbf-operator-"))
        self.env = {k: v for k, v in os.environ.items() if not k.startswith("RBFOUNDRY_")}
        self.env |= {f"XDG_{k}_HOME": str(self.dir / k.lower()) for k in ("CONFIG", "DATA", "STATE")}
        self.ups, self.children = {}, []

    def run(self, *args, exe=RBF, check=True, timeout=120, **more):
        command = [exe, *map(str, args)]
        done = subprocess.run(command, env=self.env, capture_output=True, text=True, timeout=timeout, **more)
        if check and done.returncode:
            raise RuntimeError(f"{args}: exit {done.returncode}: {done.stdout}{done.stderr}")
        return done

    def spawn(self, *args, log, exe=RBF):
        with open(self.dir / log, "ab") as out:
            streams = {"stdin": subprocess.DEVNULL, "stdout": out, "stderr": out}
            child = subprocess.Popen([exe, *map(str, args)], env=self.env, start_new_session=True, **streams)
        self.children.append(child)
        return child

    def up(self, data, workers=1, exe=RBF):
        self.ups[str(data)] = exe
        done = self.run("up", "--data", data, "--workers", workers, "--port", 0, "--json", exe=exe)
        said = json.loads(done.stdout)
        return Api(said["address"], said["token"])

    def down(self, data):
        self.run("down", "--data", data, exe=self.ups.pop(str(data), RBF), check=False)

    def close(self):
        for child in self.children:
            end(child)
        for data in list(self.ups):
            self.down(data)
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.dir, ignore_errors=True)


class Api:
    def __init__(self, address, token):
        self.address, self.token = address, token
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def call(self, method, path, body=None, timeout=70):
        data = json.dumps(body).encode() if body is not None else None if method == "GET" else b""
        url, headers = f"http://{self.address}/api/v1/{path}", {"Authorization": f"Bearer {self.token}"}
        request = urllib.request.Request(url, data, headers, method=method)
        try:
            with self.opener.open(request, timeout=timeout) as reply:
                return reply.status, json.load(reply)
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()
        except OSError as error:
            return 0, str(error)

    def ok(self, method, path, body=None):
        for _ in range(20):
            status, reply = self.call(method, path, body)
            if status == 200:
                return reply
            if status not in (0, 503):
                break
            time.sleep(0.5)
        raise RuntimeError(f"{method} {path}: {status} {reply}")

    def get(self, path):
        return self.ok("GET", path)

    def finish(self, path, seconds=90):
        until(lambda: self.get(f"{path}?wait=3")["state"] in ("done", "cancelled"), seconds, 0)
        return self.get(path)


class Roles:
    """Each role by its own command, as docs/deploy.md has it. A number names a replica."""

    def __init__(self, home, exe=RBF, hosts=("127.0.0.1",) * 5):
        self.home, self.exe, self.running, self.disks = home, exe, {}, home.dir / "disks"
        ports = free_ports(9)
        self.replicas = [f"{host}:{port}" for host, port in zip(hosts, ports, strict=False)]
        self.sites = [f"127.0.0.1:{port}" for port in ports[7:]]
        home.env["RBFOUNDRY_CREDENTIALS"] = str(home.dir / "credentials")
        home.env["RBFOUNDRY_REPLICAS"] = ",".join(self.replicas)
        home.env["RBFOUNDRY_COORDINATORS"] = ",".join(f"127.0.0.1:{port}" for port in ports[5:7])
        home.run("credentials", home.dir / "credentials", exe=exe)
        home.run("ledger", "format", "--data", self.disks, exe=exe)

    def start(self, *names):
        for name in names:
            if isinstance(name, int):
                args = "replica", name, "--folder", self.disks / f"replica-{name}"
            elif name.startswith("coordinator"):
                args = "coordinator", name[-1], "--web", self.sites[int(name[-1]) - 1]
            elif name == "learner":
                args = "learner", "--folder", self.disks / name
            else:
                args = "worker", "--folder", self.disks / name, "--count", 1, "--listen", "127.0.0.1:0"
            self.running[name] = self.home.spawn(*args, exe=self.exe, log=f"{name}.log")

    def kill(self, *names):
        for name in names or list(self.running):
            end(self.running.pop(name))

    def health(self):
        return json.loads(self.home.run("ledger", "status", "--json", exe=self.exe, check=False).stdout)

    def current(self):
        now = self.health()
        return now["available"] * sum(r["state"] in ("leader", "follower") for r in now["replicas"])

    def wait(self, count=5, seconds=60):
        if not until(lambda: self.current() >= count, seconds):
            raise RuntimeError(f"{count} replicas did not recover: {self.health()['summary']}")

    def api(self, name="ada"):
        return Api(self.sites[0], self.home.run("token", name, "--operator", exe=self.exe).stdout.strip())


def end(child):
    if child.poll() is None:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(child.pid, signal.SIGKILL)
        child.wait()


def until(test, seconds, pause=0.2):
    deadline = time.monotonic() + seconds
    while not (result := test()) and time.monotonic() < deadline:
        time.sleep(pause)
    return result


def free_ports(count):
    """Below the range that outgoing connections draw from."""
    ports = []
    for port in random.sample(range(12000, 19000), 200):
        with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", port)):
            ports.append(port)
        if len(ports) == count:
            return ports
    raise RuntimeError("no free ports")


def main(scenario, needs_old=False):
    """`scenario(home)` returns whether the bug showed, and one line."""
    home = Home()
    try:
        if needs_old and not OLD:
            raise RuntimeError("set RBF_OLD to an earlier release's command")
        bug, line = scenario(home)
        code, line = int(bool(bug)), ("BUG: " if bug else "OK: ") + line
    except Exception as error:
        traceback.print_exc()
        code, line = 2, f"COULD NOT RUN: {error}"
    finally:
        home.close()
    print(line)
    sys.exit(code)
