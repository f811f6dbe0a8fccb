"""Rule 4 after a lost folder: which run signed a batch of this key, and whether a later one passed it by.

A *rival* is the end of another branch that may have been confirmed since. Members may have delivered it
first, so the batch must not be confirmed after it.
"""

from rbfoundry.controller.machine import rows
from rbfoundry.controller.machine.chains import Chains
from rbfoundry.controller.machine.lane import Lane
from rbfoundry.controller.machine.settling import Settling
from rbfoundry.controller.machine.wire import MAX_TIPS, Header, Ref


class Branches:
    def __init__(self, chains: Chains, settling: Settling) -> None:
        self._chains, self._settling = chains, settling
        self.astray: set[tuple[Lane, int]] = set()  # this run's numbers with a misplaced batch

    def is_mine(self, lane: Lane, ref: Ref, run: int) -> bool:
        """A lost folder may have chosen the same number."""
        if not self._settling.is_mine(run):
            return False
        record = self._chains.record(lane, ref)
        return record is None or record.signed_here

    def is_sound(self, lane: Lane, header: Header) -> bool:
        return header.informed or not header.run or self._settling.is_sound(lane, header.run)

    def rivals(self, lane: Lane, ref: Ref, header: Header) -> list[Header]:
        """Among the heads. A run may have confirmed an early batch, and ended before its claim said so.

        A run that was not informed may share its number with another.
        """
        least = header.run + (header.informed or not header.run)
        return [
            other
            for head, other in self._chains.heads(lane)
            if other.run >= least
            and not self._is_unconfirmed(lane, head, other)
            and not self._chains.descends(lane, head, ref)
        ]

    def joined_rivals(self, lane: Lane, ref: Ref, header: Header) -> list[Header]:
        """Among the sound heads that the lane's last join has brought together."""
        chains = self._chains
        found = chains.lowest(rows.RECORD, lane, MAX_TIPS, Ref(*lane.state.joined, b""))
        joining = [each.header for its, each in found if its.place == lane.state.joined and each.header.joins]
        tips = [join.ref for each in joining for join in each.joins]
        tips += [each.parent for each in joining if each.parent]
        beside = [tip for tip in tips if not chains.descends(lane, tip, ref)]
        records = [chains.record(lane, tip) for tip in beside] if beside != tips else []
        later = [each.header for each in records if each and each.header.run > header.run]
        return [each for each in later if self.is_sound(lane, each)]

    def _is_unconfirmed(self, lane: Lane, head: Ref, header: Header) -> bool:
        """Whether it is an early batch of this run, which has not found its branch to be in order."""
        is_early = not header.informed and self.is_mine(lane, head, header.run)
        return is_early and ((lane, header.run) in self.astray or not self.is_sound(lane, header))
