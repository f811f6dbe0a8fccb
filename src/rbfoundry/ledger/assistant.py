"""The program that vets commands for a busy leader. Its arguments are an application's class, and sockets.

It loads the application once, and forks an assistant for each socket. An assistant ends when its socket is
closed, and so with its replica, however that ends.
"""

import contextlib
import gc
import importlib
import os
import signal
import socket
import struct
import sys

import msgspec

from rbfoundry.ledger.application import Vetting
from rbfoundry.ledger.state import vet

LENGTH = struct.Struct("!I")


def framed(message: bytes) -> bytes:
    return LENGTH.pack(len(message)) + message


def _assist(application: Vetting, descriptor: int) -> None:
    with contextlib.suppress(OSError), socket.socket(fileno=descriptor) as replica:
        incoming = replica.makefile("rb")
        replica.sendall(framed(b""))
        while len(header := incoming.read(LENGTH.size)) == LENGTH.size:
            outcome = vet(application, incoming.read(LENGTH.unpack(header)[0]))
            replica.sendall(framed(msgspec.msgpack.encode(outcome)))


def main(module: str, name: str, *sockets: str) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    if sys.platform == "linux":  # Waking an assistant must not take the leader off its core.
        with contextlib.suppress(OSError):
            os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
    application = getattr(importlib.import_module(module), name)()
    gc.freeze()
    gc.set_threshold(50_000)
    descriptors = [int(text) for text in sockets]
    while descriptors:
        own = descriptors.pop()
        if os.fork() == 0:
            for other in descriptors:
                os.close(other)
            _assist(application, own)
            os._exit(0)
        os.close(own)
    for _ in sockets:
        os.wait()


if __name__ == "__main__":
    main(*sys.argv[1:])
