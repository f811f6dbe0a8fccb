"""A random walk of documented steps on real processes: `operator_walk.py SEED SECONDS`.

After each step five replicas must be current, and every request that was saved must be there.
"""

import itertools
import random
import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "places"))
from places_rig import FIVE, IMPOSSIBLE, OLD, RBF, begin, main, move, readdress, until

chance = random.Random(int(sys.argv[1]))


class Walk:
    def __init__(self, site):
        self.site, self.names = site, (site.dir / f"folder-{n}" for n in itertools.count())
        self.images, self.earlier = {n: [] for n in FIVE}, {n: [] for n in FIVE}
        self.moved = set()  # A move overrides a list that names an earlier address.

    def copy(self, folder):
        return shutil.copytree(folder, next(self.names))

    def halt(self, *some):
        self.site.kill(*some)
        for n in some:
            self.images[n].append(self.copy(self.site.folders[n]))

    def spoil(self, n):
        image = chance.choice([None, self.images[n][0], *chance.choices(self.images[n], k=2)])
        self.site.say("  disk", n, "is", image and image.name)
        self.site.folders[n] = self.copy(image) if image else next(self.names)

    def send(self, n, *, may_return):
        site, last = self.site, self.site.hosts[n]
        is_back = may_return and self.earlier[n] and chance.random() < 0.6
        site.hosts[n] = chance.choice(self.earlier[n]) if is_back else site.new_host()
        self.earlier[n] = sorted({*self.earlier[n], last} - {site.hosts[n]})
        site.say("  replica", n, last, "to", site.hosts[n]), site.relist()
        if chance.random() < 0.5:
            self.spoil(n)

    def cold_start(self):
        self.halt(*FIVE)
        for n in chance.sample(FIVE, chance.choice([1, 2, 2])):
            self.spoil(n)

    def crashes_in_a_cold_start(self):
        self.list_in_a_stop()
        for _ in range(3):
            self.site.start(*FIVE), time.sleep(chance.uniform(0.4, 1.5))
            self.site.kill(*chance.sample(FIVE, chance.randint(1, 5)))

    def refill(self):
        for n in chance.sample(FIVE, 2):
            self.halt(n), self.spoil(n)

    def list_in_a_stop(self):
        self.halt(*FIVE)
        for n in chance.sample(FIVE, chance.randint(1, 2)):
            self.send(n, may_return=False)

    def list_in_turn(self):
        n = chance.choice(FIVE)
        self.halt(n), self.send(n, may_return=n not in self.moved), self.site.start(n)
        for other in chance.sample(FIVE, 5):
            if other != n:
                self.halt(other), self.site.start(other), self.site.wait(4)

    def by_move(self):
        n = chance.choice(FIVE)
        self.halt(n), self.send(n, may_return=True), self.site.start(n), move(self.site, n)
        self.moved.add(n)

    def move_in_a_stop(self):
        n = chance.choice(FIVE)
        self.halt(*FIVE), self.send(n, may_return=True), self.site.start(*FIVE), move(self.site, n)
        self.moved.add(n)

    def renumber(self):
        self.halt(*FIVE), readdress(self.site, *FIVE)

    def restore(self):
        site = self.site
        self.halt(*FIVE)
        site.run("ledger", "restore", site.folders[chance.choice(FIVE)], "--data", data := next(self.names))
        site.use(data), site.start(*FIVE), site.wait(), site.enrol()
        self.images, self.moved = {n: [] for n in FIVE}, set()


def scenario(site):
    walk, saved, deadline = Walk(site), ["saved"], time.monotonic() + int(sys.argv[2])
    site.exe = chance.choice([OLD or RBF, RBF])
    begin(site), walk.halt(*FIVE)
    site.exe = RBF
    site.start(*FIVE), site.wait()
    steps = [walk.cold_start] * 4 + [walk.refill, walk.list_in_turn, walk.by_move] * 2
    steps += [walk.list_in_a_stop, walk.crashes_in_a_cold_start, walk.move_in_a_stop]
    steps += [walk.renumber, walk.restore]
    while time.monotonic() < deadline:
        step = chance.choice(steps)
        site.say(step.__name__), step(), site.start(*FIVE, "c1"), site.wait(seconds=40)
        saved.append(f"r{len(saved)}"), site.ok("PUT", f"requests/{saved[-1]}", IMPOSSIBLE)
        for name in saved:
            if not until(lambda name=name: site.call("GET", f"requests/{name}")[0] == 200, 10):
                return True, f"{name} is lost"
        site.kill("c1"), time.sleep(1)
    return False, f"{len(saved) - 1} steps"


main(scenario)
