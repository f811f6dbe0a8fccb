"""What a protocol costs: its messages and steps, and whether liars can make it send without limit.

`steps` is the worst case over placements of silent nodes and cut pairs, which carry nothing. Many placements
run at once, each in its own bit (a lane) of a Python integer.
"""

import itertools
from array import array
from collections.abc import Iterator, Mapping, Sequence
from functools import lru_cache
from math import comb
from typing import NamedTuple

from rbfoundry.core.adversary import Adversary, Faults
from rbfoundry.core.deadline import NEVER, Deadline
from rbfoundry.core.errors import InputError
from rbfoundry.core.pairs import Pair, Pairs, listed
from rbfoundry.core.protocol import ORIGIN, Action, Protocol, Rule, Test, ranks, split

MAX_PLACEMENTS = 1_000_000
MAX_FLOOD_TRIES = 100_000
LANES = 1 << 15
"""A run keeps a bit of each for every rule and every inbox at every node, so this bounds its memory."""


class Cost(NamedTuple):
    messages: int
    steps: int | None


class Lanes(NamedTuple):
    """One run: all its lanes, those in which each rank is not silent, and those in which each pair is cut.

    `cut` has a pair in both orders, and only if some lane cuts it.
    """

    every: int
    alive: list[int]
    cut: Mapping[Pair, int] = {}


def cost(protocol: Protocol, model: Faults, deadline: Deadline = NEVER) -> Cost:
    """Raises InputError if there are more than MAX_PLACEMENTS different placements to try, or TimeUpError."""
    slowest: int | None = 0
    sent: dict[tuple[int, int], int] = {}
    for index, run in enumerate(silent_lanes(protocol, model)):
        steps = None
        for number, delivered in enumerate(_rounds(protocol, run, {} if index else sent, deadline)):
            if steps is None and delivered == run.alive:
                steps = number
        slowest = None if slowest is None or steps is None else max(slowest, steps)
    return Cost(_count(sent), slowest)


def messages_of(protocol: Protocol) -> int:
    """The part of the cost that needs no placements, and so is always quick."""
    return _count(sends_of(protocol))


def sends_of(protocol: Protocol) -> dict[tuple[int, int], int]:
    """The receivers of each sender and type, in the run without faults."""
    sent: dict[tuple[int, int], int] = {}
    for _ in _rounds(protocol, Lanes(1, [1] * protocol.n), sent, NEVER):
        pass
    return sent


def require_few_placements(protocol: Protocol, model: Faults) -> None:
    """Refuse at once what `cost` would."""
    silent_lanes(protocol, model)


def may_pass_the_limit(n: int, f: int) -> bool:
    """Whether a protocol that treats no two nodes alike has too many placements."""
    return sum(comb(n - 1, silent) for silent in range(f + 1)) > MAX_PLACEMENTS


def _count(sent: dict[tuple[int, int], int]) -> int:
    return sum((receivers & ~(1 << sender)).bit_count() for (sender, _), receivers in sent.items())


def floodable(protocol: Protocol, model: Faults) -> bool:
    """Whether messages from the liars alone can make a `relay` rule hold at some other node.

    In a signed protocol they have only one value to send unless the origin is among them. Raises InputError
    if that takes more than MAX_FLOOD_TRIES.
    """
    needed = ORIGIN if protocol.signed else 0
    relays = [
        (rule.tests, rank)
        for rule in protocol.rules
        if rule.action is Action.RELAY and rule.tests
        for rank in ranks(rule.at & ~needed)
    ]
    if isinstance(model, Adversary):
        liar_sets = [liars for liars in model.liar_sets if liars & needed == needed]
        return any(
            _holding(tests, ~(1 << rank), lying, every_lane)
            for every_lane, lying in _as_lanes(liar_sets, model.n)
            for tests, rank in relays
        )
    tries = itertools.count()
    further = model.liars - needed.bit_count()
    return further >= 0 and any(
        _can_satisfy(_helped(tests, needed), ~(1 << rank | needed), further, tries) for tests, rank in relays
    )


def _helped(tests: tuple[Test, ...], liars: int) -> tuple[Test, ...]:
    """What the tests still count once these liars have sent everything."""
    return tuple(test._replace(count=test.count - (test.senders & liars).bit_count()) for test in tests)


def _holding(tests: tuple[Test, ...], free: int, heard: list[int], every_lane: int) -> int:
    """The lanes in which `tests` hold, if each node in `free` has sent every type in its lanes of `heard`."""
    lanes = every_lane
    for _, count, senders in tests:
        lanes &= at_least(count, senders & free, heard, every_lane)
    return lanes


def _can_satisfy(tests: tuple[Test, ...], free: int, liars: int, tries: Iterator[int]) -> bool:
    """Whether `liars` more senders, chosen from `free`, can supply what `tests` still count."""
    wanting = [test for test in tests if test.count > 0]
    if not wanting:
        return True
    if any(test.count > min(liars, (test.senders & free).bit_count()) for test in wanting):
        return False
    if next(tries) > MAX_FLOOD_TRIES:
        raise InputError(
            f"telling whether liars can flood this protocol takes more than the limit of {MAX_FLOOD_TRIES:,} "
            "tries: use fewer tests in its `relay` rules"
        )
    # One more liar must come from the first test's set. Nodes in the same tests are interchangeable.
    choices = {
        tuple(test.senders >> rank & 1 for test in wanting): rank for rank in ranks(wanting[0].senders & free)
    }
    for helps, rank in choices.items():
        if _can_satisfy(_helped(tuple(wanting), 1 << rank), free & ~(1 << rank), liars - 1, tries):
            return True
        for twin in ranks(wanting[0].senders & free):
            if all(test.senders >> twin & 1 == help for test, help in zip(wanting, helps, strict=True)):
                free &= ~(1 << twin)
    return False


def silent_lanes(protocol: Protocol, model: Faults) -> list[Lanes]:
    """The first lane of the first run has no fault."""
    return _listed_lanes(model) if isinstance(model, Adversary) else _lanes(protocol.classes(), model.f)


@lru_cache(maxsize=32)
def _listed_lanes(adversary: Adversary) -> list[Lanes]:
    """Every placement with a correct origin, since nodes that the rules treat alike may fail differently."""
    honest = sorted({(each.faulty, each.cut) for each in adversary.placements if not each.faulty & ORIGIN})
    return [lanes_of(honest[start : start + LANES], adversary.n) for start in range(0, len(honest), LANES)]


def lanes_of(cases: Sequence[tuple[int, Pairs]], n: int) -> Lanes:
    """One lane for each set of silent nodes and its cut."""
    every, silent = _transposed([nodes for nodes, _ in cases], n)
    return Lanes(every, [every & ~lanes for lanes in silent], _cut_lanes([cut for _, cut in cases]))


def _cut_lanes(cuts: Sequence[Pairs]) -> dict[Pair, int]:
    by_cut: dict[Pairs, int] = {}
    for lane, cut in enumerate(cuts):
        if cut:
            by_cut[cut] = by_cut.get(cut, 0) | 1 << lane
    by_pair: dict[Pair, int] = {}
    for cut, lanes in by_cut.items():
        for one, other in listed(cut):
            by_pair[one, other] = by_pair[other, one] = by_pair.get((one, other), 0) | lanes
    return by_pair


@lru_cache(maxsize=256)
def _lanes(classes: tuple[int, ...], f: int) -> list[Lanes]:
    n = sum(part.bit_count() for part in classes)
    if len(classes) == n and may_pass_the_limit(n, f):
        raise _too_many(n, f)
    placements = array("Q", [0])
    for part in classes[1:]:
        members = ranks(part)
        firsts = [part & ((2 << rank) - 1) for rank in members]
        for placement in placements[:]:
            for silent in firsts[: f - placement.bit_count()]:
                placements.append(placement | silent)
        if len(placements) > MAX_PLACEMENTS:
            raise _too_many(n, f)
    return [Lanes(every, [every & ~lanes for lanes in silent]) for every, silent in _as_lanes(placements, n)]


def _as_lanes(sets: Sequence[int], n: int) -> list[tuple[int, list[int]]]:
    return [_transposed(sets[start : start + LANES], n) for start in range(0, len(sets), LANES)]


def _transposed(sets: Sequence[int], n: int) -> tuple[int, list[int]]:
    """One lane for each set: all the lanes, and for each rank those of the sets that hold it."""
    rows = "".join([f"{nodes:0{n}b}" for nodes in reversed(sets)])
    return (1 << len(sets)) - 1, [int(rows[n - 1 - rank :: n], 2) for rank in range(n)]


def _too_many(n: int, f: int) -> InputError:
    return InputError(
        f"this protocol has more than {MAX_PLACEMENTS:,} different placements of {f} faulty nodes among {n}, "
        "which is past the limit: use fewer roles, no `next`, or a smaller group"
    )


def _rounds(
    protocol: Protocol,
    run: Lanes,
    sent: dict[tuple[int, int], int],
    deadline: Deadline,
) -> Iterator[list[int]]:
    """Run in rounds until nothing changes. Yields, after each, the lanes in which each rank has delivered.

    `sent` gets the receivers of each sender and type in the first lane.
    """
    n, (every_lane, alive, cut) = protocol.n, run
    classes = protocol.classes()
    if cut:  # An end of a cut pair may hear less than the rest of its class.
        classes = split(protocol.everyone, {*classes, *(1 << end for end, _ in cut)})
    # Interchangeable nodes get the same messages, so each class has one inbox: [type][sender] -> lanes.
    inboxes = [[[0] * n for _ in protocol.types] for _ in classes]
    members = [ranks(part) for part in classes]
    work = [(rule, index) for rule in protocol.rules for index, part in enumerate(classes) if rule.at & part]
    fired, delivered = [0] * len(work), [0] * n
    changed = [0] * len(protocol.types)  # by type: the nodes whose inboxes the last round added to
    while True:
        firing: list[tuple[Rule, int, int]] = []
        for slot, (rule, index) in enumerate(work):
            if not slot % 256:
                deadline.require_time()
            lanes, news = every_lane, 0
            for kind, _, _ in rule.tests:
                news |= changed[kind]
            if rule.tests and not news & classes[index]:
                continue
            for kind, count, senders in rule.tests:
                lanes &= at_least(count, senders, inboxes[index][kind], every_lane)
            if lanes != fired[slot]:
                fired[slot] = lanes
                firing.append((rule, index, lanes))
        changed = [0] * len(changed)
        for rule, index, lanes in firing:
            if rule.action is Action.DELIVER:
                for rank in members[index]:
                    delivered[rank] |= lanes & alive[rank]
                continue
            targets = rule.targets(members[index][0])
            if lanes & 1:
                for rank in members[index]:
                    sent[rank, rule.type] = sent.get((rank, rule.type), 0) | targets
            for receiver, part in enumerate(classes):
                if targets & part:
                    changed[rule.type] |= part
                    inbox = inboxes[receiver][rule.type]
                    for rank in members[index]:
                        inbox[rank] |= lanes & alive[rank] & ~cut.get((rank, members[receiver][0]), 0)
        yield delivered
        if not any(changed):
            return


def at_least(count: int, senders: int, inbox: list[int], every_lane: int) -> int:
    """The lanes in which at least `count` of `senders` have been heard."""
    heard = [lanes for rank, lanes in enumerate(inbox) if lanes and senders >> rank & 1]
    if len(heard) < count or heard.count(every_lane) >= count:
        return 0 if len(heard) < count else every_lane
    # Count whichever is smaller: the senders heard, or the ones missing.
    spare = len(heard) - count
    flip = every_lane if spare < count else 0
    reached = [every_lane] + [0] * (spare + 1 if flip else count)  # reached[k]: lanes with k or more
    downwards = range(len(reached) - 1, 0, -1)
    for lanes in heard:
        lanes ^= flip
        for k in downwards:
            reached[k] |= reached[k - 1] & lanes
    return reached[-1] ^ flip
