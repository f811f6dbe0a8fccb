"""Writes events to a node's clients, with a bound on the memory that all the slow ones take together."""

import asyncio
import io
import tempfile
from pathlib import Path

_MEMORY_BYTES, _PIECE_BYTES = 16 << 20, 64 << 10


class Spool:
    """What finds no room in memory waits in a nameless file, so no client ever waits for another."""

    def __init__(self, folder: Path) -> None:
        self._folder, self._room = folder, _MEMORY_BYTES

    async def write(self, writer: asyncio.StreamWriter, messages: list[bytes]) -> None:
        """Empties the list. Nothing else may be written to `writer` meanwhile. Raises OSError."""
        size = sum(map(len, messages))
        held = size if size <= max(self._room, _PIECE_BYTES) else 0
        self._room -= held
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
            self._room += held
