"""A check is too large for the cluster's shards, and one of four workers cannot take part in shards.

Its shard port is closed to the others. The check must end `inconclusive` at the memory limit, once it has
waited ten minutes for that worker. With --control all four take part.
"""

import socket
import time

from links_rig import BRACHA, CONTROL, Roles, main, until


def scenario(home):
    roles = Roles(home)
    roles.start(1, 2, 3, 4, 5, "coordinator1")
    roles.wait()
    api, closed = roles.api(), socket.socket()
    closed.bind(("127.0.0.2", 0))  # It never listens.

    def start(name, *options):
        args = "--name", name, "--folder", home.dir / name, "--count", 1, "--shard-memory", 16
        home.spawn("worker", *args, *options, log=f"{name}.log")

    for name in "abc":
        start(name)
    if CONTROL:
        start("d")
    else:
        start("d", "--listen", f"127.0.0.1:{closed.getsockname()[1]}", "--advertise", "127.0.0.2")
    if not until(lambda: len(api.get("status")["workers"]) == 4, 30):
        raise RuntimeError("the workers did not join")
    question = {"source": BRACHA, "n": 13, "fault": "byzantine:3", "reduce": "order", "shards": 4}
    api.ok("PUT", "checks/large", question)
    began = time.monotonic()
    check = api.finish("checks/large", 600 + 150)
    said = (check["verdict"] or {}).get("detail") or api.get("status")["warnings"]
    return check["state"] != "done", f"after {time.monotonic() - began:.0f} s it is {check['state']}: {said}"


main(scenario)
