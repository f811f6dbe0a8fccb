"""The node's end of its Unix socket: the file, and the bytes that a client writes."""

import asyncio
import fcntl
import os
import select
import socket
import stat
import struct
import sys
import termios
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from rbfoundry.controller.certificates.addresses import short_name
from rbfoundry.controller.node import messages
from rbfoundry.core.errors import InputError

_MODE = 0o660
_SO_PEERPIDFD = 77


@contextmanager
def bound(path: Path) -> Iterator[socket.socket]:
    """Nobody can connect before `listen`, so the mode is right from the start."""
    listening = socket.socket(socket.AF_UNIX)
    try:
        with suppress(FileNotFoundError), socket.socket(socket.AF_UNIX) as probe:
            if not stat.S_ISSOCK(path.lstat().st_mode):
                raise OSError("it exists, and is not a socket")
            probe.setblocking(False)
            with suppress(ConnectionRefusedError):
                with short_name(path) as name:
                    probe.connect(name)
                raise OSError("another program is listening there")
            path.unlink()  # a killed node has left it
        with short_name(path) as name:
            listening.bind(name)
        os.chmod(path, _MODE)
        listening.listen(socket.SOMAXCONN)
    except OSError as error:
        listening.close()
        raise InputError(f"cannot listen on {path}: {error.strerror or error}") from None
    try:
        yield listening
    finally:
        path.unlink(missing_ok=True)
        listening.close()


def _process_of(connection: socket.socket) -> tuple[int, int]:
    """A process in another PID namespace has the id 0. From Linux 6.9, its pidfd's inode tells it apart."""
    pid = struct.unpack("3i", connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))[0]
    if not pid:
        with suppress(OSError):
            pidfd = connection.getsockopt(socket.SOL_SOCKET, _SO_PEERPIDFD)
            try:
                return pid, os.fstat(pidfd).st_ino
            finally:
                os.close(pidfd)
    return pid, 0


class Stream(asyncio.StreamReaderProtocol):
    """A client that leaves without reading its replies breaks the connection. Its requests still count."""

    def __init__(self, connection: socket.socket) -> None:
        self._connection, self.requests = connection, asyncio.StreamReader()
        super().__init__(self.requests)
        self.received = 0  # bytes
        self.process = _process_of(connection)

    def data_received(self, data: bytes) -> None:
        self.received += len(data)
        self.requests.feed_data(data)

    def unreceived(self) -> int:
        """Bytes that wait in the kernel."""
        with suppress(OSError, ValueError):  # It has been closed.
            return int.from_bytes(fcntl.ioctl(self._connection, termios.FIONREAD, bytes(4)), sys.byteorder)
        return 0

    def has_hung_up(self) -> bool:
        """The end of its input does not show that, since it may go on reading."""
        if self._ours.is_closing():
            return True
        (poll := select.poll()).register(self._connection, 0)
        return bool(poll.poll(0))

    async def open(self) -> tuple["Stream", asyncio.StreamWriter]:
        loop = asyncio.get_running_loop()
        self._ours, _ = await loop.create_unix_connection(lambda: self, sock=self._connection)
        return self, asyncio.StreamWriter(self._ours, self, self.requests, loop)

    def refuse_requests(self) -> None:
        """The client's writes fail from now on. That wakes one that is blocked, and tells one that asks."""
        with suppress(OSError):
            self._connection.shutdown(socket.SHUT_RD)

    def connection_lost(self, error: Exception | None) -> None:
        if error:
            self.refuse_requests()
            with suppress(OSError):
                while data := self._connection.recv(messages.MAX_MESSAGE_BYTES):
                    self.data_received(data)
        super().connection_lost(None)
