"""One tick: in what order the rules act, and what each frame holds."""

import math

from rbfoundry.controller.machine import wire
from rbfoundry.controller.machine.context import Epoch
from rbfoundry.controller.machine.dispatching import Dispatching
from rbfoundry.controller.machine.health import REMOVED
from rbfoundry.controller.machine.lane import Lane
from rbfoundry.controller.machine.outbox import MOST_QUEUED_BYTES, Frame, Link
from rbfoundry.controller.machine.wire import Status, pack

_STEPS = 128  # rows that one lane may work through in a tick
_PASSES = 8  # over the lanes in a tick


class Rules(Dispatching):
    def advance(self, beats: bool) -> float:
        """Apply the rules and write the frames. Returns when that is next due, apart from the heartbeat."""
        context = self.context
        context.due = math.inf
        self.readers.advance()
        if self.leaving and not self.removed:
            self.removed = self.leaving.advance()
            context.effects.regrouped |= self.removed
            if self.leaving.is_overdue:
                self.origin.refuse_all(REMOVED)
        elif not self.leaving:
            if beats:
                self._beat()
            self._apply_rules()
            if self.watch.changed:
                self.watch.health()  # for its alarms
        for link in list(context.busy_links):
            self._write(link)
        if self.leaving:
            return context.due
        if context.agenda.stirred:
            return context.now
        return min([context.due, *(lane.due for lane in context.lanes.values())])

    def _beat(self) -> None:
        self.vouching.tell_all()
        self.watch.changed = self.context.levels_changed = True
        self.fetching.sweep()
        self.log.slowest(self.context.now - self.context.timing.stall)  # it forgets readers that have gone
        self.epochs.earn()

    def _apply_rules(self) -> None:
        context, stirred = self.context, self.context.agenda.stirred
        for lane in context.lanes.values():
            lane.steps = _STEPS
            if lane.due <= context.now:
                stirred[lane] = None
        for turn in range(_PASSES):
            if not (turn and context.heard) or self.vouching.stuck:
                self._advance_epoch()
            if not stirred or self.leaving:
                break
            for lane in sorted(stirred, key=lambda lane: not lane.urgent):
                del stirred[lane]
                self._advance_lane(lane)
        if context.epoch and not self.leaving:
            self._tidy(context.epoch)

    def _advance_epoch(self) -> None:
        context, epochs = self.context, self.epochs
        if context.epoch:
            if self.abstaining.advance():
                for lane in context.lanes.values():
                    self.voting.resume(lane)
                self.vouching.tell_all()
            epochs.ask([*self.vouching.stuck, *self.abstaining.stuck()])
        epochs.advance(
            bool(context.epoch) or self.starting.may_join([context.peers[key] for key in self.roster])
        )
        before = context.epoch
        self._change_epoch()
        if context.epoch is not before or self.leaving:
            context.wake(context.now)
        if context.epoch:
            self.starting.listen()
            self.settling.advance()
        self.claims.advance()

    def _advance_lane(self, lane: Lane) -> None:
        lane.due = math.inf
        self.fetching.advance(lane)
        if not lane.caught_up:
            self.starting.fetch(lane)
        if self.context.epoch is None:
            return
        self.deliveries.advance(lane)
        while lane.newly_held:
            ref = lane.newly_held.pop()
            if record := self.chains.record(lane, ref):
                (self.settling.see if lane.own else self.receipts.on_held)(lane, ref, record.header)
            self.voting.on_held(lane, ref)
            self.vouching.on_held(lane, ref)
        self.handovers.advance(lane)
        if not lane.caught_up and self.starting.has_caught_up(lane):
            lane.caught_up = True
            if lane.own:
                self.origin.resume(lane)
            self.voting.resume(lane)
        if lane.own:
            self.starting.announce_news(lane)
            self.origin.advance(lane)
        self.voting.advance(lane)
        self.vouching.advance(lane)
        self.pruning.advance(lane)
        self.losses.count_strays(lane)
        self.losses.tell(lane)

    def _tidy(self, epoch: Epoch) -> None:
        context, handovers = self.context, self.handovers
        self.imported.advance()
        self.confirming.advance()
        self.pruning.make_room()
        if context.suspect or self.watch.started:
            self.holdings.advance(self._has_all_of, self._is_level, self._lacks_nothing)
        self.bequests.advance()
        self.wills.advance()
        if context.suspect and self.starting.is_over():
            self.settling.on_caught_up()
            self.vouching.tell_all()
        if not self.watch.started and self.starting.is_over():
            self.watch.started = True
            self.vouching.tell_all()
        if context.levels_changed:
            context.levels_changed = False
            for link in context.common_links():
                if link.told_level != self._is_level(link):
                    link.send_status()
        if epoch.certificate.closed_before and self.watch.started:
            handovers.forget()

    def _write(self, link: Link) -> None:
        context, frame = self.context, Frame()
        del context.busy_links[link]
        if link.queued_bytes > MOST_QUEUED_BYTES or (link.closing and link.congested):
            self._hang_up(link)
        if link.congested or link.peer.link is not link:
            return
        for certificate in context.chain.after(link.known):
            if frame.room > 0:
                frame.add(pack(wire.Certified(certificate.to_bytes())))
                link.known = certificate.number
        vouches = link.status_due or bool(link.queue)  # a receipt goes with whatever may be a vouch
        self.wills.fill(link, frame)
        link.fill(frame)
        if link.pinged is not None:
            frame.add(pack(wire.Received(link.pinged)))
            link.pinged = None
        if link.common:
            self.voting.fill(link, frame, urgent=True)
            before = len(frame.parts)
            self.handovers.fill(link, frame)
            if vouches or len(frame.parts) > before:
                self.receipts.fill(link, frame)
        if link.status_due and frame.room > 0 and not self.handovers.is_writing(link):
            link.status_due = False
            if link.common:
                self.claims.fill(link, frame)
                self.holdings.fill(link, frame)
            frame.add(pack(self._status(link)))
        if link.common:
            self.voting.fill(link, frame, urgent=False)
        is_full = frame.room <= 0
        for each in self.serving.frames(link, frame):
            if each.parts:
                data = pack(each.parts)
                context.effects.frames.append((link.peer.key, data))
                link.peer.traffic.frames_sent += 1
                link.peer.traffic.bytes_sent += len(data)
        if is_full:
            link.wake()
            context.wake(context.now)
        elif link.closing:
            self._hang_up(link)

    def _has_all_of(self, link: Link) -> bool:
        return self.handovers.is_level(link, self.holdings.is_whole) and not self.imported.is_reading(link)

    def _is_level(self, link: Link) -> bool:
        if self.watch.is_filling_for(link):
            return False
        return self._has_all_of(link) and not (self.bequests.is_taking() or self.holdings.awaited())

    def _lacks_nothing(self, of_the_removed: bool) -> bool:
        if any(lane.tasks for lane in self.context.lanes.values()) or any(
            tally.lacking for tally in self.vouching.tallies.values()
        ):
            return False
        return not (of_the_removed and self.bequests.is_taking()) and self.handovers.is_idle()

    def _status(self, link: Link) -> Status:
        if not link.common:
            return Status([], self.watch.is_caught_up, False, 0)
        link.told_level = self._is_level(link)
        down = sum(peer.bit for peer in self.context.running.peers if peer.link is None)
        given_up = [lane for lane in self.context.lanes.values() if lane.given_up]  # their gaps stay for good
        filling = [lane.id for lane in self.watch.gaps() + given_up][:256]
        return Status(self.vouching.news_for(link), self.watch.is_caught_up, link.told_level, down, filling)
