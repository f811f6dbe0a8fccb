"""Which messages count: those of the incarnations that hold their numbers, since the latest cold start."""

import random

from rbfoundry.ledger.claims import UNCLAIMED
from rbfoundry.ledger.disk import QUORUM
from rbfoundry.ledger.machine.member import Member
from rbfoundry.ledger.messages import (
    Elect,
    Header,
    Message,
    Report,
    Status,
)


class Claiming(Member):
    def _note_cold_start(self, header: Header) -> bool:
        """Returns False if the sender has missed one, or runs in a copy that had its own in that view."""
        if header.identity != self.disk.meta.identity:
            return True
        is_doubtful = self.status is Status.DOUBTFUL
        has_missed_it = header.cold_start > max(self.view, self._register.cold_start)
        self._register.hear_of_cold_start(header.cold_start, header.electors, is_doubtful=is_doubtful)
        if has_missed_it:
            self._give_up_claim()
        return (header.cold_start, header.electors) == (self._register.cold_start, self._register.electors)

    def _has_just_elected(self, heard: Header) -> bool:
        """Whether its vote won a cold start, and it has neither voted again nor been outranked since."""
        return (
            self.status is Status.DOUBTFUL
            and self.view == self._register.cold_start
            and self._header().is_elector
            and heard.claims[self.index] <= self._register.own
        )

    def _note_claims(self, message: Message) -> bool:
        """Returns whether the message counts."""
        register, sender, heard = self._register, message.header.sender, message.header.claims
        for index in register.merge(heard):
            self._reports.pop(index, None)
            for counting in (self.leadership, self._campaign):
                if counting is not None:
                    counting.replaced(index, heard[index].incarnation)
        outranked, unclaimed = heard[self.index] > register.own, register.own == UNCLAIMED
        if outranked and not unclaimed and self.status is not Status.DOUBTFUL:
            raise register.superseded()
        if unclaimed and isinstance(message, Elect):
            return False  # It could recover with no claim, and make one after it has been replaced.
        if isinstance(message, Report) and message.to_incarnation == self.incarnation:
            self._answered[sender] = self._patience.now
            if outranked or unclaimed:
                register.hear_of_rival(heard[self.index])
                # Replaced processes may answer each other, but the ledger's replicas do not send to them.
                is_reached = len((self._answered_by() | message.answered_by) - {self.index}) >= QUORUM
                # Folders that were all left before the first start answer each other too.
                promised = max(self.view, 0 if message.blank else message.header.view)
                is_attested = self.status is not Status.DOUBTFUL
                if (is_reached and promised >= register.cold_start) or is_attested:
                    self._claim()
                return False
            if heard[self.index] != register.own:
                return False
        return heard[sender] == register.claims[sender]

    def _give_up_claim(self) -> None:
        if self._register.own != UNCLAIMED:
            # Another incarnation may have counted in between, so nothing sent to this one holds any more.
            self.incarnation = random.Random(self.incarnation).getrandbits(63)
            self._register.unclaim()
            self._enter(self.view)
        self._reports.clear()

    def _claim(self) -> None:
        self._give_up_claim()
        self._register.claim(self.incarnation)
        self._probe_all()
