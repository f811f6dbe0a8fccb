"""Shortens a protocol by simulated annealing over the lines of its file."""

import math
import time
from collections.abc import Sequence
from dataclasses import replace
from random import Random
from typing import NamedTuple

from rbfoundry.core.model import Model
from rbfoundry.core.protocol import ORIGIN, Action, Protocol, Rule, Test
from rbfoundry.language.roles import role_order, with_roles
from rbfoundry.search.tidy.edits import Editor
from rbfoundry.search.tidy.lines import (
    DELIVER,
    Line,
    Lines,
    joined,
    lines_of,
    readers,
    roles_of,
    rules_of,
    united,
    writers,
)
from rbfoundry.search.tidy.oracle import Oracle

_SHORT_ENOUGH = 10  # lines of roles and rules, with which it stops after the descent
_TEST, _ACT = 0.2, 0.05  # what each adds to the weight of a draft, where a line adds 1
_HEAT = 0.25
_LEVEL_SHARE = 0.3  # of the edits that leave the weight as it is, which are tried
_CHOICE = 16  # edits from which the descent takes the lightest that is right
_PATIENCE = 20  # choices without a gain, after which the descent gives way to annealing
_LAST_SHARE = 0.15  # of the time, for taking idle names out of the best draft


class _Draft(NamedTuple):
    length: int
    weight: float
    lines: Lines
    roles: list[int]


def _draft(lines: Lines, atoms: Sequence[int]) -> _Draft:
    roles = roles_of(lines, atoms)
    length = len(lines) + len(roles) - 1
    details = _TEST * sum(len(line.tests) for line in lines) + _ACT * sum(len(line.acts) for line in lines)
    return _Draft(length, length + details, lines, roles)


def polish(protocol: Protocol, models: Sequence[Model], seconds: float, seed: int = 0) -> Protocol:
    """One that is no longer, dearer or slower. If its steps differ, the checker's kernel has passed it.

    It takes about `seconds`, or less once the protocol is short. With none, it joins and sorts the lines.
    Raises InputError if the protocol is past a limit of the checker.
    """
    started = time.monotonic()
    protocol = replace(with_roles(protocol.n, protocol.rules), signed=protocol.signed)
    if protocol.uses_next:  # The search makes only short ones with rings.
        return protocol
    atoms = protocol.classes()
    best = _draft(lines_of(protocol.rules), atoms)
    if seconds > 0 and any(line.tests for line in best.lines):
        oracle, end = Oracle(protocol, models, started + seconds), started + (1 - _LAST_SHARE) * seconds
        best = _without_idle_names(_annealed(best, atoms, oracle, Random(seed), end), atoms, oracle)
    return replace(arranged(protocol.n, rules_of(best.lines))[0], signed=protocol.signed)


def arranged(n: int, rules: Sequence[Rule]) -> tuple[Protocol, list[int]]:
    """With each role's lines joined and listed together, and for each of its ranks the rank that it had."""
    first = role_order(n, rules)
    listed = rules_of(tuple(sorted(lines_of(with_roles(n, rules).rules), key=_place)))
    return with_roles(n, listed), [first[rank] for rank in role_order(n, listed)]


def _annealed(best: _Draft, atoms: Sequence[int], oracle: Oracle, random: Random, end: float) -> _Draft:
    """A right edit costs a whole check, so at first it descends: each edit must save a line."""
    current, editor, fruitless = best, Editor(random, best.lines, best.roles), 0
    while time.monotonic() < end and ((descending := fruitless < _PATIENCE) or best.length > _SHORT_ENOUGH):
        edits = (editor.edited() for _ in range(_CHOICE if descending else 1))
        drafts = [_draft(lines, atoms) for lines in edits if oracle.may_afford(lines)]
        if descending:
            drafts = sorted(draft for draft in drafts if draft.length < current.length)
        else:
            limit = current.weight - _HEAT * math.log(1 - random.random())
            level = random.random() < _LEVEL_SHARE
            drafts = [one for one in drafts if one.weight < limit and (level or one.weight != current.weight)]
        fruitless += 1
        for draft in drafts:
            if any(line.tests for line in draft.lines) and oracle.accepts(draft.lines):
                current, editor = draft, Editor(random, draft.lines, draft.roles)
                fruitless = 0 if descending else fruitless
                best = min(best, draft)
                break
    return best


def _without_idle_names(best: _Draft, atoms: Sequence[int], oracle: Oracle) -> _Draft:
    """Edits leave tests that count nodes which send nothing, and sends that nobody counts.

    They go wherever that costs no line. It is nearly always right, so the oracle is asked once.
    """
    plain = best
    for line in best.lines:
        tests = [
            Test(kind, count, senders & writers(best.lines, kind, line.at))
            for kind, count, senders in line.tests
        ]
        acts = [(action, kind, to & readers(best.lines, kind, line.at)) for action, kind, to in line.acts]
        trimmed = Line(line.at, tuple(sorted(tests)), united(tuple(acts)))
        if line not in plain.lines or _names(trimmed, best.roles) > _names(line, best.roles):
            continue
        draft = _draft(joined(trimmed if one == line else one for one in plain.lines), atoms)
        if draft.length <= plain.length:
            plain = draft
    return plain if plain is best or oracle.accepts(plain.lines) else best


def _names(line: Line, roles: Sequence[int]) -> int:
    """How many its sets are written with. `all` and `others` are one each."""
    everyone = sum(roles)
    sets = [nodes for *_, nodes in (*line.tests, *line.acts)]
    return sum(
        1 if nodes | ORIGIN == everyone else sum(bool(role & nodes) for role in roles) for nodes in sets
    )


def _place(line: Line) -> tuple[object, ...]:
    """Role by role, from the first thing that it does to its delivery. Plain deliveries come last."""
    relays = any(action is Action.RELAY for action, _, _ in line.acts)
    waits_for = sum(test.count for test in line.tests)
    return (
        bool(line.tests),
        line.acts == (DELIVER,),
        line.at & -line.at,
        DELIVER in line.acts,
        relays,
        waits_for,
        line,
    )
