"""Shortcuts that are sound for thresholds, or look sound, but lose placements on a network.

Each takes a protocol and its adversary, and gives the placements that a checker with that shortcut would try.
"""

from dataclasses import replace
from itertools import combinations

from rbfoundry.core.adversary import Kind
from rbfoundry.core.protocol import mask, ranks
from rbfoundry.language.roles import listeners


def roles(protocol, adversary):
    """The faults go on the first members of each role."""
    return _on_first_members(protocol.classes(), adversary)


def one_listener(protocol, adversary):
    """The first node that sends nothing stands for the others."""
    silent = listeners(protocol.n, protocol.rules)
    return [each for each in adversary.placements if not each.faulty & silent & silent - 1]


def rings(protocol, adversary):
    """Members of a role are taken for mirror images, though the file uses `next`."""
    plain = replace(protocol, rules=tuple(rule._replace(next=0) for rule in protocol.rules))
    return _one_of_each(adversary, lambda each: (each.uniform, *_shares(each, plain.classes())))


def flag(protocol, adversary):
    """Of the placements that look alike, one is kept whatever its `uniform` flag."""
    return _one_of_each(adversary, lambda each: _shares(each, protocol.classes()))


def largest(_protocol, adversary):
    """Only the placements that have no larger one."""
    return [each for each in adversary.placements if not _changes(each, adversary)]


def lone(_protocol, adversary):
    """A placement is skipped if every two *different* nodes keep their standing in a larger one."""

    def is_needed(placement):
        changes, honest = _changes(placement, adversary), ranks((1 << adversary.n) - 1 & ~placement.liars)
        return any(all(mask(pair) & nodes for nodes in changes) for pair in combinations(honest, 2))

    return list(filter(is_needed, adversary.placements))


def whole(_protocol, adversary):
    """An outage always takes a whole unit."""
    terms = [term for model in adversary.models for term in model.terms if term.most]
    units = [unit for term in terms if term.kind is Kind.OUTAGE for unit in term.units]
    units += [1 << rank for term in terms if term.kind is Kind.CRASH for rank in ranks(term.nodes)]
    return [
        each
        for each in adversary.placements
        if all(
            any(unit >> rank & 1 and not unit & ~each.faulty for unit in units)
            for rank in ranks(each.crashers)
        )
    ]


def no_cuts(_protocol, adversary):
    """Links never fail."""
    return [each for each in adversary.placements if not each.cut]


def one_cut(_protocol, adversary):
    """Of the placements with the same faulty nodes, only one with the most cut pairs is kept."""
    by_size = sorted(adversary.placements, key=lambda each: each.cut.bit_count())
    return list({each[:3]: each for each in by_size}.values())


def roles_despite_cuts(protocol, adversary):
    """The faults go on the first members of each role, though the cuts tell its members apart."""
    return roles(protocol, adversary)


TRAPS = {trap.__name__: trap for trap in (roles, largest, one_listener, lone, whole, rings, flag)}
CUT_TRAPS = {trap.__name__: trap for trap in (no_cuts, one_cut, roles_despite_cuts)}


def _on_first_members(classes, adversary):
    def is_first(nodes, part):
        return nodes & part == mask(ranks(part)[: (nodes & part).bit_count()])

    return [
        each
        for each in adversary.placements
        if all(is_first(each.liars, part) and is_first(each.faulty, part) for part in classes)
    ]


def _shares(placement, classes):
    return tuple((nodes & part).bit_count() for part in classes for nodes in placement[:2])


def _one_of_each(adversary, look):
    return list({look(each): each for each in reversed(adversary.placements)}.values())


def _changes(placement, adversary):
    """For each larger placement, the nodes whose standing differs there."""
    liars, faulty = placement.liars, placement.faulty
    return [
        other.liars ^ liars | other.faulty ^ faulty
        for other in adversary.placements
        if other != placement
        and not liars & ~other.liars
        and not faulty & ~other.faulty
        and other.uniform >= placement.uniform
    ]
