"""Fills a new partition from its checkpoint, a few chunks at a time, so that its shard goes on answering."""

from collections.abc import Iterator

from rbfoundry.shard.checkpoints import Body, Checkpoints
from rbfoundry.shard.partition import Partition


class Loading:
    """It may begin while the range still belongs to another shard, and catch up once that has handed over."""

    def __init__(self, partition: Partition, checkpoints: Checkpoints | None) -> None:
        self.partition, self._checkpoints = partition, checkpoints
        self.is_done = checkpoints is None
        self._read, self._books = Body(), b""
        self._chunks: Iterator[bytes] | None = None

    def advance(self, most: float) -> int:
        """Load about so many states, and return how many. A bad checkpoint leaves the partition empty."""
        done = 0
        try:
            while self._checkpoints and not self.is_done and done < most:
                if self._chunks is None:
                    self._books, self._chunks = self._checkpoints.load(self.partition.index, self._read)
                if chunk := next(self._chunks, None):
                    done += self.partition.fill(chunk)
                self.is_done = not chunk
        except (OSError, ValueError):
            self.partition.drop()
            self._read, self._books, self.is_done = Body(), b"", True
        return done

    def catch_up(self) -> None:
        """Go on to the checkpoint as it is now."""
        self._chunks, self.is_done = None, self._checkpoints is None

    def finish(self) -> None:
        """The partition takes up its saved books, or is left empty if they do not fit its states."""
        try:
            if self._books:
                self.partition.restore(self._books)
        except ValueError:
            self.partition.drop()
        if self._checkpoints:
            self._checkpoints.go_on_from(self.partition.index, self._read, self.partition.stored)
