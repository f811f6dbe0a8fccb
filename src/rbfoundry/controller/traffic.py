"""The bytes that a group with plans puts on each link, worked out from the real messages' sizes.

It describes a settled group without faults. Sites are the unit, since that is how links are billed.
"""

from collections import Counter, defaultdict
from collections.abc import Sequence
from itertools import combinations, pairwise
from typing import NamedTuple

from rbfoundry.controller.bundle import OriginPlan
from rbfoundry.controller.config import Timing
from rbfoundry.controller.keys import SIGNATURE_BYTES
from rbfoundry.controller.routes import cheapest_route
from rbfoundry.controller.streams import wire
from rbfoundry.controller.streams.batches import Line
from rbfoundry.core.problem import Problem
from rbfoundry.language.parse import parse
from rbfoundry.language.tariff import traffic

ALARM_BYTES = 300
HEADER_BYTES = 2 * 52  # IPv4 and TCP with timestamps, for a frame's segment and for its acknowledgement
_SEAL_BYTES = 20  # a frame's length and its authentication tag
_TAG_BYTES = 13  # of a vote
_DAY_SECONDS = 86_400


class Volume(NamedTuple):
    """Both directions together. `size` is the bytes that TCP is given."""

    frames: float = 0
    size: float = 0

    @property
    def with_headers(self) -> int:
        return round(self.size + self.frames * HEADER_BYTES)

    def plus(self, frames: float, size: float) -> "Volume":
        return Volume(self.frames + frames, self.size + size)


class LinkBytes(NamedTuple):
    """Between two sites, or within one if they are the same.

    `alarm` is what one broadcast of ALARM_BYTES adds, at most: a vote carries no copy of the alarm to a
    member whose own vote has come first, and votes may share a frame.
    """

    sites: tuple[str, str]
    alarm: Volume
    idle_day: Volume


def link_bytes(problem: Problem, plans: Sequence[OriginPlan]) -> list[LinkBytes]:
    """In the order of the sites' names. `alarm` is the mean over the plans, which must fit the network."""
    network = problem.network
    site = {node: name for name, members in network.sites.items() for node in network.names(members)}
    alarm, idle = defaultdict[tuple[str, str], Volume](Volume), defaultdict[tuple[str, str], Volume](Volume)

    def link(one: str, other: str) -> tuple[str, str]:
        return min(site[one], site[other]), max(site[one], site[other])

    heartbeat, vouch, vote, vote_with_alarm = _frame_sizes()
    beats = 2 * _DAY_SECONDS / Timing().heartbeat
    for start, end in combinations(range(network.n), 2):
        route = cheapest_route(network, start, end)
        for hop in () if route is None else pairwise(network.nodes[at] for at in (start, *route, end)):
            idle[link(*hop)] = idle[link(*hop)].plus(beats, beats * heartbeat)
            alarm[link(*hop)] = alarm[link(*hop)].plus(0, 2 * (vouch - heartbeat))
    sent = {
        text: traffic(parse(text, problem.adversary, may_be_signed=True))
        for text in {plan.source for plan in plans}
    }
    frames, sizes = Counter[tuple[str, str]](), Counter[tuple[str, str]]()
    for plan in plans:
        for (sender, receiver), votes in sent[plan.source].items():
            frames[ends := (plan.ranks[sender], plan.ranks[receiver])] += votes
            sizes[ends] += votes * vote + (vote_with_alarm - vote) * (receiver != 0)
    for ends, votes in frames.items():
        alarm[link(*ends)] = alarm[link(*ends)].plus(votes / len(plans), sizes[ends] / len(plans))
    return [LinkBytes(sites, alarm[sites], idle[sites]) for sites in sorted(idle)]


def _frame_sizes() -> list[int]:
    """Counters take the room that they need after a thousand broadcasts.

    A member tells its count of a lone alarm, and later that it is stable.
    """
    slot, digest, stream, tag = 1000, bytes(32), bytes(wire.STREAM_ID_BYTES), bytes(_TAG_BYTES)
    body = wire.pack([Line(bytes(ALARM_BYTES), slot, 1 << 60)])
    header = wire.Header(
        stream, False, slot, digest, len(body), 1, slot, slot, False, signature=bytes(SIGNATURE_BYTES)
    )
    counts = wire.Counts(stream, False, slot, slot, 0, digest[:8])
    frames: list[list[wire.Message]] = [
        [],
        [counts, counts],
        [wire.Vote(0, digest, tag)],
        [wire.Vote(0, header, tag, body)],
    ]
    return [len(wire.encode(frame)) + _SEAL_BYTES for frame in frames]
