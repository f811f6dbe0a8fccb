"""Do a backup and a starting coordinator reach a cut-off leader through a follower, while a replica is down?

The stopped replica is the one numbered after the leader. With --control it is the one after that. The cut
refuses connections, or with --silent it drops what is sent.
"""

import contextlib
import socket
import sys
import threading
import time

from operator_rig import CONTROL, IMPOSSIBLE, Roles, main, until

SILENT = "--silent" in sys.argv


class Link:
    def __init__(self, address):
        self.listener, self.port = socket.create_server(("127.0.0.1", 0)), int(address.split(":")[1])
        self.address, self.open, self.whole = f"127.0.0.1:{self.listener.getsockname()[1]}", [], True
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self):
        with contextlib.suppress(OSError):
            while near := self.listener.accept()[0]:
                far = socket.create_connection(("127.0.0.1", self.port))
                self.open += [near, far]
                for ends in ((near, far), (far, near)):
                    threading.Thread(target=self.pump, args=ends, daemon=True).start()

    def pump(self, source, sink):
        with contextlib.suppress(OSError):
            while chunk := source.recv(65536):
                if self.whole:
                    sink.sendall(chunk)

    def cut(self):
        self.whole = False
        for one in () if SILENT else (self.listener, *self.open):
            with contextlib.suppress(OSError):
                one.shutdown(socket.SHUT_RDWR)


def scenario(home):
    cluster = Roles(home)
    cluster.start(1, 2, 3, 4, 5)
    cluster.wait()
    leader, addresses = cluster.health()["leader"], list(cluster.replicas)
    link = Link(addresses[leader - 1])
    addresses[leader - 1] = link.address
    home.env["RBFOUNDRY_REPLICAS"] = ",".join(addresses)
    api, stopped = cluster.api(), (leader + CONTROL) % 5 + 1
    cluster.kill(stopped)
    link.cut()
    backup = home.spawn("ledger", "backup", home.dir / "backup", log="backup.log")
    cluster.start("coordinator1")
    began = time.monotonic()
    saved = until(lambda: api.call("PUT", "requests/after", IMPOSSIBLE, 10)[0] == 200, 60)
    waited, code, health = time.monotonic() - began, backup.wait(60), cluster.health()
    if health["leader"] != leader:
        raise RuntimeError("another replica took the lead")
    return code or not saved, (
        f"with replica {stopped} stopped, a write was {'saved' if saved else 'not saved'} in {waited:.0f} s, "
        f"`ledger backup` exited with {code}, and `ledger status` says: {health['summary']}"
    )


main(scenario)
