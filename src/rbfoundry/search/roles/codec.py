"""Translates between rows and `Protocol`s."""

from itertools import groupby

from rbfoundry.core.protocol import Action, Protocol, Role, Rule, Test, mask, split
from rbfoundry.search.roles import rows
from rbfoundry.search.roles.rows import (
    ACTION,
    AT,
    COUNT,
    DELIVER,
    NEXT,
    OFF,
    OFFSET,
    RELAY,
    ROLES,
    RULES,
    SEND,
    SENDERS,
    TEST_WIDTH,
    TESTED,
    TO,
    TYPE,
    TYPES,
    Entries,
)

TYPE_NUMBERS = {f"T{number}": number for number in range(1, TYPES)}
_ACTIONS = {SEND: Action.SEND, RELAY: Action.RELAY, DELIVER: Action.DELIVER}
_CODES = {action: code for code, action in _ACTIONS.items()}
_SHIFTS = (0, TEST_WIDTH)


def decode(entry: Entries) -> Protocol:
    """The protocol that one costed entry expresses."""
    roles, sets, rank = [], [0], 0
    for number, size in enumerate(entry["pruned_sizes"][0, :ROLES].tolist()):
        members = ((1 << size) - 1) << rank
        sets += [nodes | members for nodes in sets]
        rank += size
        if size:
            roles.append(Role(f"r{number}" if number else "origin", members))
    rules = [
        Rule(
            sets[line[AT]],
            tuple(
                Test(line[TESTED + shift] - 1, line[COUNT + shift], sets[line[SENDERS + shift]])
                for shift in _SHIFTS
                if line[TESTED + shift]
            ),
            _ACTIONS[line[ACTION]],
            max(line[TYPE] - 1, 0),
            sets[line[TO]],
            line[NEXT],
        )
        for line in entry["pruned"][0].tolist()
        if line[ACTION] != OFF
    ]
    return Protocol("candidate", rank, tuple(TYPE_NUMBERS), tuple(roles), tuple(rules))


def encode(protocol: Protocol, n: int) -> Entries:
    """The row of a protocol of any size, as part of a group of `n`. None if it is too long for a row."""
    parts = _parts(protocol)
    if (
        len(parts) > ROLES
        or len(protocol.rules) > RULES
        or len(protocol.types) >= TYPES
        or any(len(rule.tests) > len(_SHIFTS) for rule in protocol.rules)
    ):
        return rows.blank(0)
    entries = rows.blank(1)
    entries["sizes"][0, : len(parts)] = [part.bit_count() for part in parts]
    entries["sizes"][0, rows.ABSENT] = n - protocol.n

    def roles_in(nodes: int) -> int:
        return mask(number for number, part in enumerate(parts) if part & nodes)

    for slot, rule in enumerate(protocol.rules):
        lines = entries["rules"][:, slot]
        lines[:, :TESTED] = (
            _CODES[rule.action],
            rule.type + 1,
            roles_in(rule.to),
            min(rule.next, protocol.n),
            roles_in(rule.at),
        )
        for shift, test in zip(_SHIFTS, rule.tests, strict=False):
            lines[:, TESTED + shift], lines[:, SENDERS + shift] = test.type + 1, roles_in(test.senders)
            lines[:, OFFSET + shift] = min(test.count, protocol.n)
    return entries


def _parts(protocol: Protocol) -> list[int]:
    """The sets that become roles. With `next`, ranks matter, so each is a run of neighbours."""
    sets = {1} | {
        nodes for rule in protocol.rules for nodes in (rule.at, rule.to, *(t.senders for t in rule.tests))
    }
    parts = split(protocol.everyone, sets)
    if not protocol.uses_next:
        return list(parts)
    owners = [next(part for part in parts if part >> rank & 1) for rank in range(protocol.n)]
    return [mask(run) for _, run in groupby(range(protocol.n), owners.__getitem__)]
