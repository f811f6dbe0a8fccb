"""A sharded check that four workers verify is asked again while it cannot have all four for a moment.

Two of the workers are restarted, and are away for 15 s. With --crowd nothing fails, and two engineers ask for
such a check at once. With --coordinator the only coordinator restarts too. With --control the checks come one
after the other, with no fault.
"""

import sys
import time

from foundry_rig import BRACHA, CONTROL, Roles, main, until

CROWD = "--crowd" in sys.argv


def scenario(home):
    roles = Roles(home)
    roles.start(1, 2, 3, 4, 5, "coordinator1")
    roles.wait()
    ada, bob = roles.api("ada"), roles.api("bob")

    def start(*names):
        for name in names:
            args = "--name", name, "--folder", home.dir / name, "--count", 1, "--listen", "127.0.0.1:0"
            roles.running[name] = home.spawn("worker", *args, "--shard-memory", 22, log=f"{name}.log")
        if not until(lambda: len(ada.get("status")["workers"]) == 4, 30):
            raise RuntimeError("the workers did not join")

    def ask(api, name, fault="byzantine:2"):
        question = {"source": BRACHA, "n": 13, "fault": fault, "reduce": "order", "shards": 4}
        api.ok("PUT", f"checks/{name}", question)

    def verdict(name):
        return ada.finish(f"checks/{name}", 120)["verdict"] or {"verdict": "open"}

    start(*"abcd")
    ask(ada, "calm")
    if (calm := verdict("calm"))["verdict"] != "verified":
        raise RuntimeError(f"four workers do not verify it: {calm.get('detail')}")
    names = []
    for turn in range(5 if CROWD else 1):
        ask(ada, mine := f"again-{turn}")
        names.append(mine)
        if CONTROL:
            verdict(mine)
        if CROWD:
            ask(bob, other := f"other-{turn}", "byzantine:2,uniform")
            names.append(other)
            verdict(mine), verdict(other)
        elif not CONTROL:
            until(lambda: ada.get("checks/again-0")["progress"].get("states"), 10, 0.02)
            roles.kill("c", "d")
            if "--coordinator" in sys.argv:
                roles.kill("coordinator1")
                roles.start("coordinator1")
            time.sleep(30 if "--coordinator" in sys.argv else 15)
            start("c", "d")
    bad = [end for end in map(verdict, names) if end["verdict"] != "verified"]
    said = "".join(f": {end['verdict']} ({end.get('detail')})"[:110] for end in bad[:1])
    return bad, f"alone and calm it is verified, and now {len(bad)} of {len(names)} are not{said}"


main(scenario)
