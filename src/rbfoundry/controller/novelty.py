"""Says whether an origin's next value is new, a repeat or late, going by the log alone.

Tags rise, so a tag above all others settles it. But an origin that has lost its disk, with its clock behind,
accepts a few broadcasts under low tags before its peers have reminded it. Their stream shows that they are
new: it is of the life that accepted them, and it is or follows the stream that delivered last.
"""

from rbfoundry.controller.history import History, Kind
from rbfoundry.controller.instances import Stream
from rbfoundry.controller.wire import TAG


class Novelty:
    def __init__(self, history: History) -> None:
        self.highest: dict[str, bytes] = {}  # tag, by origin
        self._history = history
        self._latest: dict[str, tuple[bytes, bytes]] = {}  # the stream and tag of the last that was not late

    def kind_of(self, stream: Stream, tag: bytes, payload: bytes) -> Kind:
        origin, history = stream.head.origin, self._history
        if origin not in self.highest:
            self.highest[origin] = history.highest_tag(origin)
        if tag > self.highest[origin]:
            self.highest[origin] = tag
        elif history.holds(origin, tag, payload):
            return Kind.REPEAT
        else:
            follows = self._follows_the_latest(stream, tag)
            if history.may_have_pruned(origin, tag) and not (
                follows and stream.delivered >= stream.head.repeats
            ):
                return Kind.REPLAYED
            if not follows:
                return Kind.LATE
        self._latest[origin] = stream.id, tag
        return Kind.DELIVERY

    def _follows_the_latest(self, stream: Stream, tag: bytes) -> bool:
        origin = stream.head.origin
        if origin not in self._latest:
            self._latest[origin] = self._history.latest(origin)
        last_stream, last_tag = self._latest[origin]
        if last_tag and TAG.unpack(tag)[:2] == TAG.unpack(last_tag)[:2]:
            return tag > last_tag
        head = stream.head
        follows = last_stream == stream.id or any(earlier == last_stream for earlier, _ in head.after)
        return follows and TAG.unpack(tag)[1] in head.lives
