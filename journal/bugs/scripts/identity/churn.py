"""Moves, replaced and old disks, reboots and returning machines at random, under a writer."""

import asyncio
import itertools
import random
import shutil
import subprocess
import sys

from lab import put, read, reboot, save, small, status

from testbed.recorders.cluster.rig import RBF, REPLICAS, free_ports, run

seed, seconds = int(sys.argv[1]), int(sys.argv[2])
rng = random.Random(seed)


async def main():
    async with small() as c:
        where = {n: c.disk(n) for n in REPLICAS}
        c.disk = lambda n: where.get(n)
        saved, wrong, left, ghosts, images, log = [], [], [], [], {}, []

        def lists():
            c.env["RBFOUNDRY_REPLICAS"] = c.addresses(None, REPLICAS)

        async def writer():
            for i in itertools.count():
                p = f"requests/w{i}"
                if (
                    await c.once(
                        "PUT", p, {"n": 9, "faults": ["crash:1"], "budget": 1, "label": p}, timeout=2
                    )
                )[0] == 200:
                    saved.append(p)
                for p in saved[-2:] + rng.sample(saved, min(2, len(saved))):
                    s, r = await c.once("GET", p, timeout=1)
                    if s == 404 or (s == 200 and "/w" in p and r["question"]["label"] != p):
                        wrong.append((p, s))
                await asyncio.sleep(0.05)

        def lay():
            for g in ghosts:
                g.kill()
                g.wait()
            ghosts.clear()

        def haunt():
            for n, folder, lst in rng.sample(left, min(len(left), 4)):
                ghosts.append(
                    subprocess.Popen(
                        [RBF, "replica", n[-1], "--folder", folder, "--replicas", lst],
                        env=c.env,
                        stdout=subprocess.DEVNULL,
                        stderr=subprocess.DEVNULL,
                    )
                )

        def relocate(n):
            c.kill(n)
            old = where[n]
            left.append((n, old, c.addresses(None, REPLICAS)))
            where[n] = c.folder / f"m{len(left)}"
            c.ports[n] = free_ports(1)[0]
            if rng.random() < 0.5:
                shutil.copytree(old, where[n])

        async def flicker():
            for _ in range(rng.randint(0, 3)):
                c.start(*REPLICAS)
                n0 = sum(c.log(r).count("in view") for r in REPLICAS) + rng.randint(2, 10)
                for _ in range(400):
                    if sum(c.log(r).count("in view") for r in REPLICAS) >= n0:
                        break
                    await asyncio.sleep(0.01)
                (reboot if rng.random() < 0.5 else lambda c, *n: c.kill(*n))(
                    c, *rng.sample(REPLICAS, rng.randint(1, 5))
                )

        c.start(*REPLICAS, "coordinator-1")
        await c.recovered()
        task = asyncio.create_task(writer())
        problem = ""
        try:
            while c.now() < seconds and not wrong:
                kind = rng.choice(
                    ["move", "move", "stopmove", "badstart", "badrestart", "twolost", "image", "ghosts"]
                )
                two = rng.sample(REPLICAS, 2)
                log.append((kind, two))
                print(c.now(), log[-1], len(saved), flush=True)
                if kind == "move":
                    for n in two[: rng.randint(1, 2)]:
                        relocate(n)
                    moved = [n for n in two if n not in c.processes]
                    c.start(*REPLICAS)
                    for n in moved:
                        for attempt in range(40):
                            moving = asyncio.create_task(
                                c.cli("ledger", "move", n[-1], f"127.0.0.1:{c.ports[n]}", check=False)
                            )
                            if attempt == 0 and rng.random() < 0.5:
                                await asyncio.sleep(rng.random() * 2)
                                c.kill(*rng.sample(REPLICAS, 2))
                                c.start(*REPLICAS)
                            done = await moving
                            if not done.returncode:
                                break
                            print("  ", done.stderr[:200].strip())
                            await asyncio.sleep(0.5)
                            if "old address" in done.stderr:
                                lay()
                elif kind == "stopmove":
                    (reboot(c, *REPLICAS) if rng.random() < 0.5 else c.kill(*REPLICAS))
                    [relocate(n) for n in two]
                    await flicker()
                elif kind in ("badstart", "badrestart"):
                    (reboot(c, *REPLICAS) if kind == "badstart" else c.kill(*REPLICAS))
                    for n in two:
                        put(
                            c,
                            n,
                            rng.choice(
                                [None, *images.get(n, []), *(f for m, f, _ in left if m == n and not ghosts)]
                            ),
                        )
                    await flicker()
                elif kind == "twolost":
                    reboot(c, *two)
                    [put(c, n, None) for n in two]
                    rest = [n for n in REPLICAS if n not in two]
                    saved += await save(c, 1)
                    c.kill(*rng.sample(rest, rng.randint(1, 3)))
                    c.start(*rest)
                    await asyncio.sleep(3)  # The ledger now waits for all five.
                elif kind == "image":
                    c.kill(*two)
                    for n in two:
                        images.setdefault(n, []).append(
                            shutil.copytree(where[n], c.folder / f"i{len(log)}{n}")
                        )
                else:
                    lay()
                    haunt()
                    await asyncio.sleep(3)
                lists()
                c.start(*REPLICAS)
                if not await c.recovered(60):
                    problem = "no recovery: " + await status(c)
                    break
                saved += await save(c, 1)
            task.cancel()
            if not problem:
                wrong += [p for p, s in zip(saved, await read(c, saved), strict=False) if s != 200]
        except AssertionError as e:
            problem = f"no write {e}: " + await status(c)
        finally:
            lay()
            reboot(c, *REPLICAS)
        return bool(wrong or problem), f"{len(log)} faults, {len(saved)} saved, wrong {wrong[:5]} {problem}"


run(main)
