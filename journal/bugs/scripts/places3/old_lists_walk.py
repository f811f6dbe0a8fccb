"""Moves, lost disks and runs under `up`, while each replica starts on any list that there has been since the
first: `old_lists_walk.py SEED SECONDS`. Replicas 4 and 5 stay. Five must be current after each step.
"""

import random
import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "places"))
from places_rig import FIVE, IMPOSSIBLE, begin, main, move, outcome, readdress, stop, wipe

chance = random.Random(int(sys.argv[1]))


def scenario(site):
    def start():
        for n in FIVE:
            hosts = chance.choice(lists) | {n: site.hosts[n]}
            site.env["RBFOUNDRY_REPLICAS"] = ",".join(f"{hosts[other]}:7421" for other in FIVE)
            site.start(n)
        site.relist()

    def spoil(n):
        image = site.dir / f"image-{n}-{len(images[n])}"
        images[n].append(shutil.copytree(site.folders[n], image)), wipe(site, n)
        if chance.random() < 0.6:
            shutil.copytree(chance.choice(images[n]), site.folders[n])

    begin(site)
    lists, images, steps = [dict(site.hosts)], {n: [] for n in FIVE}, 0
    deadline = time.monotonic() + int(sys.argv[2])
    start(), site.wait()
    while time.monotonic() < deadline:
        site.say(step := chance.choice(["move", "move", "refill", "cold start", "cold start", "up"]))
        if step == "move":
            site.kill(n := chance.choice([1, 2, 3])), spoil(n), readdress(site, n)
            site.start(n), move(site, n), lists.append(dict(site.hosts))
        else:
            lost = chance.sample(FIVE, 2)
            site.kill(*(lost if step == "refill" else FIVE)), [spoil(n) for n in lost]
        if step == "up":
            own, site.env = site.env, {k: v for k, v in site.env.items() if not k.startswith("RBFOUNDRY_")}
            site.run("up", "--data", site.dir / "data", "--workers", 0), time.sleep(2)
            site.run("down", "--data", site.dir / "data")
            site.env = own
        start(), site.start("c1"), site.wait(seconds=30)
        site.ok("PUT", f"requests/r{steps}", IMPOSSIBLE), site.ok("GET", f"requests/r{max(steps - 1, 0)}")
        site.kill("c1"), time.sleep(1)
        steps += 1
    site.say(steps, "steps"), stop(site)
    return outcome(site)


main(scenario)
