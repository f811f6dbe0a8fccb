"""The contract's sets of members. They are written apart from the machine's own, which they help to judge."""

from typing import NamedTuple


class Faults(NamedTuple):
    """A roster with thresholds, as (liars, crashers), or with placements, as pairs of sets of members."""

    roster: frozenset[str]
    thresholds: tuple[tuple[int, int], ...] = ()
    placements: tuple[tuple[frozenset[str], frozenset[str]], ...] = ()
    uniform: bool = False

    @property
    def most(self):
        """The largest number of members that may fail together."""
        return max([b + c for b, c in self.thresholds] + [len(b | c) for b, c in self.placements])

    @property
    def has_liars(self):
        return any(liars for liars, _ in (*self.thresholds, *self.placements))

    @property
    def quorums_are_strong(self):
        """Whether no three sets of faulty members cover the roster."""
        if self.thresholds:
            return len(self.roster) > 3 * self.most
        sets = {b | c for b, c in self.placements}
        return not any(self.is_quorum(first | second) for first in sets for second in sets)

    @property
    def has_a_member_to_spare(self):
        """Whether an image beside all the liars must not vote twice."""
        return any(liars and crashers for liars, crashers in self.thresholds) and self.quorums_are_strong

    def allow(self, liars=(), crashers=()):
        """A member that is allowed to lie may crash instead."""
        liars, faulty = self.roster & {*liars}, self.roster & {*liars, *crashers}
        return any(len(liars) <= b and len(faulty) <= b + c for b, c in self.thresholds) or any(
            liars <= lying and faulty <= lying | crashing for lying, crashing in self.placements
        )

    def uncovered(self, correct):
        """The rest of a site of which several members have failed, unless a liar's place covers them."""
        faulty = self.roster - {*correct}
        sites = [site for liars, site in self.placements if len(site & faulty) > 1 < len(faulty) - len(liars)]
        return frozenset.intersection(*sites) - faulty if sites else frozenset()

    def is_honest(self, members):
        return not self.allow(liars=members)

    def is_quorum(self, members):
        return bool(self.roster & {*members}) and self.allow(crashers=self.roster - {*members})

    def is_lasting(self, members):
        members = {*members}
        return self.roster <= members or (self.is_quorum(members) and not self.allow(crashers=members))

    def is_strong(self, members):
        """Whether no two sets of faulty members cover them."""
        members = self.roster & {*members}
        if self.thresholds:
            is_covered = len(members) <= 2 * self.most
        else:
            is_covered = any(self.allow(crashers=members - b - c) for b, c in self.placements)
        return members == self.roster or (self.is_quorum(members) and not is_covered)
