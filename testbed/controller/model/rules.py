"""The steps of one member, by the rules of docs/internals/controller.md.

A step is *possible* if it can rest on anything that was ever signed or said, and on whatever liars may say.
It is *due* if correct members of the last epoch supply all that it needs. Each method that makes steps
yields (what, batch or epoch, the member afterwards, whether the step is due).
"""

from testbed.controller.model.setting import EVERYWHERE, Lane, Members, bits, mask_of
from testbed.controller.model.state import Violation, put


class Rules:
    def __init__(self, scenario, mutant):
        self.scenario, self.mutant = scenario, mutant
        self.epochs = (None, *scenario.epochs)
        self.last = len(scenario.epochs)
        self.group, self.lane = Members(scenario), Lane(scenario)

    def steps(self, state, at, heard, servable):
        """`heard` has the vouchers by epoch and batch, and `servable` is what correct members hold."""
        me = state.members[at]
        yield from self._enter(state, at, me)
        if not me.epoch:
            return
        for batch in bits(state.signed):
            if self.lane.born[batch] <= me.epoch:
                vouchers, unsure = heard[me.epoch][batch], self.unsure(state, me.epoch, batch)
                served = not self._needed(me, batch) & ~servable
                yield from self._decide(state, at, me, batch, served)
                yield from self._follow(state, me, batch, vouchers, unsure, served)
                yield from self._confirm(me, batch, vouchers, unsure, served)
                yield from self._prune(me, batch, vouchers | unsure)
        yield from self._give_up(state, me)
        yield from self._forget(state, me)

    def unsure(self, state, epoch, batch):
        """Those whose vouch may be heard but is never due: the liars, and the loser before its loss."""
        said = state.lost and state.lost.vouched and state.lost.vouched[epoch] >> batch & 1
        return self.group.liars[epoch] | (1 << self.group.loser if said else 0)

    def broken(self, state, epoch):
        """A member that has lost its folder may sign or vote twice, so the protocol promises nothing."""
        return self.epochs[epoch].broken or bool(state.lost and epoch <= state.lost.epoch)

    def forgotten(self, me, batch):
        known = (me.delivered & ~me.forgot) >> batch & 1
        dropped = me.forgot & self.lane.same_place[batch]
        return bool(dropped) and not known and self.mutant != "forgotten-is-new"

    def _passed(self, me, batch):
        return bool((me.delivered & ~me.forgot) >> batch & 1) or self.lane.place[batch] <= me.skipped_to

    def _old(self, me, batch):
        return self.lane.place[batch] <= me.old_to

    def _needed(self, me, batch):
        """What it must have on disk to hold the batch: the part of its window that is not old."""
        if self.mutant == "old-must-be-held":
            return self.lane.window[batch]
        return mask_of(each for each in bits(self.lane.window[batch]) if not self._old(me, each))

    def lacks_header(self, me, batch):
        """In a batch's own epoch a vouch is only a hash, which is too little to skip an old batch on."""
        unknown = not (me.held >> batch & 1 or self._passed(me, batch))
        return self.lane.born[batch] == me.epoch and self._old(me, batch) and unknown

    def _correct(self, state):
        return [state.members[at] for at in bits(self.group.correct)]

    def _vouch(self, me, batch, fetched):
        own_epoch = self.lane.born[batch] == me.epoch
        covered = self.lane.covered[batch] if own_epoch else 1 << batch
        return me._replace(
            held=me.held | fetched,
            taken=me.taken | (covered if own_epoch else 0),
            vouched=put(me.vouched, me.epoch, me.vouched[me.epoch] | covered),
        )

    def _decide(self, state, at, me, batch, served):
        """Rule 2. The protocol is any that keeps consistency, and in the last epoch validity and totality."""
        lane, born = self.lane, self.lane.born[batch]
        late, rivals = born < me.epoch, lane.same_place[batch] & ~(1 << batch)
        if (late and self.mutant != "old-epoch-runs-on") or self.lacks_header(me, batch):
            return
        if me.delivered >> batch & 1 or self._passed(me, batch):
            return
        uniform, broken = self.epochs[born].uniform, self.broken(state, born)
        holding = me._replace(held=me.held | self._needed(me, batch))
        if uniform and not me.held >> batch & 1:
            yield "votes for", batch, holding, False
        if not self._is_next(me, batch) or (state.chosen & rivals and not broken):
            return
        if uniform and not self._outlives(state, at, batch):
            return
        correct = self._correct(state)
        sent = self.group.origin is not None and self.group.correct >> self.group.origin & 1
        spreads = sent or any(each.decided >> batch & 1 for each in (state.members if uniform else correct))
        running = born == self.last and not any(each.stopped >> batch & 1 for each in correct)
        decider = holding if late else self._vouch(me, batch, holding.held)
        if born == self.last:
            decider = decider._replace(decided=decider.decided | 1 << batch)
        for after, alone in self._deliver(decider, batch):
            if (after.skipped_to, after.missed) != (me.skipped_to, me.missed):  # only a stable batch may skip
                after = decider
            yield "decides", batch, after, running and served and spreads and alone and not broken

    def _is_next(self, me, batch):
        parent = self.lane.parent[batch]
        if self.lane.covered[batch] == 1 << batch or self._passed(me, parent):
            return True
        return self.mutant == "parent-only-vouched" and me.taken >> parent & 1

    def _outlives(self, state, at, batch):
        """A uniform protocol lets a member that may fail decide only what a lasting one has voted for."""
        lasting = self.group.correct & ~(0 if state.lost else self.group.mask(self.scenario.loser))
        return lasting >> at & 1 or any(state.members[each].held >> batch & 1 for each in bits(lasting))

    def _follow(self, state, me, batch, vouchers, unsure, served):
        """Rule 3."""
        if me.vouched[me.epoch] >> batch & 1 or self.lacks_header(me, batch):
            return
        honest = self.group.honest[me.epoch]
        possible = due = False
        if self.mutant != "no-following":
            possible, due = honest[vouchers | unsure], honest[vouchers & self.group.correct]
        if self.lane.born[batch] < me.epoch or self.mutant == "one-word-in-the-epoch":
            named, named_by_correct = self._named(state, me, batch)
            possible, due = possible or named, due or named_by_correct
        if not possible or (self.mutant == "skipped-is-refused" and self.lane.place[batch] <= me.skipped_to):
            return
        old = self._old(me, batch) and self.mutant != "old-must-be-held"
        if old or self._passed(me, batch) or self.forgotten(me, batch):
            yield "vouches for", batch, self._vouch(me, batch, 0), due
            return
        yield "vouches for", batch, self._vouch(me, batch, self._needed(me, batch)), due and served
        if self.mutant == "vouch-without-holding":
            yield "vouches for", batch, self._vouch(me, batch, 0), due

    def _named(self, state, me, batch):
        """Rules 8 and 10: whether a handover that counts may name the batch, and whether one must."""
        closed = self.lane.born[batch] <= self.epochs[me.epoch].closed and self.mutant != "closing-ignored"
        if closed or self.mutant == "no-word-is-enough":
            own = bool(me.named[me.epoch] >> batch & 1)
            return own, own
        namers = mask_of(at for at, each in enumerate(state.members) if each.named[me.epoch] >> batch & 1)
        unsure = self.group.liars[me.epoch]
        if state.lost and state.lost.epoch == me.epoch:
            loser = 1 << self.group.loser
            before = loser if state.lost.named[me.epoch] >> batch & 1 else 0
            unsure |= before
            if self.mutant == "first-handover-only":
                namers = namers & ~loser | before
        return bool(namers | unsure), bool(namers & self.group.correct)

    def _confirm(self, me, batch, vouchers, unsure, served):
        """Rule 4."""
        quorum = self.group.quorum[me.epoch]
        enough = self.group.honest[me.epoch] if self.mutant == "deliver-on-honest-set" else quorum
        if not (me.vouched[me.epoch] >> batch & 1 and enough[vouchers | unsure]):
            return
        known = self._passed(me, batch) or self.forgotten(me, batch) or self._old(me, batch)
        holding = me if known else me._replace(held=me.held | self._needed(me, batch))
        due = (known or served) and enough[vouchers & self.group.correct]
        for after, alone in self._deliver(holding, batch):
            if quorum[vouchers | unsure] and after.delivered >> batch & 1:
                after = after._replace(old_to=max(after.old_to, self.lane.makes_old[batch]))
            yield "delivers", batch, after, alone and due

    def _deliver(self, me, head):
        """Rule 5. Yields (the member afterwards, whether it needed no batch from before the window)."""
        for fetches in (False, True):
            walked = self._walk_back(me, head, fetches)
            if walked is None:
                return
            after, new = walked
            self._check_delivery(me, after, new)
            yield after._replace(held=me.held | new, delivered=me.delivered | new), not fetches
            if after.skipped_to == me.skipped_to:
                return

    def _walk_back(self, me, head, fetches):
        """Returns the member after any skip, and the batches to deliver."""
        batch, new = head, 0
        while batch is not None:
            if self.forgotten(me, batch):
                return me if self.mutant == "forgotten-is-silent" else me._replace(missed=True), new
            if self._passed(me, batch):
                break
            if self.mutant == "first-branch-wins" and me.delivered & self.lane.same_place[batch]:
                return None
            believed = self.mutant == "skip-on-a-peers-word" and batch != head
            if not fetches and (believed or not me.held >> batch & 1):
                old = self._old(me, batch)
                if self.lane.window[head] >> batch & 1 and not old:
                    raise Violation("skipped inside the window")
                if old and self.mutant == "old-is-silent":
                    break
                last = me.old_to if old and not new else self.lane.place[batch]
                return me._replace(skipped_to=last, missed=True), new
            new, batch = new | 1 << batch, self.lane.parent[batch]
        return me, new

    def _check_delivery(self, me, after, new):
        if new & self.lane.fake:
            raise Violation("forgery")
        if new & me.delivered:
            raise Violation("duplicate")
        if self.group.origin is not None:
            if any(new & self.lane.chain[batch] for batch in bits(me.delivered)):
                raise Violation("out of order")
            if after.missed and after.skipped_to < 0:
                raise Violation("missed without a gap")

    def _prune(self, me, batch, vouchers):
        """Rule 6."""
        if not (me.vouched[me.epoch] & me.delivered) >> batch & 1:
            return
        stable = self.group.quorum[me.epoch][vouchers]
        drops, stops = stable or self.mutant == "prune-early", stable or self.mutant == "stop-early"
        if drops:
            me = me._replace(old_to=max(me.old_to, self.lane.makes_old[batch]))
            heads = self.lane.heads(me.held)
            kept = mask_of(each for each in bits(me.held) if not self._old(me, each))
            headers = 0 if self.mutant == "old-heads-dropped" else heads & ~kept
            me = me._replace(held=me.held & kept, headers=me.headers | headers)
        if stops and self.lane.born[batch] == self.last:
            me = me._replace(stopped=me.stopped | self.lane.covered[batch])
        yield "prunes behind", batch, me, False

    def _enter(self, state, at, me):
        """Rule 7."""
        name = self.group.names[at]
        for number in range(me.epoch + 1, self.last + state.issued):
            if name in self.epochs[number].roster and name not in self.epochs[number].liars:
                held = me.held & me.delivered if self.mutant == "name-only-delivered" else me.held
                named = put(me.named, number, self.lane.heads(held) | me.headers)
                yield "enters epoch", number, me._replace(epoch=number, named=named), number == self.last

    def _give_up(self, state, me):
        """Rule 9."""
        signed = state.signed & ~self.lane.fake
        if self.scenario.fills and any(signed & self.lane.same_place[b] != 1 << b for b in bits(signed)):
            missed = me.missed or self.mutant != "full-is-silent"
            yield "gives up the lane", None, me._replace(skipped_to=EVERYWHERE, missed=missed), False

    def _forget(self, state, me):
        """Rule 10."""
        if not self.scenario.forgets or any(each.epoch != me.epoch for each in self._correct(state)):
            return
        closed = me.epoch if self.mutant == "forget-open-epochs" else self.epochs[me.epoch].closed
        droppable = 0
        for batch in bits(me.delivered):
            if self.lane.born[batch] <= closed:
                droppable |= self.lane.covered[batch] & ~(1 << batch)
        for each in self._correct(state):
            droppable &= ~each.named[me.epoch]
        yield "forgets", None, me._replace(forgot=me.forgot | droppable & me.delivered & ~me.held), False
