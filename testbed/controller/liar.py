"""A member that lies. It runs no machine, knows all that crosses any link, and writes its own frames.

By itself it only mirrors: it agrees with what a peer says, to the peers that its `Manners` name. So it can
help one member to decide, or to see a quorum, and leave the rest in the dark. Its own moves are methods.
"""

from dataclasses import dataclass
from hashlib import sha256

from msgspec.structs import replace

from rbfoundry.controller.machine import batches, wire
from testbed.controller.member import TRUE_TIME
from testbed.controller.signing import Key


class _Everyone:
    def __contains__(self, label):
        return True

    def __repr__(self):
        return "all"


EVERYONE = _Everyone()


@dataclass
class Manners:
    """To which peers it does each thing."""

    greets: object = EVERYONE
    votes: object = EVERYONE  # it sends every type of vote for any batch that it hears of
    vouches: object = EVERYONE  # it vouches for whatever that peer does
    signs_ready: object = EVERYONE
    serves: object = EVERYONE
    refuses: object = EVERYONE  # where it does not serve, it says that it lacks the batch
    acknowledges: object = EVERYONE  # pieces, so that more are sent
    spoils: bool = False  # what it serves has wrong bytes
    piece_bytes: int = 1 << 14
    piece_seconds: float = 0  # between two pieces


def silent():
    return Manners(votes=(), vouches=(), signs_ready=(), serves=(), refuses=())


class Liar:
    def __init__(self, label, world):
        self.label, self.key, self.links = label, Key(label), {}
        self.manners = Manners()
        self.denial = wire.Answer.LACKS  # what it says of a batch that it refuses
        self.epochs = {}  # by peer, as it last said
        self._world, self._tap = world, world.tap
        self._group = world.operator.chain.first.group
        self.dialled = set()
        self.moved_at = {}  # by peer: when it last sent that one more than a faithful answer
        self._voted, self._is_answering = set(), False

    # What the network calls. It hides every certificate, and lets everyone in.

    def dials(self, peer):
        """Once, even if the peer knows of its removal. The others dial it."""
        if isinstance(peer, Liar) or peer.label in self.dialled:
            return False
        self.dialled.add(peer.label)
        return True

    def admits(self, peer):
        return True

    def newest_certificate(self):
        return self._world.terms.number

    def certificates_after(self, number):
        return ()

    def take_certificates(self, certificates):
        pass

    def connected(self, peer, known):
        self.epochs.pop(peer.label, None)

    def disconnected(self, peer):
        pass

    def congested(self, peer, congested):
        pass

    def receive(self, peer, frame, messages):
        self._is_answering = not self.manners.spoils
        self._answer(peer.label, messages)
        self._is_answering = False

    def _answer(self, label, messages):
        manners = self.manners
        for message in messages:
            match message:
                case wire.Hello():
                    self.epochs[label] = message.certificate, message.round
                    if label in manners.greets:
                        self.greet(label)
                case wire.Vote():
                    self._echo(message)
                case wire.Status() if label in manners.vouches:
                    self.say([label], wire.Status(message.tips, True, True, 0))
                case wire.Handover() if label in manners.vouches:
                    self.say([label], wire.Handover(message.headers, [], message.complete))
                case wire.Probe() if label in manners.vouches:
                    self.say([label], wire.Covered(message.lane, message.ref))
                case wire.Ready() if label in manners.signs_ready:
                    self.ready([label], (message.certificate, message.round))
                case wire.Fetch():
                    self._serve(label, message)
                case wire.Ping() if label in manners.acknowledges:
                    self.say([label], wire.Received(message.nonce))

    def _echo(self, vote):
        hash = self._tap.hash_of(vote.batch)
        if hash in self._tap.headers and hash not in self._voted:
            self._voted.add(hash)
            self.vote([peer for peer in self.links if peer in self.manners.votes], self.batch(hash))

    def _serve(self, peer, fetch):
        manners, pieces = self.manners, []
        ref, offset = fetch.ref, fetch.offset
        known = self._tap.bodies if fetch.bodies else self._tap.headers
        while peer in manners.serves and ref and ref.hash in known:
            batch = self.batch(ref.hash)
            pieces += self._pieces(batch, offset) if fetch.bodies else [wire.Batch(batch.header, 0, 0, b"")]
            ref, offset = self._tap.headers[ref.hash].parent, 0
            if ref and ref.place <= fetch.above:
                break
        if pieces or peer in manners.refuses:
            pipe = self.links[peer]
            for index, message in enumerate([*pieces, wire.Served(fetch.lane, fetch.ref, self.denial)]):
                self._world.timeline.after(index * manners.piece_seconds, self._say_on, pipe, message)

    def _pieces(self, batch, offset=0):
        body = bytes(len(batch.body)) if self.manners.spoils else batch.body
        step = self.manners.piece_bytes
        return [
            wire.Batch(batch.header, len(body), at, body[at : at + step])
            for at in range(offset, len(body), step)
        ]

    def _say_on(self, pipe, message):
        if self.links.get(pipe.receiver.label) is pipe:
            self._world.timeline.excused = True
            self.say([pipe.receiver.label], message)

    # Moves.

    def say(self, peers, *messages):
        self.send_bytes(peers, wire.encode(messages))

    def send_bytes(self, peers, frame):
        for peer in peers:
            if pipe := self.links.get(peer):
                self._world.network.send(pipe, frame)
                if not self._is_answering:
                    self.moved_at[peer] = self._world.now

    def greet(self, peer, highest=(), epoch=None):
        """Claim to be in the peer's own epoch, or in any that has begun somewhere."""
        proof = self._tap.hellos.get(epoch or self.epochs.get(peer))
        begun = (proof.certificate, proof.round, proof.bundle, proof.signatures) if proof else (0, 0, b"", [])
        folder = wire.Folder(bytes(16), self.key.sign(batches.FOLDER, bytes(16)))
        self.say([peer], wire.Hello(*begun, list(highest), folder, None))
        self.say([peer], *(wire.CaughtUp(urgent, wire.NOWHERE) for urgent in (False, True)))

    def batch(self, hash):
        """Any that has been signed. Its body is None if no liar has seen it."""
        header = self._tap.headers[hash]
        return batches.Signed(self._tap.refs[header.signature], header, self._tap.bodies.get(hash))

    def own(self, urgent=False):
        """The batches of its lane, lowest first."""
        lane = self._world.record.lane((self.label, urgent))
        return [self.batch(each.hash) for each in sorted(lane, key=lambda each: each.place)]

    def sign(
        self,
        parent=None,
        epoch=None,
        *,
        size=0,
        urgent=False,
        payloads=None,
        lane=None,
        time=None,
        false=None,
    ):
        """The batch after `parent`, by default in the newest epoch. `false` replaces fields of its header."""
        world = self._world
        payloads = tuple(payloads or [world.payload(size)])
        time = time or round((TRUE_TIME + world.now) * 1e6) + (parent.header.lines if parent else 0)
        lines = [batches.Line(payload, time + index) for index, payload in enumerate(payloads)]
        if lane is None:
            lane = parent.header.lane if parent else self._tap.lane(self.label, urgent)
        epoch = epoch or max(self._tap.hellos, default=(world.terms.number, 0))
        signed = batches.make_batch(self.key, self._group, lane, epoch, parent and parent.header, lines)
        if false:
            header = replace(signed.header, **false)
            signed = batches.Signed(*batches.sign_header(self.key, self._group, header), signed.body)
        self.key.signed = []
        self._tap.signed(
            self.label, signed.ref, signed.header, world.now, payloads, batches.weight_of(signed.body)
        )
        if signed.ref.hash in self._tap.headers and signed.header.body == sha256(signed.body).digest():
            self._tap.bodies[signed.ref.hash] = signed.body
        return signed

    def chain(self, length, parent=None, epoch=None, **options):
        signed = []
        for _ in range(length):
            signed.append(parent := self.sign(parent, epoch, **options))
        return signed

    def vote(self, peers, batch, types=None):
        """Send votes, by default of every type that the plan lets it send to that peer."""
        header, body = batch.header, batch.body
        small = body is not None and len(body) <= self._world.limits.inline_bytes
        for peer in peers:
            if self.epochs.get(peer) != batch.ref.epoch:
                continue
            carried = batches.inline(header, body) if small else batch.ref.hash
            kinds = self.vote_types(peer, header) if types is None else types
            if votes := [wire.Vote(header.lane, header.slot, kind, carried) for kind in kinds]:
                self.say([peer], *votes)

    def vote_types(self, peer, header):
        terms = self._world.record.certificates.get(header.certificate)
        protocol, ranks = (terms.plans if terms else {}).get(self._tap.labels[header.lane >> 1], (None, ()))
        if self.label not in ranks or peer not in ranks:
            return []
        rank, to = ranks.index(self.label), ranks.index(peer)
        return sorted(
            {rule.type for rule in protocol.rules if rule.at >> rank & 1 and rule.targets(rank) >> to & 1}
        )

    def broadcast(self, peers, *signed, types=None):
        """As an origin does, but to these peers only."""
        for batch in signed:
            self._voted.add(batch.ref.hash)
            self.vote(peers, batch, types)
            if len(batch.body) > self._world.limits.inline_bytes:
                for piece in self._pieces(batch):
                    self.say([peer for peer in peers if peer in self.manners.serves], piece)

    def vouch(self, peers, *signed):
        """For batches of the peers' current epoch."""
        tips = {}
        for batch in signed:
            tips.setdefault(batch.header.lane, []).append((batch.ref.slot, batch.ref.hash))
        self.say(
            peers, wire.Status([(lane, each[: wire.MAX_TIPS]) for lane, each in tips.items()], True, True, 0)
        )

    def name(self, peers, *signed):
        """Hand over batches of earlier epochs."""
        for at in range(0, len(signed), wire.MAX_HEADERS):
            self.say(
                peers, wire.Handover([each.header for each in signed[at : at + wire.MAX_HEADERS]], [], True)
            )

    def ask(self, peers):
        for peer in peers:
            if (epoch := self.epochs.get(peer, (0, 0)))[0]:
                self.say([peer], wire.Ask(epoch[0], epoch[1] + 1))
                self.ready([peer], (epoch[0], epoch[1] + 1))

    def ready(self, peers, epoch):
        certificate, bundle = self._world.operator.chain.get(epoch[0]), self._world.bundles[epoch[0]].digest
        if self.key.public in certificate.index:
            signature = self.key.sign(batches.READY, batches.ready_text(certificate, epoch[1], bundle))
            self._tap.ready(self.label, epoch)
            self.say(peers, wire.Ready(*epoch, bundle, signature))
