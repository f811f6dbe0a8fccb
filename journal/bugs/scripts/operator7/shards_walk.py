"""Sharded checks while workers are killed, paused and cut from each other: shards_walk.py SEED SECONDS [MIB].

Several faults overlap. Each check must end as a calm one did, with the same number of states.
"""

import itertools
import random
import signal
import sys
import time

from machines_rig import BRACHA, FIVE, main, until

WORKERS = "w1", "w2", "w3", "w4"
QUESTION = {"n": 8, "fault": "byzantine:1", "reduce": "placements", "shards": 4}


def scenario(site):
    rng, options = random.Random(int(sys.argv[1])), ("--shard-memory", *(sys.argv[3:] or [512]))
    everyone, calm = (*FIVE, "c1", "c2", *WORKERS), None

    def mend():
        site.heal(), site.signal(signal.SIGCONT, *everyone)
        site.start(*FIVE, "c1", "c2"), site.start(*WORKERS, options=options)

    def strike():
        some, others = (rng.sample(WORKERS, rng.choice((1, 1, 2, 3))) for _ in range(2))
        servers = rng.choice((["c1"], ["c2"], ["c1", "c2"], FIVE, rng.sample(FIVE, 2)))
        strikes = {
            "kill": lambda: site.kill(*some),
            "restart": lambda: (site.kill(*some), site.start(*some, options=options)),
            "pause": lambda: site.signal(signal.SIGSTOP, *some),
            "cut": lambda: site.cut(some, others),
            "split": lambda: site.cut(some, set(WORKERS) - set(some)),
            "cut from servers": lambda: site.cut(some, servers),
            "restart servers": lambda: (site.kill(*servers), site.start(*servers)),
            "mend": mend,
        }
        strikes[kind := rng.choice(list(strikes))]()
        site.say(" ", kind, some, others, servers)

    site.format(), mend(), site.wait(), site.enrol()
    for number in itertools.count():
        if time.monotonic() > site.began + int(sys.argv[2]):
            return False, f"{number} checks ended as {calm}"
        until(lambda: len(site.ok("GET", "status")["workers"]) == len(WORKERS), 30)
        site.ok("PUT", path := f"checks/c{number}", QUESTION | {"source": BRACHA})
        for _ in range(rng.randint(2, 5) if calm else 0):
            time.sleep(rng.uniform(0.2, 1))
            strike()
            time.sleep(rng.choice((0, 0, 0, 2, 7, 18)))
        mend()
        mended = time.monotonic()
        if not (verdict := until(lambda path=path: site.ok("GET", path)["verdict"], 150)):
            return True, f"a check never ends: {site.ok('GET', path)} {site.ok('GET', 'status')}"
        result = verdict["verdict"], verdict.get("states")
        site.say(result, f"{time.monotonic() - mended:.0f} s after mending")
        if result != (calm := calm or result):
            return True, f"expected {calm}: {str(verdict)[:900]}"


main(scenario)
