"""The rig of ../operator2, and a relay that delays."""

import contextlib
import queue
import socket
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "operator2"))

from foundry_rig import BRACHA, CONTROL, IMPOSSIBLE, OLD, RBF, Roles, link, main, until

__all__ = ["BRACHA", "CONTROL", "IMPOSSIBLE", "OLD", "RBF", "Roles", "delayed", "link", "main", "until"]


def delayed(address, one_way):
    """The address of a relay to `address` that adds `one_way()` seconds, and limits no rate."""
    listener, (host, port) = socket.create_server(("127.0.0.1", 0)), address.split(":")

    def start(work, *args):
        threading.Thread(target=work, args=args, daemon=True).start()

    def read(source, pieces):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                pieces.put((time.monotonic() + one_way(), data))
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
