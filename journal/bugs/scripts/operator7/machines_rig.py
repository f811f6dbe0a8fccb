"""Runs each role on a loopback address of its own, in network and mount namespaces that the script makes.

So all roles have the same list of replicas, and any pair of them can be cut apart. It needs `unshare`, `ip`
and `cc`. RBF names the command under test, and RBF_OLD an earlier release's. KEEP=1 keeps the folder.
"""

import contextlib
import http.client
import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

RBF = os.path.abspath(os.environ.get("RBF", "scripts/rbfoundry"))
OLD = os.environ.get("RBF_OLD")
CONTROL = "--control" in sys.argv
FIVE = 1, 2, 3, 4, 5
BRACHA = """protocol bracha
on broadcast: send INIT to all
on INIT from origin: send ECHO to all
on ECHO from (n+f)/2+1 of all: send READY to all
on READY from f+1 of all: send READY to all
on READY from 2*f+1 of all: deliver
"""
IMPOSSIBLE = {"n": 4, "faults": ["byzantine:1"], "budget": 1}
"""A request that is saved and answered with no worker."""
_SOURCE_SHIM = r"""
/* Outgoing connections leave from the address $MACHINE. While the file $SYNCS holds "PERCENT MILLISECONDS",
   each sync waits that long, and that share of them fails. */
#include <errno.h>
#include <stdio.h>
#include <arpa/inet.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int connect(int file, const struct sockaddr *to, socklen_t size) {
    struct sockaddr_in own = {.sin_family = AF_INET};
    if (to->sa_family == AF_INET && getenv("MACHINE") && inet_aton(getenv("MACHINE"), &own.sin_addr))
        bind(file, (struct sockaddr *)&own, sizeof own);
    return syscall(SYS_connect, file, to, size);
}
static int fails(void) {
    int percent = 0, wait = 0;
    FILE *orders = fopen(getenv("SYNCS") ? getenv("SYNCS") : "", "r");
    if (!orders) return 0;
    if (fscanf(orders, "%d %d", &percent, &wait) == 2) usleep(1000 * wait);
    fclose(orders);
    return (rand() + 0L + getpid()) % 100 < percent ? errno = EIO : 0;
}
int fsync(int file) { return fails() ? -1 : syscall(SYS_fsync, file); }
int fdatasync(int file) { return fails() ? -1 : syscall(SYS_fdatasync, file); }
"""


class Site:
    """A number names a replica. The other roles are c1, c2, learner, and w1 and so on."""

    def __init__(self):
        self.dir, self.exe = Path(tempfile.mkdtemp(prefix="rbf-machines-")), RBF
        self.env = {k: v for k, v in os.environ.items() if not k.startswith("RBFOUNDRY_")}
        self.env |= {f"XDG_{k}_HOME": str(self.dir / "home") for k in ("CONFIG", "DATA", "STATE")}
        self._numbers, self.began = itertools.count(), time.monotonic()
        self.hosts = {name: self.new_host() for name in (*FIVE, "c1", "c2")}
        self.folders = {n: self.dir / "data" / f"replica-{n}" for n in FIVE}
        self.running, self.cuts, self.mounts, self.token = {}, set(), [], ""
        self.env["RBFOUNDRY_CREDENTIALS"] = str(self.dir / "credentials")
        self.env["RBFOUNDRY_COORDINATORS"] = f"{self.hosts['c1']}:7410,{self.hosts['c2']}:7410"
        self.clocks = {}  # by role, the seconds by which its clock is wrong at its next start
        self.relist()
        build = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", self.dir / "source.so"]
        subprocess.run(build, input=_SOURCE_SHIM, text=True, check=True)

    def format(self):
        self.run("credentials", self.dir / "credentials")
        self.run("ledger", "format", "--data", self.dir / "data")

    def new_host(self):
        high, low = divmod(next(self._numbers), 250)
        return f"127.1.{high}.{low + 1}"

    def relist(self):
        self.env["RBFOUNDRY_REPLICAS"] = ",".join(f"{self.hosts[n]}:7421" for n in FIVE)

    def use(self, data):
        self.folders = {n: data / f"replica-{n}" for n in FIVE}

    def say(self, *words):
        print(f"{time.monotonic() - self.began:6.1f}", *words, flush=True)

    def run(self, *args, check=True, timeout=150):
        command = [self.exe, *map(str, args)]
        done = subprocess.run(command, env=self.env, capture_output=True, text=True, timeout=timeout)
        if check and done.returncode:
            raise RuntimeError(f"{args}: exit {done.returncode}: {done.stdout}{done.stderr}")
        return done

    def spawn(self, name, host, *args):
        env = self.env | {"MACHINE": host, "LD_PRELOAD": str(self.dir / "source.so")}
        if offset := self.clocks.get(name):
            env["LD_PRELOAD"] += f" {next(Path('/usr/lib').glob('*/faketime/libfaketimeMT.so.1'))}"
            env |= {"FAKETIME": f"{offset:+}", "DONT_FAKE_MONOTONIC": "1", "NO_FAKE_STAT": "1"}
            env["FAKE_UTIME"] = "0"
        env["SYNCS"] = str(self.dir / f"{name}.syncs")
        with open(self.dir / f"{name}.log", "ab") as out:
            streams = {"stdin": subprocess.DEVNULL, "stdout": out, "stderr": out}
            command = [self.exe, *map(str, args)]
            self.running[name] = subprocess.Popen(command, env=env, start_new_session=True, **streams)

    def start(self, *names, options=()):
        for name in (name for name in names if name not in self.running):
            host = self.hosts[name] = self.hosts.get(name) or self.new_host()
            if isinstance(name, int):
                args = "replica", name, "--folder", self.folders[name]
            elif name[0] == "c":
                args = "coordinator", name[1], "--web", f"127.0.0.1:740{name[1]}"
            elif name == "learner":
                args = "learner", "--folder", self.dir / name
            else:
                args = "worker", "--folder", self.dir / name, "--count", 1, "--name", name
                args += "--listen", f"{host}:7500"
            self.spawn(name, host, *args, *options)

    def signal(self, number, *names):
        for name in (name for name in names if name in self.running):
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.running[name].pid, number)

    def kill(self, *names, how=None):
        self.signal(how or signal.SIGKILL, *names)
        for name in (name for name in names if name in self.running):
            self.running.pop(name).wait()

    def log(self, name):
        return (self.dir / f"{name}.log").read_text(errors="replace")

    def cut(self, some, others):
        pairs = {(self.hosts[a], self.hosts[b]) for a in some for b in others if a != b}
        for pair in (pairs | {pair[::-1] for pair in pairs}) - self.cuts:
            self.cuts.add(pair)
            _rule("add", *pair)

    def heal(self):
        for orders in self.dir.glob("*.syncs"):
            orders.unlink()
        while self.cuts:
            _rule("del", *self.cuts.pop())

    def small_disk(self, name, mebibytes):
        (disk := self.dir / name).mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={mebibytes}m", "tmpfs", disk], check=True)
        self.mounts.append(disk)
        return disk

    def health(self):
        return json.loads(self.run("ledger", "status", "--json", check=False).stdout)

    def current(self):
        now = self.health()
        return now["available"] * sum(r["state"] in ("leader", "follower") for r in now["replicas"])

    def wait(self, count=5, seconds=60):
        if not until(lambda: self.current() >= count, seconds):
            said = self.run("ledger", "status", check=False).stdout
            raise RuntimeError(f"{count} replicas did not recover: {said}")

    def enrol(self):
        self.token = self.run("token", "ada", "--operator").stdout.strip()

    def call(self, method, path, body=None, via=1, token=None, timeout=8):
        """The status is 0 if no reply came."""
        connection = http.client.HTTPConnection("127.0.0.1", 7400 + via, timeout=timeout)
        headers = {"Authorization": f"Bearer {token or self.token}"}
        try:
            with contextlib.closing(connection):
                connection.request(method, f"/api/v1/{path}", body and json.dumps(body), headers)
                reply = connection.getresponse()
                return reply.status, json.load(reply)
        except (OSError, http.client.HTTPException) as error:
            return 0, str(error)

    def ok(self, method, path, body=None, seconds=40, **more):
        deadline = time.monotonic() + seconds
        while (got := self.call(method, path, body, **more))[0] in (0, 503) and time.monotonic() < deadline:
            time.sleep(0.2)
        if got[0] != 200:
            raise RuntimeError(f"{method} {path}: {got}")
        return got[1]

    def close(self):
        self.kill(*self.running)
        for disk in self.mounts:
            subprocess.run(["umount", "-l", disk])
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.dir, ignore_errors=True)


def _rule(verb, source, sink):
    subprocess.run(["ip", "rule", verb, "pref", "10", "from", source, "to", sink, "blackhole"], check=True)


def fill(disk, leaving):
    with contextlib.suppress(OSError), open(disk / "filler", "ab", buffering=0) as filler:
        while (excess := shutil.disk_usage(disk).free - leaving) > 0:
            filler.write(bytes(min(excess, 1 << 22)))


def until(test, seconds, pause=0.2):
    deadline = time.monotonic() + seconds
    while not (result := test()) and time.monotonic() < deadline:
        time.sleep(pause)
    return result


def main(scenario):
    """`scenario(site)` returns whether the bug showed, and one line."""
    if not os.environ.get("RBF_OWN_NETWORK"):
        setup = "ip link set lo up && ip rule add pref 100 lookup local && ip rule del pref 0"
        if subprocess.run(["unshare", "-rmn", "sh", "-c", setup]).returncode:
            print("COULD NOT RUN: it needs `unshare -rmn` and `ip rule`")
            sys.exit(2)
        again = ["unshare", "-rmn", "sh", "-c", f'{setup} && exec "$@"', "-", sys.executable, *sys.argv]
        os.execvpe("unshare", again, os.environ | {"RBF_OWN_NETWORK": "1"})
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    site = Site()
    try:
        bug, line = scenario(site)
        code, line = int(bool(bug)), ("BUG: " if bug else "OK: ") + line
    except Exception as error:
        traceback.print_exc()
        code, line = 2, f"COULD NOT RUN: {error}"
    finally:
        site.close()
    print(line)
    sys.exit(code)
