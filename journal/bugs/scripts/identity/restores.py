"""A restore at the same addresses, with old machines, names, memories and tokens left about."""

import shutil

from lab import aside, put, read, reboot, save, small, status

from testbed.recorders.cluster.rig import REPLICAS, run


async def main():
    async with small() as c:
        out = {}
        c.start(*REPLICAS)
        saved = await save(c)
        await c.cli("ledger", "backup", c.folder / "b")
        later = await save(c)
        c.kill(*REPLICAS)
        await c.cli("ledger", "restore", c.folder / "b", "--data", c.folder / "new")
        old = c.folder / "old"
        shutil.copytree(c.folder / "data", old)
        shutil.copytree(c.folder / "credentials", c.folder / "oldcred")
        for n in REPLICAS[:4]:
            put(c, n, c.folder / "new" / n)
        shutil.copy(c.folder / "new/ledger.name", c.folder / "credentials")
        c.start(*REPLICAS)
        await c.recovered()
        out["stale coordinator"] = await read(c, later, 4)
        c.kill("coordinator-1")
        out["old token"] = await read(c, saved, 20)
        await c.enrol("operator", "--operator")
        fresh = await save(c)
        out["restored"] = await read(c, saved + later)
        out["aside"] = aside(c)
        reboot(c, *REPLICAS)
        shutil.copytree(c.folder / "data", c.folder / "now")
        for n in REPLICAS[:3]:
            put(c, n, old / n)
            c.extra_env[n] = {"RBFOUNDRY_CREDENTIALS": str(c.folder / "oldcred")}
        c.start(*REPLICAS)
        out["three old machines"] = await read(c, fresh, 10)
        out["aside2"] = aside(c)
        print(await status(c))
        reboot(c, *REPLICAS)
        c.extra_env = {}
        put(c, "replica-3", c.folder / "now/replica-3")
        c.start(*REPLICAS)
        out["two old folders"] = await read(c, fresh + later, 25)
        print(await status(c))
        reboot(c, *REPLICAS)
        return False, out


run(main)
