"""A member reports as `missed` the files that its only holder is serving at twice the rate that it must.

Only d has a long history. e returns on links of 130,000 bytes a second. `--control` sends the same bytes in
smaller files.
"""

import asyncio
import json
import sys
import time
from contextlib import suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "epochs"))
from epoch_rig import rig

RATE, CARRIED = 130_000, []
COUNT, SIZE = (200, 30_000) if rig.CONTROL else (6, 1_000_000)


async def narrow(target):
    async def copy(reader, writer):
        with suppress(OSError):
            while data := await reader.read(4096):
                await asyncio.sleep(len(data) / RATE)
                CARRIED.append(len(data))
                writer.write(data)
                await writer.drain()
        writer.close()

    async def link(reader, writer):
        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", target)
        rig.BACKGROUND.append(both := asyncio.gather(copy(reader, far_writer), copy(far_reader, writer)))
        await both

    rig.BACKGROUND.append(await asyncio.start_server(link, "127.0.0.1", number := rig.port()))
    return number


async def main():
    epoch = rig.Epoch("eabcd", "byzantine:1", rig.bracha(5, 1))
    nodes = e, a, b, c, d = [rig.Node(name, epoch) for name in "eabcd"]
    for node in nodes:
        await node.start("--first-start", "--history", 1 if node in (a, b, c) else 1024)
    await rig.all_up(nodes)
    await e.stop()
    a.say(*(f"{number} ".ljust(SIZE, ".") for number in range(COUNT)))
    await rig.must(lambda: len(d.got("a")) == COUNT, 30, "no deliveries")
    await asyncio.sleep(2)
    group = json.loads((e.dir / "group.json").read_text())
    for member in group["members"][1:]:
        member["address"] = f"127.0.0.1:{await narrow(int(member['address'].rpartition(':')[2]))}"
    (e.dir / "group.json").write_text(json.dumps(group))
    await e.start()
    await rig.must(lambda: sum(CARRIED) > 10_000, 20, "no traffic")
    began = time.monotonic()
    await rig.must(lambda: e.missed() or len(e.got("a")) == COUNT, 120, "neither fetched nor skipped")
    rate = sum(CARRIED) / (time.monotonic() - began)
    return e.missed(), f"e has {len(e.got('a'))} of {COUNT}; missed {e.missed()}; {rate:,.0f} bytes a second"


rig.run(main)
