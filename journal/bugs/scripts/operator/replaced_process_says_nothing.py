"""Does a replaced machine's process say in its log that it counts for nothing, once it wakes up?

A relay stands for replica 4's host name, and is pointed at the new machine. With --control it is pointed back
at the old one when that wakes.
"""

import contextlib
import signal
import socket
import threading

from operator_rig import CONTROL, Roles, free_ports, main, until


class Name:
    def __init__(self, address, port):
        self.listener = socket.create_server(("127.0.0.1", int(address.split(":")[1])))
        self.port, self.open = port, []
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self):
        while near := self.listener.accept()[0]:
            try:
                far = socket.create_connection(("127.0.0.1", self.port))
            except OSError:
                near.close()
                continue
            self.open += [near, far]
            for ends in ((near, far), (far, near)):
                threading.Thread(target=pump, args=ends, daemon=True).start()

    def point_at(self, port):
        self.port = port
        while self.open:
            with contextlib.suppress(OSError):
                self.open.pop().shutdown(socket.SHUT_RDWR)


def pump(source, sink):
    with contextlib.suppress(OSError), source, sink:
        while chunk := source.recv(65536):
            sink.sendall(chunk)


def scenario(home):
    cluster = Roles(home)
    old_port, new_port = free_ports(2)
    name = Name(cluster.replicas[3], old_port)

    def fourth(port, folder, log):
        addresses = ",".join([*cluster.replicas[:3], f"127.0.0.1:{port}", cluster.replicas[4]])
        return home.spawn("replica", 4, "--folder", folder, "--replicas", addresses, log=log)

    cluster.start(1, 2, 3, 5)
    old = fourth(old_port, cluster.disks / "replica-4", "old.log")
    cluster.wait()
    old.send_signal(signal.SIGSTOP)
    name.point_at(new_port)
    fourth(new_port, home.dir / "replacement", "new.log")
    cluster.wait()
    if CONTROL:
        name.point_at(old_port)
    old.send_signal(signal.SIGCONT)
    log = home.dir / "old.log"
    said = until(lambda: "has taken its place" in log.read_text(), 30)
    return not said, f"the old process last logged: {log.read_text().splitlines()[-1]}"


main(scenario)
