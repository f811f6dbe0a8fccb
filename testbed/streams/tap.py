"""Listens to every connection: for the judge, for the liars, for the transcript and for tests' filters."""

from collections import defaultdict

from msgspec.structs import astuple, replace

from rbfoundry.controller.streams import batches, wire
from testbed.streams.device import TAG
from testbed.streams.judge.record import COUNTER_DIGITS, IMAGE, Stream, need


def is_vote(message):
    return type(message) is wire.Vote


def is_offer(message):
    """An offer, or a part of a body."""
    return type(message) in (wire.Offers, wire.Piece, wire.Pulled)


def is_data(message):
    return is_vote(message) or is_offer(message)


def _lane_of_part(message):
    """Of a piece that is not a whole body."""
    if type(message) is not wire.Piece or (message.header and len(message.data) == message.header.size):
        return None
    return "urgent body" if message.header and message.header.urgent else "ordinary body"


class Tap:
    def __init__(self, world, shows_frames):
        self._world, self._shows_frames = world, shows_frames
        self.streams, self._facts = {}, {}  # by id
        self.headers, self.bodies = {}, {}  # by digest. Only bodies that ride on votes are kept.
        self.slots = defaultdict(dict)  # by stream, lane and slot: the tags of the payloads, by digest
        self.tags = []  # of votes
        self.cast = defaultdict(list)  # by name: the type, the digest and the tag of each of its votes
        self.samples = {}  # the last message of each kind
        self._witnesses = defaultdict(set)  # by key and digest: the runs that have had its vote
        self._votes = {}  # by key, stream, lane, slot and type: the run that first voted for each digest

    def connected(self, path):
        if self._shows_frames:
            self._world.note(f"    {' - '.join(map(str, path))} connect")

    def note_batch(self, header, body=b""):
        digest = batches.digest_of(header)
        self.headers[digest] = header
        if header.stream in self._facts:
            self._world.record.batches[digest.hex()] = self._facts[header.stream]
        tags = self.slots[header.stream, header.urgent, header.slot].setdefault(digest, [])
        if body and not tags:
            tags += TAG.findall(body)
        if len(body) == header.size:
            self.bodies[digest] = body
        return digest

    def note_stream(self, stream, sender=None):
        """The first to show a stream is the folder that has opened it, or a liar."""
        world = self._world
        order = batches.order_of(world.files.chain.first.group, stream)
        if order.id not in self.streams and stream.key in world.labels:
            run = sender.run if sender and not sender.is_lying else None
            begin, label = batches.version(order, 0)[:-COUNTER_DIGITS], world.labels[stream.key]
            fact = Stream(begin, label, stream.epoch, world.now, run, frozenset(stream.blanks))
            world.record.streams.append(self._facts.setdefault(order.id, fact))
        self.streams[order.id] = stream
        return order.id

    def header_of(self, message):
        """Of a vote or a piece."""
        batch = message.batch if is_vote(message) else getattr(message, "header", None)
        return self.headers.get(batch) if isinstance(batch, bytes) else batch

    def stream_of(self, call):
        """The id of the stream in which a broadcast was signed, once it has been on the wire."""
        return self.headers[bytes.fromhex(call.id[:64])].stream

    def voters(self, digest):
        """The names of the correct members that have voted for the batch."""
        return "".join(sorted({label[0] for (label, *_), cast in self._votes.items() if digest in cast}))

    def votes_of(self, label):
        return sum(len(cast) for (voter, *_), cast in self._votes.items() if voter == label)

    def overhear(self, pipe, frame, drop):
        """Returns what is left of the frame."""
        is_correct = not pipe.sender.is_lying
        try:
            messages = wire.decode(frame)
        except wire.Malformed as malformed:
            need(not is_correct, "wire", f"{pipe.sender} sends {malformed}")
            return frame
        if is_correct:
            self.listen(pipe.sender, messages)
        if drop:
            kept = list(self._filter(pipe, messages, drop))
            frame, messages = wire.encode(kept) if kept or not messages else None, kept
        if self._shows_frames and messages:
            self._world.note(
                f"    {pipe.sender} > {pipe.receiver}  {'; '.join(map(self.describe, messages))}"
            )
        return frame

    def listen(self, sender, messages):
        for message in messages:
            kind = type(message)
            self.samples[kind] = message
            if kind is wire.Vote:
                self.tags.append(message.tag)
                digest = message.batch
                if type(digest) is wire.Header:
                    digest = self.note_batch(message.batch, message.body)
                if digest in self.headers and not sender.is_lying:
                    self._note_vote(sender, message.type, digest)
                    self.cast[sender.name].append((message.type, digest, message.tag))
            elif kind is wire.Piece and message.header and not message.offset:
                self.note_batch(message.header, message.data)
            elif kind is wire.Listed:
                self.note_stream(message.stream, sender)
            elif kind is wire.Standing and message.blank:
                self._world.record.blanks[message.blank] = self._world.now

    def _note_vote(self, sender, kind, digest):
        header, world = self.headers[digest], self._world
        slot = header.stream, header.urgent, header.slot
        if len(rivals := self.slots[slot]) > 1 and (stream := self.streams.get(header.stream)):
            origin = world.labels[stream.key]
            need(origin in world.record.liars, "forks", f"{origin} has signed two batches for one slot")
        if fact := self._facts.get(header.stream):
            world.record.voted.add((sender.run, fact.label))
        cast = self._votes.setdefault((sender.label, *slot, kind), {})
        cast.setdefault(digest, sender.run)
        forgotten = [
            other for other, run in cast.items() if run.folder is not sender.folder and other != digest
        ]
        if forgotten and self._is_on_an_image(sender) and not self._could_be_told(sender, forgotten):
            tags = {tag for rival in rivals.values() for tag in rival}
            for payload in [*world.record.lies, *world.record.calls]:
                if TAG.match(payload)[0] in tags:
                    world.record.second_votes.setdefault(payload, set()).add(sender.label)

    def arrived(self, pipe, frame):
        if self._world.record.liars and not (pipe.sender.is_lying or pipe.receiver.is_lying):
            for vote in filter(is_vote, wire.decode(frame)):
                digest = vote.batch if isinstance(vote.batch, bytes) else batches.digest_of(vote.batch)
                self._witnesses[pipe.sender.label, digest].add(pipe.receiver.run)

    def _could_be_told(self, device, digests):
        """Whether a process in its reach has had its vote for one of the batches."""
        runs = {device.links[label].receiver.run for label in device.reach if label in device.links}
        return any(runs & self._witnesses[device.label, digest] for digest in digests)

    def _is_on_an_image(self, device):
        """Or on one of two running copies, neither of which can know of the other."""
        record = self._world.record
        is_image = any(run.folder is device.folder and run.start == IMAGE for run in record.runs)
        return is_image or device.label in record.twins

    def _filter(self, pipe, messages, drop):
        """What passes must still be what a correct member could send.

        So a header that was lost rides on the next vote, a body is lost whole, and a lost part of a status
        takes all that follows with it.
        """
        lost = pipe.lost
        for message in messages:
            if type(message) in (wire.Ping, wire.Received):
                yield message
                continue
            lane = _lane_of_part(message)
            is_tail = lane and (message.header is None or (message.offset and lane in lost))
            is_lost = lane in lost if is_tail else drop(pipe.sender.name, pipe.receiver.name, message)
            if lane and not is_lost:
                lost.pop(lane, None)
            if not (is_lost or "status" in lost):
                first = lost.pop(message.batch, None) if is_vote(message) else None
                yield (
                    replace(message, batch=first.batch, body=message.body or first.body) if first else message
                )
                continue
            lost["any"] = None
            if lane:
                lost[lane] = None
            elif is_vote(message) and type(message.batch) is wire.Header:
                lost[batches.digest_of(message.batch)] = message
            elif not is_data(message):
                lost["status"] = None

    def describe(self, message):
        fields = astuple(message)
        if type(message) in (wire.Vote, wire.Piece, wire.Recalled) and (header := self.header_of(message)):
            tags = self.slots[header.stream, header.urgent, header.slot].get(batches.digest_of(header), [])
            detail = message.offset if type(message) is wire.Piece else message.type
            fields = detail, header.stream, header.urgent, header.slot, *(tag.decode() for tag in tags)
        elif type(message) is wire.Listed:
            fields = (self.note_stream(message.stream),)
        return f"{type(message).__name__} {' '.join(map(self._describe_value, fields))}".strip()

    def _describe_value(self, value):
        if isinstance(value, bytes):
            if stream := self.streams.get(value):
                return f"{self._world.labels.get(stream.key)}@{stream.epoch}.{stream.rank}.{value[:1].hex()}"
            return self._world.labels.get(value) or value[:2].hex() or "-"
        if isinstance(value, wire.Order):
            return self._describe_value(value.id)
        if isinstance(value, tuple | list):
            return f"({' '.join(map(self._describe_value, value))})"
        return "-" if value is None else str(value)
