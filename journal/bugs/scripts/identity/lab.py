"""Five replicas and a coordinator as separate processes, with records written and read over HTTP."""

import hashlib
import itertools
import os
import shutil
from pathlib import Path

from testbed.recorders.cluster.rig import REPLICAS, Cluster

_ids = itertools.count()


def small(folder=None):
    return Cluster(0, folder, proxied=False, learner=False)


def reboot(c, *names):
    """Kills the replicas, and erases their own files in /dev/shm as a reboot does."""
    c.kill(*names)
    for name in names:
        digest = hashlib.sha256(os.fsencode(os.path.realpath(c.disk(name)))).hexdigest()[:32]
        Path(f"/dev/shm/rbfoundry-{os.getuid()}", digest).unlink(missing_ok=True)


async def save(c, count=3, patience=60):
    c.start("coordinator-1")
    paths = [f"requests/p{next(_ids)}" for _ in range(count)]
    for path in paths:
        status, reply = await c.call(
            "PUT", path, {"n": 9, "faults": ["crash:1"], "budget": 1}, via=0, patience=patience
        )
        if status != 200:
            raise AssertionError(status, reply)
    return paths


async def read(c, paths, patience=20):
    c.start("coordinator-1")
    first = (await c.call("GET", paths[0], via=0, patience=patience))[0]
    return [first] + [
        (await c.call("GET", p, via=0, patience=0))[0] for p in paths[1:] if first in (200, 404)
    ]


def put(c, name, source):
    shutil.rmtree(c.disk(name), ignore_errors=True)
    if source:
        shutil.copytree(source, c.disk(name))


def aside(c):
    return [name for name in REPLICAS if any(c.disk(name).glob("set-aside-*"))]


async def status(c):
    done = await c.cli("ledger", "status", check=False)
    return done.stdout + done.stderr
