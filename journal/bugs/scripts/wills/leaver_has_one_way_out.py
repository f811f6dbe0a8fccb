"""On a ring of seven, d has died, and d to g are removed. f stops without waiting for e, which needs it.

e is cut off for three seconds. Its accepted alarm reaches nobody, and the group confirms nothing.
With `--calm` nothing is cut: links take 5 ms, and e goes on broadcasting. In the control d lives.
"""

import asyncio
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "groups"))
from groups_rig import main, rig

CALM = "--calm" in sys.argv


async def scenario(g):
    g.links = "a-b b-c c-d d-e e-f f-g g-a"
    await g.begin("abcdefg", "crash:1")
    log = await g.follow("a")
    if not rig.CONTROL:
        await g.stop("d")
    await g.send("e", ["the long way round"])
    await g.certify("abc", links="a-b b-c c-a")
    if CALM:
        g.delays, client = dict.fromkeys(g.wires, 0.005), await g.client("e")
        answers = client.collect()
        for at in range(400):
            if not client.task.done():
                client.ask("send", text=f"ALARM {at}")
            if at == 100:
                await g.give_files("a")
            await asyncio.sleep(0.005)
    else:
        g.cut("e", "df")
        answers = await g.send("e", ["ALARM"], until="accepted")
        await g.give_files("a")
        await asyncio.sleep(3)
        g.mend()
    await rig.within(30, lambda: not g.runs("e"))
    later = await g.send("a", ["later"], until=None)
    await asyncio.sleep(15)
    await g.show()
    accepted = {event["id"] for event in answers if event["event"] == "accepted"}
    lacking, verdicts = accepted - {event.get("id") for event in log}, [event["event"] for event in later]
    print(f"a lacks {len(lacking)} of {len(accepted)}, its own is {verdicts}, and e runs: {g.runs('e')}")
    return lacking or g.runs("e") or "confirmed" not in verdicts


main(scenario)
