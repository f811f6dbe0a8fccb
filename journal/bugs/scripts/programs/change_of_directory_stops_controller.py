"""An embedded member with a relative folder stops some time after its program changes directory.

The control gives an absolute path.
"""

import asyncio
import os
from pathlib import Path

from programs_rig import rig

from rbfoundry.live import Controller, ControllerStopped, Group, Keys, load_bundle


async def scenario(g):
    await g.certify("abc", "crash:1")
    await g.give_files()
    await asyncio.gather(g.start("b"), g.start("c"))
    os.chdir(g.folder)
    group, keys = Group.load(Path("a.json")), Keys.load(Path("a.keys"))
    bundle, folder = load_bundle(Path("a.bundle"), group), (g.folder if rig.CONTROL else Path()) / "state"
    try:
        async with Controller(bundle, group, keys, folder, listening=f"127.0.0.1:{g.port('a')}") as node:
            os.chdir("epoch-1")
            for number in range(200):  # noqa: B007
                await node.broadcast(bytes(50_000))
    except ControllerStopped as error:
        print(f"after {number} broadcasts: {error}")
        return True
    return False


rig.main(scenario)
