"""Tells the log which batches were signed after some start of this folder, so that they cannot be repeats.

Each process has a random id. An origin's folder remembers the last id of each peer, and its streams name
them. For a stream that is older than the connection, the origin says how many slots it had filled.
"""

from rbfoundry.controller.streams.context import Context
from rbfoundry.controller.streams.history import log_place
from rbfoundry.controller.streams.peers import Link, Peer
from rbfoundry.controller.streams.reading.log import Log
from rbfoundry.controller.streams.state import StreamState
from rbfoundry.controller.streams.wire import Running

_ID_BYTES = 8
_KEPT_STARTS = 32  # Forgetting one can only turn a `Delivery` into a `Replayed`.


class Meetings:
    def __init__(self, context: Context, log: Log) -> None:
        self._context, self._log, folder = context, log, context.folder
        folder.met[context.me.name] = process = context.world.random_bytes(_ID_BYTES)
        folder.starts = dict([*folder.starts.items(), (process, log.start)][-_KEPT_STARTS:])

    def on_answered(self, peer: Peer, process: bytes) -> None:
        self._context.folder.met[peer.name] = process

    def tell(self, link: Link, stream: StreamState | None) -> None:
        """When the link or the stream begins."""
        if stream:
            link.running = Running(stream.id, (stream.rows[0].at.signed, stream.rows[1].at.signed))

    def on_running(self, peer: Peer, running: Running) -> None:
        if (stream := self._context.streams.get(running.stream)) and stream.origin.key == peer.key:
            for row, count in zip(stream.rows, running.counts, strict=True):
                self._log.meet(log_place(row, count))

    def signed_since(self, stream: StreamState) -> int:
        """The latest start of this folder that the stream names, or 0."""
        starts = self._context.folder.starts
        return max((starts[process] for process in stream.signed.met if process in starts), default=0)
