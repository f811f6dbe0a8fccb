"""What a member asks of its peers after a start, and what it answers when they start.

A member cannot tell that its disk is old. So it votes and delivers only once every peer has handed back its
open votes, or n - f have and the rest have had their chance. It then fetches what the group has already taken
before it votes in those slots, since peers that have closed them have no votes to hand back.
"""

from rbfoundry.controller.config import Timing
from rbfoundry.controller.machine.catchup import UNKNOWN_STREAMS, reports
from rbfoundry.controller.machine.doubt import Doubt
from rbfoundry.controller.machine.epochs import Epochs
from rbfoundry.controller.machine.outbox import Job, Outbox
from rbfoundry.controller.machine.peers import Peer
from rbfoundry.controller.machine.store import Store, Surroundings, read_note, write_note
from rbfoundry.controller.machine.streams import Stream, Streams
from rbfoundry.controller.machine.voting import Voting
from rbfoundry.controller.machine.wire import LAST_TIME, Hello, Past, Recall, Sent, pages


class Recovery:
    def __init__(
        self,
        timing: Timing,
        store: Store,
        world: Surroundings,
        epochs: Epochs,
        streams: Streams,
        voting: Voting,
        doubt: Doubt,
        first_start: bool,
    ) -> None:
        self._timing, self._epochs, self._streams = timing, epochs, streams
        self._voting, self._doubt, self._first_start = voting, doubt, first_start
        self._store, self._world, self._started_at = store, world, world.monotonic()
        self._born_at, self._first_epoch = self._started_at, epochs.newest
        self._marks = read_note(store, "marks", dict[str, bytes], {})  # by peer: the first of a connection
        for peer in (peer for epoch in epochs.open for peer in epoch.peers):
            peer.mark = self._marks.get(peer.name, b"")
        self._quiet: dict[Stream, None] = {}  # the streams that have a `quiet_below`
        # A member that joins a group may vote at once, but has the history to fetch.
        self._joining = first_start and epochs.newest.number > 1
        self._history: dict[Stream, int] = {}

    @property
    def finished(self) -> bool:
        return self._voting.recovered and not (self._quiet or self._joining or self._history)

    def doubted_epoch(self, now: float) -> int | None:
        """A first start may be false, and the peer that could show it may be the last to connect."""
        if not self._first_start or now > self._born_at + self._timing.recovery:
            return None
        return None if all(peer.life for peer in self._first_epoch.peers) else self._first_epoch.number

    def wants_answer(self, peer: Peer) -> bool:
        return not self._first_start and peer.answered < peer.epoch

    def on_sent(self, peer: Peer, sent: Sent) -> None:
        if peer.past is None and len(peer.sent) < len(self._streams.by_id) + UNKNOWN_STREAMS:
            peer.sent.update(sent.items)

    def on_recall(self, peer: Peer, recall: Recall) -> None:
        if self.wants_answer(peer):
            self._voting.on_recall(peer, recall)
        self._voting.find_disputes(recall)

    def on_past(self, peer: Peer, past: Past) -> None:
        if not peer.listed and past.accepted is not None:
            self._doubt.note_accepted(peer.name, peer.life, past.accepted)
        peer.listed = True
        if self.wants_answer(peer):
            peer.answered = peer.epoch
            peer.clock_at_start = past.clock - int((self._world.monotonic() - self._born_at) * 1e9)
            if peer.past is None:
                peer.past = Past(past.life, past.mark, past.complete and len(peer.sent) < UNKNOWN_STREAMS)

    def may_vote(self, now: float) -> bool:
        waited = now > self._started_at + self._timing.recovery
        for epoch in self._epochs.open:
            # Members that a later epoch has removed must not be enough to bring theirs back to life.
            # Nor does one help them that has sealed it.
            unsealed = (
                peer for peer in epoch.peers if not peer.status or peer.status.oldest_open <= epoch.number
            )
            answered = [peer for peer in unsealed if peer.answered >= epoch.number]
            leaving = sum(peer not in self._epochs.newest.peers for peer in answered)
            heard = 1 + len(answered) - max(leaving - epoch.config.f, 0)
            if answered == epoch.peers or (waited and heard >= epoch.quorum):
                return True
        return self._first_start

    def begin_catching_up(self, now: float) -> None:
        for stream in self._streams:
            if stream.witnessed > stream.base:
                stream.quiet_below, stream.moved_at, self._quiet[stream] = stream.witnessed, now, None

    def on_moved(self, stream: Stream) -> None:
        """A lying origin can keep what is taken from being delivered, so only own streams must be closed."""
        if 0 < stream.quiet_below <= (stream.base if stream.own else stream.taken):
            stream.quiet_below = 0
            del self._quiet[stream]

    def tick(self, now: float) -> None:
        """Liars can vouch for a value and then not serve it, and only this member's votes may complete it."""
        for stream in list(self._quiet):
            if now > stream.moved_at + self._timing.stall and not self._awaits_own(stream):
                stream.quiet_below = 0
                del self._quiet[stream]
            self.on_moved(stream)
        if self._joining and self._has_lists(now):
            self._joining, self._started_at = False, now
            self._history = {stream: stream.witnessed for stream in self._streams}
        self._history = {
            stream: count
            for stream, count in self._history.items()
            if stream.taken < count and now <= max(stream.moved_at, self._started_at) + self._timing.stall
        }

    def _awaits_own(self, stream: Stream) -> bool:
        """Later slots may hold its highest version, so one source that stalls must not end the wait.

        Nor must a gap that has yet to be skipped, unless a signature can show what lies beyond it.
        """
        if stream.own and stream.taken < stream.overtaken and not self._epochs.is_signed(stream.name.epoch):
            return True
        liars = self._epochs.newest.config.liars
        return stream.own and any(
            len(each.witnesses) > liars and not (each.held or each.unobtainable)
            for each in stream.candidates(stream.taken)
        )

    def _has_lists(self, now: float) -> bool:
        epoch = self._epochs.newest
        heard = 1 + sum(peer.listed for peer in epoch.peers)
        waited = now > self._started_at + self._timing.recovery
        return heard >= (epoch.config.quorum if waited else epoch.config.n)

    def ask_for_cut_lists(self, life: bytes) -> None:
        """A peer reports an old stream only once, and there was no room for it until others had too."""
        for peer in self._epochs.newest.peers:
            if peer.listed and peer.cut_at is not None and peer.cut_at < len(self._streams.by_id):
                peer.cut_at = None
                peer.say(Hello(life, False))

    # The same, for the peers.

    def on_disconnect(self, peer: Peer) -> None:
        """This member's own earlier lives may have sent more of a stream, unless it has greeted this one."""
        peer.sent_when_lost = {
            stream.id: max(stream.voted, stream.taken)
            for stream in self._streams
            if self._first_start or stream.id in self._doubt.greeted
        }

    def on_mark(self, peer: Peer, mark: bytes) -> None:
        """Any mark of a life shows up a disk that has never had it, so one is kept across restarts."""
        peer.mark = mark
        if peer.status is None and mark and mark != self._marks.get(peer.name):
            self._marks[peer.name] = mark
            write_note(self._store, "marks", self._marks)

    def on_hello(self, peer: Peer, outbox: Outbox, hello: Hello) -> None:
        if hello.life != peer.life:
            peer.earlier, peer.life = (peer.life, peer.mark, peer.sent_when_lost), hello.life
        outbox.serve(b"", "answer", self._answer(peer, hello.recall))

    def _answer(self, peer: Peer, recall: bool) -> Job:
        # In the same order at every member, so that lists which are cut short still overlap.
        yield from reports(sorted(self._streams, key=lambda stream: stream.id))
        life, mark, sent = peer.earlier
        if recall:
            yield from map(Sent, pages(sent.items(), lambda item: len(item[0]) + 8))
            for stream in self._streams:
                yield from self._voting.recall(peer, stream)
        clock = min(max(self._world.time_ns(), 0), LAST_TIME)
        yield Past(life, mark, self._first_start, clock, self._doubt.accepted)
