"""A sharded check that four workers verify loses three of them for 15 s, while another check wants a host.

It must wait for them, and be verified. With --control there is no other check.
"""

import time

from foundry_rig import BRACHA, CONTROL, Roles, main, until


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
        return ada.finish(f"checks/{name}", 90)["verdict"] or {"verdict": "open"}

    start(*"abcd")
    ask(ada, "calm")
    if (calm := verdict("calm"))["verdict"] != "verified":
        raise RuntimeError(f"four workers do not verify it: {calm.get('detail')}")
    ask(ada, "again")
    until(lambda: ada.get("checks/again")["progress"].get("states"), 10, 0.02)
    workers = ada.get("status")["workers"]
    director = next(w["name"][0] for w in workers if "check" in w["doing"])
    roles.kill(*(away := [name for name in "abcd" if name != director]))
    if not CONTROL:
        ask(bob, "other", "byzantine:2,uniform")
    time.sleep(15)
    start(*away)
    end = verdict("again")
    return end["verdict"] != "verified", f"calm it is verified, and now {end['verdict']}: {end.get('detail')}"


main(scenario)
