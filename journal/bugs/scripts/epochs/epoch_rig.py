"""The rig of `../liars`, with links that can be stalled and a group that starts on release 0.4.0.

RBF_OLD is that release's command.
"""

import asyncio
import json
import os
import sys
from contextlib import suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "liars"))
import group_rig as rig

FLOOD = "protocol flood\non broadcast: send A to all\non A from 1 of all: send A to all, deliver\n"


async def upgraded(names, faults, text, make=rig.Node):
    """Runs a group on the old release, lets traffic settle, stops it, and starts it on the new one."""
    new, rig.RBF = rig.RBF, os.environ["RBF_OLD"]
    epoch = rig.Epoch(names, faults, text)
    nodes = [make(name, epoch) for name in names]
    for node in nodes:
        await node.start("--first-start")
    await rig.all_up(nodes)
    for node in nodes:
        node.say(f"old {node.name}")
    await rig.must(lambda: all(len(node.events) == len(nodes) for node in nodes), 20, "no deliveries")
    for node in nodes:
        await node.stop()
    rig.RBF = new
    for node in nodes:
        await node.start()
    await rig.all_up(nodes)
    return epoch, nodes


class Stallable(rig.Node):
    """It is listed first, so it dials, through proxies that hold all bytes back while `flows` is clear."""

    def __init__(self, name, epoch):
        self.flows, self._proxies = asyncio.Event(), {}
        self.flows.set()
        super().__init__(name, epoch)

    def install(self, epoch):
        super().install(epoch)
        group = json.loads((self.dir / "group.json").read_text())
        for member in group["members"]:
            if member["name"] != self.name:
                target = int(member["address"].rpartition(":")[2])
                if target not in self._proxies:
                    self._proxies[target] = rig.port()
                    rig.BACKGROUND.append(asyncio.create_task(self._serve(target)))
                member["address"] = f"127.0.0.1:{self._proxies[target]}"
        (self.dir / "group.json").write_text(json.dumps(group))

    async def _serve(self, target):
        async def copy(reader, writer):
            with suppress(OSError):
                while data := await reader.read(1 << 16):
                    await self.flows.wait()
                    writer.write(data)
                    await writer.drain()
            await self.flows.wait()
            writer.close()

        async def link(reader, writer):
            with suppress(OSError):
                await self.flows.wait()
                far_reader, far_writer = await asyncio.open_connection("127.0.0.1", target)
                rig.BACKGROUND.append(
                    both := asyncio.gather(copy(reader, far_writer), copy(far_reader, writer))
                )
                await both
            writer.close()

        await (await asyncio.start_server(link, "127.0.0.1", self._proxies[target])).serve_forever()
