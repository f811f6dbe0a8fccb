"""The cases against which a committee's plans are judged, laid out in the blocks of native/counts.h.

A case says which signals may have been sent for one value, and which are sure to arrive. The tables are:

- INVENTED: liars push a value that a truthful origin did not send. No member may vote for it.
- OUTVOTED: those, and the votes that lose. No member may take such a value to be unique.
- OWED: the origin is correct, or every correct member knows the value to be unique. All must then deliver.
- UNDECIDED: the origin is faulty, and the correct members have got to every other mixture of stages.
"""

from collections.abc import Sequence
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from rbfoundry.core.adversary import Placement
from rbfoundry.core.protocol import ORIGIN, ranks
from rbfoundry.search.plans.committees._native import lib
from rbfoundry.search.plans.voting import Forgery

Words = NDArray[np.uint64]
"""Each word has 64 cases, and the last axis runs over the words."""

_BLOCK_WORDS = 4  # WORDS of native/slots.h
_ALL = ~np.uint64(0)


class Committee(NamedTuple):
    members: int
    voters: int
    relays_votes: bool = False  # once the value is unique, so that deliveries can count votes


def forged(voters: int, forgeries: Sequence[Forgery]) -> Words:
    lying, barred = (_by_node(sets) for sets in zip(*forgeries, strict=True))
    most, least, counted = _signals(lying, ~lying, ~lying)
    most[ranks(voters), lib.VOTE] |= lying[0] & ~barred[ranks(voters), :]
    return _in_blocks(most, least, counted)


def owed(committee: Committee, placements: Sequence[Placement]) -> Words:
    most, least, counted = _signals(*map(_by_node, _roles(placements)))
    present = _by_node([ORIGIN] * len(placements))[0]
    most[0, 0] = hostile = present & ~least[0, lib.FORWARD]
    least[ranks(committee.members), lib.UNIQUE] &= hostile
    least[ranks(committee.voters), lib.VOTE] &= hostile * committee.relays_votes
    return _in_blocks(most, least, counted)


def count_undecided(committee: Committee, placements: Sequence[Placement]) -> int:
    members, stages = committee.members, 2 + committee.relays_votes
    return sum(max(stages ** (members & ~one.faulty).bit_count(), 64) for one in _hostile(placements))


def undecided(committee: Committee, placements: Sequence[Placement]) -> Words:
    """Unless votes are relayed, any member may have voted, and no vote is sure."""
    (members, voters, relays_votes), hostile = committee, _hostile(placements)
    mixtures = [_mixtures((members & ~one.faulty).bit_count(), 2 + relays_votes) for one in hostile]
    lengths = [len(present) for present, _ in mixtures]
    present = np.concatenate([np.zeros(0, np.uint64), *(present for present, _ in mixtures)])
    most, least, counted = _signals(
        *(np.repeat(_bits(sets) * _ALL, lengths, axis=1) & present for sets in _roles(hostile))
    )
    reached, start = np.zeros((lib.NODES, lib.FINAL, len(present)), np.uint64), 0
    for placement, (_, stages), length in zip(hostile, mixtures, lengths, strict=True):
        reached[ranks(members & ~placement.faulty), :, start : start + length] = stages
        start += length
    most[0, 0] = present
    for node in ranks(members):
        for kind in (lib.VOTE, lib.UNIQUE) if voters >> node & 1 else (lib.UNIQUE,):
            is_followed = relays_votes or kind == lib.UNIQUE
            least[node, kind] = reached[node, kind] * is_followed
            most[node, kind] = reached[node, kind] | present & ~(least[node, lib.FORWARD] * is_followed)
    return _in_blocks(most, least, counted)


def _hostile(placements: Sequence[Placement]) -> list[Placement]:
    return [one for one in placements if one.faulty & ORIGIN]


@lru_cache(maxsize=16)
def _mixtures(nodes: int, stages: int) -> tuple[Words, Words]:
    """The lanes in use, and by node those in which it has voted and in which it knows the value to be unique.

    There is a lane for each way to give the nodes stages, but for the one in which all are at the last.
    """
    digits = np.indices((stages,) * nodes, np.uint8).reshape(nodes, stages**nodes)[:, :-1]
    return _packed(np.ones(digits.shape[1], bool)), _packed(np.stack([digits > 0, digits == stages - 1], 1))


def _roles(placements: Sequence[Placement]) -> list[list[int]]:
    """For each placement: the nodes that lie, that are correct, and whose deliveries count."""
    return [
        [one.liars for one in placements],
        [~one.faulty for one in placements],
        [~(one.liars if one.uniform else one.faulty) for one in placements],
    ]


def _signals(lying: Words, correct: Words, counted: Words) -> tuple[Words, Words, Words]:
    """By node and kind, as they are for the slots that forward, and for deliveries not yet made."""
    most, least = (np.repeat(one[:, None], lib.KINDS, axis=1) for one in (lying, correct))
    least[:, lib.FINAL] = 0
    return most, least, counted


def _bits(sets: Sequence[int]) -> NDArray[np.bool_]:
    return (np.array(sets, np.int64) >> np.arange(lib.NODES)[:, None] & 1).astype(bool)


def _by_node(sets: Sequence[int]) -> Words:
    return _packed(_bits(sets))


def _packed(bits: NDArray[np.bool_]) -> Words:
    whole = np.zeros((*bits.shape[:-1], -(-bits.shape[-1] // 64) * 64), bool)
    whole[..., : bits.shape[-1]] = bits
    return np.packbits(whole, axis=-1, bitorder="little").view(np.uint64)


def _in_blocks(most: Words, least: Words, counted: Words) -> Words:
    """Indexed by block, row and word, and aligned as vectors are. A spare lane has no node that matters."""
    rows = [*(row for node in (*most, *least) for row in node), *counted]
    whole, rest = divmod(counted.shape[1], _BLOCK_WORDS)
    shape = whole + bool(rest), len(rows), _BLOCK_WORDS
    memory = np.zeros(shape[0] * shape[1] * _BLOCK_WORDS + _BLOCK_WORDS, np.uint64)
    skipped = -memory.ctypes.data // memory.itemsize % _BLOCK_WORDS
    blocks = memory[skipped : skipped - _BLOCK_WORDS].reshape(shape)
    for index, row in enumerate(rows):
        blocks[:whole, index] = row[: len(row) - rest].reshape(whole, _BLOCK_WORDS)
        blocks[whole:, index, :rest] = row[len(row) - rest :]
    return blocks
