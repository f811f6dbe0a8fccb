"""Which incarnation holds each replica's number, in case two processes run with the same one.

A machine that was taken for lost can wake up after it has been replaced. If both counted, two quorums might
share no process. So each incarnation claims its number, above every claim that it hears of, and every message
carries the highest claims that its sender knows. An incarnation recovers only from three others that know its
claim. Any two others that could make a quorum with an earlier incarnation include one of those three, which
tells the rest.

An incarnation has one claim. It has no vote until it has made that, and to claim again it becomes a new
incarnation. It claims only once three others have answered it or one that answers it, or once it is attested.
If its disk has missed the latest cold start, it claims anew, once one that has not missed it answers. So
replaced processes that reach only each other take no number. Another ledger's claims count for nothing.

Claims are kept in memory, so a cold start may forget them. But every incarnation that elects its leader is
doubtful until it hears who won. So any other incarnation that then hears of it has been replaced, and ends.
Every message names the latest cold start known and its electors, and none counts together with one that names
a later.
"""

from typing import Annotated, NamedTuple

import msgspec

from rbfoundry.ledger.disk import REPLICAS


class Superseded(Exception):
    """Another incarnation has taken this replica's number, so this one must end."""


class Claim(NamedTuple):
    rank: int
    incarnation: int


Claims = Annotated[tuple[Claim, ...], msgspec.Meta(min_length=REPLICAS, max_length=REPLICAS)]
UNCLAIMED = Claim(0, 0)
NO_CLAIMS: Claims = (UNCLAIMED,) * REPLICAS
Electors = Annotated[tuple[int | None, ...], msgspec.Meta(min_length=REPLICAS, max_length=REPLICAS)]
NO_ELECTORS: Electors = (None,) * REPLICAS


class Register:
    def __init__(self, index: int, least_rank: int) -> None:
        """With the time as `least_rank`, a dead incarnation's late messages do not outrank this claim."""
        self._index, self._least_rank = index, least_rank
        self.claims = NO_CLAIMS
        self.rival: Claim | None = None
        """The highest claim to this number in the answers that this incarnation has yet to claim above."""
        self.cold_start = 0
        """The view of the latest cold start that is known to have been won, in this era."""
        self.electors = NO_ELECTORS
        """The incarnations whose votes won it, if their disks had seats."""

    @property
    def own(self) -> Claim:
        return self.claims[self._index]

    def hear_of_cold_start(self, view: int, electors: Electors, *, is_doubtful: bool) -> None:
        if view > self.cold_start:
            if not is_doubtful:
                raise self.superseded()
            self.cold_start, self.electors = view, electors
            if electors[self._index] != self.own.incarnation:
                # What it has heard from old machines would outrank the electors' claims, which are all new.
                own, self.claims = self.own, NO_CLAIMS
                self._note(self._index, own)

    def superseded(self) -> Superseded:
        return Superseded(f"another process has taken its place as replica {self._index + 1}")

    def hear_of_rival(self, heard: Claim) -> None:
        self.rival = max(heard, self.rival or UNCLAIMED)

    def claim(self, incarnation: int) -> None:
        rival, self.rival = self.rival or UNCLAIMED, None
        self._note(self._index, Claim(max(rival.rank + 1, self._least_rank), incarnation))

    def unclaim(self) -> None:
        self._note(self._index, UNCLAIMED)

    def merge(self, heard: Claims) -> list[int]:
        """Returns the other replicas that have a new claimant."""
        if heard == self.claims:
            return []
        raised = [i for i in range(REPLICAS) if i != self._index and heard[i] > self.claims[i]]
        for index in raised:
            self._note(index, heard[index])
        return raised

    def _note(self, index: int, claim: Claim) -> None:
        self.claims = (*self.claims[:index], claim, *self.claims[index + 1 :])
