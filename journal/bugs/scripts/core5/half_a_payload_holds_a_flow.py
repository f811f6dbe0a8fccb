"""Half a payload of a dead origin keeps that origin's confirmed lines from a member that has skipped.

b is down while the short histories turn over. a restarts, and is sending a file over a slow uplink when b
returns. a hangs, and is killed 3.6 s later. With `--control` it is killed after 1.5 s.
"""

import asyncio
import sys
from contextlib import suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "epochs"))
from epoch_rig import Stallable, rig

EAGER = """protocol eager
on broadcast: send A to others, deliver
at others on A from all: deliver, send A to others
"""
LINES = [f"line {number}" for number in range(3000)]


class Slow(Stallable):
    pause = 0.0

    async def _serve(self, target):
        async def copy(reader, writer, is_uplink):
            with suppress(OSError):
                while data := await reader.read(4096):
                    await asyncio.sleep(self.pause * is_uplink * len(data) / 4096)
                    if self.flows.is_set():
                        writer.write(data)
            writer.close()

        async def link(reader, writer):
            with suppress(OSError):
                far_reader, far_writer = await asyncio.open_connection("127.0.0.1", target)
                rig.BACKGROUND.append(
                    both := asyncio.gather(copy(reader, far_writer, True), copy(far_reader, writer, False))
                )
                await both
            writer.close()

        await (await asyncio.start_server(link, "127.0.0.1", self._proxies[target])).serve_forever()


async def main():
    epoch = rig.Epoch("abc", "crash:1", EAGER)
    nodes = a, b, c = [Slow("a", epoch), rig.Node("b", epoch), rig.Node("c", epoch)]
    for node in nodes:
        await node.start("--first-start", "--history", 1)
    await rig.all_up(nodes)
    await b.stop()
    a.say(*LINES)
    await rig.must(lambda: len(a.confirmed) == len(LINES), 60, "not confirmed")
    await asyncio.sleep(2)
    await a.stop()
    await a.start("--history", 1)
    await rig.all_up([a, c])
    a.pause = 0.15
    a.say("x" * 1_000_000)
    await b.start("--history", 1)
    await rig.must(b.missed, 20, "no skip")
    await asyncio.sleep(5)
    a.flows.clear()
    await asyncio.sleep(1.5 if rig.CONTROL else 3.6)
    a.process.kill()
    await rig.until(lambda: b.has(LINES[-1]), 60)
    return not b.has(LINES[-1]), f"b has {len(b.got('a'))} lines, missed {b.missed()}, and shows {b.shown()}"


rig.run(main)
