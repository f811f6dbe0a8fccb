"""A start deletes every file in the data folder whose name begins with `seal`, such as the member's key.

The control gives the files other names.
"""

import shutil
import signal

import nodes_rig as rig


async def scenario(g):
    name = "filler" if rig.CONTROL else "sealer"
    await g.certify([name, "b", "c"], "crash:1")
    await g.give_files()
    g.data(name).mkdir()
    key, settings = g.data(name) / f"{name}.keys", g.data(name) / f"{name}-settings.json"
    shutil.move(g.folder / key.name, key)
    settings.write_text('{"position": 0}')
    for _ in range(2):
        await g.start(name, "--keys", key)
        print("exit code:", await g.stop(name, signal.SIGTERM), sorted(p.name for p in key.parent.iterdir()))
    print(g.log(name))
    return not (key.exists() and settings.exists())


rig.main(scenario)
