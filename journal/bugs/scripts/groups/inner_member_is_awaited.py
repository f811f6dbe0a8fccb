"""Of two sites, c is removed and stops. Member a3 was down during the change, or with `--all` site a was.

c2 has links only inside its site. In the control it also has links to site a.
"""

import asyncio
import sys

from groups_rig import main, rig


async def scenario(g):
    g.links = "a-c1 a-c3" + " a-c2" * rig.CONTROL
    await g.begin(["a1", "a2", "a3", "c1", "c2", "c3"], "outage:1@site")
    away = g.members[:3] if "--all" in sys.argv else ["a3"]
    await g.certify(g.members[:3], "crash:1")
    await asyncio.gather(*map(g.stop, away))
    await g.give_files()
    await asyncio.sleep(2)
    await asyncio.gather(*map(g.start, away))
    await rig.require("c2's stop", lambda: not g.runs("c2"))
    answers = [await g.send(name, ["x"], until=None) for name in g.members]
    await asyncio.sleep(30)
    await g.show()
    print(kinds := [[event["event"] for event in each] for each in answers])
    return not all("confirmed" in each for each in kinds) or not await g.all_up()


main(scenario)
