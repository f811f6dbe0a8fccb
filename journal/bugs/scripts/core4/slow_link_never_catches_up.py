"""Over slow links, a member that returns fetches the same bytes again and again, and hardly catches up.

While d is down, each of its three peers sends ten files of 20 kB, half of them urgent. d returns behind a
proxy that passes 8,000 bytes a second to it on each link, so 25 seconds would do. It gets 100. `--control`
sends the same bytes as one file for each peer. `--liars` runs `byzantine:1`. RATE sets the links' speed,
and with LIVES the peers restart and send as much again.
"""

import asyncio
import os
import sys
from contextlib import suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "epochs"))
from epoch_rig import FLOOD, rig

MODEL = ("byzantine:1", rig.bracha(4, 1)) if "--liars" in sys.argv else ("crash:1", FLOOD)
RATE, LIVES = int(os.environ.get("RATE", "8000")), int(os.environ.get("LIVES", "1"))
LANES, SIZE = ("o", 200_000) if rig.CONTROL else ("oU" * 5, 20_000)
FLAGS, CARRIED = ("--urgent", "U"), [0]


async def pump(reader, writer, is_slow):
    with suppress(OSError):
        while data := await reader.read(1400):
            if is_slow:
                await asyncio.sleep(len(data) / RATE)
                CARRIED[0] += len(data)
            writer.write(data)
    writer.close()


async def main():
    epoch = rig.Epoch("abcd", *MODEL)
    *peers, d = nodes = [rig.Node(name, epoch) for name in "abcd"]
    for node in nodes:
        await node.start("--first-start", *FLAGS)
    await rig.all_up(nodes)
    await d.stop()
    for life in range(1, LIVES + 1):
        for node in peers if life > 1 else ():
            await node.stop()
            await node.start(*FLAGS)
        await rig.all_up(peers)
        for node in peers:
            node.say(*(lane.ljust(SIZE) for lane in LANES))
        count = len(LANES) * life
        await rig.must(lambda count=count: all(len(x.confirmed) == count for x in peers), 30, "unconfirmed")
    hidden = rig.port()

    async def proxy(reader, writer):
        with suppress(OSError):
            inner = await asyncio.open_connection("127.0.0.1", hidden)
            await asyncio.gather(pump(reader, inner[1], True), pump(inner[0], writer, False))
        writer.close()

    await asyncio.start_server(proxy, "127.0.0.1", int(epoch.group.members[3].address.rpartition(":")[2]))
    await d.start("--listen", f"127.0.0.1:{hidden}", *FLAGS)
    is_level = await rig.until(lambda: len(d.events) == 3 * count, 100)
    got, owed = len(d.events) * SIZE, 3 * count * SIZE
    line = f"the links carried {CARRIED[0]:,} bytes, and d delivered {got:,} of {owed:,}"
    return not is_level and CARRIED[0] > 2 * owed, line


rig.run(main)
