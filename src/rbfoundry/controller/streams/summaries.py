"""Keeps a connection's first status short, however many streams there have been.

Each name's latest streams are listed one by one, and the rest are folded into a hash. A receiver that has the
same hash takes its own counts for the sender's. One that has not asks for them.
"""

from hashlib import sha256

from rbfoundry.controller.streams.context import Context
from rbfoundry.controller.streams.peers import Link
from rbfoundry.controller.streams.state import StreamState
from rbfoundry.controller.streams.wire import Counts, Order, Summary, pack

UNFOLDED = 2  # streams of each name


def streams_of(context: Context, name: str) -> list[StreamState]:
    """Those that the member lists, the highest first."""
    rows = context.lanes[name][0].rows
    return [rows[order].stream for order in sorted(rows, reverse=True)]


def summary_of(name: str, below: Order, streams: list[StreamState]) -> Summary:
    counts = [(each.id, [(row.at.count, row.at.stable) for row in each.rows]) for each in streams]
    return Summary(name, below, sha256(pack(counts)).digest())


def take_summary(context: Context, link: Link, summary: Summary) -> bool:
    """Returns whether it matches."""
    streams = [each for each in streams_of(context, summary.name) if each.order < summary.below]
    if summary != summary_of(summary.name, summary.below, streams):
        return False
    for stream in streams:
        stream.listers[link.peer] = True
        link.unlisted.pop(stream, None)
        for row in stream.rows:
            if row.at.count or row.at.stable:
                row.said[link.peer] = Counts(stream.id, row.urgent, row.at.count, row.at.stable, row.at.count)
    return True
