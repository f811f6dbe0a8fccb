"""A ledger and a backup that RBF_OLD made keep their answers, though replicas are killed as they upgrade.

Replica 1 misses the last requests, so it must copy a state. Each kill comes within 0.3 s of a folder taking
its new format, or else 2 s after a start. With RBF_MIDDLE, that release is killed in mid-upgrade first.
With --control nothing is killed. SEED chooses the victims and the moments.
"""

import contextlib
import json
import os
import random
import time

from operator_rig import BRACHA, CONTROL, OLD, RBF, Roles, main, until

ALL, MIDDLE = (1, 2, 3, 4, 5), os.environ.get("RBF_MIDDLE")


def brief(work):
    if "verdict" in work:
        return [work["verdict"].get(field) for field in ("verdict", "outcome", "key", "states", "trace")]
    found = [(p["key"], p["source"], p["messages"], p["steps"]) for p in work["answer"]["protocols"]]
    return work["state"], work["answer"]["outcome"], found


def scenario(home):
    cluster, chance, known = Roles(home, OLD), random.Random(os.environ.get("SEED", "0")), {}

    def ask(label, n):
        wrong = BRACHA.replace("2*f+1", "1")
        for path, body in {
            f"requests/{label}-found": {"n": n, "faults": ["crash:1"], "budget": 99, "first": True},
            f"requests/{label}-impossible": {"n": 3, "faults": ["byzantine:1"], "budget": n},
            f"checks/{label}-pass": {"source": BRACHA, "n": n, "fault": "byzantine:1"},
            f"checks/{label}-failure": {"source": wrong, "n": n, "fault": "byzantine:1"},
        }.items():
            api.ok("PUT", path, body)
            known[path] = brief(api.finish(path))

    def formats():
        with contextlib.suppress(OSError):
            return [
                json.loads(m.read_bytes()[9:])["format"] for m in sorted(cluster.disks.glob("replica-?/meta"))
            ]

    def start_under_kills(rounds):
        for _ in range(0 if CONTROL else rounds):
            before = formats()
            cluster.start(*(number for number in ALL if number not in cluster.running))
            until(lambda before=before: formats() != before, 2, 0.001)
            time.sleep(chance.choice([0, chance.uniform(0, 0.3)]))
            cluster.kill(*chance.sample(ALL, chance.choice([1, 2, 3, 5, 5])))

    def changed(expected, patience):
        """A restored ledger shows a protocol or a pass only once it is proved again."""

        def differing():
            now = {path: api.get(path) for path in expected}
            return [p for p, then in expected.items() if now[p]["state"] != "done" or brief(now[p]) != then]

        cluster.exe = RBF
        start_under_kills(6)
        cluster.start(*(number for number in ALL if number not in cluster.running), "coordinator1", "worker")
        cluster.wait()
        api.token = cluster.api().token if patience else api.token
        until(lambda: api.call("GET", "status")[0] == 200, 60)
        until(lambda: not differing(), patience)
        found = differing() + [str(aside) for aside in cluster.disks.glob("*/set-aside-*")]
        cluster.kill()
        return found

    cluster.start(*ALL, "coordinator1", "worker")
    cluster.wait()
    api = cluster.api()
    until(lambda: api.call("GET", "status")[0] == 200, 60)
    ask("early", 4)
    home.run("ledger", "backup", home.dir / "backup", exe=OLD)
    backed_up = dict(known)
    time.sleep(2.5)  # Each flushes, so that replica 1 is upgraded at another entry than the rest.
    cluster.kill(1)
    ask("late", 5)
    time.sleep(2.5)
    ask("last", 6)
    cluster.kill()
    began = formats()
    if MIDDLE:
        cluster.exe = MIDDLE
        start_under_kills(1)
        cluster.kill()
    left = formats()
    lost = changed(known, 0)
    cluster.disks = home.dir / "restored"
    home.run("ledger", "restore", home.dir / "backup", "--data", cluster.disks)
    lost += [f"restored {path}" for path in changed(backed_up, 90)]
    return (
        lost,
        f"from formats {began} by {left}, of {len(known) + len(backed_up)} answers these changed: {lost}",
    )


main(scenario, needs_old=True)
