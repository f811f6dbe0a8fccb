"""Reports as missed what an origin has pruned of an epoch without signers before any correct peer had it.

No signature shows that those slots were filled, and their epoch may be closed, so nobody can skip them. The
origin says so in a later value instead, on which all agree. A liar can say that only of its own streams.
"""

from rbfoundry.controller.machine.epochs import Epochs
from rbfoundry.controller.machine.log import Log
from rbfoundry.controller.machine.store import Store, read_note, write_note
from rbfoundry.controller.machine.streams import Stream, Streams
from rbfoundry.controller.machine.wire import CARRY, StreamName, Value, flow_of

_KEPT = 64  # streams of one flow whose losses are remembered. An origin says them again in each life


def notice(stream: Stream, stop: int) -> tuple[bytes, int]:
    """For a value's `after`, where the carry lane has no other use: the slots below `stop` will not come."""
    return stream.name._replace(lane=CARRY).id, stop


class Losses:
    def __init__(self, store: Store, epochs: Epochs, streams: Streams, log: Log) -> None:
        self._store, self._epochs, self._streams, self._log = store, epochs, streams, log

    def report(self, stream: Stream, value: Value) -> None:
        """Call it just before the value is delivered."""
        marked = flow_of(notice(stream, 0)[0])
        for named, stop in value.after:
            if flow_of(named) != marked or stream.own:
                continue
            name = StreamName.read(named)
            if name.epoch < stream.name.epoch and self._epochs.may_be_unsigned(name):
                self._report(stream, name._replace(lane=stream.name.lane).id, stop)

    def _report(self, stream: Stream, lost: bytes, stop: int) -> None:
        note, known = f"lost {stream.name.lane} {stream.name.origin}", self._streams.by_id.get(lost)
        told = read_note(self._store, note, dict[bytes, int], {})
        start = max(told.pop(lost, 0), max(known.taken, known.witnessed) if known else 0)
        if stop > start:
            self._log.miss_unseen(stream, stop - start)
            write_note(self._store, note, dict([*told.items(), (lost, stop)][-_KEPT:]))
