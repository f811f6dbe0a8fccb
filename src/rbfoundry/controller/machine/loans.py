"""Lets the history grow for a while, so that a peer that pruning has overtaken can fetch what is left.

Under load the oldest values are gone before a peer can ask for them. It would skip again and again, or would
have to guess how far ahead to skip, and miss values that stay. A liar gains only the room that is lent.
"""

from rbfoundry.controller.machine.peers import Peer
from rbfoundry.controller.machine.streams import Stream, Streams
from rbfoundry.controller.machine.wire import Ask


class Loans:
    def __init__(self, streams: Streams) -> None:
        self._streams = streams
        self._until: dict[tuple[Peer, Stream], int] = {}  # the slots that the peer has yet to report

    def on_ask(self, peer: Peer, ask: Ask) -> None:
        stream = self._streams.by_id.get(ask.stream)
        if stream is not None and (ask.start < stream.floor or (peer, stream) in self._until):
            self._until[peer, stream] = stream.base

    def are_open(self) -> bool:
        """Call it at each tick."""
        while self._until:
            (peer, stream), count = next(iter(self._until.items()))
            if peer.outbox is not None and peer.taken(stream.id) < count:
                return True
            del self._until[peer, stream]
        return False
