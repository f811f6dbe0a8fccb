"""Made 0.8.0-lying-pair.tar.xz. Run it in an empty folder, with release 0.8.0.

That release let two members run under byzantine:1. Here they send more than a share, so that they sign marks.
"""

import asyncio
import shutil
from pathlib import Path

from rbfoundry.controller.group import save_group
from rbfoundry.live import Controller, Member, make_group
from testbed.certificates import unproven
from testbed.known import source

EACH = 12


async def main():
    bundle = unproven(source("eager"), 2, ["byzantine:1"])
    members = [Member(name, f"127.0.0.1:{port}") for port, name in enumerate("ab", 27461)]
    group, keys = make_group("pair", members, ["byzantine:1"], bundle=bundle, share=32 << 10)
    save_group(Path("pair/now"), group, keys)
    a, b = (Controller(bundle, group, own, Path("pair", own.member), first_start=True) for own in keys)
    async with a, b:
        for number in range(EACH):
            for name, node in zip("ab", (a, b), strict=True):
                await node.confirmed(await node.broadcast(f"{name} {number}".encode().ljust(4000)))
    shutil.make_archive("0.8.0-lying-pair", "xztar", "pair")


asyncio.run(main())
