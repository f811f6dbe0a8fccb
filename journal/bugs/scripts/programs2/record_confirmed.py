"""Asks an embedded member about all that it has had confirmed, after restarts and lost or restored folders.

Give a seed. With `--early`, it also sends before it has caught up, and "cannot know" is then allowed.
"""

import asyncio
import random
import shutil
import sys
from collections import Counter
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "programs"))
from programs_rig import embed, rig

from rbfoundry.core.errors import InputError
from rbfoundry.live import NotConfirmed

dice, EARLY = random.Random(sys.argv[1]), "--early" in sys.argv


async def verdict(node, id):
    try:
        await asyncio.wait_for(node.confirmed(id), 60)
    except NotConfirmed as error:
        return f"no: {error}"
    except InputError as error:
        return f"unknown: {error}"
    except TimeoutError:
        return "waits"
    return "yes"


async def scenario(g):
    await g.certify(*dice.choice([("abc", "crash:1"), ("abcd", "byzantine:1"), ("ab", "crash:1")]))
    await g.give_files()
    await asyncio.gather(*map(g.start, g.members[1:]))
    log, confirmed, images, node, failed = await g.follow("b"), {}, [], embed(g, "a"), False
    for turn in range(14):
        step = dice.choice(["restart", "epoch", "lose", "restore"]) if turn else "restart"
        if step in ("lose", "restore"):
            shutil.rmtree(g.data("a"))
        if step == "restore":
            shutil.copytree(dice.choice(images), g.data("a"))
        if step == "epoch":
            await g.certify()
            await g.give_files()
            node = embed(g, "a")

        def is_up(node=node):
            return node.health().epoch == g.epoch and set(node.health().members.values()) == {"up"}

        async with node:
            if not EARLY or dice.random() < 0.3:
                await rig.require("being up", is_up)
            for at in range(dice.randint(0, 3)):
                id = await node.broadcast(
                    text := f"{turn}.{at}".encode(), urgent=(urgent := dice.random() < 0.5), confirm=True
                )
                if await verdict(node, id) == "yes":
                    confirmed[id] = urgent, text.decode()
            await rig.require("being up", is_up)
            answers = Counter(await asyncio.gather(*(verdict(node, id) for id in confirmed)))
            g.say(len(g.members), step, dict(answers))
            failed |= any(each != "yes" and not (EARLY and "cannot" in each) for each in answers)
            for at in range(dice.randint(0, 2)):
                await node.broadcast(f"{turn}.late{at}".encode(), urgent=dice.random() < 0.5)
        images.append(shutil.copytree(g.data("a"), g.folder / f"image-{turn}"))
    await asyncio.sleep(2)
    for lane in False, True:
        sent = [id for id, (urgent, _) in confirmed.items() if urgent == lane]
        failed |= [each["id"] for each in log if each.get("id") in sent] != sent
    return failed


rig.main(scenario)
