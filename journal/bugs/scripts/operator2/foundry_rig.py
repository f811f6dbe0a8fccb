"""The rig of ../operator, and a relay whose link can be cut."""

import contextlib
import select
import socket
import sys
import threading
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "operator"))

from operator_rig import BRACHA, CONTROL, IMPOSSIBLE, OLD, RBF, Api, Roles, main, until

__all__ = ["BRACHA", "CONTROL", "IMPOSSIBLE", "OLD", "RBF", "Api", "Roles", "link", "main", "until"]


def link(address, cut):
    """The address of a relay to `address`, which closes every connection while the event `cut` is set."""
    listener = socket.create_server(("127.0.0.1", 0))

    def relay(near):
        host, port = address.split(":")
        with contextlib.suppress(OSError), near, socket.create_connection((host, int(port))) as far:
            while not cut.is_set():
                for source in select.select([near, far], [], [], 0.1)[0]:
                    if not (data := source.recv(1 << 16)):
                        return
                    (far if source is near else near).sendall(data)

    def accept():
        while True:
            threading.Thread(target=relay, args=(listener.accept()[0],), daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return f"127.0.0.1:{listener.getsockname()[1]}"
