"""A small process that imports the runtime once and forks a node on request. Its nodes end when it does."""

import gc
import hmac
import os
import signal
import socket
import sys
import traceback
from contextlib import suppress
from pathlib import Path

import msgspec
import uvloop
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from rbfoundry.live.actor import ERRORS, act

MESSAGE_BYTES = 8192


def serve(descriptor: int) -> None:
    """Each request is a folder with two sockets attached, answered with a process id, or a signal for one."""
    host = socket.socket(fileno=descriptor)
    AESGCM(hmac.digest(b"", b"", "sha256")).encrypt(bytes(12), b"", None)  # each library sets itself up once
    "".encode("idna")
    gc.freeze()
    children: set[int] = set()  # not waited for yet, so their ids cannot have been reused
    try:
        while True:
            data, descriptors, _, _ = socket.recv_fds(host, MESSAGE_BYTES, 2)
            if not data:
                return
            children = {pid for pid in children if os.waitpid(pid, os.WNOHANG)[0] == 0}
            folder, pid, number = msgspec.msgpack.decode(data, type=tuple[bytes, int, int])
            if descriptors:
                pid = os.fork()
                if pid == 0:
                    host.close()
                    _be_node(Path(os.fsdecode(folder)), *descriptors)
                children.add(pid)
                for received in descriptors:
                    os.close(received)
            elif pid in children:
                os.kill(pid, number)
            host.send(msgspec.msgpack.encode(pid))
    except ConnectionError:
        pass
    finally:
        for pid in children:
            os.kill(pid, signal.SIGKILL)
        for pid in children:
            with suppress(ChildProcessError):
                os.waitpid(pid, 0)


def _be_node(folder: Path, control: int, listening: int) -> None:
    try:
        try:
            errors = os.open(folder / ERRORS, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
        except FileNotFoundError:
            return  # its run was cancelled while it was being started
        os.dup2(errors, 1)
        os.dup2(errors, 2)
        gc.set_threshold(50_000)
        # The host sees the end only when `control` itself closes, which is after any traceback is written.
        uvloop.run(act(folder, socket.socket(fileno=os.dup(control)), socket.socket(fileno=listening)))
    except BaseException:
        traceback.print_exc()
        sys.stderr.flush()
    finally:
        os._exit(1)
