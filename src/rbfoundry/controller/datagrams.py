"""Copies of a connection's short frames, over UDP between the same two ports. Knows nothing of their use.

TCP takes over a round trip to repair a loss, and holds back all later frames meanwhile. With copies, a frame
counts as soon as either way has brought it and all before it. A copy is the sealed frame itself, so it can be
neither forged nor moved. Every frame still goes over TCP, so nothing depends on a datagram.
"""

import asyncio
import socket
from collections.abc import Callable
from contextlib import suppress

from cryptography.exceptions import InvalidTag

LENGTH_BYTES = 4  # before each frame

_NUMBER_BYTES = 8  # a datagram begins with the number of its first frame
_PACKET_BYTES = 1200  # the frame before goes along, if both fit in this
_MOST_BYTES = 8 << 10  # of a frame that is copied
_MOST_EARLY = 32  # frames that wait for an earlier one
_MOST_UNANSWERED = 256  # copies to a peer from which none has ever come
_MOST_USELESS, _REST_SECONDS = 64, 0.1  # so many datagrams in a row that bring nothing earn such a pause


class Copies:
    """`unseal` opens the frame of a number. `on_frame` gets each once and in order, and returns a pause.

    Raises OSError if the port cannot be had.
    """

    def __init__(
        self,
        transport: asyncio.Transport,
        taken: int,
        unseal: Callable[[int, bytes], bytes],
        on_frame: Callable[[bytes], float],
    ) -> None:
        self._taken, self._unseal, self._on_frame = taken, unseal, on_frame
        self._early: dict[int, bytes] = {}
        self._last = b""
        self._sent = self._useless = 0
        self._is_answered = False
        self._loop = asyncio.get_running_loop()
        self._socket = socket.socket(transport.get_extra_info("socket").family, socket.SOCK_DGRAM)
        try:
            self._socket.setblocking(False)
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            self._socket.bind(transport.get_extra_info("socket").getsockname())
            self._socket.connect(transport.get_extra_info("socket").getpeername())
        except OSError:
            self._socket.close()
            raise
        self._listen()

    @property
    def _is_open(self) -> bool:
        return self._socket.fileno() >= 0

    def close(self) -> None:
        self._loop.remove_reader(self._socket.fileno())
        self._socket.close()

    def send(self, number: int, sealed: bytes) -> None:
        """Every frame, in order."""
        before = self._last if len(self._last) + len(sealed) <= _PACKET_BYTES else b""
        self._last = sealed if len(sealed) <= _MOST_BYTES else b""
        if self._last and (self._is_answered or self._sent < _MOST_UNANSWERED):
            self._sent += 1
            with suppress(OSError):
                self._socket.send((number - bool(before)).to_bytes(_NUMBER_BYTES) + before + sealed)

    def take(self, number: int, frame: bytes) -> float:
        """A frame that has come either way. Returns the pause that it has earned."""
        pause = 0.0
        if number > self._taken:
            self._early[number] = frame
        while self._is_open and self._taken + 1 in self._early:
            self._taken, self._useless = self._taken + 1, 0
            pause = self._on_frame(self._early.pop(self._taken))
        return pause

    def _listen(self) -> None:
        if self._is_open:
            self._loop.add_reader(self._socket.fileno(), self._read)

    def _read(self) -> None:
        pause, self._useless = 0.0, self._useless + 1
        with suppress(OSError, InvalidTag):
            data = self._socket.recv(_NUMBER_BYTES + _MOST_BYTES)
            first, data = int.from_bytes(data[:_NUMBER_BYTES]), data[_NUMBER_BYTES:]
            for number in first, first + 1:
                end = LENGTH_BYTES + int.from_bytes(data[:LENGTH_BYTES])
                is_wanted = number > self._taken or not self._is_answered
                if data and is_wanted and number <= self._taken + _MOST_EARLY:
                    frame, self._is_answered = self._unseal(number, data[LENGTH_BYTES:end]), True
                    pause = self.take(number, frame)
                data = data[end:]
        if self._useless >= _MOST_USELESS:
            pause, self._useless = _REST_SECONDS, 0
        if pause and self._is_open:
            self._loop.remove_reader(self._socket.fileno())
            self._loop.call_later(pause, self._listen)
