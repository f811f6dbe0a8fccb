"""Chooses the bits of a state that decide its range: those that the fewest steps change.

The states that agree on them form a *region*, and a step inside a region needs no message. The choice rests
on a small sample, and affects speed alone: under any key, equal states have the same range.
"""

import time
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from rbfoundry.check._native import ffi, lib
from rbfoundry.check.space import Space
from rbfoundry.check.store import Room, Sink, Store
from rbfoundry.shard.plan import MAX_RANGES, RANGES_PER_SHARD, WHOLE_STATE, Split

LARGE_RANGE_STATES = 1_200_000
MORE_RANGES_PER_SHARD = 64
REGIONS_PER_RANGE = 20
STATES_PER_REGION = 8
"""With fewer than this, there is little to gain."""
_BEAM = 1280
_SAMPLE_BYTES = 16 << 20
_LEVEL_BYTES = 2 << 20
_SAMPLE_CPU_SECONDS = 2.0
_MAX_DEPTH = 400
_RAREST = 0.03
_MEASURABLE_BITS = 4.0

_Bytes = NDArray[np.uint8]
_Weights = NDArray[np.float64]


class _Sample(NamedTuple):
    """Estimates: typical states, how many steps change each bit and at what depth, and the space's size."""

    states: _Bytes
    flips: _Weights
    depths: _Weights
    size: float


def choose_split(space: Space, shards: int) -> Split:
    """A large space that has good regions gets more ranges, whose smaller indexes suit the cache."""
    if space.sweeps:  # A sample would cost as much as the check, and so few states are cheap to send.
        return Split()
    try:
        sample = sample_of(space)
    except MemoryError:  # One state alone has more successors than a sample may hold.
        return Split()
    for each in (MORE_RANGES_PER_SHARD, RANGES_PER_SHARD):
        key, thin = key_for(sample, REGIONS_PER_RANGE * min(MAX_RANGES, each * shards))
        if thin and sample.size > LARGE_RANGE_STATES * RANGES_PER_SHARD * shards:
            break
    return Split(key, each)


def key_for(sample: _Sample, regions: int) -> tuple[bytes, bool]:
    """A key, and whether few steps change it."""
    states, flips, depths, size = sample
    if size < STATES_PER_REGION * regions:
        return WHOLE_STATE, False
    chosen = _steadiest(np.unpackbits(states, axis=1), flips, regions)
    if not len(chosen):
        return WHOLE_STATE, False
    key, crossings = np.zeros(len(flips), np.bool_), flips[chosen].sum()
    if thin := bool(STATES_PER_REGION * crossings < size):
        # A bit that hardly varies adds no regions. But if it changes on the way to them and is left out,
        # part of that way is hidden inside ranges, and leads to regions long after the others are done.
        key = (flips > 0) & (flips <= crossings) & (depths <= depths[chosen].max())
    key[chosen] = True
    return np.packbits(key).tobytes(), thin


def _steadiest(bits: _Bytes, flips: _Weights, regions: int) -> NDArray[np.intp]:
    """The bits that change least, and yet divide the sampled states into that many regions. Perhaps none.

    A sample shows only a few bits of entropy at a time, so that of each run of bits is measured apart.
    """
    share = bits.mean(axis=0)
    varied = np.flatnonzero((share > _RAREST) & (share < 1 - _RAREST))
    varied = varied[np.argsort(flips[varied], kind="stable")]
    banked, classes = 0.0, np.zeros(len(bits), np.int64)
    for bit, following in zip(varied, [*flips[varied[1:]], np.inf], strict=False):
        _, classes, counts = np.unique(2 * classes + bits[:, bit], return_inverse=True, return_counts=True)
        entropy = -np.log2(np.square(counts / len(bits)).sum())
        if banked + entropy >= np.log2(regions):
            return varied[: np.count_nonzero(flips[varied] <= flips[bit])]
        if entropy >= _MEASURABLE_BITS and flips[bit] < following:  # the answers to one question go together
            banked, classes = banked + entropy, np.zeros_like(classes)
    return varied[:0]


def sample_of(space: Space) -> _Sample:
    """Follow a random beam of states down the space. Each stands for those left out at its depth."""
    rng, sink = np.random.default_rng(0), Sink()
    Store(space, Room(0)).seed(sink)
    level = np.frombuffer(sink.take(), np.uint8).reshape(-1, space.width)
    sink = Sink(capacity=_SAMPLE_BYTES)
    levels: list[_Bytes] = []
    weights: list[_Weights] = []
    flips, depths = np.zeros((2, 8 * space.width))
    weight, made, deadline = 1.0, 0, time.thread_time() + _SAMPLE_CPU_SECONDS
    while len(level) and made < _SAMPLE_BYTES and len(levels) < _MAX_DEPTH and weight < 1e200:
        beam = (
            level if len(level) <= _BEAM else level[np.unique(_spread_out(np.ones(len(level)), _BEAM, rng))]
        )
        weight *= len(level) / len(beam)
        beam, level, counts, share = _successors(space, beam, sink)
        weight /= share
        changed = np.unpackbits(level ^ np.repeat(beam, counts, axis=0), axis=1)
        here = weight * changed.sum(axis=0, dtype=np.uint32)
        flips += here
        depths += len(levels) * here
        levels.append(beam)
        weights.append(np.full(len(beam), weight))
        made += level.size
        if time.thread_time() > deadline:
            break
    states, each = np.concatenate(levels), np.concatenate(weights)
    typical = states[_spread_out(each, min(4 * _BEAM, _LEVEL_BYTES // space.width), rng)]
    return _Sample(typical, flips, depths / np.maximum(flips, 1), float(each.sum()))


def _spread_out(weights: _Weights, count: int, rng: "np.random.Generator") -> NDArray[np.intp]:
    """One position from each of `count` equal stretches. Relatives lie together, so few families are lost."""
    points = (np.arange(count) + rng.random(count)) * (weights.sum() / count)
    return np.asarray(np.searchsorted(np.cumsum(weights)[:-1], points))


def _successors(space: Space, states: _Bytes, sink: Sink) -> tuple[_Bytes, _Bytes, NDArray[np.int64], float]:
    """The distinct states that fit in a level, their successors, how many each has, and what share fit."""
    store = Store(space, Room(1 << 62))
    store.insert(states.tobytes())
    position, made, ends = ffi.new("uint64_t *"), sink.native.made, [0]
    for index in range(len(store)):
        position[0] = index
        lib.store_expand(store.native, position, index + 1, sink.native)
        ends.append(made.used)
        if made.used > _LEVEL_BYTES:
            break
    count = len(ends) - 1
    parents, successors = (
        np.frombuffer(data, np.uint8).reshape(-1, space.width)
        for data in (store.states(0, count), sink.take())
    )
    return parents, successors, np.diff(ends) // space.width, count / len(store)
