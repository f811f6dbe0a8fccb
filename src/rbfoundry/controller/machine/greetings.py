"""Which lives an origin names in its values. `doubt` trusts a stream from the first that names its own.

A value may lose its slot, and a member may skip it. So each names every life that is not yet known to have
had one. A member that is out of reach is greeted by its last life here, and at each of the peers. A life's
name is random, so a false or stale one proves nothing, and does no harm.

Where n <= 2f, two members may have no peer in common, so lives are also passed on by hearsay. They have no
order, and the last few that were heard of stand for the present one.
"""

from collections import Counter, defaultdict, deque

from rbfoundry.controller.machine.epochs import Epochs
from rbfoundry.controller.machine.peers import Peer
from rbfoundry.controller.machine.store import Store, read_note, write_note
from rbfoundry.controller.machine.streams import Stream, Streams
from rbfoundry.controller.machine.wire import PAGE, Hello, Lives, read_value
from rbfoundry.core.model import MAX_NODES

_RECENT = 3  # lives of one member that are passed on and greeted by hearsay
_REMEMBERED = 256  # so that an old one does not seem new when it comes round again


class Greetings:
    def __init__(self, store: Store, epochs: Epochs, streams: Streams, life: bytes) -> None:
        self._store, self._epochs, self._streams, self._life = store, epochs, streams, life
        self._met = read_note(store, "lives", dict[str, bytes], {})  # by peer: its last life
        self._told: dict[Peer, dict[str, bytes]] = {}  # the same, as each peer has last said it
        # By member: its lives, in the order in which they were first heard of.
        self._heard: defaultdict[str, deque[bytes]] = defaultdict(lambda: deque(maxlen=_REMEMBERED))
        self._greeted: dict[Stream, set[bytes]] = {}  # the lives that have had their greeting there
        self._owed: dict[Stream, tuple[bytes, ...]] = {}  # the rest, until something changes
        self._is_newcomer = not self._met and epochs.newest.number > 1

    @property
    def is_uninformed(self) -> bool:
        """Whether it has come to a running group, and lacks a correct word on some old member's life."""
        liars, told = self._epochs.open[0].config.liars, self._told.values()
        return self._is_newcomer and any(
            not peer.life and sum(peer.name in said for said in told) <= liars for peer in self._old_peers()
        )

    @property
    def is_outside(self) -> bool:
        """Whether it is a newcomer that has met neither n - f members nor a correct old one.

        One that has lost its disk or been replaced counts as old only once it knows some of the rest.
        """
        epoch = self._epochs.open[0]
        if not self._is_newcomer or 1 + len(self._told) >= epoch.quorum:
            return False
        old = self._old_peers()
        unmet = {peer.name for peer in old if not peer.life}
        return sum(not unmet.isdisjoint(self._told.get(peer, ())) for peer in old) <= epoch.config.liars

    def _old_peers(self) -> list[Peer]:
        epoch = self._epochs.open[0]
        before = self._epochs.rosters.get(epoch.number - 1, epoch.roster)
        return [peer for peer in epoch.peers if peer.name in before.names]

    def _peers(self) -> list[Peer]:
        """A member that is to be removed gets lines for as long as its epoch is open."""
        return list(dict.fromkeys(peer for epoch in self._epochs.open for peer in epoch.peers))

    def last_lives(self) -> list[tuple[str, bytes]]:
        """For a peer."""
        return list(self._met.items())[:PAGE]

    def on_hello(self, peer: Peer, hello: Hello) -> None:
        self.on_lives(peer, hello.lives)
        lives = {each.name: each.life or self._met.get(each.name) for each in self._peers()}
        if (met := {name: life for name, life in lives.items() if life}) != self._met:
            self._met = met
            write_note(self._store, "lives", met)
        self._owed = {}

    def on_lives(self, peer: Peer, lives: Lives) -> None:
        names, told = {each.name for each in self._peers()}, self._told.setdefault(peer, {})
        told.update((name, life) for name, life in lives if name in names)
        epoch = self._epochs.newest
        if epoch.quorum <= epoch.roster.f and not epoch.config.liars:
            for name, life in lives:
                if name in names and life not in self._heard[name]:
                    self._heard[name].append(life)

    def hearsay(self) -> list[tuple[str, bytes]]:
        """Of the members that are out of reach."""
        absent = (peer.name for peer in self._epochs.newest.peers if not (peer.outbox and peer.life))
        return [(name, life) for name in absent for life in list(self._heard.get(name, ()))[-_RECENT:]]

    def owed(self, stream: Stream) -> tuple[bytes, ...]:
        """For the next value of one of this member's streams."""
        if stream not in self._owed:
            greeted = self._greeted.get(stream, ())
            self._owed[stream] = tuple(life for life in self._lives() if life not in greeted)[:MAX_NODES]
        return self._owed[stream]

    def tick(self, streams: list[Stream]) -> None:
        """`streams` are those that it still fills."""
        self._is_newcomer = self.is_uninformed
        self._greeted, self._owed = {each: self._greeted.get(each, set()) for each in streams}, {}
        for stream, greeted in self._greeted.items():
            present = (peer for peer in self._peers() if peer.outbox and peer.life)
            held = [(peer.life, *peer.reports.get(stream.id, (0, 0))) for peer in present]
            for life, floor, taken in (*held, (self._life, stream.floor, stream.taken)):
                slot = min(taken, stream.base) - 1
                if life not in greeted and slot >= max(floor, stream.floor):
                    greeted.update({life}.intersection(read_value(self._streams.value(stream, slot)).greets))

    def _lives(self) -> list[bytes]:
        """The surest first."""
        peers = self._peers()
        known = [self._life, *(peer.life or self._met.get(peer.name) for peer in peers)]
        absent = [peer.name for peer in peers if not (peer.outbox and peer.life)]
        told = Counter(said.get(name) for name in absent for said in self._told.values())
        known += [life for life, _ in told.most_common()]
        return [life for life in dict.fromkeys([*known, *(life for _, life in self.hearsay())]) if life]
