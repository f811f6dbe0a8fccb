"""The coordinators cannot reach the leader, and their detour's follower then cannot send to it either.

That follower still hears the leader. Three others could pass the calls on, and the ledger keeps its quorum.
Calls with `wait`, which `search` and `follow` make, must be answered again. With --control only the
coordinators' link is cut.
"""

import contextlib
import select
import socket
import threading
import time

from last_rig import CONTROL, IMPOSSIBLE, Api, Roles, link, main


def stalling(address, stalled):
    """The address of a relay that passes nothing and closes nothing while `stalled` is set."""
    listener, (host, port) = socket.create_server(("127.0.0.1", 0)), address.split(":")

    def relay(near):
        with contextlib.suppress(OSError), near, socket.create_connection((host, int(port))) as far:
            while data := (source := select.select([near, far], [], [])[0][0]).recv(1 << 16):
                if not stalled.is_set():
                    (far if source is near else near).sendall(data)

    def accept():
        while True:
            threading.Thread(target=relay, args=(listener.accept()[0],), daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return f"127.0.0.1:{listener.getsockname()[1]}"


def scenario(home):
    roles, cut, stalled = Roles(home), threading.Event(), threading.Event()
    first, *others = roles.replicas

    def start(address, *names):
        home.env["RBFOUNDRY_REPLICAS"] = ",".join([address, *others])
        roles.start(*names)

    start(stalling(first, stalled), 2)
    start(link(first, cut), "coordinator1", "coordinator2")
    start(first, 1, 3, 4, 5)
    roles.wait()
    if roles.health()["leader"] != 1:
        raise RuntimeError("another replica than 1 leads")
    token = roles.api().token
    apis = [Api(site, token) for site in roles.sites]
    apis[0].ok("PUT", "requests/one", IMPOSSIBLE)
    cut.set()
    time.sleep(3)
    for api in apis:
        api.get("requests/one?wait=2")
    if not CONTROL:
        stalled.set()
    time.sleep(30)
    plain, waiting, end = [], [], time.monotonic() + 60
    while time.monotonic() < end:
        plain += [api.call("GET", "requests/one")[0] for api in apis]
        waiting += [api.call("GET", "requests/one?wait=2")[0] for api in apis]
        time.sleep(1)
    said = f"{plain.count(200)} of {len(plain)} plain calls are answered, and {waiting.count(200)} that wait"
    return 200 not in waiting, f"from 30 s to 90 s after the fault, {said}; {roles.health()['summary']}"


main(scenario)
