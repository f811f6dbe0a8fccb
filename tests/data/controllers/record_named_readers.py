"""Made 0.7.0-named.tar.xz. Run it in the unpacked 0.7.0.tar.xz, with the machine that had forks.

Readers got names after that release, in the same format. Here two of them have each handled some events.
"""

import asyncio
import json
import tarfile
from pathlib import Path

from rbfoundry.cli.commands.node import load_member
from rbfoundry.controller.controller import Controller


async def main():
    files, following = load_member(Path("bracha.bundle"), Path("now/group.json"), Path("now/a.keys")), {}
    async with Controller(*files, Path("level/a")) as node:
        for reader, count in ("display", 1), ("relay", 3):
            events = node.deliveries(reader=reader)
            following[reader] = [await anext(events) for _ in range(count + 1)][-1].id
    Path("readers.json").write_text(json.dumps(following))
    with tarfile.open("0.7.0-named.tar.xz", "w:xz") as archive:
        archive.add("level/a", "named")
        archive.add("readers.json")


asyncio.run(main())
