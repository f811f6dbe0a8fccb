"""One member of four sends files in both lanes as fast as it can. Alarms must still be printed at once.

`grep` takes the files out of b's standard output, so the reader is never slow. The control has no flood.
"""

import asyncio
import time

import nodes_rig as rig

PRINTING = """exec "$0" node "$1" "$2" "${@:4}" > >(grep --line-buffered -vF '"origin":"d"' > b.out)"""


async def scenario(g):
    async def flood(urgent):
        client = await g.client("d")
        answers.append(client.collect())
        while not rig.CONTROL:
            client.ask("send", text="x" * 1_000_000, urgent=urgent)
            await client.writer.drain()

    def printed():
        return (g.folder / "b.out").read_text()

    g.options, g.commands["b"] = ["--history", "128"], ["bash", "-c", PRINTING, rig.RBF]
    await g.begin("abcd", "byzantine:1")
    answers, delays = [], []
    floods = [asyncio.create_task(flood(urgent)) for urgent in (False, True)]
    await asyncio.sleep(2)
    for number in range(9):
        began = time.monotonic()
        await g.send("a", [text := f"ALARM {number}"], until=None, urgent=True)
        while text not in printed() and time.monotonic() < began + 60:
            await asyncio.sleep(0.002)
        delays.append(round(1000 * (time.monotonic() - began)))
        await asyncio.sleep(0.7)
    if not rig.CONTROL and any(each.done() for each in floods):
        raise rig.CannotRun("the flood has ended")
    g.say(f"ms for an alarm beside {sum(map(len, answers))} files: {sorted(delays)}")
    return sorted(delays)[4] > 500 or '"event":"missed"' in printed()


rig.main(scenario)
