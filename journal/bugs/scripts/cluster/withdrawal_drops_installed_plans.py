"""A request brings its installed plans, which are proved. A build is withdrawn shortly before its time is up.

It must keep each plan that no other beats by 5%, and call none unsafe. With --control nothing is withdrawn.
"""

import json

from cluster_rig import CONTROL, PROJECT, network, ok, run, until, upgraded

SAVED = json.loads((PROJECT / "testbed/data/networks/triangle-9.json").read_text())["plans"]
QUESTION = {
    "network": network("triangle-9"),
    "faults": ["byzantine:1,crash:1"],
    "installed": [{"source": plan["source"], "ranks": plan["ranks"]} for plan in SAVED],
}


async def main():
    async with upgraded(QUESTION | {"seconds": 0}) as (c, old_build):
        await ok(c, "PUT", path := "requests/yearly", QUESTION | {"seconds": 15})
        before = await until(c, path, lambda got: got["effort"]["seconds"] > 13 and got)
        if before["state"] != "searching":
            raise RuntimeError("its search was over too soon")
        if not CONTROL:
            await ok(c, "PUT", f"withdrawals/{old_build}")
        answer = await c.follow(path, 400)
        prices = {plan["origin"]: plan["price"] for plan in SAVED}
        dropped = [
            f"{one['origin']} {prices[one['origin']]}->{one['price']}"
            for one in answer["plans"]
            if not one["kept"] and one["price"] > 0.95 * prices[one["origin"]]
        ]
        unsafe = [line for line in answer["warnings"] if "unsafe" in line]
        return dropped or unsafe, f"{answer['answer']['outcome']}; replaced: {dropped}; warnings: {unsafe}"


run(main)
