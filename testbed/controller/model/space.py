"""The model's state space: the members' steps, those of the operator and of fate, and the promises.

Every possible step is explored. Safety is checked at each step, and totality in each state in which no step
is due. So a member can lag anywhere and for any time, a crasher can stop anywhere, and liars can fall silent.
"""

from testbed.controller.model.rules import Rules
from testbed.controller.model.setting import NOWHERE, bits
from testbed.controller.model.state import Member, State, Violation, put


class Space:
    def __init__(self, scenario, mutant=""):
        self.scenario, self.mutant = scenario, mutant
        self.rules = Rules(scenario, mutant)
        self.group, self.lane = self.rules.group, self.rules.lane
        self.epochs, self.last = self.rules.epochs, self.rules.last
        self.start = self._start()

    def _start(self):
        empty = (0,) * (self.last + 1)
        names = self.group.names[: self.group.count]
        members = tuple(
            Member(int(name in self.epochs[1].roster), named=empty, vouched=empty) for name in names
        )
        if self.group.origin is None:
            signed = (1 << len(self.lane.all)) - 1
        else:
            signed = self.lane.fake if self.mutant == "no-signatures" else 0
        waits = self.scenario.asked or (self.epochs[-1].closed and self.mutant != "close-early")
        return State(members, signed, issued=not waits)

    def successors(self, state):
        """Yields ((member, what, batch or epoch), state, whether the step is due)."""
        heard = [[0] * len(self.lane.all) for _ in self.epochs]
        servable = 0
        for at, each in enumerate(state.members):
            servable |= each.held if self.group.correct >> at & 1 else 0
            for epoch, vouched in enumerate(each.vouched):
                for batch in bits(vouched):
                    heard[epoch][batch] |= 1 << at
        for at, me in enumerate(state.members):
            for what, batch, after, due in self.rules.steps(state, at, heard, servable):
                if after != me:
                    self._check_step(state, at, after, what)
                    chosen = state.chosen | (1 << batch if what == "decides" else 0)
                    following = state._replace(members=put(state.members, at, after), chosen=chosen)
                    yield (at, what, batch), following, due and self.group.correct >> at & 1
        if not state.issued:
            yield from self._ask(state, heard) if self.scenario.asked else self._close(state)
        if self.group.loser is not None:
            yield from self._lose(state, self.group.loser)
        if self.group.origin is not None:
            yield from self._accept(state, self.group.origin)

    def _accept(self, state, at):
        """Rule 1."""
        me, lane = state.members[at], self.lane
        top = max((lane.place[batch] for batch in bits(me.held)), default=None)
        parents = [batch for batch in bits(me.held) if lane.place[batch] == top] or [None]
        parents += bits(lane.heads(me.held) & me.accepted)  # it may stay on its own branch
        for batch in lane.all:
            unsigned = not (state.signed | lane.fake) >> batch & 1
            closed = self.epochs[-1].closed if state.issued else 0
            late = self.scenario.overtaken and closed < lane.born[batch] < me.epoch
            if unsigned and (late or lane.born[batch] == me.epoch) and lane.parent[batch] in parents:
                after = me._replace(held=me.held | 1 << batch, accepted=me.accepted | 1 << batch)
                if late:
                    after = after._replace(named=put(me.named, me.epoch, me.named[me.epoch] | 1 << batch))
                members, signed = put(state.members, at, after), state.signed | 1 << batch
                yield (at, "accepts", batch), state._replace(members=members, signed=signed), False

    def _close(self, state):
        """Rule 10."""
        heads, epoch = self.lane.heads(self._owed(state)), self.last - 1
        staying = self.group.correct & self.group.mask(self.epochs[epoch].roster)
        correct = (state.members[at] for at in bits(staying))
        if all(each.epoch == epoch and not heads & ~each.vouched[epoch] for each in correct):
            yield (0, "and the rest are up, so the operator closes", None), state._replace(issued=True), False

    def _ask(self, state, heard):
        """Rule 11. Liars and a lost folder may make a batch look stable, and then no request is due."""
        for at in bits(self.group.correct):
            me = state.members[at]
            watched = me.accepted if self.mutant != "origins-never-ask" else 0
            watched |= me.delivered if self.mutant != "deliverers-never-ask" else 0
            if self.epochs[me.epoch].uniform and self.mutant != "voters-never-ask":
                watched |= me.held | me.headers
            for batch in bits(watched):
                if self.lane.born[batch] == me.epoch:
                    vouchers = heard[me.epoch][batch] | self.rules.unsure(state, me.epoch, batch) & ~(1 << at)
                    due = not self.group.quorum[me.epoch][vouchers]
                    yield (at, "asks for a round over", batch), state._replace(issued=True), due
            honest = self.group.honest[me.epoch]
            for batch in bits(state.signed):
                vouchers = heard[me.epoch][batch]
                if self.rules.lacks_header(me, batch) and honest[vouchers | self.group.liars[me.epoch]]:
                    due = honest[vouchers & self.group.correct]
                    yield (at, "asks for a round over", batch), state._replace(issued=True), due

    def _lose(self, state, at):
        """Nobody is told. Until a copy has been made, the loser comes back on an empty folder."""
        me, empty = state.members[at], self.start.members[at]
        if state.lost or (me.epoch == self.last and not self.scenario.late):
            return
        if state.copy is None and me != empty:
            yield (at, "is copied", None), state._replace(copy=me), False
        shown = NOWHERE
        if self.group.origin is not None and self.mutant != "trust-the-folder":
            shown = max((self.lane.place[batch] for batch in bits(state.signed)), default=NOWHERE)
        members = put(state.members, at, state.copy or empty)
        lost = Member(me.epoch, delivered=me.delivered, named=me.named, vouched=me.vouched)
        following = state._replace(members=members, copy=None, lost=lost, shown=shown)
        yield (at, "loses its folder", None), following, False

    def _owed(self, state):
        """What correct members have delivered or, as origin, accepted on the folder that they still have."""
        uniform = all(epoch.uniform for epoch in self.scenario.epochs)
        owed = state.lost.delivered if state.lost and uniform else 0
        for at, each in enumerate(state.members):
            if self.group.correct >> at & 1:
                owed |= each.delivered | each.accepted
            elif uniform:
                owed |= each.delivered
        return owed

    def _check_step(self, state, at, after, what):
        me, lane = state.members[at], self.lane
        for batch in bits(after.delivered & ~me.delivered):
            undecided = lane.born[batch] == me.epoch and what != "decides" and not state.chosen >> batch & 1
            if undecided and not self.rules.broken(state, me.epoch):
                raise Violation("delivered in its epoch what the protocol did not decide")
            again = at == self.group.loser and state.lost and state.lost.delivered >> batch & 1
            if again and self.group.origin is not None and lane.place[batch] > state.shown:  # rule 12
                raise Violation("a `delivery` is repeated")
        for batch in bits(after.vouched[after.epoch] & ~me.vouched[after.epoch]):
            known = any((each.held | each.delivered | each.headers) >> batch & 1 for each in state.members)
            if lane.born[batch] <= self.epochs[after.epoch].closed and not known:
                raise Violation("added to a closed epoch")

    def is_judged(self, state):
        """A scenario in which the operator has yet to close is not over."""
        return state.issued or self.scenario.asked

    def check_final(self, state):
        owed = self._owed(state)
        if self.group.origin is not None and not self.epochs[-1].closed:  # one correct holder is enough
            for at in bits(self.group.correct):
                owed |= state.members[at].named[self.last]
        for at in bits(self.group.correct):
            me = state.members[at]
            for batch in bits(owed & ~me.delivered):
                passed = self.lane.place[batch] <= me.skipped_to or self.rules.forgotten(me, batch)
                if not (me.missed and passed):
                    raise Violation(f"split: {self.group.names[at]} lacks {self.lane.labels[batch]}")

    def canonical(self, state):
        """Drops what no later step can read, and sorts the members that can be swapped."""
        members = list(state.members)
        oldest = min((each.epoch for each in members if each.epoch), default=0)
        if self.group.loser is not None and not state.lost:
            if members[self.group.loser].epoch < self.last or self.scenario.late:
                oldest = 0  # a loss may yet take it back
            else:
                state = state._replace(copy=None)
        if state.lost and oldest > state.lost.epoch:
            state = state._replace(lost=state.lost._replace(vouched=()))
        if all(each.epoch for each in members):
            blank = (0,) * oldest
            for at, each in enumerate(members):
                if any(each.vouched[:oldest]) or any(each.named[:oldest]):
                    vouched, named = blank + each.vouched[oldest:], blank + each.named[oldest:]
                    members[at] = each._replace(vouched=vouched, named=named)
        for group in self.group.alike:
            for at, each in zip(group, sorted(members[at] for at in group), strict=True):
                members[at] = each
        return state._replace(members=tuple(members))

    def describe(self, step):
        at, what, subject = step
        if subject is not None:
            what += f" {subject if what == 'enters epoch' else self.lane.labels[subject]}"
        return f"{self.group.names[at]} {what}"
