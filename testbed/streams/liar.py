"""A Byzantine member. It runs a true machine as a puppet, bends what that says, and forges the rest.

It hears everything on every connection, and all liars act together. It signs only with liars' keys.
"""

from collections import defaultdict

from msgspec.structs import replace

from rbfoundry.controller.certificates.closing import Drained
from rbfoundry.controller.streams import batches, wire
from rbfoundry.core.errors import InputError
from testbed.streams import lies
from testbed.streams.device import Device

PIECE_BYTES = 16 << 10


class Liar(Device):
    is_lying = True

    def __init__(self, device):
        super().__init__(device.world, device.label, device.files)
        self.store, self.fingerprint, self.next_start = device.store, device.fingerprint, device.next_start
        self.bend = None  # gives the message, or None, for a receiver's name and a message of the puppet's
        self.hides_certificates = False
        self.offered = defaultdict(dict)  # by receiver's name, stream and lane: the batches, by slot
        self._rivals, self._listed = {}, defaultdict(set)

    # The puppet.

    def _begin_programs(self):
        pass

    def read(self):
        pass

    def _tell_programs(self, effects):
        pass

    def _exit(self):
        pass

    def _on_saved(self, tags):
        pass

    def dials(self, peer):
        return True

    def admits(self, peer):
        return True

    def certificates_after(self, number):
        return () if self.hides_certificates else super().certificates_after(number)

    def connected(self, peer, known):
        self._listed.pop(peer.label, None)
        super().connected(peer, known)

    def receive(self, peer, frame):
        try:
            messages = wire.decode(frame)
        except wire.Malformed:
            return
        for message in messages:
            if type(message) is wire.Pull and (peer.name, message.stream, message.urgent) in self.offered:
                self._serve(peer, message)
        super().receive(peer, frame)

    def _send(self, pipe, frame):
        messages = wire.decode(frame)
        self.world.tap.listen(self, messages)
        messages = [message for message in messages if not self._contradicts(pipe.receiver.name, message)]
        if self.bend:
            bent = (self.bend(pipe.receiver.name, message) for message in messages)
            messages = [message for message in bent if message]
        self._put(pipe, messages)

    def _contradicts(self, name, message):
        """The puppet must not take back a count that the liar has claimed."""
        return isinstance(message, wire.Counts) and (name, message.stream, message.urgent) in self.offered

    def _put(self, pipe, messages):
        """Keeps to the wire's grammar, so as not to be found out by mistake."""
        tap, listed, whole = self.world.tap, self._listed[pipe.receiver.label], []
        for message in messages:
            header = tap.header_of(message)
            if type(message) is wire.Vote and header:
                message = replace(message, batch=header)
            id = header.stream if header else getattr(message, "stream", None)
            if type(message) is wire.Listed:
                listed.add(tap.note_stream(message.stream))
            elif isinstance(id, bytes) and id not in listed and id in tap.streams:
                listed.add(id)
                whole.append(wire.Listed(tap.streams[id]))
            whole.append(message)
        self.world.network.send(pipe, wire.encode(whole))

    def set_bend(self, bend):
        """Its connections begin again, so that each peer gets a whole status in the new mood."""
        self.bend = bend
        self.world.network.reset(lambda pipe: pipe.sender is self)

    def broadcast(self, size=0, urgent=False):
        """By the puppet. Returns the payload."""
        payload = self._payload(size)
        try:
            if self.machine.has_room(urgent):
                self.machine.broadcast(payload, urgent)
        except InputError:
            pass
        self.wake()
        return payload

    def move(self):
        lies.move(self)

    # Forging.

    def _payload(self, size=0):
        payload = self.world.payload("x", size)
        self.world.record.lies[payload] = self.label, self.world.now
        return payload

    def say(self, names, *messages):
        for pipe in list(self.links.values()):
            if pipe.receiver.name in names:
                self._put(pipe, messages)

    def own_streams(self):
        """The ids of those that its key has signed, the newest last."""
        return [id for id, stream in self.world.tap.streams.items() if stream.key == self.key.public]

    def open_stream(self, epoch=None, rank=1, blanks=(), **fields):
        """Signs a stream, and returns its id. Nobody has been told of it."""
        world = self.world
        own = [number for number, terms in world.record.certificates.items() if self.label in terms.roster]
        epoch, nonce = epoch or own[-1], world.random.randbytes(16)
        bundle = world.bundles.get(epoch, world.files.bundle).digest
        stream = replace(wire.Stream(self.key.public, epoch, rank, nonce, bundle, tuple(blanks)), **fields)
        return world.tap.note_stream(batches.sign_stream(self.key, world.files.chain.first.group, stream))

    def forge(self, stream, slot=0, urgent=False, size=0, after=None):
        """Signs a batch of one new payload."""
        line = batches.Line(self._payload(size), len(self.world.record.lies))
        batch = batches.make_batch(self.key, stream, urgent, slot, [line], after=after)
        self.world.tap.note_batch(batch.header, batch.body)
        return batch

    def rival_of(self, header):
        """Another batch for the slot, if a liar has the stream's key."""
        world, slot = self.world, (header.stream, header.urgent, header.slot)
        stream = world.tap.streams.get(header.stream)
        owner = stream and world[world.labels[stream.key]]
        if not (owner and owner.is_lying):
            return None
        if slot not in owner._rivals:
            owner._rivals[slot] = owner.forge(header.stream, header.slot, header.urgent)
        return owner._rivals[slot]

    def vote(self, names, batch, *types):
        """In the protocol's types of message, which are numbered in the order in which it names them."""
        is_small = len(batch.body) <= self.limits.inline_bytes
        votes = [wire.Vote(kind, batch.header, bytes(16), batch.body * is_small) for kind in types]
        self.say(names, *votes, *() if is_small else _pieces(batch))

    def recall(self, names, batch, kind):
        """Hands back a vote that they have never cast."""
        stream = self.world.tap.streams[batch.header.stream]
        self.say(names, wire.Recalled(stream, batch.header, kind, bytes(16)))

    def offer(self, names, batch):
        """Claims to have vouched for the batch, and serves it, asked or not."""
        header = batch.header
        row = header.stream, header.urgent
        for name in names:
            self.offered[name, *row][header.slot] = batch
        counts = wire.Counts(*row, header.slot + 1, header.slot + 1, 0, batch.digest[:8])
        self.say(names, counts, wire.Offers(*row, header.slot, [batch.digest]), *_pieces(batch))

    def _serve(self, peer, pull):
        row = pull.stream, pull.urgent
        for slot, batch in self.offered[peer.name, *row].items():
            if pull.start <= slot < pull.stop or pull.bodies <= slot < pull.stop:
                self.say(peer.name, wire.Offers(*row, slot, [batch.digest]), *_pieces(batch))
        self.say(peer.name, wire.Pulled(*row))

    def call_old(self, names, id, count):
        """Says that it has passed and deleted so many slots of the stream, in both lanes."""
        stream = self.world.tap.streams[id]
        origin, place = (
            self.world.labels[stream.key][0],
            wire.Place(wire.Order(stream.epoch, stream.rank, id), count),
        )
        for urgent in (False, True):
            counts = wire.Counts(id, urgent, count, count, count)
            self.say(names, wire.Mark(origin, urgent, place), counts)

    def pose_in(self, names, epoch):
        """A whole status, by which the epoch is the newest and is open."""
        bundles = tuple(
            (number, bundle.digest) for number, bundle in self.world.bundles.items() if number <= epoch
        )
        self.say(names, wire.Standing(epoch, 1, bundles, started=True), wire.Complete())

    def claim_to_have_drained(self, names):
        for certificate in self.world.files.chain.after(1):
            drained = Drained.of(self.key, certificate)
            self.say(names, wire.HasDrained(drained.key, drained.number, drained.signature))


def payload_of(batch):
    return batches.read_body(batch.body)[0].payload


def _pieces(batch):
    offsets = range(0, len(batch.body), PIECE_BYTES)
    return [wire.Piece(batch.header, offset, batch.body[offset : offset + PIECE_BYTES]) for offset in offsets]
