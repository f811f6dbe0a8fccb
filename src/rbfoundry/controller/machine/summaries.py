"""Lets a member bear witness to values long after it has pruned them and their digests.

Members prune at different moments, so too few may hold a value for a peer to believe it, and too few may have
pruned it for the peer to skip it. A value's digest therefore outlasts it. When the digests go too, one hash
of each block of them stays. Any peer that holds the values can list the digests, and the hash proves that.
"""

from collections.abc import Iterable, Iterator

import msgspec

from rbfoundry.controller.machine import store as tables
from rbfoundry.controller.machine.peers import Peer
from rbfoundry.controller.machine.store import Store, slot_key, stream_key
from rbfoundry.controller.machine.streams import Stream
from rbfoundry.controller.machine.wire import Summary, Vouch, digest, encode

BLOCK = 256  # slots
SPARE_DIGESTS = 1024  # are kept of each stream, and `_A_VALUE` more for each value that is kept
_SPARE_SUMMARIES = 8192  # the same. They reach back over as many values as 1 GiB of history can hold
_A_VALUE = 4
_ROWS = 4 * BLOCK  # at a time

_decode_run = msgspec.msgpack.Decoder(tuple[int, int, bytes]).decode


def block_of(slot: int) -> range:
    return range(slot - slot % BLOCK, slot - slot % BLOCK + BLOCK)


def _hash(digests: Iterable[bytes]) -> bytes:
    return digest(encode(list(digests)))


def fold(store: Store, stream: Stream) -> None:
    """Replace the oldest digests by their summaries. In a block with a gap, only the last run counts."""
    kept = _A_VALUE * (stream.base - stream.floor)
    if (first := stream.floor - kept - SPARE_DIGESTS) < BLOCK:
        return
    prefix = stream_key(tables.DIGEST, stream.id)
    digests = {int.from_bytes(key): data for key, data in store.scan(prefix, limit=_ROWS)}
    first = block_of(min(first, max(digests)) if len(digests) == _ROWS else first).start
    runs: dict[int, range] = {}
    for slot in [slot for slot in digests if slot < first]:
        run = runs.get(slot // BLOCK)
        runs[slot // BLOCK] = range(run.start if run and run.stop == slot else slot, slot + 1)
        store.put(prefix + slot.to_bytes(8), None)
    prefix = stream_key(tables.SUMMARY, stream.id)
    for block, run in runs.items():
        store.put(
            prefix + block.to_bytes(8), encode((run.start, run.stop, _hash(map(digests.__getitem__, run))))
        )
    for key, _ in store.scan(prefix, limit=2 * len(runs)) if runs else ():
        if int.from_bytes(key) < first // BLOCK - kept - _SPARE_SUMMARIES:
            store.put(prefix + key, None)


def read(store: Store, stream: Stream, slot: int) -> Summary | None:
    """Of the block that holds `slot`."""
    data = store.get(slot_key(tables.SUMMARY, stream.id, slot // BLOCK))
    return None if data is None else Summary(stream.id, *_decode_run(data))


def is_folded(store: Store, stream: Stream, slot: int) -> bool:
    """Whether a slot that has no digest was taken, and not skipped. The very oldest are not known."""
    summary = read(store, stream, slot)
    return summary.start <= slot < summary.stop if summary else slot < stream.floor - _SPARE_SUMMARIES * BLOCK


class Outlines:
    """What the peers have said of the one block that a member is fetching."""

    def __init__(self, block: range) -> None:
        self.block = block
        self.summaries: dict[Peer, Summary] = {}
        self.asked_at: dict[Peer, tuple[float, int]] = {}  # the request that each one's summary has answered
        self._digests: dict[Peer, dict[int, bytes]] = {}

    def add_summary(self, peer: Peer, summary: Summary) -> None:
        if self.block.start <= summary.start < summary.stop <= self.block.stop:
            self.summaries[peer] = summary

    def add_digests(self, peer: Peer, vouch: Vouch) -> bool:
        """Returns whether any was new, and begins or ends a summary's run."""
        listed = self._digests.setdefault(peer, {})
        items = enumerate(vouch.items, vouch.start)
        new = {slot: item for slot, item in items if slot in self.block and slot not in listed}
        listed.update(new)
        return any(each.start in new or each.stop - 1 in new for each in self.summaries.values())

    def proven(self) -> Iterator[tuple[Peer, Vouch]]:
        """What each summary stands for, where some peer has listed it."""
        for peer, summary in self.summaries.items():
            for listed in self._digests.values():
                digests = [listed.get(slot, b"") for slot in range(summary.start, summary.stop)]
                if _hash(digests) == summary.hash:
                    yield peer, Vouch(summary.stream, summary.start, digests)
                    break
