"""A member whose links are reset every 20 seconds never gets a file, though each connection carries two.

e returns on links of 130,000 bytes a second, and lacks six files of 1 MB. c and d hold them.
`--crash` runs without liars and with default histories. `--control` resets nothing.
`--pruned` runs without liars, resets every three seconds, and leaves d the only holder.
"""

import asyncio
import json
import sys
from contextlib import suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "epochs"))
from epoch_rig import FLOOD, rig

RATE, COUNT, SIZE, CARRIED, WRITERS = 130_000, 6, 1_000_000, [], []
PRUNED = "--pruned" in sys.argv
CRASH, PERIOD = PRUNED or "--crash" in sys.argv, 3 if PRUNED else 20
SHORT = "abc" if PRUNED else "" if CRASH else "ab"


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
        WRITERS.extend((writer, far_writer))
        rig.BACKGROUND.append(both := asyncio.gather(copy(reader, far_writer), copy(far_reader, writer)))
        await both

    rig.BACKGROUND.append(await asyncio.start_server(link, "127.0.0.1", number := rig.port()))
    return number


async def main():
    epoch = rig.Epoch("eabcd", *(("crash:2", FLOOD) if CRASH else ("byzantine:1", rig.bracha(5, 1))))
    nodes = e, a, _, _, d = [rig.Node(name, epoch) for name in "eabcd"]
    for node in nodes:
        await node.start("--first-start", "--history", 1 if node.name in SHORT else 1024)
    await rig.all_up(nodes)
    await e.stop()
    a.say(*(f"{number} ".ljust(SIZE, ".") for number in range(COUNT)), "later")
    await rig.must(lambda: d.has("later"), 30, "no deliveries")
    await asyncio.sleep(2)
    group = json.loads((e.dir / "group.json").read_text())
    for member in group["members"][1:]:
        member["address"] = f"127.0.0.1:{await narrow(int(member['address'].rpartition(':')[2]))}"
    (e.dir / "group.json").write_text(json.dumps(group))
    await e.start()
    await rig.must(lambda: sum(CARRIED) > 10_000, 20, "no traffic")
    for _ in range(120 // PERIOD):
        await rig.until(lambda: e.has("later"), PERIOD)
        while WRITERS and not rig.CONTROL:
            WRITERS.pop().transport.abort()
    got = f"e has {len(e.got('a'))} of {COUNT + 1}; missed {e.missed()}; {sum(CARRIED):,} bytes were carried"
    return len(e.got("a")) < 3 or e.missed(), got


rig.run(main)
