"""After an upgrade, do ended answers change if the leader dies while a follower still copies its state?

Replica 1 was down for the last seconds of the earlier release, RBF_OLD. Its link from the others is slow for
bulk, which stands in for a ledger that takes minutes to copy. With --control the link is fast.
"""

import contextlib
import socket
import threading
import time

from operator_rig import CONTROL, OLD, RBF, Roles, main, until

# One size of each fault model. With two, a request would wait for a worker to try the other's protocols.
CELLS = [
    *((7, "byzantine:1"), (9, "byzantine:2"), (10, "byzantine:3"), (8, "byzantine:1,crash:1")),
    *((6 + crashes, f"crash:{crashes},uniform") for crashes in (1, 2, 3)),
    *((6 + crashes, f"crash:{crashes}") for crashes in (1, 2, 3)),
]


def relay(address, slow):
    """A port that leads to `address`. While `slow` is set, bulk comes back at 4 kB a second."""
    listener = socket.create_server(("127.0.0.1", 0))

    def pump(source, sink, limited):
        passed = 0
        with contextlib.suppress(OSError), source, sink:
            while chunk := source.recv(4096):
                sink.sendall(chunk)
                passed += len(chunk)
                time.sleep(len(chunk) / 4000 if limited and passed > 8192 and slow.is_set() else 0)

    def serve():
        while near := listener.accept()[0]:
            try:
                far = socket.create_connection(("127.0.0.1", int(address.split(":")[1])))
            except OSError:
                near.close()
                continue
            for ends in ((near, far, False), (far, near, True)):
                threading.Thread(target=pump, args=ends, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return f"127.0.0.1:{listener.getsockname()[1]}"


def answers(api):
    def brief(p):
        return p and (p["key"][:12], p["messages"], p["steps"], f"{len(p['source'].splitlines())} lines")

    requests = (api.finish(f"requests/new{i}", 20) for i in range(len(CELLS)))
    return [
        (r["state"], [brief(p) for p in r["answer"]["protocols"]], brief(r["answer"]["simplest"]))
        for r in requests
    ]


def scenario(h):
    c = Roles(h, OLD)
    c.start(1, 2, 3, 4, 5, "coordinator1")
    c.wait()
    api = c.api()
    c.kill(1)
    c.running["workers"] = h.spawn("worker", "--folder", h.dir / "w", "--count", 6, exe=OLD, log="w.log")
    until(lambda: len(api.get("status")["workers"]) == 6, 30)
    for i, (n, fault) in enumerate(CELLS):
        api.ok("PUT", f"requests/old{i}?wait=20", {"n": n, "faults": [fault], "budget": 500, "first": True})
    c.kill("workers", "coordinator1")
    time.sleep(1)
    for n in (2, 3, 4, 5):
        c.running[n].terminate()
    for n in (2, 3, 4, 5):
        c.running.pop(n).wait()

    c.exe, slow = RBF, threading.Event()
    CONTROL or slow.set()
    links = [c.replicas[0], *(relay(address, slow) for address in c.replicas[1:])]
    c.running[1] = h.spawn(
        "replica", 1, "--folder", c.disks / "replica-1", "--replicas", ",".join(links), log="1.log"
    )
    c.start(2, 3, 4, 5, "coordinator1")
    c.wait()
    for i, (n, fault) in enumerate(CELLS):
        api.ok("PUT", f"requests/new{i}", {"n": n, "faults": [fault], "budget": 500, "seconds": 0})
    before, first = answers(api), c.health()["leader"]
    lost = {
        first,
        min({2, 3} - {first}),
    }  # One would do, but then replica 1 wins the election only sometimes.
    c.kill(*lost)
    c.wait(3)
    slow.clear()
    c.start(*lost)
    c.wait()
    time.sleep(2)
    changed = [(cell, a, b) for cell, a, b in zip(CELLS, before, answers(api), strict=True) if a != b]
    for cell, a, b in changed:
        print(cell, "\n  was", a, "\n  is ", b)
    return (
        changed,
        f"{len(changed)} of {len(CELLS)} ended answers changed when replica {first} was lost",
    )


main(scenario, needs_old=True)
