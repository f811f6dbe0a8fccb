"""Does a fleet call groups `none-found` whose searches did not have their time?

With `cancel`, an operator cancels its request early. With `withdraw`, an earlier build is withdrawn
shortly before its time is up. With --control neither happens.
"""

import asyncio
import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "cluster"))

from cluster_rig import CONTROL, Cluster, ok, run, until, upgrade

SECONDS = 12
EASY = [(n, fault) for n in range(7, 17) for fault in ("crash:1", "crash:2", "crash:3", "byzantine:1")]


async def main():
    async with Cluster(2, proxied=False) as c:
        await c.up()
        rows = ["Group,Controllers,Failure kind,Budget", "Tight,7,byzantine:2,31"]
        if "withdraw" in sys.argv:
            rows += [f"G{number},{n},{fault},999" for number, (n, fault) in enumerate(EASY)]
        (file := c.folder / "fleet.csv").write_text("\n".join(rows))
        command = "fleet", file, "--out", c.folder / "report", "--json", "--time"
        if "withdraw" in sys.argv:
            await c.command(*command, 2)
            build = next(one["id"] for one in (await ok(c, "GET", "status"))["builds"] if one["verdicts"])
            c.kill(*c.roles), upgrade(c)
            await c.up()
        fleet = asyncio.create_task(c.command(*command, SECONDS))
        after = 1 if "cancel" in sys.argv else 0.85 * SECONDS - 1.1

        def due(requests):
            return [
                one for one in requests if one["question"]["seconds"] > 5 and one["effort"]["seconds"] > after
            ]

        [request] = await until(c, "requests?open=true", due)
        if not CONTROL and "cancel" in sys.argv:
            await c.command("cancel", request["id"])
        elif not CONTROL:
            await asyncio.sleep(0.85 * SECONDS - request["effort"]["seconds"] - 0.4)
            await ok(c, "PUT", f"withdrawals/{build}")
        groups = json.loads((await fleet).stdout)["groups"]
        cpu = (await ok(c, "GET", f"requests/{request['id']}"))["effort"]["cpu_seconds"]
        wrong = [
            f"{one['name']}: {one['reason']}"
            for one in groups
            if one["outcome"] == "none-found" and (one["name"] != "Tight" or cpu < SECONDS / 3)
        ]
        return (
            wrong,
            f"the long search had {cpu:.1f} CPU-seconds; {len(wrong)} wrongly none-found: {wrong[:2]}",
        )


run(main)
