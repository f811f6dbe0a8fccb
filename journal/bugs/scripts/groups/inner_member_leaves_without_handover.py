"""Site c is removed. Its member c2 has links only inside the site, and exits without handing over.

c2 accepts an alarm while it is cut off for three seconds. With `--calm` nothing is cut: links take 5 ms, and
c2 goes on broadcasting. In the control c2 also has a link to a1.
"""

import asyncio
import sys

from groups_rig import main, rig


async def scenario(g):
    g.links = "a-b a1-c1 b1-c3" + " a1-c2" * rig.CONTROL
    await g.begin(["a1", "a2", "b1", "b2", "c1", "c2", "c3"], "crash:1")
    logs = {name: await g.follow(name) for name in g.members}
    await g.certify(g.members[:4], links="a-b")
    if "--calm" in sys.argv:
        g.delays, client = dict.fromkeys(g.wires, 0.005), await g.client("c2")
        answers = client.collect()
        for at in range(400):
            if not client.task.done():
                client.ask("send", text=f"ALARM {at}")
            if at == 100:
                await g.give_files(["a1"])
            await asyncio.sleep(0.005)
    else:
        g.cut("c2", logs)
        answers = await g.send("c2", ["ALARM"], until="accepted")
        await g.give_files(["a1"])
        await asyncio.sleep(3)
        g.mend()
    await rig.require("c2's stop", lambda: not g.runs("c2"))
    await asyncio.sleep(20)
    await g.show()
    accepted = {event["id"] for event in answers if event["event"] == "accepted"}
    lacking = {name: len(accepted - {event.get("id") for event in log}) for name, log in logs.items()}
    missed = sum(event["event"] == "missed" for log in logs.values() for event in log)
    print(f"accepted: {len(accepted)}, lacking: {lacking}, missed: {missed}")
    return any(lacking[name] for name in g.members)


main(scenario)
