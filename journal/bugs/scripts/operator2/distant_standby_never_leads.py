"""All workers lose their link to the active coordinator. The standby is 200 ms from the ledger, both ways.

The standby, the workers and all five replicas are in touch, so a check must end. With --control the standby's
links to the ledger have no delay.
"""

import contextlib
import queue
import socket
import threading
import time

from foundry_rig import BRACHA, CONTROL, Roles, link, main, until

ONE_WAY_SECONDS = 0 if CONTROL else 0.1


def delayed(address):
    """The address of a relay to `address` that adds a fixed delay, and limits no rate."""
    listener, (host, port) = socket.create_server(("127.0.0.1", 0)), address.split(":")

    def start(work, *args):
        threading.Thread(target=work, args=args, daemon=True).start()

    def read(source, pieces):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                pieces.put((time.monotonic() + ONE_WAY_SECONDS, data))
        pieces.put(None)

    def write(sink, pieces):
        with contextlib.suppress(OSError):
            for due, data in iter(pieces.get, None):
                time.sleep(max(0, due - time.monotonic()))
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)

    def accept():
        while True:
            with contextlib.suppress(OSError):
                ends = listener.accept()[0], socket.create_connection((host, int(port)))
                for source, sink in ends, ends[::-1]:
                    sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    start(read, source, pieces := queue.Queue())
                    start(write, sink, pieces)

    start(accept)
    return f"127.0.0.1:{listener.getsockname()[1]}"


def scenario(home):
    roles, cut = Roles(home), threading.Event()
    roles.start(1, 2, 3, 4, 5)
    roles.wait()
    roles.start("coordinator1")
    api, coordinators = roles.api(), home.env["RBFOUNDRY_COORDINATORS"].split(",")

    def states():
        return [one["state"] for one in api.get("status")["coordinators"]]

    until(lambda: states()[0] == "active", 30)
    far = ",".join(map(delayed, roles.replicas))
    home.spawn("coordinator", 2, "--web", roles.sites[1], "--replicas", far, log="standby.log")
    args = "--folder", home.dir / "workers", "--count", 2, "--listen", "127.0.0.1:0"
    seen = f"{link(coordinators[0], cut)},{coordinators[1]}"
    home.spawn("worker", *args, "--coordinators", seen, log="workers.log")
    if not until(lambda: len(api.get("status")["workers"]) == 2 and states() == ["active", "standby"], 30):
        raise RuntimeError("the workers did not join, or the lead moved")
    time.sleep(3)
    cut.set()
    time.sleep(1)
    began = time.monotonic()
    api.ok("PUT", "checks/bracha", {"source": BRACHA, "n": 4, "fault": "byzantine:1"})
    state = api.finish("checks/bracha", 60)["state"]
    return state != "done", f"after {time.monotonic() - began:.0f} s the check is {state}, with {states()}"


main(scenario)
