"""Who may fail together. It is written apart from the machine's predicates, which it helps to judge."""

from typing import NamedTuple


class Faults(NamedTuple):
    """Either thresholds, as (liars, crashers), or placements, as pairs of sets of members."""

    thresholds: tuple[tuple[int, int], ...] = ()
    placements: tuple[tuple[frozenset[str], frozenset[str]], ...] = ()
    uniform: bool = False

    def allow(self, liars=(), crashers=()):
        """A member that is allowed to lie may crash instead."""
        liars, faulty = set(liars), {*liars, *crashers}
        return any(len(liars) <= b and len(faulty) <= b + c for b, c in self.thresholds) or any(
            liars <= lying and faulty <= lying | crashing for lying, crashing in self.placements
        )

    def is_quorum(self, roster, members):
        return self.allow(crashers=set(roster) - set(members))

    def is_lasting(self, roster, members):
        """Whether they are a quorum of which one must survive."""
        return self.is_quorum(roster, members) and not self.allow(crashers=set(members) & set(roster))

    def quorums_survive(self, roster):
        """Whether every quorum has a correct member."""
        if self.thresholds:
            return len(roster) > 2 * max(b + c for b, c in self.thresholds)
        return not any(self.is_quorum(roster, lying | crashing) for lying, crashing in self.placements)

    def may_hide(self, roster, absent):
        """Whether some are absent, and make a quorum together with members that may have failed."""
        absent = set(absent) & set(roster)
        if self.thresholds:
            return bool(absent) and len(absent) + 2 * max(b + c for b, c in self.thresholds) >= len(roster)
        return bool(absent) and any(self.is_quorum(roster, absent | b | c) for b, c in self.placements)

    @property
    def has_liars(self):
        return any(b for b, _ in self.thresholds) or any(lying for lying, _ in self.placements)
