"""Writes a member's votes to its links, and hands each peer's own votes back to it.

Under Byzantine faults each vote has a tag that only its voter can make, so none can be handed back falsely.
The tag begins with the vote's date, so none can be kept back until its voter has recovered.
"""

import hmac
from hashlib import blake2s

from rbfoundry.controller.streams.batches import digest_of
from rbfoundry.controller.streams.context import Context
from rbfoundry.controller.streams.history import Cache, History
from rbfoundry.controller.streams.peers import Frame, Link
from rbfoundry.controller.streams.state import Row
from rbfoundry.controller.streams.votes.instance import Candidate, Instance
from rbfoundry.controller.streams.wire import Intent, Recalled, Vote, pack

_TAG_BYTES = 10  # after the date
_DIGEST, _HEADER, _WHOLE = range(3)  # how much of its batch a vote carries


def _tag(secret: bytes, date: bytes, digest: bytes, kind: int) -> bytes:
    """`date` is a packed `Life`. Those sort as their numbers do."""
    return date + blake2s(digest + kind.to_bytes(4) + date, key=secret, digest_size=_TAG_BYTES).digest()


def owe(link: Link, instance: Instance) -> None:
    """The peer is owed all of the instance's votes again, with their batches."""
    instance.told.pop(link.peer, None)
    instance.intended.pop(link.peer, None)
    for candidate in instance.candidates.values():
        candidate.holders &= ~link.peer.bit
    link.votes[instance.slots.row.urgent][instance] = None
    link.wake()


class Ballots:
    def __init__(self, context: Context, history: History, cache: Cache) -> None:
        self._context, self._history, self._cache = context, history, cache
        self._secret = context.folder.secrets[context.me.key] = context.keys.derive(b"vote tag")

    def voter(self, recalled: Recalled) -> bytes | None:
        """Which of the folder's keys has cast the vote, unless the time for handing it back is over.

        An earlier key may have been stolen, so its tags count only in its own epochs.
        """
        context, digest, date = self._context, digest_of(recalled.header), recalled.tag[:-_TAG_BYTES]
        for key, secret in context.folder.secrets.items():
            if hmac.compare_digest(recalled.tag, _tag(secret, date, digest, recalled.type)):
                end = context.chain.last_with(key).number + 1
                is_in_time = pack(context.folder.settled) <= date < pack((end, 0))
                return key if is_in_time and (key == context.me.key or recalled.stream.epoch < end) else None
        return None

    def hand_back(self, link: Link, frame: Frame) -> None:
        while link.recalls and frame.room > 0:
            frame.add(link.recalls.popleft())

    def fill(self, link: Link, frame: Frame, urgent: bool) -> None:
        owed, peer = link.votes[urgent], link.peer
        while owed and frame.room > 0:
            instance = next(iter(owed))
            del owed[instance]
            if (rank := instance.slots.rank_of.get(peer)) is None:
                continue
            if instance.slots.epoch.saves_votes and peer.standing and peer.standing.saves_for_peers:
                for digest, kind, _ in instance.cast[instance.intended.get(peer, 0) :]:
                    frame.add(Intent(instance.candidates[digest].header, kind, self._tag(digest, kind)))
                instance.intended[peer] = len(instance.cast)
            for digest, kind, ranks in instance.cast[instance.told.get(peer, 0) : instance.released]:
                if ranks >> rank & 1:
                    candidate = instance.candidates[digest]
                    form = _DIGEST if candidate.holders & peer.bit else _WHOLE if rank else _HEADER
                    frame.add(candidate.encoded.get((kind, form)) or self._encode(candidate, kind, form))
                    candidate.holders |= peer.bit
                    peer.votes_sent += 1
            instance.told[peer] = instance.released

    def _tag(self, digest: bytes, kind: int) -> bytes:
        return _tag(self._secret, pack(self._context.folder.known), digest, kind)

    def _encode(self, candidate: Candidate, kind: int, form: int) -> bytes:
        slots, digest, header = candidate.instance.slots, candidate.digest, candidate.header
        tag = self._tag(digest, kind) if slots.epoch.has_liars else b""
        is_small = form == _WHOLE and header.size <= self._context.limits.inline_bytes
        body = self._body(slots.row, digest, header.slot) if is_small else None
        data = pack(Vote(kind, digest if form == _DIGEST else header, tag, body or b""))
        candidate.encoded[kind, form] = data
        return data

    def _body(self, row: Row, digest: bytes, slot: int) -> bytes | None:
        if batch := self._cache.at(row, slot).get(digest):
            return batch.body
        record = self._history.record(row, slot) if slot < row.at.held else None
        return self._history.body(row, slot) if record and record.digest == digest else None
