"""A process's output, written by a thread, and how much of it the program on the other side has taken.

A finished write proves little. Bytes in a pipe die with its reader, and bytes in a file with the power.
"""

import asyncio
import fcntl
import os
import select
import signal
import stat
import sys
import termios
import threading
from collections.abc import Callable
from contextlib import suppress
from errno import ENOENT, EPIPE
from pathlib import Path
from queue import SimpleQueue

_EVENT_START = b'{"event":'
_LONGEST_LINE_BYTES = 8 << 20  # a payload of 1 MiB with every byte escaped
WIDE_PIPE_BYTES = 1 << 20  # the most that Linux gives any user by default
_DRAIN_SECONDS = 2.0
MARK_BYTES = 96
DEFAULT_CAPACITY = 16 * os.sysconf("SC_PAGESIZE")
INSIDE, BETWEEN = signal.SIGURG, signal.SIGIO  # tags for an open pipe, which nobody asks to send a signal


def name_of_pipe(descriptor: int) -> bytes:
    """The same for every process that has this pipe or socket. It is empty for anything else."""
    status = os.fstat(descriptor)
    if not (stat.S_ISFIFO(status.st_mode) or stat.S_ISSOCK(status.st_mode)):
        return b""
    return b"%d %d %s" % (status.st_dev, status.st_ino, Path("/proc/sys/kernel/random/boot_id").read_bytes())


def is_named_pipe(descriptor: int) -> bool:
    is_pipe = stat.S_ISFIFO(os.fstat(descriptor).st_mode)
    return is_pipe and not os.readlink(f"/proc/self/fd/{descriptor}").startswith("pipe:")


class Output:
    """Nothing is written after a write has failed, so what the reader gets has no hole.

    A log goes on instead, since a later alarm matters more than a hole.
    """

    def __init__(
        self,
        descriptor: int,
        on_error: Callable[[OSError], object] = lambda error: None,
        *,
        is_log: bool = False,
    ) -> None:
        self._is_log = is_log
        self.given = self.written = 0  # bytes
        self._descriptor, self._on_error = descriptor, on_error
        status = os.fstat(descriptor)
        self._mode, self._had_a_name = status.st_mode, status.st_nlink > 0
        self._name = self._present_name()
        self._synced = 0
        self._failed = self._is_marked = False
        self._lines: list[bytes] = []
        self._handed = self._begun = 0  # bytes, to the thread and by it
        self._mark: Path | None = None
        self._pipe = b""
        self._batches: SimpleQueue[tuple[int, bytes]] = SimpleQueue()  # each with where it ends
        self._loop, self._progress = asyncio.get_running_loop(), asyncio.Event()
        threading.Thread(target=self._write_batches, daemon=True).start()

    @property
    def is_file(self) -> bool:
        return stat.S_ISREG(self._mode)

    @property
    def is_pipe(self) -> bool:
        """Or a socket."""
        return stat.S_ISFIFO(self._mode) or stat.S_ISSOCK(self._mode)

    @property
    def was_renamed(self) -> bool:
        """Whoever rotates a file may have read it to its end already, and be about to delete it."""
        return self._present_name() != self._name

    def _present_name(self) -> str:
        return os.readlink(f"/proc/self/fd/{self._descriptor}") if self.is_file else ""

    def write(self, line: bytes) -> None:
        """Never waits. The lines of one turn of the event loop share a write."""
        if not self.is_file and self.given - self._handed + len(line) > select.PIPE_BUF:
            self._hand_over()  # a pipe takes that much whole or not at all, so a stop tears no short line
        if not self._lines:
            self._loop.call_soon(self._hand_over)
        self._lines.append(line)
        self.given += len(line)

    async def drain(self) -> None:
        """Wait for the last lines, as long as the reader takes some. A pipe is widened to hold them."""
        await asyncio.sleep(0)
        if self.written < self.given:
            self._widen()
        before = None
        while before != self.written:
            before = self.written
            with suppress(TimeoutError):
                await asyncio.wait_for(self.wait_until_written(self.given), _DRAIN_SECONDS)

    def _widen(self) -> None:
        with suppress(OSError):  # it is no pipe, or may be no wider
            if fcntl.fcntl(self._descriptor, fcntl.F_GETPIPE_SZ) < WIDE_PIPE_BYTES:
                fcntl.fcntl(self._descriptor, fcntl.F_SETPIPE_SZ, WIDE_PIPE_BYTES)

    async def wait_until_written(self, count: int) -> None:
        """Also returns if they never will be."""
        while self.written < count and not self._failed:
            self._progress.clear()
            await self._progress.wait()

    async def taken(self) -> tuple[int, int]:
        """How many bytes are on the disk, or have been read: at least and at most, as a write may be running.

        Raises OSError if the disk or reader is lost.
        """
        written = self.written
        if self.is_file:
            if written > self._synced:
                await asyncio.to_thread(os.fdatasync, self._descriptor)
                self._synced = written
            if self._had_a_name and not os.fstat(self._descriptor).st_nlink:
                raise OSError(ENOENT, "its file has been deleted")
            return written, written
        unread = 0
        if self.is_pipe:
            request = termios.FIONREAD if stat.S_ISFIFO(self._mode) else termios.TIOCOUTQ
            unread = int.from_bytes(fcntl.ioctl(self._descriptor, request, bytes(4)), sys.byteorder)
        # Only now, since a socket that loses its reader drops what was unread.
        poll = select.poll()
        poll.register(self._descriptor, 0)
        if poll.poll(0):
            raise OSError(EPIPE, os.strerror(EPIPE))
        return written - unread, self._begun - unread

    def end_torn_line(self, mark: Path | None = None) -> None:
        """A pipe may outlive a killed writer. The file `mark` names it while a line may be half written.

        A writer without a folder tags the open pipe instead. A FIFO that is opened anew has no tag, so that
        writer also widens a FIFO before its first long line, and doubts one that is wide.
        """
        if not (pipe := name_of_pipe(self._descriptor)):
            return
        self._mark, self._pipe = mark, pipe
        if mark:
            mark.touch(0o600)
            self._is_marked = mark.read_bytes().rstrip(b" ") == pipe
        elif tag := fcntl.fcntl(self._descriptor, fcntl.F_GETSIG):
            self._is_marked = tag == INSIDE
        elif is_named_pipe(self._descriptor):
            self._is_marked = fcntl.fcntl(self._descriptor, fcntl.F_GETPIPE_SZ) != DEFAULT_CAPACITY
        if self._is_marked:
            self.write(b"\n")

    def blank_torn_event(self) -> None:
        """Overwrite half an event at a file's end with spaces, so that the next one makes a line of JSON.

        Cutting it off would make `tail -f` print the whole file again.
        """
        if not self.is_file:
            return
        with suppress(PermissionError), open(f"/proc/self/fd/{self._descriptor}", "r+b") as file:
            file.seek(max(file.seek(0, os.SEEK_END) - _LONGEST_LINE_BYTES, 0))
            tail = file.read().rpartition(b"\n")[2].lstrip(b" ")
            if tail and _EVENT_START.startswith(
                tail.strip(b"\0")[: len(_EVENT_START)]
            ):  # a power cut's zeros
                file.seek(-len(tail), os.SEEK_END)
                file.write(b" " * len(tail))

    def _hand_over(self) -> None:
        if self._lines:
            self._batches.put((self.given, b"".join(self._lines)))
            self._lines, self._handed = [], self.given

    def _write_batches(self) -> None:
        with suppress(RuntimeError):  # the loop has closed
            try:
                while True:
                    end, batch = self._batches.get()
                    rest, self._begun = memoryview(batch), end
                    self._note(self._is_marked or len(batch) > select.PIPE_BUF)
                    while rest:
                        rest = rest[self._write_some(rest) :]
                    self._note(False)
                    self._loop.call_soon_threadsafe(self._on_written, end)
            except OSError as error:
                self._loop.call_soon_threadsafe(self._on_failed, error)

    def _note(self, may_be_torn: bool) -> None:
        if not self._pipe or may_be_torn == self._is_marked:
            return
        self._is_marked = may_be_torn
        if self._mark:
            with self._mark.open("r+b") as file:
                file.write((self._pipe * may_be_torn).ljust(MARK_BYTES))
        else:
            fcntl.fcntl(self._descriptor, fcntl.F_SETSIG, INSIDE if may_be_torn else BETWEEN)
            if may_be_torn and is_named_pipe(self._descriptor):
                self._widen()

    def _write_some(self, data: memoryview) -> int:
        try:
            return os.write(self._descriptor, data)
        except BlockingIOError:
            select.select([], [self._descriptor], [])
            return 0
        except OSError:
            if not self._is_log:
                raise
            return len(data)

    def _on_written(self, end: int) -> None:
        self.written = end
        self._progress.set()

    def _on_failed(self, error: OSError) -> None:
        self._failed = True
        self._progress.set()
        self._on_error(error)
