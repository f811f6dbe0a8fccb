"""The only questions that the rules ask of a fault model. A set of members is a mask over the roster."""

from rbfoundry.controller.certificates.certificate import Certificate
from rbfoundry.core.families import family_of, has, subsets
from rbfoundry.core.model import Model


class Quorums:
    """For thresholds, or for a list of placements."""

    def __init__(self, certificate: Certificate) -> None:
        self._n = n = certificate.n
        self.everyone = (1 << n) - 1
        models, placements = certificate.models, certificate.placements
        if n == 2 and any(model.f for model in models):
            models = (Model(2, crashes=1),)  # whichever of the two fails, the other has nobody to agree with
        self._most_faults = max((model.f for model in models), default=0)
        self._most_liars = max((model.liars for model in models), default=0)
        self._may_fail = subsets(family_of((one.faulty for one in placements), n), n) if placements else 0
        self._may_lie = subsets(family_of((one.liars for one in placements), n), n) if placements else 0
        self._models, self._placements = models, placements
        self.has_liars = bool(self._most_liars or any(one.liars for one in placements))
        self.uniform = any(one.uniform for one in models) or any(one.uniform for one in placements)

    def is_quorum(self, members: int) -> bool:
        """Whether all the others may be faulty at once."""
        absent = self.everyone & ~members
        if self._may_fail:
            return has(self._may_fail, absent)
        return absent.bit_count() <= self._most_faults and members != 0

    def is_honest(self, members: int) -> bool:
        """Whether they cannot all be liars."""
        if self._may_lie:
            return not has(self._may_lie, members)
        return members.bit_count() > self._most_liars

    def may_all_fail(self, members: int) -> bool:
        if self._may_fail:
            return has(self._may_fail, members)
        return members.bit_count() <= self._most_faults

    def is_lasting(self, members: int) -> bool:
        """Whether they are a quorum of which one must survive. Nothing is more lasting than everyone."""
        return members == self.everyone or (self.is_quorum(members) and not self.may_all_fail(members))
