"""Rule 12: among liars, a member that has lost its folder does not vote where it may have voted before.

Only the peers that counted its votes can hand them back, and one that is away may be the only one. So it
waits for all of them, or asks for a round, whose slots are new. Until then it counts as a fault.
"""

from rbfoundry.controller.machine import rows
from rbfoundry.controller.machine.context import Context
from rbfoundry.controller.machine.lane import Lane
from rbfoundry.controller.machine.settling import Settling

_NOTE = "may have voted"


class Abstaining:
    def __init__(self, context: Context, settling: Settling) -> None:
        self._context, self._settling = context, settling
        self._is_noted = rows.read_note(context.store, _NOTE, bool, False)  # so that it outlasts a restart
        self._has_learned = False  # in this run

    @property
    def is_unsure(self) -> bool:
        """Whether it may have cast votes in this epoch that it does not know of."""
        context = self._context
        has_lost = self._is_noted or (context.suspect and not self._settling.passes_for_new)
        return has_lost and not self._has_learned and bool(context.epoch and context.epoch.quorums.has_liars)

    def awaited(self) -> set[bytes]:
        """The peers that have yet to hand its votes back."""
        if not self.is_unsure:
            return set()
        spoken = (link.peer.key for link in self._context.common_links() if link.introduced)
        return {peer.key for peer in self._context.running.peers}.difference(spoken)

    def stuck(self) -> list[Lane]:
        """The lanes in which only this keeps it from voting."""
        lanes = self._context.lanes.values() if self.is_unsure else ()
        return [lane for lane in lanes if lane.caught_up and not lane.own]

    def advance(self) -> bool:
        """Returns whether the last peer has just handed its votes back, or the operator has spoken for it."""
        if not self.is_unsure:
            return False
        context = self._context
        self._note(
            not self.awaited() or (self._settling.is_attested and context.heard and not context.suspect)
        )
        return self._has_learned

    def end_epoch(self) -> None:
        """If it has heard a quorum in this one, the next began after its start."""
        if self._context.heard:
            self._note(True)

    def _note(self, has_learned: bool) -> None:
        self._has_learned = has_learned
        if self._is_noted == has_learned:
            self._is_noted = not has_learned
            rows.write_note(self._context.store, _NOTE, self._is_noted)
