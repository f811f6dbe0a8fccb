"""Runs the command that RBF names in a temporary folder, for the scripts beside this file."""

import atexit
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
from pathlib import Path

RBF = str(Path(os.environ.get("RBF", "scripts/rbfoundry")).resolve())
CONTROL = "--control" in sys.argv
WORK = Path(tempfile.mkdtemp(prefix="clients-"))
ENV = {name: value for name, value in os.environ.items() if not name.startswith("RBFOUNDRY_")}
ENV |= {f"XDG_{kind}_HOME": str(WORK / kind.lower()) for kind in ("CONFIG", "DATA", "STATE")}
DATA = WORK / "cluster"
FLOOD = "protocol flood\non broadcast: send M to all\non M from all: send M to all, deliver\n"
BRACHA = """protocol bracha
on broadcast: send INIT to all
on INIT from origin: send ECHO to all
on ECHO from (n+f)/2+1 of all: send READY to all
on READY from f+1 of all: send READY to all
on READY from 2*f+1 of all: deliver
"""
_processes = []


def rbf(*args, timeout=170, env=None, **more):
    command, env = [RBF, *map(str, args)], ENV | (env or {})
    return subprocess.run(command, env=env, cwd=WORK, capture_output=True, text=True, timeout=timeout, **more)


def must(*args, **more):
    done = rbf(*args, **more)
    if done.returncode:
        raise RuntimeError(f"{args} exited with {done.returncode}: {done.stderr}")
    return done.stdout


def spawn(*args, **more):
    _processes.append(subprocess.Popen(list(map(str, args)), cwd=WORK, **{"env": ENV, **more}))
    return _processes[-1]


@atexit.register
def _clean_up():
    for process in _processes:
        process.kill()
        process.wait()
    if DATA.exists():
        rbf("down", "--data", DATA)
    shutil.rmtree(WORK, ignore_errors=True)


def _could_not_run(*error):
    traceback.print_exception(*error)
    _clean_up()
    print("the script could not run", flush=True)
    os._exit(2)


sys.excepthook = _could_not_run
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def finish(shows, line):
    print(("BUG: " if shows else "ok: ") + line)
    sys.exit(1 if shows else 0)


def put(name, text):
    (WORK / name).write_text(text, encoding="utf-8")
    return WORK / name


def until(test, seconds):
    end = time.monotonic() + seconds
    while time.monotonic() < end and not test():
        time.sleep(0.02)
    return bool(test())


def up(*args):
    return json.loads(must("up", "--data", DATA, "--workers", 2, "--port", 0, "--json", *args))


def dry_run(file, *args):
    """The groups by name, or None if the whole file is refused as bad input."""
    path = file if isinstance(file, Path) else put("fleet.csv", file)
    done = rbf("fleet", path, "--dry-run", "--json", *args)
    if done.returncode == 2:
        return None
    return {group["name"]: group for group in json.loads(done.stdout)["groups"]}


def judge(cases):
    """A case is a title, a file, its control, the right values by group, and options.

    A group with a problem, or a refused file, is no misreading. Values of None ask for a problem.
    """
    wrong = 0
    for title, file, control, right, *args in cases:
        groups, faults = dry_run(control if CONTROL else file, *args), []
        for name, values in right.items() if groups is not None else ():
            got = groups.get(name)
            if got is None:
                faults.append(f"{name} is missing")
            elif not got["problem"] and (values is None or any(got[k] != v for k, v in values.items())):
                seen = {key: got[key] for key in values or ("n", "fault")}
                faults.append(f"{name} is read as {seen} with no problem: expected {values or 'a problem'}")
        wrong += bool(faults)
        print(f"{title}: {'; '.join(faults) or 'right, or flagged'}")
    finish(wrong, f"{wrong} of {len(cases)} files were misread with no problem")


def free_addresses(count):
    """Loopback addresses of this run's own, on a port that is free at each."""
    net, port = f"127.{random.randint(64, 250)}.{random.randint(1, 250)}", random.randint(20000, 29999)
    for index in range(count):
        socket.create_server((f"{net}.{index + 1}", port)).close()
    return [f"{net}.{index + 1}:{port}" for index in range(count)]


def make_group(names, fault):
    """Writes found.bundle and epoch-1/."""
    put("found.rbp", BRACHA if "byzantine" in fault else FLOOD)
    model = "--fault", fault
    must("bundle", "found.rbp", "--n", len(names), *model, "--key", "foundry.key", "--out", "found.bundle")
    members = map("{}={}".format, names, free_addresses(len(names)))
    must("keys", "epoch-1", *members, *model, "--foundry", "foundry.key.pub")


class Node:
    """`rbfoundry node`, with its events in a file unless `stdout` is given."""

    def __init__(self, name, *args, **more):
        self.name, self.output = name, WORK / f"{name}.events"
        files = "found.bundle", "epoch-1/group.json", "--keys", f"epoch-1/{name}.keys"
        with self.output.open("ab") as events, (WORK / f"{name}.errors").open("ab") as errors:
            streams = {"stdin": subprocess.PIPE, "stdout": events, "stderr": errors} | more
            self.process = spawn(RBF, "node", *files, "--data", f"state-{name}", *args, **streams)

    def say(self, *lines):
        self.process.stdin.write("".join(f"{line}\n" for line in lines).encode())
        self.process.stdin.flush()

    def stop(self):
        self.process.terminate()
        return self.process.wait(30)

    def events(self, *kinds):
        lines = self.output.read_text().split("\n")[:-1]
        return [event for event in map(json.loads, lines) if event["event"] in kinds]

    def health(self):
        return (self.events("health") or [{}])[-1]

    def sees_all_up(self):
        return set(self.health().get("members", {}).values()) == {"up"}
