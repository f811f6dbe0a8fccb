"""Signed proof of how many broadcasts a lane has off any one branch, which needs nobody's word (rule 5).

A branch has at most one batch at each place. So headers that share a place prove the broadcasts of all but
one of them. A header shows how many it has only beside its parent's, and otherwise counts as one.
"""

from collections import defaultdict

import msgspec

from rbfoundry.controller.machine import rows
from rbfoundry.controller.machine.batches import ref_of
from rbfoundry.controller.machine.chains import Chains
from rbfoundry.controller.machine.context import Context
from rbfoundry.controller.machine.lane import Lane
from rbfoundry.controller.machine.wire import EVERYWHERE, MAX_COUNT, MAX_HEADERS, Header, Place, Ref


def _proven(headers: dict[Ref, Header], last: Place) -> int:
    counts: defaultdict[Place, list[int]] = defaultdict(list)
    for ref, header in headers.items():
        if ref.place <= last:
            parent = header.parent and headers.get(header.parent)
            before = parent.lines if parent else header.lines if header.parent else 0
            counts[ref.place].append(max(header.lines - before, 1))
    return min(sum(sum(each) - max(each) for each in counts.values()), MAX_COUNT)


class Rivals:
    def __init__(self, context: Context, chains: Chains) -> None:
        self._context, self._chains = context, chains
        self._headers: dict[Lane, dict[Ref, Header]] = {}
        self._counted: dict[Lane, tuple[Place, int]] = {}

    def of(self, lane: Lane) -> dict[Ref, Header]:
        """In the order in which they were learned."""
        if lane not in self._headers:
            saved = rows.read_note(self._context.store, f"rivals {lane.id}", list[Header], [])
            self._headers[lane] = {ref_of(self._context.group, header): header for header in saved}
        return self._headers[lane]

    def at_skipped_places(self, lane: Lane) -> int:
        """How many broadcasts they prove there."""
        if lane not in self._counted or self._counted[lane][0] != lane.state.skipped:
            self._counted[lane] = lane.state.skipped, _proven(self.of(lane), lane.state.skipped)
        return self._counted[lane][1]

    def on_delivered(self, lane: Lane, ref: Ref) -> None:
        """Keep the proof if another delivered batch is at that place."""
        if len(self.of(lane)) >= MAX_HEADERS:
            return
        chains, found = self._chains, {}
        for hash, _ in self._context.store.scan(rows.place_key(rows.RECORD, lane.id, ref.place), limit=4):
            for each in ref, Ref(*ref.place, hash):
                if (record := chains.record(lane, each)) and record.entry:
                    found[each], parent = record.header, record.header.parent
                    if parent and record.count > 1 and (before := chains.record(lane, parent)):
                        found[parent] = before.header
        for hash, data in self._context.store.scan(rows.place_key(rows.HEAD, lane.id, ref.place), limit=4):
            if chains.has_delivered(lane, head := Ref(*ref.place, hash)):  # its header outlives its body
                found[head] = msgspec.msgpack.decode(data, type=Header)
        if news := self._news(lane, found):
            self._add(lane, news)

    def on_told(self, lane: Lane, headers: list[Header]) -> None:
        told = {ref_of(self._context.group, header): header for header in headers if header.lane == lane.id}
        if news := self._news(lane, told):
            for ref, header in news.items():
                self._chains.check_header(lane, ref, header)
            self._add(lane, news)

    def _news(self, lane: Lane, headers: dict[Ref, Header]) -> dict[Ref, Header]:
        """Those that there is room for, if they prove more."""
        known = self.of(lane)
        news = dict([each for each in headers.items() if each[0] not in known][: MAX_HEADERS - len(known)])
        return news if news and _proven(known | news, EVERYWHERE) > _proven(known, EVERYWHERE) else {}

    def _add(self, lane: Lane, news: dict[Ref, Header]) -> None:
        self._headers[lane] |= news
        self._counted.pop(lane, None)
        rows.write_note(self._context.store, f"rivals {lane.id}", list(self._headers[lane].values()))
        lane.stir()
