"""A member skips into the lines that an origin has sent again, and then gets their first copies.

a accepts lines alone, and is off while the others change keys. It returns, sends them again, and hands over
its votes for them three seconds later. x starts in between. `--control` starts x after that.
"""

import asyncio
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "epochs"))
from epoch_rig import rig

FAULT, LINES = "crash:1,uniform", 80
MAJORITY = (
    "protocol m\non broadcast: send M to all\non M from all: send M to all\non M from 3 of all: deliver\n"
)


async def main():
    first = rig.Epoch("abcx", FAULT, MAJORITY)
    second = rig.Epoch("abcx", FAULT, MAJORITY, after=first)
    nodes = a, b, c, x = [rig.Node(name, first) for name in "abcx"]
    for node in nodes:
        await node.start("--first-start", "--history", 1)
    await rig.all_up(nodes)
    for node in b, c, x:
        await node.stop()
    a.say(*(f"{number} ".ljust(20_000, ".") for number in range(LINES)))
    await rig.must(lambda: len(a.accepted) == LINES, 20, "not accepted")
    await a.stop()
    for node in nodes:
        node.install(second)
    for node in b, c, x:
        await node.start("--history", 1)
    await rig.must(lambda: all(y.health and not y.health["warnings"] for y in (b, c, x)), 40, "no seal")
    await x.stop()
    await a.start("--history", 1)
    await rig.must(lambda: len(b.got("a")) == LINES, 30, "not sent again")
    await asyncio.sleep(10 if rig.CONTROL else 0.5)
    await x.start()
    await rig.must(x.missed, 20, "no skip")
    await asyncio.sleep(15)
    numbers = [int(event["text"].split()[0]) for event in x.got("a")]
    runs = [one for before, one in zip([-2, *numbers], numbers, strict=False) if one != before + 1]
    is_bad = numbers != sorted(numbers) or LINES - 1 not in numbers
    return is_bad, f"{len(numbers)} lines, in runs from {runs}; missed {x.missed()}"


rig.run(main)
