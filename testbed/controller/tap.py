"""Listens to every link and every signature. It keeps the record's facts, and is all that liars know."""

from collections import Counter, deque
from hashlib import sha256

from rbfoundry.controller.machine import wire
from testbed.controller.judge import record as facts

SAMPLES = 64


class Tap:
    def __init__(self, timeline, record):
        self._timeline, self._record = timeline, record
        self.labels = []  # of the members, by the number of their key
        self.headers = {}  # by hash
        self.refs = {}  # by signature
        self.bodies = {}  # by hash; those that liars have made, or have seen inside a vote
        self._by_body = {}  # the hashes of the batches with each body
        self.hellos = {}  # one that proves each epoch
        self.samples = deque(maxlen=SAMPLES)  # the latest messages of honest members
        self.counts = Counter()  # of honest members' messages, by class name

    def lane(self, label, urgent=False):
        return 2 * self.labels.index(label) + urgent

    def signed(self, label, ref, header, at, payloads=None, size=None):
        """A signature in another member's lane is none."""
        if header.lane >> 1 != self.labels.index(label) or ref.hash in self.headers:
            return
        self.headers[ref.hash], self.refs[header.signature] = header, ref
        self._by_body.setdefault(header.body, []).append(ref.hash)
        parent = header.parent and self.headers.get(header.parent.hash)
        if payloads is None:
            count, size = (
                header.lines - (parent.lines if parent else 0),
                header.size - (parent.size if parent else 0),
            )
        else:
            count = len(payloads)
        before = header.parent and header.parent.hash
        joins = tuple(join.ref.hash for join in header.joins)
        batch = facts.Batch(
            ref.hash,
            at,
            label,
            bool(header.lane & 1),
            ref.place,
            before,
            count,
            size,
            payloads,
            joins,
            header.run,
        )
        self._record.batches[ref.hash] = batch
        self._timeline.note(f"{label} signs {batch} on {self.name(before)}: {count} lines, {size} bytes")

    def overhear(self, sender, receiver, messages):
        honest = sender not in self._record.liars
        for message in messages:
            kind = type(message)
            if kind is wire.Vote:
                self._vote(sender, receiver, message, honest)
            elif not honest:
                continue
            elif kind is wire.Status:
                for _, tips in message.tips:
                    for _, hash in tips:
                        self._vouch(sender, hash)
            elif isinstance(message, wire.Receipt):
                for ref in filter(None, (message.held, *message.ends())):
                    self._record.receipts.setdefault(ref.hash, {}).setdefault(sender, self._timeline.now)
            elif kind is wire.Ready:
                self.ready(sender, (message.certificate, message.round))
            elif kind is wire.Covered:
                self._vouch(sender, message.ref.hash)
            elif kind is wire.Handover:
                for header in message.headers:
                    self._vouch(sender, self.hash_of(header))
            elif kind is wire.Hello and message.certificate:
                self.hellos.setdefault((message.certificate, message.round), message)
            if honest:
                self.counts[kind.__name__] += 1
                self.samples.append(message)

    def ready(self, label, epoch):
        self._record.readies.setdefault(epoch, {}).setdefault(label, self._timeline.now)

    def hash_of(self, batch):
        """Of a hash, a header or an inline batch. It is empty if nobody has signed that."""
        if type(batch) is bytes:
            return batch
        ref = self.refs.get(batch.signature)
        return ref.hash if ref else b""

    def _vote(self, sender, receiver, vote, honest):
        hashes = [self.hash_of(vote.batch)]
        if type(vote.batch) is wire.Inline:
            if honest:
                self.bodies[hashes[0]] = vote.batch.body
            else:  # a member that holds the batch already has no need of a true signature
                hashes = self._by_body.get(sha256(vote.batch.body).digest(), ())
        for hash in hashes:
            self._record.votes.append(facts.Vote(self._timeline.now, sender, receiver, hash, vote.type))

    def _vouch(self, sender, hash):
        self._record.vouches.setdefault(hash, {}).setdefault(sender, self._timeline.now)

    def name(self, hash):
        return str(
            self._record.batches.get(hash) or (f"?{hash.hex()[:4]}" if hash is not None else "nothing")
        )

    def describe(self, message):
        """One message, for the transcript."""
        match message:
            case wire.Vote(type=kind, batch=batch):
                return (
                    f"Vote {kind} {self.name(self.hash_of(batch))}{'' if type(batch) is bytes else ' inline'}"
                )
            case wire.Status(tips=lanes):
                tips = [self.name(hash) for _, tips in lanes for _, hash in tips]
                return " ".join(["Status", *tips, *["started"] * message.started, *["level"] * message.level])
            case wire.Handover(headers=headers, more=more):
                names = [self.name(self.hash_of(header)) for header in headers]
                return " ".join(
                    ["Handover", *names, *["more"] * bool(more), *["complete"] * message.complete]
                )
            case wire.Hello(highest=headers):
                names = [self.name(self.hash_of(header)) for header in headers]
                return " ".join([f"Hello {message.certificate}.{message.round}", *names])
            case wire.Batch(header=header, offset=offset):
                return (
                    f"Batch {self.name(self.hash_of(header))} {offset}+{len(message.data)}/{message.length}"
                )
            case wire.Fetch(ref=ref):
                part = f"from {message.offset}" if message.bodies else "headers"
                return f"Fetch {self.name(ref.hash)} {part} above {message.above}"
            case (
                wire.Probe(ref=ref)
                | wire.Covered(ref=ref)
                | wire.More(ref=ref)
                | wire.Served(ref=ref)
                | wire.Cancel(ref=ref)
            ):
                return f"{type(message).__name__} {self.name(ref.hash)}"
            case wire.Ask() | wire.Ready():
                return f"{type(message).__name__} {message.certificate}.{message.round}"
            case wire.Again() | wire.CaughtUp():
                return repr(message)
        return type(message).__name__
