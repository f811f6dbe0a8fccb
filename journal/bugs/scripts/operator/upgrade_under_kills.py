"""Ended answers stay as they were through an upgrade in which replicas are killed and paused.

RBF_OLD is the earlier release. With RBF_MIDDLE, that release runs in between and is stopped in mid-upgrade,
while replica 1 has yet to copy the leader's state. With --control there are no faults after the upgrade.
"""

import os
import random
import signal
import time

from operator_rig import BRACHA, CONTROL, OLD, RBF, main

# One size of each fault model. With two, a request would wait for a worker to try the other's protocols.
CELLS = [
    *((7, "byzantine:1"), (9, "byzantine:2"), (10, "byzantine:3"), (8, "byzantine:1,crash:1")),
    *((6 + crashes, f"crash:{crashes},uniform") for crashes in (1, 2, 3)),
    *((6 + crashes, f"crash:{crashes}") for crashes in (1, 2, 3)),
]
MIDDLE = os.environ.get("RBF_MIDDLE")


def brief(request):
    answer = request["answer"]
    texts = [found["source"] for found in answer["protocols"]]
    return answer["outcome"], texts, (answer.get("simplest") or {}).get("source")


def scenario(home):
    data, chance, known, changed = home.dir / "data", random.Random(os.environ.get("SEED", "0")), {}, set()

    def send(signal_number, *replicas):
        for replica in replicas:
            os.kill(int((data / f"run/replica-{replica}.pid").read_text()), signal_number)

    def ask(api, label):
        for index, (n, fault) in enumerate(CELLS):
            question = {"n": n, "faults": [fault], "budget": 500, "seconds": 0}
            known[f"{label}{index}"] = brief(api.ok("PUT", f"requests/{label}{index}", question))

    def compare(api):
        for name, then in known.items():
            now = brief(api.get(f"requests/{name}"))
            if now[:2] != then[:2] or then[2] not in (None, now[2]):
                changed.add(name)

    api = home.up(data, 0, OLD)
    for index in range(400):
        source = f"{BRACHA}# {os.urandom(125_000).hex()}\n"
        api.ok("PUT", f"checks/c{index}", {"source": source, "n": 4, "fault": "byzantine:1"})
        api.ok("POST", f"checks/c{index}/cancel")
    home.down(data)
    api = home.up(data, 4, OLD)
    send(signal.SIGSTOP, 1)
    for index, (n, fault) in enumerate(CELLS):
        question = {"n": n, "faults": [fault], "budget": 500, "first": True}
        api.ok("PUT", f"requests/first{index}?wait=20", question)
    ask(api, "old")
    home.down(data)
    if MIDDLE:
        ask(home.up(data, 0, MIDDLE), "middle")
        home.down(data)

    for turn in range(4):
        api = home.up(data, 0, RBF)
        compare(api)
        ask(api, f"new{turn}-")
        if not CONTROL:
            paused, *killed = chance.sample(range(1, 6), chance.randint(2, 5))
            send(signal.SIGSTOP, paused)
            send(signal.SIGKILL, *killed)
            time.sleep(chance.uniform(0, 2))
            send(signal.SIGCONT, paused)
        compare(api)
        home.down(data)
    return changed, f"{len(changed)} of {len(known)} ended answers changed"


main(scenario, needs_old=True)
