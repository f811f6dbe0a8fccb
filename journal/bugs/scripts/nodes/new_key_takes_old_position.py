"""A new key's first start, on an empty folder, takes a position that only the old folder gave out.

The program that resumes from it never gets some confirmed broadcasts. The control leaves out `--first-start`.
"""

import asyncio
import shutil

import nodes_rig as rig


async def scenario(g):
    await g.begin("abcd", "byzantine:1")
    before = await g.follow("d")
    await g.send("c", [f"relay{number}=1" for number in range(20)])
    await rig.require("the deliveries", lambda: len(before) == 20)
    position = before[-1]["position"]
    await g.stop("d")
    await g.send("a", ["ALARM fire"], urgent=True)
    await g.certify(None, None, "--new-key", "d")
    await g.give_files()
    shutil.rmtree(g.data("d"))
    await g.start("d", *["--first-start"] * (not rig.CONTROL))
    await rig.require("all being up", g.all_up)
    after = await g.follow("d", position)
    await asyncio.sleep(3)
    if after and after[0]["event"] == "error":
        print(after[0]["error"])
        after = await g.follow("d", None)
        await asyncio.sleep(3)
    print(f"after position {position}:", [(e["event"], e.get("text")) for e in after][:3])
    print("d's alarms:", (await g.health("d"))["alarms"])
    return not any(e.get("text") == "ALARM fire" for e in before + after)


rig.main(scenario)
