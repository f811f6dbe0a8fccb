"""The bytes that a group with plans puts on each link, worked out from the real messages' sizes.

It describes a settled group whose members all run. Sites are the unit, since that is how links are billed.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from functools import lru_cache
from itertools import combinations, pairwise, permutations
from typing import NamedTuple

from rbfoundry.controller.bundle import OriginPlan
from rbfoundry.controller.config import Timing
from rbfoundry.controller.keys import SIGNATURE_BYTES
from rbfoundry.controller.routes import cheapest_route
from rbfoundry.controller.streams import wire
from rbfoundry.controller.streams.batches import Line
from rbfoundry.core.adversary import Adversary
from rbfoundry.core.network import Network
from rbfoundry.core.pairs import Pairs, pairs_of
from rbfoundry.core.problem import Problem
from rbfoundry.core.protocol import ranks
from rbfoundry.language.parse import parse
from rbfoundry.language.tariff import traffic

ALARM_BYTES = 300
HEADER_BYTES = 2 * 52  # IPv4 and TCP with timestamps, for a frame's segment and for its acknowledgement
_SEAL_BYTES = 20  # a frame's length and its authentication tag
_TAG_BYTES = 13  # of a vote
_DAY_SECONDS = 86_400

Sites = tuple[str, str]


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
    member whose own vote has come first, votes may share a frame, and the last members to tell their counts
    need not tell them again.
    """

    sites: Sites
    alarm: Volume
    idle_day: Volume


def link_bytes(problem: Problem, plans: Sequence[OriginPlan]) -> list[LinkBytes]:
    """In the order of the sites' names. `alarm` is the mean over the plans, which must fit the network."""
    network, link = problem.network, _links_of(problem.network)
    heartbeat, with_counts, vote, vote_with_alarm = _frame_sizes()
    routes = Counter(link[hop] for pair in combinations(range(network.n), 2) for hop in _hops(network, *pair))
    alarm = defaultdict[Sites, Volume](Volume)
    for sites, pairs in routes.items():
        alarm[sites] = Volume(0, 2 * pairs * (with_counts - heartbeat))
    sent = {text: _sent_by(text, problem.adversary) for text in {plan.source for plan in plans}}
    frames, sizes = Counter[Sites](), Counter[Sites]()
    for plan in plans:
        places = [network.nodes.index(name) for name in plan.ranks]
        for (sender, receiver), votes in sent[plan.source].items():
            frames[sites := link[places[sender], places[receiver]]] += votes
            sizes[sites] += votes * vote + (vote_with_alarm - vote) * (receiver != 0)
    for sites, votes in frames.items():
        alarm[sites] = alarm[sites].plus(votes / len(plans), sizes[sites] / len(plans))
    return [LinkBytes(sites, alarm[sites], _idle_day(routes[sites])) for sites in sorted(routes)]


@lru_cache(maxsize=256)
def _sent_by(text: str, adversary: Adversary) -> dict[tuple[int, int], int]:
    return traffic(parse(text, adversary))


def idle_days_with_cuts(problem: Problem) -> dict[Sites, Volume]:
    """The most on each link, while statuses go round links that the fault models can cut."""
    network, link = problem.network, _links_of(problem.network)
    usual = {pair: [*_hops(network, *pair)] for pair in combinations(range(network.n), 2)}
    crossed = {pair: pairs_of(hops) for pair, hops in usual.items()}
    routes = Counter(link[hop] for hops in usual.values() for hop in hops)
    most = routes.copy()
    for cut in problem.adversary.cuts:
        moved = routes.copy()
        for pair in (pair for pair in usual if crossed[pair] & cut):
            moved.subtract(link[hop] for hop in usual[pair])
            moved.update(link[hop] for hop in _hops(network, *pair, cut))
        most |= moved
    return {sites: _idle_day(pairs) for sites, pairs in most.items()}


def _links_of(network: Network) -> dict[tuple[int, int], Sites]:
    site = {at: name for name, members in network.sites.items() for at in ranks(members)}
    return {
        (one, other): (min(site[one], site[other]), max(site[one], site[other]))
        for one, other in permutations(site, 2)
    }


def _hops(network: Network, start: int, end: int, cut: Pairs = 0) -> Iterator[tuple[int, int]]:
    route = cheapest_route(network, start, end, cut=cut)
    return pairwise(() if route is None else (start, *route, end))


def _idle_day(pairs: int) -> Volume:
    """For a link that lies on the routes of so many pairs."""
    beats = 2 * pairs * _DAY_SECONDS / Timing().heartbeat
    return Volume(beats, beats * _frame_sizes()[0])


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
