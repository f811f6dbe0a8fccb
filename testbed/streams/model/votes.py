"""Rule 4 among liars: one slot in which the origin signs two batches, and one member forgets its votes.

The protocol is Bracha's, with thresholds for liars beside crashes. Liars have cast every vote and offer, and
send what they like. Votes are bit masks over the two batches. The forgetful member's votes are lost unless a
step brings them to a correct peer, which then keeps them and hands them back, as `recall.py` shows.
Once the member is `up` it counts as correct, and another may die.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from itertools import combinations
from typing import NamedTuple

from testbed.streams.model.explore import replaced

BATCHES = {1: "x", 2: "y"}
BOTH = 3


@dataclass(frozen=True)
class Scenario:
    n: int
    liars: int
    crashes: int
    loss: str  # what befalls the forgetful member: a key of `LOSSES`
    without: str = ""


LOSSES = {
    "restart": "restarts",
    "empty": "loses its folder",
    "moved": "gets a new key on its folder",
    "replaced": "gets a new key on an empty folder",
}


class Voter(NamedTuple):
    echo: int = 0
    ready: int = 0
    vouched: int = 0


class State(NamedTuple):
    peers: tuple[Voter, ...]  # the correct members
    own: Voter = Voter()  # the forgetful member's folder
    heard: Voter = Voter()  # what a correct peer has had from it
    has_lost: bool = False
    is_blank: bool = False
    was_stable: bool = False  # at some peer, by the lost folder's count
    has_decided: bool = False  # since the loss
    allowed: int = BOTH  # the batches that it may vote for


class Votes:
    def __init__(self, scenario: Scenario) -> None:
        self.scenario, self.without = scenario, scenario.without
        self.honest, self.quorum = scenario.liars + 1, scenario.n - scenario.liars - scenario.crashes
        self.start = State((Voter(),) * (scenario.n - scenario.liars - 1))

    def canonical(self, state: State) -> State:
        return state._replace(peers=tuple(sorted(state.peers)))

    def _moves(
        self, me: Voter, voters: tuple[Voter, ...], liars: int, allowed: int
    ) -> Iterator[tuple[str, Voter]]:
        n, most = self.scenario.n, self.scenario.liars
        for bit, batch in BATCHES.items():
            echoes, readies, offers = (
                liars + sum(bool(mask & bit) for mask in one) for one in zip(*voters, strict=True)
            )
            votes = allowed & bit
            if votes and liars and not me.echo:
                yield f"echoes {batch}", me._replace(echo=bit)
            if votes and not me.ready and (2 * echoes > n + most or readies >= self.honest):
                yield f"is ready for {batch}", me._replace(ready=bit)
            if votes and not me.vouched and readies > 2 * most + self.scenario.crashes:
                yield f"decides {batch}", me._replace(vouched=bit)
            if not me.vouched and offers >= self.honest:
                yield f"follows offers of {batch}", me._replace(vouched=bit)

    def steps(self, state: State) -> Iterator[tuple[str, State]]:
        liars, own, heard = self.scenario.liars, state.own, state.heard
        for at, me in enumerate(state.peers):
            for step, after in self._moves(me, (*state.peers, heard), liars, BOTH):
                yield f"peer {at} {step}", state._replace(peers=replaced(state.peers, at, after))
        for step, after in self._moves(
            own, (*state.peers, own), liars, 0 if state.is_blank else state.allowed
        ):
            yield (
                f"m {step}",
                state._replace(
                    own=after,
                    has_decided=state.has_decided or (state.has_lost and step.startswith("decides")),
                ),
            )
        for field, cast, known in zip(Voter._fields, own, heard, strict=True):
            if cast & ~known:
                yield (
                    f"a peer hears m's {field}",
                    state._replace(heard=heard._replace(**{field: cast | known})),
                )
        if not state.has_lost:
            yield f"m {LOSSES[self.scenario.loss]}", self._lose(state._replace(has_lost=True))
        if state.is_blank:
            yield "all peers answer m", self._answer(state._replace(is_blank=False))
            if self._may_seem_new():
                yield "peers that know no stream of m answer it", state._replace(is_blank=False)

    def _lose(self, state: State) -> State:
        if self.scenario.loss in ("restart", "moved"):
            return state._replace(own=Voter()) if self.without == "instances are saved" else state
        if self.scenario.loss == "replaced" and self.without != "a seat's vote passes only with its folder":
            return state._replace(own=Voter(), allowed=0)
        return state._replace(own=Voter(), is_blank=self.without != "blank folders do not vote")

    def _answer(self, state: State) -> State:
        """A new key cannot check the old key's tags, so it takes nothing back."""
        heard = state.heard
        state = state._replace(was_stable=self._is_stable(state, heard), heard=heard._replace(vouched=0))
        if self.scenario.loss == "replaced" or self.without == "votes are handed back":
            return state
        if self.without == "a vote handed back binds its voter to one batch":
            return state._replace(own=state.own._replace(echo=heard.echo, ready=heard.ready))
        batches = heard.echo | heard.ready
        return state._replace(allowed=BOTH if not batches else 0 if batches == BOTH else batches)

    def _may_seem_new(self) -> bool:
        """Whether so many peers may know no stream of a member that has voted that it seems new."""
        n, liars = self.scenario.n, self.scenario.liars
        listers = 1 if self.without == "vote once a quorum lists an own stream" else self.quorum - liars - 1
        strong = max(self.quorum, (2 * n - self.quorum) // 2 + 1)
        return n - listers >= (
            self.quorum if self.without == "only a strong set shows a name as new" else strong
        )

    def broken(self, state: State) -> str | None:
        if len({me.vouched for me in (*state.peers, state.own)} - {0}) > 1:
            return "one slot has one batch"
        has_a_vote = state.allowed == BOTH or (state.allowed and state.has_decided)
        is_up = not state.is_blank and (has_a_vote or self.without == "not up while it cannot vote freely")
        is_up = is_up and (self._is_stable(state, state.own) or not state.was_stable)
        deaths = self.scenario.crashes if is_up else self.scenario.crashes - 1
        for correct in combinations(state.peers, len(state.peers) - deaths):
            group = (*correct, state.own) if is_up else correct
            allowed = [*[BOTH] * len(correct), state.allowed]
            if not any(any(self._moves(me, group, 0, may)) for me, may in zip(group, allowed, strict=False)):
                vouchers = [me for me in group if me.vouched]
                if vouchers and len(vouchers) < len(group) and self._may_deliver(state, vouchers[0].vouched):
                    return "what is delivered reaches all"
        return None

    def _may_deliver(self, state: State, bit: int) -> bool:
        """Rule 6: by the protocol's decision, or because a quorum's counts have passed the slot."""
        voters, liars = (*state.peers, state.heard), self.scenario.liars
        readies = liars + sum(bool(me.ready & bit) for me in voters)
        is_stable = state.was_stable or self._is_stable(state, state.heard)
        return readies > 2 * liars + self.scenario.crashes or is_stable

    def _is_stable(self, state: State, own: Voter) -> bool:
        return self.scenario.liars + sum(bool(me.vouched) for me in (*state.peers, own)) >= self.quorum
