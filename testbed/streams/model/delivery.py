"""A group that delivers one stream through faults and changes. `member.py` has each member's rules.

There is no network. A member may act on anything that a peer has ever said, on any of the peer's folders, and
a liar has said everything. That covers every loss, delay and reordering, and any restart. Progress may rely
only on what correct members say now. The one exception is a lost folder, whose statuses a peer forgets once
it has answered the next. A death is no step, since a dead member differs from a slow one only in
the end: each state is judged once for each set of members that may be dead in it.
"""

from collections.abc import Iterator
from functools import cache
from itertools import combinations
from operator import or_
from typing import NamedTuple

from testbed.streams.model.epochs import gone_by, holder, keys_of
from testbed.streams.model.explore import replaced
from testbed.streams.model.hearing import Hearing, View
from testbed.streams.model.member import LEFT, NEW, OFF, RUNNING, SHARE, Folder, Rules, Said, Scenario, below
from testbed.streams.model.recovering import Answer, Recovering

_OPEN, _PRESENT = Said(open=255).packed, Said(present=1).packed

LATE_DELIVERIES = "beside a lost folder, a removed member delivers nothing once its epoch is closed"


class State(NamedTuple):
    folders: tuple[Folder, ...]
    said: View  # all that each key has ever said
    images: tuple[Folder | tuple[()], ...]
    since: View  # what the name whose folder is at risk has said since it lost that
    answers: tuple[Answer, ...]  # that each has given it
    empties: int  # this and the next count the faults that may still come
    restores: int
    issued: int = 0  # the latest certificate
    filed: int = 0  # the closing that its group file carries
    signed: int = 0
    may_sign: bool = True  # the stream ends with the folder that opened it
    confirmed: int = 0
    is_stolen: bool = False
    delivered: int = 0  # by anyone; kept only under `uniform`

    @property
    def closed(self) -> int:
        return max(Said.of(said).closed for said in self.said).bit_length()


class Delivery:
    def __init__(self, scenario: Scenario) -> None:
        self.scenario, self.epochs, self.keys = scenario, scenario.epochs, keys_of(scenario.epochs)
        self.rules, self.hearing = [Rules(scenario, key) for key in self.keys], Hearing(scenario)
        self.recovering = Recovering(scenario, self.rules)
        self._says = cache(lambda at, me: self.rules[at].says(me).packed if me.life == RUNNING else 0)
        self._moves = cache(lambda at, me, heard: tuple(self.rules[at].steps(me, heard)))
        kinds: dict[object, list[int]] = {}
        for at, key in enumerate(self.keys):
            is_special = key == "a" or key.upper() in self.keys or key in scenario.lying + scenario.stolen
            places = tuple((key in epoch.roster, key in epoch.gone) for epoch in self.epochs)
            kinds.setdefault(key if is_special else places, []).append(at)
        self._kinds = list(kinds.values())
        founders = set(self.epochs[0].roster) - set(scenario.lying)
        folders = tuple(Folder(RUNNING if key in founders else NEW) for key in self.keys)
        said = tuple(self._says(at, me) for at, me in enumerate(folders))
        signed = scenario.slots if "a" in scenario.lying else 0
        blanks = ((),) * len(said), (0,) * len(said), (Answer(),) * len(said)
        self.start = State(folders, said, *blanks, scenario.empties, scenario.restores, signed=signed)

    def canonical(self, state: State) -> tuple:
        members = list(zip(*state[:5], strict=True))
        ordered = (one for kind in self._kinds for one in sorted([members[at] for at in kind]))
        return *zip(*ordered, strict=True), *state[5:]

    def steps(self, state: State) -> Iterator[tuple[str, State]]:
        if (state.empties or state.restores) and not any(state.since):
            for name in dict.fromkeys(self.scenario.at_risk or self.keys.lower()):
                since = tuple(_PRESENT * (key.lower() == name) for key in self.keys)
                yield f"the folder of {name} is at risk", state._replace(since=since)
            return
        said = self._ever_said(state)
        for at, me in enumerate(state.folders):
            if me.life == RUNNING:
                view = replaced(self._view(state, said, state.answers[at]), at, self._says(at, me))
                if me.pending >> state.confirmed:
                    count = self.hearing.confirmable(at, me, state.issued, view).bit_length()
                    if count > state.confirmed:
                        yield f"{self.keys[at]} confirms {count - 1}", self._confirm(state, count)
                        return  # confirming at once only adds to what is promised
                yield from self._member_steps(state, said, at, view)
        origin = state.folders[0]
        if origin.life == RUNNING and state.may_sign and (after := self.rules[0].sign(origin)):
            yield f"a signs {state.signed}", self._with(state, 0, after)._replace(signed=after.signed)
        yield from self._starts(state)
        yield from self._recovery(state)
        for step, after in (*self._operations(state), *self._faults(state)):
            if self.is_within_model(after):
                yield step, after

    def _member_steps(self, state: State, said: View, at: int, view: View) -> Iterator[tuple[str, State]]:
        """A member hears the votes of a folder that is at risk only for a step that needs them."""
        me, answer = state.folders[at], state.answers[at]
        moves = self._moves(at, me, self.hearing.heard(at, me, state.issued, view))
        is_late = any(state.since) and all(
            self.keys[at] not in one.roster for one in self.epochs[state.closed :]
        )
        for step, after in moves:
            if not (is_late and after.done > me.done) or self.scenario.without == LATE_DELIVERIES:
                yield step, self._with(state, at, after)
        if any(state.since) and not (answer.is_given or answer.votes or state.since[at]):
            answers = replaced(state.answers, at, answer._replace(votes=below(self.scenario.slots)))
            view = replaced(self._view(state, said, answers[at]), at, view[at])
            for step, after in self._moves(at, me, self.hearing.heard(at, me, state.issued, view)):
                if (step, after) not in moves:
                    yield step, self._with(state, at, after)._replace(answers=answers)

    def _view(self, state: State, said: View, answer: Answer) -> View:
        if not any(state.since):
            return said
        pairs = zip(said, state.since, strict=True)
        return tuple(answer.view(ever, since) if since else ever for ever, since in pairs)

    def _recovery(self, state: State) -> Iterator[tuple[str, State]]:
        for at, me in enumerate(state.folders):
            if not me.is_recovering or me.life != RUNNING:
                continue
            key, had = (
                self.keys[at],
                Said.of(state.said[at] | state.said[self.keys.index(self.keys[at].lower())]),
            )
            if self.recovering.is_up(at, me, state.answers, state.issued):
                answers = tuple(answer._replace(is_fresh=False, count=0) for answer in state.answers)
                after = self._with(
                    state, at, me._replace(is_recovering=False, is_blank=False, due=0, target=0)
                )
                yield f"{key} is up", after._replace(answers=answers)
                return  # ending a fault at once only adds to what is promised
            for other, peer in enumerate(state.folders):
                if other != at and not state.answers[other].is_fresh:
                    for answer, after in self.recovering.answers(
                        at, me, had.echoes | had.readies, other, peer, bool(state.answers[other].votes)
                    ):
                        step = f"{self.keys[other]} answers {key}" + " with its votes" * bool(answer.votes)
                        yield (
                            step,
                            self._with(state, at, after)._replace(
                                answers=replaced(state.answers, other, answer)
                            ),
                        )

    def _ever_said(self, state: State) -> View:
        said, lying = state.said, self.scenario.lying + self.scenario.stolen * state.is_stolen
        if not lying:
            return said
        if state.is_stolen:  # every status that showed a closed epoch as open has been replaced since
            said = [ever & (~_OPEN | self._says(at, state.folders[at])) for at, ever in enumerate(said)]
        liar = _all_lies(self.scenario.slots, state.signed)
        return tuple(liar if key in lying else one for key, one in zip(self.keys, said, strict=True))

    def _with(self, state: State, at: int, me: Folder) -> State:
        says = self._says(at, me) & ~_receipts(self.scenario.slots, state.confirmed)
        says |= _votes_behind(says)
        has_closed = me.is_recovering and me.closed > state.folders[at].closed
        if has_closed and self.scenario.without != "all answer anew after a closing":
            state = state._replace(
                answers=tuple(one._replace(is_fresh=False, count=0) for one in state.answers)
            )
        return state._replace(
            folders=replaced(state.folders, at, me),
            said=replaced(state.said, at, state.said[at] | says),
            since=replaced(state.since, at, state.since[at] | says) if state.since[at] else state.since,
            delivered=max(state.delivered, me.done) if self.scenario.uniform else 0,
        )

    def _confirm(self, state: State, count: int) -> State:
        spent = _receipts(self.scenario.slots, count)
        said, since = (tuple(one & ~spent for one in view) for view in (state.said, state.since))
        return state._replace(confirmed=count, said=said, since=since)

    def _empty(self, state: State, at: int) -> Folder:
        closed = 0 if self.scenario.without == "group files carry closings" else state.filed
        born = self.rules[at].born
        return Folder(RUNNING, max(born, closed), closed, has_seat=not born)

    def _starts(self, state: State) -> Iterator[tuple[str, State]]:
        for at, key in enumerate(self.keys):
            born = self.rules[at].born
            if state.folders[at].life != NEW or born > state.issued or key in self.scenario.lying:
                continue
            if key in self.scenario.moved:
                old = self.keys.index(key.lower())
                after = state._replace(folders=replaced(state.folders, old, Folder(OFF)))
                folder = self.rules[at].enter(state.folders[old], born)
                yield f"{key} starts on the folder of {key.lower()}", self._with(after, at, folder)
            else:
                yield f"{key} starts on an empty folder", self._with(state, at, self._empty(state, at))

    def _operations(self, state: State) -> Iterator[tuple[str, State]]:
        waits = self.scenario.stolen and state.closed < state.issued  # `keys` demands the last closing
        if (number := state.issued + 1) < len(self.epochs) and not waits:
            yield f"the operator signs epoch {number}", state._replace(issued=number, filed=state.closed)
        if self.scenario.stolen and not state.is_stolen and state.closed:
            have_heard = all(me.closed for me in state.folders if me.life == RUNNING)
            if have_heard or self.scenario.without == "keys are safe until all know of the closing":
                yield f"{self.scenario.stolen} is stolen", state._replace(is_stolen=True)

    def _faults(self, state: State) -> Iterator[tuple[str, State]]:
        for at, (key, me, image) in enumerate(zip(self.keys, state.folders, state.images, strict=True)):
            if me.life != RUNNING or not (state.since[at] and (state.empties or state.restores)):
                continue
            ended = state._replace(
                may_sign=state.may_sign and at > 0, since=tuple(_PRESENT * bool(one) for one in state.since)
            )
            if state.empties:
                after = self._with(
                    ended, at, self._empty(state, at)._replace(is_recovering=True, is_blank=True)
                )
                yield f"{key} loses its folder", after._replace(empties=state.empties - 1)
            if state.restores and not any(state.images):
                yield f"{key} is backed up", state._replace(images=replaced(state.images, at, me))
            if image and image != me:
                after = ended._replace(images=self.start.images, restores=state.restores - 1)
                yield f"{key} is restored", self._with(after, at, image._replace(is_recovering=True))

    # The contract.

    def is_within_model(self, state: State, dead: tuple[int, ...] = ()) -> bool:
        for number in range(state.closed, state.issued + 1):
            epoch = self.epochs[number]
            if sum(self._is_faulty(state, key, number, dead) for key in epoch.roster) > epoch.faults:
                return False
        return True

    def _is_faulty(self, state: State, key: str, number: int, dead: tuple[int, ...]) -> bool:
        """A seat is sound if it has a live holder that is `up`."""
        acting, old = holder(self.epochs, key, state.issued), self.keys.index(key.lower())
        if acting is None or key in self.scenario.lying:
            return True
        at = self.keys.index(acting)
        if acting != key and acting not in self.scenario.moved:  # the old key may still run, too
            return True
        me = state.folders[old if state.folders[at].life == NEW else at]
        is_mute = not me.has_seat and self.epochs[0].liars and not self.rules[at].has_ended(me)
        return bool(at in dead or me.is_recovering or is_mute)

    def broken(self, state: State) -> str | None:
        had = [Said.of(said).offers for said in state.said]
        for key, me, own in zip(self.keys, state.folders, had, strict=True):
            if me.is_forged or me.count > state.signed:
                return "nothing is forged"
            own |= had[self.keys.index(key.lower())] if key in self.scenario.moved else 0
            if (below(me.count) & ~own).bit_length() > max(0, state.signed - SHARE):
                return "a batch is missed only below a share"
        holders = sum(mask << 1 >> state.confirmed & 1 for mask in had) + len(self.scenario.lying)
        if state.confirmed and holders < min(epoch.lasting for epoch in self.epochs):
            return "a lasting set has had what is confirmed"
        if any(self._starts(state)):
            return None
        gone = gone_by(self.epochs, state.issued)
        running = [
            at for at, me in enumerate(state.folders) if me.life == RUNNING and self.keys[at] not in gone
        ]
        for dead in (one for size in range(self.scenario.deaths + 1) for one in combinations(running, size)):
            live = [at for at in running if at not in dead]
            view = tuple(self._says(at, me) if at in live else 0 for at, me in enumerate(state.folders))
            if self.epochs[0].liars:
                view = tuple(map(or_, view, self._shown_stable(state)))
            members = ((at, state.folders[at]) for at in live)
            if any(self._moves(at, me, self.hearing.heard(at, me, state.issued, view)) for at, me in members):
                continue
            if self.is_within_model(state, dead) and (promise := self._unmet(state, live, dead, view)):
                return promise + "".join(f", with {self.keys[at]} dead" for at in dead)
        return None

    def _shown_stable(self, state: State) -> Iterator[int]:
        """The last word of a dead member or a liar may keep the others from beginning an instance."""
        for key, me in zip(self.keys, state.folders, strict=True):
            yield _stable(self.scenario.slots if key in self.scenario.lying else me.stable)

    def _unmet(self, state: State, live: list[int], dead: tuple[int, ...], view: View) -> str | None:
        """The promise that is still unmet, now that nothing more has to happen."""
        latest, gone = self.epochs[state.issued], gone_by(self.epochs, state.issued)
        members = [state.folders[at] for at in live if self.keys[at] in latest.roster]
        correct = {
            at: me
            for at, (key, me) in enumerate(zip(self.keys, state.folders, strict=True))
            if me.life in (RUNNING, LEFT) and key not in gone and not self._is_faulty(state, key, 0, dead)
        }
        least = min(me.done for me in members)
        if least < state.confirmed:
            return "what is confirmed reaches all"
        if not any(epoch.force for epoch in self.epochs[: state.issued + 1]):
            if least < max(state.delivered, *(me.done for me in correct.values()), 0):
                return "what is delivered reaches all"
            if any(least < me.signed for me in correct.values()):
                return "what is accepted reaches all"
        if len(members) < latest.lasting:
            return None
        closed = max(state.folders[at].closed for at in live)
        if all(
            at in live or state.folders[at].life == LEFT for at in self.hearing.awaited(closed, state.issued)
        ):
            if any(me.closed < state.issued for me in members):
                return "earlier epochs close"
            if len(members) < len(live):
                return "removed members exit"
        if any(
            me.pending & ~self.hearing.confirmable(at, me, state.issued, view) for at, me in correct.items()
        ):
            return "every broadcast gets its verdict"
        return None


@cache
def _all_lies(slots: int, signed: int) -> int:
    """A liar cannot forge a closing, or a correct origin's batch. A false offer stands for its own rivals."""
    votes = dict.fromkeys(("echoes", "readies", "offers"), below(signed))
    counts = dict.fromkeys(("count", "backed", "unstable", "mark", "lies"), below(slots))
    return Said(present=1, receipts=255, drained=255, open=255, **votes, **counts).packed


@cache
def _stable(count: int) -> int:
    return Said(stable=below(count)).packed


@cache
def _receipts(slots: int, count: int) -> int:
    """Those of every epoch for the first `count` slots, which are of no use once these are confirmed."""
    return Said(receipts=sum(below(count) << at for at in range(0, 8, slots)) & 255).packed


@cache
def _votes_behind(said: int) -> int:
    """A member that has offered a batch is taken to have voted for it, which only adds runs."""
    return Said(echoes=Said.of(said).offers, readies=Said.of(said).offers).packed
