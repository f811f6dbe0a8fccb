"""What members tell each other of a lane's losses, and the two kinds of `missed` that rest on their word.

A member that skips sees only the branch that it skips along, so its peers tell it how many broadcasts lie on
the others (rule 5). A member that began after a closing cannot tell a closed batch that the others lack from
one whose holders are slow, so it waits for a peer that can (rule 10).
"""

from collections.abc import Generator
from typing import NamedTuple

from msgspec.structs import replace

from rbfoundry.controller.machine import rows
from rbfoundry.controller.machine.context import Context
from rbfoundry.controller.machine.lane import Lane
from rbfoundry.controller.machine.log import Log
from rbfoundry.controller.machine.outbox import MOST_QUEUED_BYTES, Link
from rbfoundry.controller.machine.rivals import Rivals
from rbfoundry.controller.machine.wire import NOWHERE, Loss, Ref


class Owed(NamedTuple):
    """Strays that are proven or attested. A set that attests is honest only under its own certificate."""

    strays: int
    due: float
    certificate: int


class Losses:
    def __init__(self, context: Context, log: Log, rivals: Rivals) -> None:
        self._context, self._log, self.rivals = context, log, rivals
        self._shown: dict[Lane, int] = {}  # how many of its rivals
        self._said: dict[Lane, Loss] = {}
        self._heard: dict[Lane, dict[Link, Loss]] = {}
        self._owed: dict[Lane, Owed] = {}
        self._informed = rows.read_note(context.store, "informed", bool, False)  # by a quorum's handovers

    def tell(self, lane: Lane) -> None:
        state, rivals = lane.state, self.rivals.of(lane)
        if state.strays or state.doubted or state.skipped != NOWHERE or rivals:
            strays = state.strays - state.believed  # or a lie would outlive the liars
            doubted, shown = bool(state.doubted or state.believed), self._shown.get(lane, 0)
            loss = Loss(lane.id, lane.given_up, strays, doubted, state.skipped, state.believed)
            if loss != self._said.get(lane) or shown < len(rivals):
                self._said[lane], self._shown[lane] = loss, len(rivals)
                for link in self._context.common_links():
                    link.say(replace(loss, rivals=list(rivals.values())[shown:]))

    def on_common(self, link: Link) -> None:
        for lane, loss in self._said.items():
            has_room = link.queued_bytes < MOST_QUEUED_BYTES // 4
            link.say(replace(loss, rivals=list(self.rivals.of(lane).values())) if has_room else loss)

    def on_disconnect(self, link: Link) -> None:
        for heard in self._heard.values():
            heard.pop(link, None)

    def on_loss(self, link: Link, loss: Loss) -> None:
        lane = self._context.lane(loss.lane)
        self.rivals.on_told(lane, loss.rivals)
        self._heard.setdefault(lane, {})[link] = replace(loss, rivals=[])
        lane.stir()

    def has_given_up(self, link: Link, lane: Lane) -> bool:
        loss = self._heard.get(lane, {}).get(link)
        return loss is not None and loss.given_up

    # Rule 5.

    def await_witnesses(self, lane: Lane, fork: Ref) -> Generator[bool, None, bool]:
        """Whether to fetch an old fork. Not if so many have skipped its place that it might go uncounted.

        They take their count from the others, whose liars may keep silent. They get a while to say so.
        """
        context, timing = self._context, self._context.timing
        quorums, due = context.running.quorums, context.now + 2 * timing.stall + timing.redial
        while not quorums.is_honest(context.running.bit):
            heard = self._heard.get(lane, {})
            skipping = sum(link.peer.bit for link, loss in heard.items() if fork.place <= loss.skipped)
            if quorums.is_quorum(self.handed_over() & ~skipping):
                break
            if not quorums.is_quorum(quorums.everyone & ~skipping):
                return False
            if context.now >= due:
                break
            lane.wake(min(due, context.now + timing.retry))
            yield True
        return True

    def count_strays(self, lane: Lane) -> None:
        """Those that it has not skipped get a while to arrive, so that they are not counted twice."""
        context, state = self._context, lane.state
        if not (heard := self._heard.get(lane)) or state.skipped == NOWHERE or lane.given_up:
            return
        if lane in self._owed:
            strays, due, certificate = self._owed[lane]
            if context.now < due:
                lane.wake(due)
                return
            del self._owed[lane]
            if strays > state.strays and certificate == context.running.id[0]:
                self._log.add_missed(lane, strays - state.strays)
                state.believed += strays - state.strays
                state.strays = strays
                lane.changed()
        if (strays := max(self.rivals.at_skipped_places(lane), self._attested(heard))) > state.strays:
            due = context.now + context.timing.overdue
            self._owed[lane] = Owed(strays, due, context.running.id[0])
            lane.wake(due)

    def _attested(self, heard: dict[Link, Loss]) -> int:
        """The most that an honest set has reported, and that some member has counted itself."""
        members = 0
        for link, loss in sorted(heard.items(), key=lambda each: -each[1].strays - each[1].believed):
            members |= link.peer.bit
            if self._context.running.quorums.is_honest(members):
                counted = max((each.strays for one, each in heard.items() if one.peer.bit), default=0)
                return min(loss.strays + loss.believed, counted)
        return 0

    # Rule 10.

    def handed_over(self) -> int:
        context = self._context
        return context.running.bit | sum(link.peer.bit for link in context.links if link.handed_over)

    def on_handover(self) -> None:
        if not self._informed and self._context.running.quorums.is_quorum(self.handed_over()):
            self._informed = True
            rows.write_note(self._context.store, "informed", True)

    def on_closed_batch(self, lane: Lane) -> None:
        """What a folder's first handovers name may be the history that everyone else has."""
        if not self._informed:
            lane.state.unsure = True
            lane.changed()

    def may_doubt(self, lane: Lane, busy: bool) -> bool:
        """Whether there is reason to think that the lane's unconfirmed closed batches will stay so.

        `busy` says that the member has yet to fetch or read some of what the peers have handed over.
        """
        epoch, spoken = self._context.running, self.handed_over()
        is_new = lane.state.unsure and lane.state.delivered == NOWHERE and not lane.state.doubted
        told = self._heard.get(lane, {}).values()
        if not is_new or any(loss.strays or loss.doubted or loss.given_up for loss in told):
            return epoch.quorums.is_quorum(spoken)
        return spoken == epoch.quorums.everyone and not busy

    def doubt(self, lane: Lane, ref: Ref, lines: int) -> None:
        lane.state.doubted = self._context.running.id[0]
        lane.changed()
        self._log.add_missed(lane, lane.lacks(ref, lines))
