"""Closes the epochs that have no signers, since void keys could add anything to them.

They are closed for good once every member has had the same of them. A member that has not shown new keys yet
may bring more, so until it does they are only *paused*. It signs its *arrival*, and each member passes that
on before anything that it has fetched since. So the news reaches whoever is offered such a value, and no
other member can make it up.
"""

from collections import Counter
from collections.abc import Iterable

from rbfoundry.controller.config import Timing
from rbfoundry.controller.machine.epochs import Epochs
from rbfoundry.controller.machine.peers import Peer
from rbfoundry.controller.machine.sealing import claim
from rbfoundry.controller.machine.signatures import is_arrival, sign_arrival
from rbfoundry.controller.machine.store import Store, read_note, write_note
from rbfoundry.controller.machine.streams import Streams
from rbfoundry.controller.machine.wire import PAGE, Arrival, StreamName, epoch_prefix


class Unsigned:
    def __init__(self, timing: Timing, store: Store, epochs: Epochs, streams: Streams, now: float) -> None:
        self._timing, self._store, self._epochs, self._streams = timing, store, epochs, streams
        self._arrived = {each[0]: each for each in read_note(store, "arrivals", list[Arrival], [])}
        self._compared_at = self._followed_at = now

    def _veterans(self) -> set[str]:
        """Only the members of such an epoch can be the first to hold a value of it."""
        return {name for each in self._epochs.rosters.values() if not each.signers for name in each.names}

    def arrivals(self) -> list[Arrival]:
        """This member's own under each key that a peer may know, and the others' that it has heard of."""
        name = self._epochs.newest.config.name
        keys = [(each.number, each.signing_key) for each in self._epochs.open if name in self._veterans()]
        own = [(name, number, sign_arrival(key)) for number, key in keys if key is not None]
        return [*self._arrived.values(), *own][-PAGE:]

    def on_arrivals(self, peer: Peer, arrivals: list[Arrival]) -> bool:
        """Returns whether any was news, which the peers must then be told at once."""
        epochs, known = self._epochs, len(self._arrived)
        veterans, own = self._veterans(), {epochs.newest.config.name}
        awaited = veterans - own
        for name, number, signature in arrivals:
            signer = epochs.rosters[number].signers.get(name) if number in epochs.rosters else None
            if name in awaited and name not in self._arrived and signer:
                awaited.remove(name)
                if is_arrival(signer, signature):
                    self._arrived[name] = name, number, signature
        peer.arrived = {name for name, _, _ in arrivals} or peer.arrived
        epochs.arrived = {*self._arrived, *(veterans & own)}
        if len(self._arrived) > known:
            write_note(self._store, "arrivals", list(self._arrived.values()))
            epochs.seals.paused_before = 0
            epochs.save()
        return len(self._arrived) > known

    def tick(self, now: float) -> bool:
        """Returns whether it has closed or paused an epoch."""
        seals, newest = self._epochs.seals, self._epochs.newest
        if seals.level_before >= newest.number or not newest.roster.signers:
            return False
        before = seals.level_before, seals.paused_before
        if now > self._followed_at + self._timing.report:
            self._followed_at = now
            self._follow()
        if now > self._compared_at + self._timing.stall:
            self._compared_at = now
            self._compare()
        if changed := (seals.level_before, seals.paused_before) != before:
            self._epochs.save()
        return changed

    def _follow(self) -> None:
        """One that comes later need only have all that a correct one has closed. The rest is stranded."""
        seals, newest = self._epochs.seals, self._epochs.newest
        said = claim(lambda status: min(status.level_before, self._epochs.open[0].number))
        if newest.vouched(said) > seals.level_before:
            own = self._own_counts()
            covered = [peer for peer, counts in self._peers_counts().items() if counts <= own]
            closed = newest.vouched(lambda peer: said(peer) if peer in covered else 0)
            seals.level_before = max(seals.level_before, closed)

    def _compare(self) -> None:
        """A peer's reports precede its word that it has sealed. After that it gains only what another has."""
        seals, newest = self._epochs.seals, self._epochs.newest
        if seals.open_from < newest.number:
            return
        own, sealed = self._own_counts(), claim(lambda status: status.oldest_open)
        theirs = (each for each in self._peers_counts().items() if sealed(each[0]) >= newest.number)
        level = [peer for peer, counts in theirs if self._is_level(peer, counts, own)]
        absent = self._veterans() - self._arrived.keys()
        if level == newest.peers:
            seals.level_before = newest.number
        elif all(peer in level or (peer.name in absent and peer.outbox is None) for peer in newest.peers):
            seals.paused_before = newest.number

    def _is_level(self, peer: Peer, counts: Counter[bytes], own: Counter[bytes]) -> bool:
        """Among liars nobody can fetch what only its origin has. A correct origin sends that again."""
        if not self._epochs.newest.config.liars:
            return counts == own
        return own <= counts and all(StreamName.read(each).origin == peer.name for each in counts - own)

    def _own_counts(self) -> Counter[bytes]:
        return self._counts((stream.id, stream.taken) for stream in self._streams)

    def _peers_counts(self) -> dict[Peer, Counter[bytes]]:
        listed = (peer for peer in self._epochs.newest.present() if peer.cut_at is None)
        return {peer: self._counts((each, peer.taken(each)) for each in peer.reports) for peer in listed}

    def _counts(self, counts: Iterable[tuple[bytes, int]]) -> Counter[bytes]:
        """Those of the streams without signers."""
        signed = {epoch_prefix(number) for number, roster in self._epochs.rosters.items() if roster.signers}
        first = epoch_prefix(self._epochs.newest.number)
        return Counter({each: count for each, count in counts if each < first and each[:4] not in signed})
