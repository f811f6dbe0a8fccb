"""One of four workers is cut off from the other three, and happens to direct a check that those can verify.

All four reach the coordinator and the ledger. It takes 12 minutes. With --control the worker that is cut off
is not the director.
"""

import contextlib
import select
import socket
import threading
import time

import psutil
from last_rig import BRACHA, CONTROL, Roles, main, until

QUESTION = {"source": BRACHA, "n": 13, "fault": "byzantine:2", "reduce": "order", "shards": 4}


def scenario(home):
    roles = Roles(home)
    roles.start(1, 2, 3, 4, 5, "coordinator1")
    roles.wait()
    api, workers, alone = roles.api(), {}, set("abcd")

    def caller(address):
        for name, worker in workers.items():
            for process in psutil.Process(worker.pid).children():
                if any(one.laddr == address for one in process.net_connections()):
                    return name
        return None

    def relay(near, address, name, port):
        with contextlib.suppress(OSError, psutil.Error), near:
            if (source := caller(address)) != name and alone & {source, name}:
                return
            with socket.create_connection(("127.0.0.1", port)) as far:
                while data := (ready := select.select([near, far], [], [])[0][0]).recv(1 << 16):
                    (far if ready is near else near).sendall(data)

    def accept(listener, *target):
        while True:
            threading.Thread(target=relay, args=(*listener.accept(), *target), daemon=True).start()

    for name in "abcd":
        port = (listener := socket.create_server(("127.0.0.2", 0))).getsockname()[1]
        options = "--count", 1, "--shard-memory", 34, "--listen", f"127.0.0.1:{port}"
        args = "--name", name, "--folder", home.dir / name, "--advertise", "127.0.0.2", *options
        workers[name] = home.spawn("worker", *args, log=f"{name}.log")
        threading.Thread(target=accept, args=(listener, name, port), daemon=True).start()
    if not until(lambda: len(api.get("status")["workers"]) == 4, 60):
        raise RuntimeError("the workers did not join")
    api.ok("PUT", "checks/large", QUESTION)
    began = time.monotonic()
    [director] = until(
        lambda: [one["name"][0] for one in api.get("status")["workers"] if "check" in one["doing"]], 10, 0.02
    )
    alone &= {min(alone - {director}) if CONTROL else director}
    check = api.finish("checks/large", 900)
    verdict = check["verdict"] or {"verdict": "open", "detail": check["progress"]}
    said = f"after {time.monotonic() - began:.0f} s it is {verdict['verdict']}: {verdict.get('detail')}"
    return verdict["verdict"] != "verified", said


main(scenario)
