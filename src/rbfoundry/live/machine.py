"""The real machine on a bad network, and without the parts that would make up for a wrong protocol.

Votes are delayed and reordered. Until there is a second certificate, no member tells another its status or
takes an offer, so only the protocol can deliver. Each is given the first streams, and so needs no quorum.
"""

from collections.abc import Sequence
from random import Random
from typing import Any

from rbfoundry.controller.certificates.certificate import Entry
from rbfoundry.controller.effects import Effects
from rbfoundry.controller.streams.batches import digest_of, order_of
from rbfoundry.controller.streams.member import Machine
from rbfoundry.controller.streams.peers import Frame, Link
from rbfoundry.controller.streams.starting.past import Past
from rbfoundry.controller.streams.state import StreamState
from rbfoundry.controller.streams.statuses import Statuses
from rbfoundry.controller.streams.wire import Header, Message, Offers, Stream, Vote
from rbfoundry.core.protocol import ranks
from rbfoundry.live.drills.players import Players
from rbfoundry.live.drills.wire import MARK, frames_of, messages_in
from rbfoundry.live.liar import Liar
from rbfoundry.live.orders import REFUSED, Drills, Park, Setup, Step
from rbfoundry.live.voting import DisturbedVoting, SteeredVoting

_PARKED_SHARE = 0.15  # of the lanes, at each node


class HeldStatuses(Statuses):
    """What a link is owed stays owed, and leaves once the protocol is no longer alone."""

    _voting: DisturbedVoting

    def on_connect(self, link: Link) -> None:
        """The first streams need no listing, since every node was given them."""
        if not self._voting.protocol_alone:
            return super().on_connect(link)
        link.counts = {row: None for row in self._voting.rows if row.at.count}

    def fill_epochs(self, link: Link, frame: Frame) -> bool:
        return self._voting.protocol_alone or super().fill_epochs(link, frame)

    def fill_streams(self, link: Link, frame: Frame) -> bool:
        return self._voting.protocol_alone or super().fill_streams(link, frame)

    def fill_counts(self, link: Link, frame: Frame) -> None:
        if not self._voting.protocol_alone:
            super().fill_counts(link, frame)

    def fill_complete(self, link: Link, frame: Frame) -> None:
        if not self._voting.protocol_alone:
            super().fill_complete(link, frame)


class PastOfTheLiving(Past):
    """The nodes that a run kills stay dead, so a start has its past once a quorum has answered."""

    takes_any_quorum = True


class DisturbedMachine(Machine):
    """Also counts frames, and carries the drills' frames beside its own. The roster never changes."""

    statuses_class, past_class = HeldStatuses, PastOfTheLiving
    voting_class: type[DisturbedVoting] = DisturbedVoting
    voting: DisturbedVoting
    players: Players

    def __init__(self, *arguments: Any, setup: Setup, **options: Any) -> None:
        self._setup, first = setup, setup.group.chain.first
        self._plans = setup.bundle.plans(first)
        super().__init__(*arguments, **options)
        self._keys, self._index, self._me = first.keys, first.index, first.index[setup.keys.public]
        self.sent, self.received = [0] * first.n, [0] * first.n  # frames, on the present connections
        self.unread: list[list[bytes]] = [[] for _ in self._keys]  # those that have arrived beyond them
        self.reconnections = 0
        self.votes, self.prices = 0, [0] * first.n  # of the votes that it has received, by their origin
        self.reorders = self._drills_due = False
        self.withholds_votes = setup.liar and bool(setup.values)
        self.liar: Liar | None = None
        self._held: list[tuple[bytes, Vote]] = []  # until the next tick
        self._parked: list[tuple[bytes, Vote]] = []  # until the next order to park
        self._parking = "none"
        self._slow_senders: dict[tuple[int, bool], int] = {}  # by origin and lane
        self._rng, self.voting.seed = Random(f"{setup.seed} {self._me}"), setup.seed
        self._given: list[StreamState] = []
        if setup.disk is None:
            self._begin_with(setup.streams)

    def _begin_with(self, streams: Sequence[Stream]) -> None:
        context, opening = self.context, self.opening
        given = self._given = [
            context.add_stream(signed, order_of(context.group, signed)) for signed in streams
        ]
        opening.stream, opening.is_listed, opening.is_wanted = given[self._me], True, False
        opening.stream.mine, context.folder.known = True, opening.stream.order[:2]
        for stream in given:
            self.listing.add(stream)
        context.entered.uniform = False  # or the runtime would hold deliveries back for a quorum's counts
        context.dirty.clear()  # The rows are empty.
        recount_all = context.recount_all

        def recount() -> None:
            """Until a peer has told a count, a connection's end changes nothing that follows from counts."""
            context.must_review = True
            if not self.voting.protocol_alone:
                recount_all()

        context.recount_all = recount  # type: ignore[method-assign]

    def review_epochs(self) -> None:
        """The bundle comes parsed, and may be one that a controller would refuse."""
        self.voting.protocol_alone = self.chain.latest.number == 1
        for epoch in self.context.open_epochs():
            epoch.plans, epoch.bundle = self._plans, self._setup.bundle.digest
            self.context.folder.bundles[epoch.number] = epoch.bundle
        super().review_epochs()

    @property
    def peers(self) -> dict[bytes, Entry]:
        return {key: entry for key, entry in super().peers.items() if self._setup.links[self._index[key]]}

    @property
    def midway(self) -> bool:
        has_entered = self.epoch == self.chain.latest.number
        return not (self.voting.protocol_alone or (self.recovering.has_started and has_entered))

    def connect(self, peer: bytes, known: int = 0) -> None:
        super().connect(peer, known)
        if link := self.context.peers[peer].link:
            for stream in self._given if known == 1 else ():
                stream.listers[link.peer] = True
            if self.voting.protocol_alone:
                link.fill(Frame())  # Its first ping would time a clock that stands still.
        self.reconnections += 1

    def disconnect(self, peer: bytes) -> None:
        self.reconnections += self.context.peers[peer].link is not None
        self.sent[self._index[peer]] = self.received[self._index[peer]] = 0
        self.unread[self._index[peer]].clear()
        super().disconnect(peer)

    def puts_off(self, peer: bytes, frame: bytes) -> bool:
        """Drills and statuses wait for `read`, or else each member would answer each of them to all."""
        if waits := not self.voting.protocol_alone or frame[:1] == MARK:
            self.unread[self._index[peer]].append(frame)
        return waits

    def read(self) -> None:
        for key, frames in zip(self._keys, self.unread, strict=True):
            while frames:
                self.receive(key, frames.pop(0))

    def receive(self, peer: bytes, frame: bytes) -> None:
        self.received[self._index[peer]] += 1
        if frame[:1] == MARK:
            for message in messages_in(frame):
                self.players.receive(self._index[peer], message)
            self._drills_due = True
        else:
            super().receive(peer, frame)

    def on_message(self, peer: bytes, message: Message) -> None:
        if self.liar is not None:
            self.liar.hear(message)
        if isinstance(message, Vote):
            self._on_vote(peer, message)
        elif not (isinstance(message, Offers) and self.voting.protocol_alone):
            super().on_message(peer, message)

    def _on_vote(self, peer: bytes, vote: Vote) -> None:
        headers, digest = self.voting.headers, vote.batch
        if isinstance(digest, Header):
            header, digest = digest, digest_of(digest)
            if vote.body or digest not in headers:
                headers[digest] = header, vote.body
        elif digest in headers:
            header = headers[digest][0]
        else:
            return super().on_message(peer, vote)
        if (stream := self.context.streams.get(header.stream)) is None:
            return None
        sender, origin = self._index[peer], self._index[stream.origin.key]
        if not self.withholds_votes:
            if (lane := (origin, header.urgent)) not in self._slow_senders:
                self._slow_senders[lane] = self._pick_slow_senders(origin)
            link = self._setup.links[sender]
            self.votes += 1
            self.prices[origin] += link.price if link else 0
            (self._parked if self._slow_senders[lane] >> sender & 1 else self._held).append((peer, vote))
        elif self.liar is not None and self._would_answer(origin, sender, vote.type):
            self.voting.log_faults("silence")
        return None

    def _would_answer(self, origin: int, sender: int, kind: int) -> bool:
        """Whether the vote counts towards a rule by which this node sends to another."""
        plan = self._plans[origin]
        me, rank = plan.ranks.index(self._me), plan.ranks.index(sender)
        return any(
            test.type == kind and test.senders >> rank & 1
            for rule in plan.protocol.rules
            if rule.at >> me & 1 and rule.targets(me) & ~(1 << me)
            for test in rule.tests
        )

    def park(self, order: Park) -> None:
        if self._parked:
            self.voting.log_faults("delay")
        self._held += self._parked
        self._parking, self._parked, self._slow_senders = order.which, [], {}

    def _pick_slow_senders(self, origin: int) -> int:
        n, seed = len(self._keys), self._setup.seed
        if self._parking == "origin":  # one node hears from the origin last of all
            return 1 << origin if (origin + 1 + (seed + origin) % (n - 1)) % n == self._me else 0
        may_park = self._parking == "random" and self._rng.random() < _PARKED_SHARE
        return self._rng.getrandbits(n) if may_park else 0

    def tick(self) -> bool:
        if self.deadline > self.context.world.monotonic() and not self._held:
            return False
        held, self._held = self._held, []
        if self.reorders:
            in_order = [(key, self._with_header(vote)) for key, vote in held]
            held = self._rng.sample(in_order, len(in_order))
            if held != in_order:
                self.voting.log_faults("reordering")
        for key, vote in held:
            super().on_message(key, vote)
            if (peer := self.context.peers[key]).liar:  # To ignore it from now on would hide its other lies.
                peer.liar = False
                self.voting.log_faults(REFUSED)
        return super().tick()

    def _with_header(self, vote: Vote) -> Vote:
        """So that a vote which names its batch by digest may overtake the one that brings the batch."""
        if isinstance(vote.batch, Header):
            return vote
        header, body = self.voting.headers[vote.batch]
        return Vote(vote.type, header, vote.tag, body)

    def effects(self) -> Effects:
        effects = super().effects()
        if self._drills_due:
            self._drills_due = False
            for node, messages in self.players.run().items():
                if self.context.peers[key := self._keys[node]].link is not None:
                    effects.frames += [(key, frame) for frame in frames_of(messages)]
        for key, _ in effects.frames:
            self.sent[self._index[key]] += 1
        return effects

    def begin_drills(self, order: Drills) -> None:
        plans = {origin: self._plans[origin] for origin in order.origins}
        faults = (list(map(int.from_bytes, sets)) for sets in (order.lying, order.crashing, order.cut))
        self.players = Players(plans, self._me, self._setup.seed, order.count, *faults)

    def enter_phase(self, number: int) -> None:
        self.players.enter(number)
        self._drills_due = True


class SteeredMachine(DisturbedMachine):
    voting_class = SteeredVoting
    voting: SteeredVoting

    def take(self, step: Step) -> None:
        self._begin_input()
        (digest, header, body), lies = self._setup.values[step.value], self._setup.liar
        if step.do == "begin":
            self.voting.open(self._setup.values, broadcasts=self._me == 0 and not lies)
        elif lies:
            for node in ranks(step.nodes):
                self.say(self._keys[node], Vote(step.kind, header, b"", body))
        else:
            self.voting.take(step, digest)
