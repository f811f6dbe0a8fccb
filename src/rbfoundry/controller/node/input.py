"""A process's input, and whether an earlier incarnation left off in the middle of one of its lines.

A pipe or an open file may outlive its reader, and what has been read is gone. The rest of a line is no line.
So a reader tags the open pipe itself, with the number of the signal that nobody asks it to send. A pipe that
is opened anew has no tag, so a node also keeps a mark in its folder.

A FIFO loses its bytes once every process has closed it, and its next line is then whole. Its name does not
show that, but its capacity does, which goes back to the default. So the node keeps a FIFO wider than that,
and a reader without a folder does while it is inside a line.
"""

import codecs
import fcntl
import os
import re
import select
import stat
import termios
import threading
import time
from array import array
from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import CancelledError
from contextlib import suppress
from pathlib import Path

from rbfoundry.controller.config import MAX_PAYLOAD
from rbfoundry.controller.node.output import (
    BETWEEN,
    DEFAULT_CAPACITY,
    INSIDE,
    MARK_BYTES,
    WIDE_PIPE_BYTES,
    is_named_pipe,
    name_of_pipe,
)
from rbfoundry.core.errors import InputError
from rbfoundry.system.birth import born_ns

MAX_LINE_BYTES = 2 * MAX_PAYLOAD  # longer ones are cut, and are still too long in base64
LOOK_SECONDS = 0.05  # between two looks at an idle input. A line may count as this much older than it is.
READ_BYTES = 64 << 10
PIECE = "this may be only the end of a line that an earlier run was reading when it stopped"

_INSIDE_CAPACITY = 2 * DEFAULT_CAPACITY
_WIDENED = b"widened"
_CLOSE_SECONDS = 1.0  # A read blocks only if another process shares the input.


class MarkFailed(Exception):
    """The file that says where the input stands cannot be used."""


class TornLine(InputError):
    """Only a file's last line may lack its newline. On a pipe, that is what a writer leaves when it dies."""


def whole_lines(descriptor: int, read: Callable[[], bytes] | None = None) -> Iterator[list[bytes]]:
    """The lines of each read, without their endings. Each step reads only once."""
    rest, is_first = b"", True
    while data := read() if read else os.read(descriptor, READ_BYTES):
        if is_first and data.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)):
            raise InputError("the input is UTF-16: expected UTF-8, or --base64 for other bytes")
        *lines, rest = (rest + (data.removeprefix(codecs.BOM_UTF8) if is_first else data)).split(b"\n")
        rest, is_first = rest[:MAX_LINE_BYTES], False
        yield [line.removesuffix(b"\r") for line in lines]
    if rest and not stat.S_ISREG(os.fstat(descriptor).st_mode):
        raise TornLine("the input ended inside a line, so its writer may have died: expected a newline")
    if rest:
        yield [rest.removesuffix(b"\r")]


class Arrivals:
    """Bounds how long an input's lines have waited: what was not there at a look was written after it."""

    def __init__(self, descriptor: int, began: float | None) -> None:
        """`began` is a time before which nothing was written, if one is known."""
        self._descriptor, self._since = descriptor, began
        self._looks: deque[tuple[int, float]] = deque()  # how many bytes had come, and when
        self._read = 0
        self._starts = deque([0])  # of the lines that have yet to be given a time

    def look(self) -> None:
        now, waiting = time.time(), array("i", [0])
        with suppress(OSError):  # a device that holds no bytes
            fcntl.ioctl(self._descriptor, termios.FIONREAD, waiting)
        if self._looks and self._looks[-1][0] == self._read + waiting[0]:
            self._looks.pop()
        self._looks.append((self._read + waiting[0], now))

    def count(self, data: bytes) -> bytes:
        """Everything that is read passes through here."""
        self._starts += (self._read + end.end() for end in re.finditer(b"\n", data))
        self._read += len(data)
        return data

    def of_next_line(self) -> float | None:
        """The earliest time at which it can have been written."""
        start = self._starts.popleft()
        while self._looks and self._looks[0][0] <= start:
            self._since = self._looks.popleft()[1]
        return self._since


def may_hold_lines(descriptor: int) -> bool:
    """Whether it is a pipe, a socket or a file, unlike a terminal or /dev/null."""
    return not stat.S_ISCHR(os.fstat(descriptor).st_mode)


class Input:
    """The file `mark` names the pipe while a line may be half read, and after that the last one opened.

    It need not outlast a boot. One thread opens and reads, and another closes.
    """

    def __init__(self, descriptor: int, mark: Path | None = None, *, is_timed: bool = False) -> None:
        self._look_seconds = LOOK_SECONDS if is_timed else None
        self._descriptor, self._path, self._pipe = descriptor, mark, b""
        self._reading = threading.Lock()
        self._is_inside_a_line = self._is_closed = self._is_named = False
        self.arrivals = Arrivals(descriptor, None)

    def open(self, began: float | None = None) -> bool:
        """Returns whether the input may begin inside a line.

        `began` is the time of what a file, socket or terminal holds already, if this is its first reader.
        """
        os.read(self._descriptor, 0)  # `select` would wait for ever on one that is open only for writing
        status, is_inside = os.fstat(self._descriptor), False
        if stat.S_ISREG(status.st_mode) and (offset := os.lseek(self._descriptor, 0, os.SEEK_CUR)):
            began, is_inside = None, os.pread(self._descriptor, 1, offset - 1) != b"\n"
        elif stat.S_ISFIFO(status.st_mode) or stat.S_ISSOCK(status.st_mode):
            self._pipe, self._is_named = name_of_pipe(self._descriptor), is_named_pipe(self._descriptor)
            tag = fcntl.fcntl(self._descriptor, fcntl.F_GETSIG)
            is_new, is_inside = self._open_mark()
            is_inside |= tag == INSIDE
            if tag or self._is_named or not is_new:
                began = None
            elif stat.S_ISFIFO(status.st_mode):
                self.arrivals = Arrivals(self._descriptor, status.st_atime)  # when an unread pipe was made
                return is_inside
            self._note(is_inside)
        self.arrivals = Arrivals(self._descriptor, began)
        return is_inside

    def _open_mark(self) -> tuple[bool, bool]:
        """Whether the pipe is new to the mark, and whether it may have been left inside a line.

        Each start makes the mark anew and writes its time of birth into it, which tells it from a copy.
        """
        capacity = self._capacity() if self._is_named else 0
        if self._path is None:
            return True, capacity in (_INSIDE_CAPACITY, WIDE_PIPE_BYTES)
        try:
            self._path.touch(0o600)
            old = self._path.read_bytes()
            marked, last = old[:MARK_BYTES].rstrip(b" "), old[MARK_BYTES:].rstrip(b" ")
            is_inside = (
                marked == self._pipe
                or (marked == self._pipe + _WIDENED and self._is_wide())
                or capacity == _INSIDE_CAPACITY
                or (capacity == WIDE_PIPE_BYTES and not last.endswith(b"%d" % born_ns(self._path)))
            )
            (draft := self._path.with_suffix(".new")).unlink(missing_ok=True)
            draft.touch(0o600)
            draft.write_bytes(
                (self._pipe * is_inside).ljust(MARK_BYTES) + self._pipe + b"%d" % born_ns(draft)
            )
            draft.rename(self._path)
        except OSError as error:
            raise MarkFailed(error) from error
        self._widen()
        return not last.startswith(self._pipe), is_inside

    def read(self) -> bytes:
        """Some bytes, or none at the end. Raises CancelledError once it is closed."""
        while True:
            self.arrivals.look()
            if not select.select([self._descriptor], [], [], self._look_seconds)[0]:
                continue  # A read that waited would go on while the node exits.
            with self._reading, suppress(BlockingIOError):
                if self._is_closed:
                    raise CancelledError
                return self.arrivals.count(self._read_and_mark())

    def close(self) -> None:
        """Read no more, but for the end of a begun line, if that has come already."""
        self._is_closed = True
        if self._reading.acquire(timeout=_CLOSE_SECONDS):
            with suppress(OSError, MarkFailed):  # The mark stays.
                for _ in range(MAX_LINE_BYTES):
                    if not (self._is_inside_a_line and select.select([self._descriptor], [], [], 0)[0]):
                        break
                    if os.read(self._descriptor, 1) in (b"", b"\n"):
                        self._is_inside_a_line = False
                        self._note(False)
            self._reading.release()

    def _read_and_mark(self) -> bytes:
        self._note(True)  # Mark first, since a kill may come just after the read.
        data = os.read(self._descriptor, READ_BYTES)
        self._is_inside_a_line = data[-1:] not in (b"", b"\n")
        self._note(self._is_inside_a_line)
        return data

    def _capacity(self) -> int:
        return fcntl.fcntl(self._descriptor, fcntl.F_GETPIPE_SZ)

    def _is_wide(self) -> bool:
        return self._capacity() != DEFAULT_CAPACITY

    def _widen(self) -> bool:
        """Returns whether the input is a FIFO that can be told from one that was opened anew."""
        with suppress(OSError):  # The user may have no more room for pipes.
            if self._is_named and self._capacity() in (DEFAULT_CAPACITY, _INSIDE_CAPACITY):
                fcntl.fcntl(self._descriptor, fcntl.F_SETPIPE_SZ, WIDE_PIPE_BYTES)
        return self._is_named and self._is_wide()

    def _note(self, is_inside_a_line: bool) -> None:
        if self._pipe:
            fcntl.fcntl(self._descriptor, fcntl.F_SETSIG, INSIDE if is_inside_a_line else BETWEEN)
        if self._is_named and self._path is None:
            with suppress(OSError):  # It holds too much, so the next reader refuses a line needlessly.
                capacity = _INSIDE_CAPACITY if is_inside_a_line else DEFAULT_CAPACITY
                fcntl.fcntl(self._descriptor, fcntl.F_SETPIPE_SZ, capacity)
        try:
            if self._pipe and self._path:
                mark = self._pipe + _WIDENED * self._widen() if is_inside_a_line else b""
                with self._path.open("r+b", buffering=0) as file:
                    file.write(mark.ljust(MARK_BYTES))
        except OSError as error:
            raise MarkFailed(error) from error
