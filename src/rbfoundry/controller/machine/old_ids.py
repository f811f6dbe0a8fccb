"""Keeps a liar's old id from being a second delivery at a member that has lost it with a disk.

Fetching the first copy shows that the id is old, but the peers may have pruned it. So they say how high each
flow's ids have been. After a skip, a blind member takes no id up to there for new.
"""

from rbfoundry.controller.machine.epochs import Epochs
from rbfoundry.controller.machine.log import Log
from rbfoundry.controller.machine.peers import Peer
from rbfoundry.controller.machine.wire import LANES, Hello, StreamName, flow_of


class OldIds:
    def __init__(self, epochs: Epochs, log: Log) -> None:
        self._epochs, self._log = epochs, log
        self._said: dict[Peer, dict[bytes, bytes]] = {}  # by flow

    def _flows(self) -> list[bytes]:
        config = self._epochs.newest.config
        names = config.names if config.liars else []
        return [flow_of(StreamName(0, 0, lane, name).id) for name in names for lane in LANES]

    def highest(self) -> list[tuple[bytes, bytes]]:
        """For a peer."""
        known = self._log.highest
        return [(flow, max(known[flow].id, known[flow].doubted)) for flow in self._flows() if flow in known]

    def on_hello(self, peer: Peer, hello: Hello) -> None:
        self._said.setdefault(peer, dict(hello.highest))

    def doubt(self) -> None:
        """For a blind member. Some correct peer must have had an id that high."""
        liars = self._epochs.newest.liars
        for flow in self._flows() if len(self._said) > liars else ():
            if value_id := sorted(said.get(flow, b"") for said in self._said.values())[-1 - liars]:
                self._log.doubt_ids(flow, value_id)
