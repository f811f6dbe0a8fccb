"""Writes events to a node's clients, with a bound on the memory that all the slow ones take together."""

import asyncio
import io
import shutil
import tempfile
import time
from pathlib import Path

_MEMORY_BYTES, _PIECE_BYTES = 16 << 20, 64 << 10
SPARED_BYTES = 128 << 20  # of the disk, which the history needs more
_STALLED_SECONDS = 3.0


class Spool:
    """What finds no room in memory waits in a nameless file, so no client ever waits for another."""

    def __init__(self, folder: Path) -> None:
        self._folder, self._room = folder, _MEMORY_BYTES
        self._held: dict[asyncio.StreamWriter, tuple[int, float]] = {}  # bytes, and since when; oldest first

    def _hold(self, writer: asyncio.StreamWriter, size: int) -> bool:
        """Returns whether it gets memory. If the disk has no room either, stalled clients are cut off."""
        if size > max(self._room, _PIECE_BYTES):
            if shutil.disk_usage(self._folder).free - size >= SPARED_BYTES:
                return False
            while size > self._room and self._held:
                oldest, (_, since) = next(iter(self._held.items()))
                if time.monotonic() < since + _STALLED_SECONDS:
                    raise OSError("its disk is nearly full")
                oldest.transport.abort()
                self._release(oldest)
        self._held[writer], self._room = (size, time.monotonic()), self._room - size
        return True

    def _release(self, writer: asyncio.StreamWriter) -> None:
        self._room += self._held.pop(writer, (0, 0))[0]

    async def write(self, writer: asyncio.StreamWriter, messages: list[bytes]) -> None:
        """Empties the list. Nothing else may be written to `writer` meanwhile. Raises OSError."""
        size = sum(map(len, messages))
        held = self._hold(writer, size)
        try:
            with io.BytesIO() if held else tempfile.TemporaryFile(dir=self._folder) as file:
                file.writelines(messages)
                messages.clear()
                file.seek(0)
                try:
                    while file.tell() < size and not writer.is_closing():
                        writer.write(file.read(_PIECE_BYTES))
                        await writer.drain()
                except asyncio.CancelledError:
                    if not writer.is_closing():
                        writer.write(file.read())  # The client's last answers must not follow half a message.
                    raise
            await writer.drain()
        finally:
            self._release(writer)
