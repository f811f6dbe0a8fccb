"""Replicas 4 and 5 lose their links to the other replicas. The operator and the coordinator still reach them.

If `status` gives no warning about its margin, one more replica is restarted, as docs/deploy.md allows.
With --control, 4 and 5 are stopped instead.
"""

import contextlib
import select
import socket
import threading
import time

from operator_rig import CONTROL, IMPOSSIBLE, Roles, main, until

cut = threading.Event()


def link(address, breaks):
    """Returns the address of a relay to `address`."""
    listener = socket.create_server(("127.0.0.1", 0))

    def relay(near):
        host, port = address.split(":")
        with contextlib.suppress(OSError), near, socket.create_connection((host, int(port))) as far:
            while not (breaks and cut.is_set()):
                for source in select.select([near, far], [], [], 0.1)[0]:
                    if not (data := source.recv(1 << 16)):
                        return
                    (far if source is near else near).sendall(data)

    def accept():
        while True:
            threading.Thread(target=relay, args=(listener.accept()[0],), daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return f"127.0.0.1:{listener.getsockname()[1]}"


def scenario(home):
    roles = Roles(home)

    def start(own):
        peers = [
            address if number == own else link(address, breaks=(number > 3) != (own > 3))
            for number, address in enumerate(roles.replicas, 1)
        ]
        args = "replica", own, "--folder", roles.disks / f"replica-{own}", "--replicas", ",".join(peers)
        roles.running[own] = home.spawn(*args, log=f"{own}.log")

    for number in range(1, 6):
        start(number)
    roles.start("coordinator1")
    roles.wait()
    api = roles.api()
    if CONTROL:
        roles.kill(4, 5)
    cut.set()
    for number in range(100):
        api.ok("PUT", f"requests/request-{number}", IMPOSSIBLE)
    time.sleep(20)
    health = roles.health()
    if any("margin" in warning for warning in api.get("status")["warnings"]):
        return False, f"`status` warns that no margin is left: {health['summary']}"
    follower = next(r["number"] for r in health["replicas"] if r["state"] == "follower")
    roles.kill(follower)
    start(follower)
    saved = until(lambda: api.call("PUT", "requests/last", IMPOSSIBLE)[0] == 200, 30)
    heads = [replica["head"] for replica in health["replicas"]]
    return True, (
        f"`status` gives no warning, and {health['summary']!r} with logs of {heads} entries. "
        f"After one restart, writes {'go on' if saved else 'stop'}"
    )


main(scenario)
