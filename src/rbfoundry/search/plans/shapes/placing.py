"""Fits a library's shapes to one origin's network, and orders them by the price that the ranker forecasts.

It is a tournament. Every shape has its sites matched, and the best then have their nodes exchanged, at first
briefly. Shapes come from the problem's own shelf, and from its nearest kin while that is thin.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from rbfoundry.core.families import cheapest
from rbfoundry.core.protocol import ORIGIN, ranks
from rbfoundry.language.obstacles import obstacles
from rbfoundry.search.plans._native import ffi, lib
from rbfoundry.search.plans.ground import Ground
from rbfoundry.search.plans.shapes.faults import distance, shelf_name
from rbfoundry.search.plans.shapes.library import Entry, Library
from rbfoundry.search.plans.shapes.outlines import OUTLINE, SLOWNESS_STEPS, outline_of
from rbfoundry.search.plans.shapes.ranker import MESSAGE_FEATURES, MISFITS, NODE_FEATURES
from rbfoundry.search.plans.shapes.shape import (
    ENGINES,
    CommitteeRules,
    NetRules,
    Shape,
    packed,
    unpacked_shape,
)

GONE: int = lib.GONE
_PLACING = np.dtype(
    [("shape", "i4"), ("misfits", "i4", len(MISFITS)), ("forecast", "f4"), ("place", "u1", 16)]
)
_ENDS = np.cumsum([len(MESSAGE_FEATURES), len(NODE_FEATURES), len(MISFITS)])
_NETS = ENGINES.index(NetRules)  # which cannot be repaired, and so must fit as they are
_MOST_DISTANCE, _MOST_SHELVES = 3.5, 4
_LOSSES = 5  # the first features of a message, which say that it is lost
_MOST_BARREN = 3  # tournaments in a row that give nothing new
_DEAR = 2  # units
_NO_LINK = 10  # units, for a new node's writers


class Kin(NamedTuple):
    """A shape from this very network, with the places at which its placing begins."""

    shape: Shape
    places: list[int]


@dataclass
class Placed:
    entry: Entry
    places: list[int]  # of the shape's nodes
    forecast: float
    price: float  # of those of its messages that have a link here
    features: tuple[float, ...]
    traffic: NDArray[np.int64]  # its messages from each site to each other, and each site's nodes of the core
    fits: bool  # it is from the problem's own shelf, and has lost no message and gained no node

    @cached_property
    def shape(self) -> Shape:
        return unpacked_shape(self.entry.shape)


class Placer:
    def __init__(self, ground: Ground, library: Library, kin: Sequence[Kin] = ()) -> None:
        self._ground, own = ground, shelf_name(ground.problem)
        self._weights = np.array(library.shelf(own).weights)
        self._entries: list[Entry] = []
        outlines, distances = b"", list[float]()
        for far, name in sorted((distance(own, name), name) for name in library.names)[:_MOST_SHELVES]:
            if far > _MOST_DISTANCE or len(self._entries) >= ground.tactics.enough_shapes:
                break
            shelf = library.shelf(name)
            self._weights = (
                self._weights if self._entries or own in library.names else np.array(shelf.weights)
            )
            self._entries += shelf.entries
            outlines, distances = outlines + shelf.outlines, distances + [far] * len(shelf.entries)
        self._kin = kin
        self._entries += (Entry(b"", packed(one.shape)) for one in kin)
        outlines, distances = (
            outlines + b"".join(outline_of(one.shape) for one in kin),
            distances + [0] * len(kin),
        )
        self._outlines, self._distances = np.frombuffer(outlines, OUTLINE), np.array(distances)

    def ranked(self) -> Iterator[Placed]:
        """The most promising first, without those that are much like an earlier one.

        When the winners are used up, the tournament is held among the rest.
        """
        if not self._entries or self._ground.layout.n == 1:
            return
        waiting = np.zeros(len(self._entries), _PLACING)
        waiting["shape"] = np.arange(len(waiting))
        is_apt = self._outlines["engine"] == ENGINES.index(CommitteeRules)
        is_apt = is_apt if self._ground.is_dense else ~is_apt | self._ground.suits_committees
        kin = waiting[len(waiting) - len(self._kin) :].copy()
        for placing, (_, places) in zip(kin, self._kin, strict=True):
            placing["place"][: len(places)] = places
        is_whole = (self._outlines["n"] == self._ground.layout.n) & (self._distances == 0)
        is_apt = np.where(self._outlines["engine"] == _NETS, is_whole, is_apt | (self._distances == 0))
        waiting = np.concatenate([kin, self._round(waiting[is_apt], 0)])
        is_scattered = any(
            ours & ~site for ours, site in zip(self._ground.layout.fellows, self._mates, strict=True)
        )
        tactics, seen = self._ground.tactics, list[NDArray[np.int64]]()
        barren = 0
        while len(waiting) and barren < _MOST_BARREN:
            best, barren = waiting, barren + 1
            for kept, edits in tactics.scattered_rounds if is_scattered else tactics.rounds:
                best = self._round(best[:kept], edits)
                best = best[np.sort(np.unique(best["shape"], return_index=True)[1])]
            for placed in map(self._placed, best):
                is_usable = placed.fits or placed.shape.engine != _NETS
                if is_usable and all(abs(placed.traffic - other).sum() > tactics.likeness for other in seen):
                    seen.append(placed.traffic)
                    barren = 0
                    yield placed
            waiting = waiting[~np.isin(waiting["shape"], best["shape"])]

    def _round(self, placings: NDArray[Any], edits: int) -> NDArray[Any]:
        """Places them further, and sorts them by their forecasts."""
        parts, outlines = [placings[:0]], ffi.from_buffer("Outline[]", self._outlines)
        for engine, weights in enumerate(self._weights):
            if len(some := placings[self._outlines["engine"][placings["shape"]] == engine]):
                seed = self._ground.random.getrandbits(64)
                lib.place(
                    self._targets[engine],
                    outlines,
                    ffi.from_buffer("Placing[]", some),
                    len(some),
                    edits,
                    seed,
                )
                some["forecast"] += self._shape_features[some["shape"]] @ weights[_ENDS[-1] :]
                some["forecast"][some["shape"] >= len(self._entries) - len(self._kin)] *= (
                    self._ground.tactics.kin_bias
                )
                parts.append(some)
        placings = np.concatenate(parts)
        return placings[np.argsort(placings["forecast"], kind="stable")]

    def _placed(self, placing: Any) -> Placed:
        outline, unit = self._outlines[placing["shape"]], self._ground.unit
        n, core, mates = int(outline["n"]), int(outline["core"]), outline["mates"].tolist()
        places = placing["place"][:n].tolist()
        messages = [
            (
                lib.CROSSES * (~mates[to] >> slot // 4 & 1) + lib.TO_CORE * (core >> to & 1),
                places[slot // 4],
                places[to],
            )
            for to, heard in enumerate(outline["heard"][:n].tolist())
            for slot in ranks(heard & ~(15 << 4 * to))
        ]
        price, *of_messages = self._message_features[:, *np.array(messages, int).reshape(-1, 3).T].sum(1)
        of_nodes = self._node_features[
            :, [node for node in range(self._ground.layout.n) if node not in places]
        ].sum(1)
        features = np.concatenate(
            [of_messages, of_nodes, placing["misfits"], self._shape_features[placing["shape"]]]
        )
        site, traffic = (
            [mates.bit_length() for mates in self._mates] + [0] * (GONE + 1),
            np.zeros((GONE + 1, GONE + 1), int),
        )
        pairs = [(site[one], site[other]) for _, one, other in messages if site[one] != site[other]]
        for pair in pairs + [(site[places[node]],) * 2 for node in ranks(core)]:
            traffic[pair] += 1
        entry, forecast = self._entries[placing["shape"]], unit * float(placing["forecast"])
        fits = (
            not (any(of_messages[:_LOSSES]) or of_nodes.any() or self._distances[placing["shape"]])
            and GONE not in places
        )
        return Placed(
            entry, places, forecast, unit * float(price), tuple(features.round(2).tolist()), traffic, fits
        )

    @cached_property
    def _mates(self) -> list[int]:
        layout = self._ground.layout
        return [next(site for site in layout.sites if site >> node & 1) for node in range(layout.n)]

    @cached_property
    def _message_features(self) -> NDArray[np.float64]:
        """A message's price and then its features, by its sort and the places of its sender and receiver."""
        layout, n, size = self._ground.layout, self._ground.layout.n, (GONE + 1, GONE + 1)
        prices, delays, is_near = np.zeros(size), np.zeros(size), np.zeros(size, bool)
        prices[:n, :n] = np.array(layout.prices) / self._ground.unit
        delays[:n, :n] = np.array(layout.ticks) / layout.limit if layout.limit else 0
        is_near[:n, :n] = np.array(self._mates)[:, None] >> np.arange(n) & 1
        is_here = np.arange(GONE + 1) < n
        lost_sender, lost_receiver = np.outer(~is_here, is_here), np.outer(is_here, ~is_here)
        is_missing = np.outer(is_here, is_here) & (prices == 0)
        sorts = np.arange(lib.MESSAGE_SORTS)[:, None, None]
        crossed, to_core = sorts & lib.CROSSES > 0, sorts & lib.TO_CORE > 0
        features = (
            prices,
            ~crossed & lost_sender,
            crossed & lost_sender,
            crossed & lost_receiver,
            ~crossed & is_missing,
            crossed & is_missing,
            (~crossed & ~is_near) * prices,
            crossed & is_near,
            crossed * np.maximum(prices - _DEAR, 0),
            to_core * delays,
            ~to_core * delays,
        )
        return np.array(np.broadcast_arrays(*features), float)

    @cached_property
    def _node_features(self) -> NDArray[np.float64]:
        """Of each node, if no node of the shape takes its place. Its price is the least possible."""
        layout, unit, features = self._ground.layout, self._ground.unit, np.ones((len(NODE_FEATURES), GONE))
        known = obstacles(layout.adversary, layout.signed)
        for site in filter(None, (site & ~ORIGIN for site in layout.sites)):
            node = site.bit_length() - 1
            prices = [price or _NO_LINK * unit for price in layout.prices[node]]
            features[0, ranks(site)] = min(cheapest(known.enough_writers(1 << node), prices)[0] / unit, 100)
        return features

    @cached_property
    def _shape_features(self) -> NDArray[np.float64]:
        ground, outlines = self._ground, self._outlines
        max_delay, max_sends, ones = ground.limits.max_delay, ground.limits.max_sends, np.ones(len(outlines))
        allowed = max_delay / ground.least_delay if max_delay else np.inf
        slowness = np.maximum(outlines["slowness"] / SLOWNESS_STEPS - allowed, 0)
        sends = np.maximum(outlines["most_sends"] - float(max_sends or np.inf), 0)
        return np.column_stack([slowness, sends, self._distances, ones * bool(max_delay), ones])

    @cached_property
    def _targets(self) -> list[Any]:
        """One for each engine."""
        layout, targets = self._ground.layout, []
        self._tables = [
            ffi.from_buffer("uint8_t[]", table)
            for table in (
                layout.enough_writers,
                self._ground.voting.too_few.to_bytes(1 << GONE - 3, "little"),
            )
        ]
        for weights in self._weights[: len(ENGINES)]:
            of_messages, of_nodes, of_misfits, _ = np.split(weights, _ENDS)
            sites = self._ground.sites
            target = ffi.new(
                "Target *", [layout.n, len(sites), sites, self._mates, layout.linked, layout.fellows]
            )
            costs = np.einsum("f,fsab->sab", np.r_[1, of_messages], self._message_features)
            ffi.buffer(target.message)[:] = costs.astype(np.float32).tobytes()
            target.newcomer, target.misfit = (of_nodes @ self._node_features).tolist(), of_misfits.tolist()
            target.enough, target.too_few = self._tables
            targets.append(target)
        return targets
