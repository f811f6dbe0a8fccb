"""The recorder's cluster, with what these scripts share. Run them from the project's root."""

import asyncio
import contextlib
import os
import shutil
import signal
import sys
from pathlib import Path

PROJECT = Path(__file__).resolve().parents[4]
sys.path.insert(0, str(PROJECT))

from testbed.recorders.cluster import rig  # noqa: E402
from testbed.recorders.cluster.rig import BRACHA, Cluster, ended, run  # noqa: E402, F401

CONTROL = "--control" in sys.argv


def network(name):
    return (PROJECT / f"testbed/data/networks/{name}.toml").read_text()


async def ok(c, method, path, body=None):
    status, reply = await c.call(method, path, body)
    if status != 200:
        raise RuntimeError(f"{method} {path}: {status} {reply}")
    return reply


async def ask(c, name, body, patience=300):
    await ok(c, "PUT", f"requests/{name}", body)
    return await c.follow(f"requests/{name}", patience)


async def until(c, path, holds, patience=120):
    deadline = c.now() + patience
    while not (found := holds(await ok(c, "GET", path))):
        if c.now() > deadline:
            raise RuntimeError(f"{path} did not get there")
        await asyncio.sleep(0.03)
    return found


def upgrade(c, file="language/tariff.py"):
    """From their next start, workers have another build: the same code with one more comment."""
    package = shutil.copytree(PROJECT / "src/rbfoundry", c.folder / "next/rbfoundry")
    (package / file).write_text((package / file).read_text() + "# the next build\n")
    c.extra_env |= {name: {"PYTHONPATH": str(package.parent)} for name in c.workers}


@contextlib.asynccontextmanager
async def upgraded(question):
    """A cluster that has answered this and some more, and was then upgraded. Also gives the old build.

    RBF_OLD is the command of the earlier release, such as 0.6.0. Without it, `upgrade` stands in.
    """
    new, rig.RBF = rig.RBF, os.environ.get("RBF_OLD", rig.RBF)
    async with Cluster(3, proxied=False) as c:
        await c.up()
        for number, fault in enumerate(["byzantine:1", "byzantine:2", "crash:3", "byzantine:1,crash:1"]):
            await ask(c, f"earlier-{number}", {"n": 9, "faults": [fault], "budget": 999})
        await asyncio.sleep(25)  # Idle workers fill the atlas.
        await ask(c, "before", question)
        build = next(one["id"] for one in (await ok(c, "GET", "status"))["builds"] if one["verdicts"])
        c.kill(*c.roles)
        if new == rig.RBF:
            upgrade(c)
        rig.RBF = new
        await c.up()
        yield c, build


async def throttle(c, names, share, period=0.1):
    """Lets them run for that share of each period, as a CPU quota does."""
    try:
        while True:
            c.signal(names, signal.SIGSTOP), await asyncio.sleep(period * (1 - share))
            c.signal(names, signal.SIGCONT), await asyncio.sleep(period * share)
    finally:
        c.signal(names, signal.SIGCONT)
