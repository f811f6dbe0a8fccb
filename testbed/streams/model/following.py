"""Rules 2, 3, 5 and 6 across one name's streams: listing, *after*, pulling and the wait for lower streams.

Each stream has one batch, and there is one epoch. The protocol is reduced to what its proof says: all decide
if a correct origin has the batch, or a correct member has decided it. A member may act on whatever a peer
has ever had. At rest it gets only what live members have, and waits for all that liars and the dead can show.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from itertools import combinations
from typing import NamedTuple

from testbed.streams.model.epochs import Epoch
from testbed.streams.model.explore import replaced

UNKNOWN, LISTED, VOUCHED, DELIVERED, DECIDED = range(5)  # What has been decided is also delivered.
Member = tuple[int, ...]  # one of those for each stream, the lowest first
Streams = frozenset[int]


@dataclass(frozen=True)
class Scenario:
    """The origin is the first member. If the model has a liar, that is the last."""

    epoch: Epoch
    streams: int = 2
    is_lying: bool = False
    loss: str = ""  # "empty" or "image", which goes back to the start
    without: str = ""


class Batch(NamedTuple):
    after: Streams
    outranks: Streams  # those that the contract puts before it


class State(NamedTuple):
    members: tuple[Member, ...]
    batches: tuple[Batch | None, ...]
    opened: Streams = frozenset()
    running: int | None = None  # a stream that is not yet signed in
    own: Streams = frozenset()  # in which the origin's folder has signed
    lost: Member = ()  # the origin's first folder
    confirmed: Streams = frozenset()  # by that folder, if the second is empty
    knows_past: bool = True


def _count(members, stream: int, level: int) -> int:
    return sum(member[stream] >= level for member in members)


class Following:
    def __init__(self, scenario: Scenario) -> None:
        self.scenario, self.epoch, self.without = scenario, scenario.epoch, scenario.without
        self.liars, self.streams = int(scenario.is_lying), range(scenario.streams)
        members = ((UNKNOWN,) * scenario.streams,) * (len(self.epoch.roster) - self.liars)
        self.start = State(members, (None,) * scenario.streams)

    def canonical(self, state: State) -> State:
        return state._replace(members=(state.members[0], *sorted(state.members[1:])))

    def _ever(self, state: State) -> tuple[Member, ...]:
        origin = tuple(map(max, state.members[0], state.lost or state.members[0]))
        return origin, *state.members[1:]

    def steps(self, state: State) -> Iterator[tuple[str, State]]:
        ever, signed = self._ever(state), {at for at, batch in enumerate(state.batches) if batch}
        for at, me in enumerate(state.members):
            for step, stream, level in self._moves(state, me, ever, ever[0], signed, self.liars):
                members = replaced(state.members, at, replaced(me, stream, level))
                yield f"{self.epoch.roster[at]} {step} {stream}", state._replace(members=members)
        yield from self._origin_steps(state)

    def _moves(self, state, me, peers, origin, proposed, liars) -> Iterator[tuple[str, int, int]]:
        epoch = self.epoch
        for stream, batch in enumerate(state.batches):
            level, offers = me[stream], liars + _count(peers, stream, VOUCHED)
            listers = liars + _count(peers, stream, LISTED)
            if level == UNKNOWN and stream in state.opened:
                if origin[stream] or (
                    listers >= epoch.honest and self.without != "list what an honest set lists"
                ):
                    yield "lists", stream, LISTED
            elif level == LISTED and batch and all(me[lower] >= DELIVERED for lower in batch.after):
                if stream in proposed and listers >= epoch.quorum:
                    yield "decides", stream, DECIDED if epoch.liars else DELIVERED
                if offers >= epoch.honest and self.without != "pull what an honest set offers":
                    yield "pulls", stream, VOUCHED if epoch.liars else DELIVERED
            elif level == VOUCHED and offers >= epoch.quorum:
                yield "delivers", stream, DELIVERED

    def _origin_steps(self, state: State) -> Iterator[tuple[str, State]]:
        me, running = state.members[0], state.running
        for stream in self.streams if running is None else ():
            if stream not in state.opened and not any(me[stream:]):
                members = replaced(state.members, 0, replaced(me, stream, LISTED))
                after = state._replace(members=members, opened=state.opened | {stream}, running=stream)
                yield f"a opens {stream}", after
        if running is not None and state.knows_past:
            listers = self.liars + _count(state.members, running, LISTED)
            if listers >= self.epoch.quorum:
                yield f"a signs in {running}", self._sign(state, running)
        if self.scenario.loss and not state.lost:
            yield "a loses its folder", self._lose(state)
        if not state.knows_past and self._has_past(state):
            yield "a has learnt its past", state._replace(knows_past=True)

    def _sign(self, state: State, stream: int) -> State:
        delivered = [lower for lower in range(stream) if state.members[0][lower] >= DELIVERED]
        own = sorted(state.own)[-1:] * (self.without != "come after the folder's last batch")
        highest = delivered[-1:] * (self.without != "come after the highest delivered batch")
        batch = Batch(
            frozenset(own + highest), state.own | {each for each in state.confirmed if each < stream}
        )
        return state._replace(
            batches=replaced(state.batches, stream, batch), running=None, own=state.own | {stream}
        )

    def _lose(self, state: State) -> State:
        is_empty = self.scenario.loss == "empty"
        saved = (
            each
            for each in state.own
            if self.liars + _count(state.members, each, VOUCHED) >= self.epoch.lasting
        )
        return state._replace(
            members=replaced(state.members, 0, self.start.members[0]),
            running=None,
            own=frozenset(),
            lost=state.members[0],
            confirmed=frozenset(saved if is_empty else ()),
            knows_past=not is_empty or self.without == "an empty folder learns its past",
        )

    def _has_past(self, state: State) -> bool:
        """It has delivered all that an honest set has, among a quorum of the others."""
        me, others = state.members[0], state.members[1:]
        return any(
            all(
                me[each] >= DELIVERED or _count(heard, each, VOUCHED) < self.epoch.honest
                for each in self.streams
            )
            for heard in combinations(others, min(self.epoch.quorum - self.liars, len(others)))
        )

    def broken(self, state: State) -> str | None:
        for me in state.members:
            for stream, batch in enumerate(state.batches):
                if me[stream] >= DELIVERED and any(me[lower] < DELIVERED for lower in batch.outranks):
                    return "broadcasts come in order"
        everyone = range(len(state.members))
        for size in range(self.epoch.faults - self.liars + 1):
            for dead in combinations(everyone, size):
                faults = self.liars + len({*dead, *[0] * bool(state.lost)})
                if faults <= self.epoch.faults and (promise := self._unmet(state, dead)):
                    return promise + "".join(f", with {self.epoch.roster[at]} dead" for at in dead)
        return None

    def _unmet(self, state: State, dead: tuple[int, ...]) -> str | None:
        """None too if the group is not yet at rest."""
        live = [me for at, me in enumerate(state.members) if at not in dead]
        origin, own = (self.start.members[0], frozenset()) if 0 in dead else (state.members[0], state.own)
        proposed = own | {each for each in self.streams if _count(live, each, DECIDED)}
        sure = [each for each in self.streams if self._is_sure(state, live, each)]
        for me in live:
            awaited = min((each for each in sure if me[each] < DELIVERED), default=len(self.streams))
            for _, stream, level in self._moves(state, me, live, origin, proposed, 0):
                if level == LISTED or stream <= awaited:
                    return None
        due = own | {each for each in self.streams if _count(live, each, DELIVERED)}
        if any(me[each] < DELIVERED for me in live for each in due):
            return "what is accepted or delivered reaches all"
        return None

    def _is_sure(self, state: State, live: list[Member], stream: int) -> bool:
        """Whether higher streams wait for it."""
        epoch, counts = self.epoch, self.liars + _count(self._ever(state), stream, VOUCHED)
        has_mortal_witnesses = 0 < epoch.liars < epoch.faults
        if has_mortal_witnesses and self.without != "beside crashes only stable counts are sure":
            return counts >= epoch.quorum
        is_among_the_live = self.without != "only connected peers' counts are sure"
        shown = self.liars + _count(live, stream, VOUCHED) if is_among_the_live else counts
        return counts >= epoch.lasting or shown >= epoch.honest
