"""The only two questions that the rules ask of a fault model. A set of members is a mask over the roster."""

from itertools import combinations

from rbfoundry.controller.certificate import Certificate
from rbfoundry.core.model import Model
from rbfoundry.core.protocol import mask, ranks


class Quorums:
    """For thresholds, or for a list of placements."""

    def __init__(self, certificate: Certificate) -> None:
        self.everyone = (1 << certificate.n) - 1
        models, placements = certificate.models, certificate.placements
        if certificate.n == 2 and any(model.f for model in models):
            models = (Model(2, crashes=1),)  # whichever of the two fails, the other has nobody to agree with
        self._most_faults = max((model.f for model in models), default=0)
        self._most_liars = max((model.liars for model in models), default=0)
        self._fault_sets = {one.liars | one.crashers for one in placements}
        self._liar_sets = {one.liars for one in placements}
        self.has_liars = bool(self._most_liars or any(self._liar_sets))
        self.uniform = any(one.uniform for one in models) or any(one.uniform for one in placements)

    def is_quorum(self, members: int) -> bool:
        """Whether all the others may be faulty at once."""
        absent = self.everyone & ~members
        if self._fault_sets:
            return any(not absent & ~faulty for faulty in self._fault_sets)
        return absent.bit_count() <= self._most_faults and members != 0

    def is_honest(self, members: int) -> bool:
        """Whether they cannot all be liars."""
        if self._liar_sets:
            return all(members & ~liars for liars in self._liar_sets)
        return members.bit_count() > self._most_liars

    def faults_left(self, up: int) -> int:
        """How many more members may fail, whichever they are. It is negative if too many have."""
        if not self._fault_sets:
            return self._most_faults - (self.everyone & ~up).bit_count()
        count = 0
        while all(self.is_quorum(up & ~mask(lost)) for lost in combinations(ranks(up), count)):
            count += 1
        return count - 1
