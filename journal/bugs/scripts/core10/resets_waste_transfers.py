"""Several large lines from their only holder crawl over a link that keeps being reset.

e lacks five lines of 1 MB that only a has. Their link carries 500,000 bytes each second, and is reset
after every 400,000. `--control` sends each line once the one before has arrived.
"""

import asyncio
import json
import sys
import time
from contextlib import suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "epochs"))
from epoch_rig import FLOOD, rig

RATE, BUDGET, COUNT, SIZE, CARRIED = 500_000, 400_000, 5, 1_000_000, []


async def narrow(target):
    async def copy(reader, writer):
        used = 0
        with suppress(OSError):
            while used < BUDGET and (data := await reader.read(16384)):
                await asyncio.sleep(len(data) / RATE)
                used += len(data)
                CARRIED.append(len(data))
                writer.write(data)
                await writer.drain()
        writer.close()

    async def link(reader, writer):
        with suppress(OSError):
            far_reader, far_writer = await asyncio.open_connection("127.0.0.1", target)
            rig.BACKGROUND.append(both := asyncio.gather(copy(reader, far_writer), copy(far_reader, writer)))
            await both
        writer.close()

    rig.BACKGROUND.append(await asyncio.start_server(link, "127.0.0.1", number := rig.port()))
    return number


async def main():
    epoch = rig.Epoch("ea", "crash:1", FLOOD)
    nodes = e, a = [rig.Node(name, epoch) for name in "ea"]
    group = json.loads((e.dir / "group.json").read_text())
    far = group["members"][1]
    far["address"] = f"127.0.0.1:{await narrow(int(far['address'].rpartition(':')[2]))}"
    (e.dir / "group.json").write_text(json.dumps(group))
    for node in nodes:
        await node.start("--first-start")
    await rig.all_up(nodes)
    began, times = time.monotonic(), []
    lines = [f"{number} ".ljust(SIZE, ".") for number in range(COUNT)]
    if not rig.CONTROL:
        a.say(*lines)
    for number, line in enumerate(lines):
        if rig.CONTROL:
            a.say(line)
        if not await rig.until(lambda n=number: len(e.got("a")) > n, began + 120 - time.monotonic()):
            break
        times.append(round(time.monotonic() - began))
    got = f"e has {len(e.got('a'))} of {COUNT}, after {times} seconds; {sum(CARRIED):,} bytes were carried"
    return len(e.got("a")) < COUNT or sum(CARRIED) > 2 * COUNT * SIZE, got


rig.run(main)
