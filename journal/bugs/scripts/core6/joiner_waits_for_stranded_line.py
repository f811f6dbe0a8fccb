"""A line overtakes a stranded one, and a later new member then never gets any line of that origin.

A pair is upgraded from 0.4.0 (RBF_OLD) and grows. b is put back to before that, confirms a line alone, and
gets the newest files. Its links have a delay of 50 ms. Just after its seal they are reset once, while it goes
on sending. All three get every line. Then d joins, and b sends another. `--control` leaves the reset out.
With `--flap` they are reset every quarter of a second, for two seconds.
"""

import asyncio
import shutil
import sys
from contextlib import suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "epochs"))
from epoch_rig import FLOOD, Stallable, rig, upgraded

LINES = "stranded", "next 0", "new"
WRITERS = []


class Distant(Stallable):
    delay = 0.05

    async def _serve(self, target):
        async def copy(reader, writer):
            WRITERS.append(writer)
            with suppress(OSError):
                while data := await reader.read(1 << 16):
                    await asyncio.sleep(self.delay)
                    writer.write(data)
            writer.close()

        async def link(reader, writer):
            with suppress(OSError):
                far_reader, far_writer = await asyncio.open_connection("127.0.0.1", target)
                rig.BACKGROUND.append(
                    both := asyncio.gather(copy(reader, far_writer), copy(far_reader, writer))
                )
                await both
            writer.close()

        await (await asyncio.start_server(link, "127.0.0.1", self._proxies[target])).serve_forever()


def make(name, epoch):
    return (Distant if name == "b" else rig.Node)(name, epoch)


async def grow(nodes, name, after):
    epoch = rig.Epoch([*after.names, name], "crash:1", FLOOD, after=after)
    for node in nodes:
        node.move(epoch)
    nodes.append(rig.Node(name, epoch))
    await nodes[-1].start("--first-start")
    await rig.all_up(nodes)
    await asyncio.sleep(10)
    return epoch


async def main():
    first, nodes = await upgraded("ba", "crash:1", FLOOD, make)
    b, a = nodes
    await b.stop()
    shutil.copytree(b.dir / "state", b.dir / "copy")
    await b.start()
    await rig.all_up(nodes)
    second = await grow(nodes, "c", first)
    await b.stop()
    shutil.rmtree(b.dir / "state")
    shutil.copytree(b.dir / "copy", b.dir / "state")
    b.install(first)
    await b.start()
    await rig.must(lambda: b.health, 20, "b does not start")
    b.say("stranded")
    await rig.must(lambda: b.has("stranded"), 20, "b does not deliver alone")
    b.move(second)
    await rig.must(lambda: b.health["epoch"] == 2 and not b.health["warnings"], 20, "b does not seal")
    resets = () if rig.CONTROL else range(0, 100, 11) if "--flap" in sys.argv else (0,)
    for number in range(100):
        for writer in WRITERS if number in resets else ():
            writer.transport.abort()
        b.say(f"next {number}")
        await asyncio.sleep(0.02)
    await rig.must(lambda: all(x.has("stranded") and x.has("next 99") for x in nodes), 40, "no spread")
    b.delay = 0
    order = [event["text"] for event in a.got("b")]
    await rig.all_up(nodes)
    await grow(nodes, "d", second)
    b.say("new")
    await rig.until(lambda: all(x.has(line) for x in nodes for line in LINES), 45)
    lacking = {x.name: lines for x in nodes if (lines := [line for line in LINES if not x.has(line)])}
    return lacking or order[
        1
    ] != "stranded", f"lacking: {lacking}; a got {order[:3]}; a shows {a.shown()}; d {nodes[-1].shown()}"


rig.run(main)
