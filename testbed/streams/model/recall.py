"""Rule 4 among liars: a member that has lost its folder is handed its vote back, or kept out of the slot.

The protocol is left out, so any peer may pass the slot at any time. `votes.py` shows what follows from this.
Peers answer the member one by one, and what they say later may be slow. Liars say whatever does most harm.

The member has voted when the search begins. As few peers as may list its stream, and at most one hears the
vote, since more of either would only tell it more.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import NamedTuple

from testbed.streams.model.explore import replaced

NOTHING, UNSTABLE, STABLE = range(3)


@dataclass(frozen=True)
class Scenario:
    n: int
    liars: int
    crashes: int
    is_image: bool = False  # Nothing shows that the folder is old, so it is not blank.
    answers_at_once: bool = False  # whether all peers answer in one instant
    without: str = ""


class Peer(NamedTuple):
    lists: bool = False  # a stream of the member's first folder
    has_vote: bool = False  # in an instance that has not ended
    has_count: bool = False
    is_stable: bool = False
    shown: int = NOTHING  # to the member's second folder


class Member(NamedTuple):
    has_count: bool = False
    is_stable: bool = False
    is_blank: bool = False
    is_bound: bool = False
    must_reach_stable: bool = False  # a first status has shown the slot as stable
    has_a_past: bool = False


class State(NamedTuple):
    peers: tuple[Peer, ...]
    me: Member = Member()
    lost: Member | None = None  # the first folder
    was_heard: bool = False  # by a correct peer
    was_up: bool = False
    has_voted_again: bool = False


class Recall:
    def __init__(self, scenario: Scenario) -> None:
        self.scenario, self.without, self.liars = scenario, scenario.without, scenario.liars
        faults = scenario.liars + scenario.crashes
        self.honest, self.quorum = scenario.liars + 1, scenario.n - faults
        self.strong = max(self.quorum, (scenario.n + faults) // 2 + 1)
        listers = (self.without != "vote once a quorum lists an own stream") * (self.quorum - self.liars - 1)
        self.start = State(tuple(Peer(lists=at < listers) for at in range(scenario.n - self.liars - 1)))

    def canonical(self, state: State) -> State:
        return state._replace(peers=tuple(sorted(state.peers)))

    def steps(self, state: State) -> Iterator[tuple[str, State]]:
        if state.me.is_bound:
            return
        for at, peer in enumerate(state.peers):
            for step, after in self._peer_steps(state, peer):
                if after != peer:
                    yield f"peer {at} {step}", state._replace(peers=replaced(state.peers, at, after))
        for step, after in (self._second_life if state.lost else self._first_life)(state):
            if after != state:
                is_up = after.lost is not None and not (after.me.is_blank or after.me.is_bound)
                yield step, after._replace(was_up=after.was_up or (is_up and not self.scenario.is_image))

    def _peer_steps(self, state: State, peer: Peer) -> Iterator[tuple[str, Peer]]:
        """A new connection wipes what the first folder has said."""
        heard = state.me if peer.shown else state.lost or state.me
        if peer.shown and peer.is_stable:
            yield "tells m that the slot is stable", peer._replace(shown=STABLE)
        yield "passes the slot", peer._replace(has_count=True)
        if self.liars + heard.has_count + sum(one.has_count for one in state.peers) >= self.quorum:
            yield "finds the slot stable", peer._replace(is_stable=True)
        showing = self.liars + heard.is_stable + sum(one.is_stable for one in state.peers)
        is_over = showing >= self.quorum or self.without == "keep instances until a quorum shows them stable"
        if peer.is_stable and is_over:
            yield "ends its instance", peer._replace(has_vote=False)

    def _progress(self, state: State, peers: list[Peer]) -> Iterator[tuple[str, State]]:
        me = state.me
        yield "m passes the slot", state._replace(me=me._replace(has_count=True))
        if self.liars + me.has_count + sum(peer.has_count for peer in peers) >= self.quorum:
            yield "m finds the slot stable", state._replace(me=me._replace(is_stable=True))

    def _first_life(self, state: State) -> Iterator[tuple[str, State]]:
        yield from self._progress(state, list(state.peers))
        for at, peer in enumerate(state.peers if state == self.start else ()):
            peers = replaced(state.peers, at, peer._replace(has_vote=True))
            yield f"peer {at} hears m's vote", state._replace(peers=peers, was_heard=True)
        is_blank = not self.scenario.is_image and self.without != "blank folders do not vote"
        yield "m loses its folder", state._replace(me=Member(is_blank=is_blank), lost=state.me)

    def _second_life(self, state: State) -> Iterator[tuple[str, State]]:
        me, answered = state.me, [peer for peer in state.peers if peer.shown]
        waiting = [at for at, peer in enumerate(state.peers) if not peer.shown]
        if self.scenario.answers_at_once:
            yield "all peers answer m", self._answer(state, waiting)
        else:
            yield from ((f"peer {at} answers m", self._answer(state, [at])) for at in waiting)
        yield from self._progress(state, answered)
        enough = self.quorum if self.without == "only a strong set shows a name as new" else self.strong
        is_new = not me.has_a_past and 1 + self.liars + len(answered) >= enough
        has_reached = me.is_stable >= me.must_reach_stable or self.without == "reach each peer's stable count"
        if is_new or (not waiting and has_reached):
            yield "m is blank no more", state._replace(me=me._replace(is_blank=False))
        if me.is_blank or self.without == "no vote comes back after a recovery":
            yield "a liar hands m's vote back", state._replace(me=me._replace(is_bound=True))
        if self._may_begin(me, answered):
            yield "m votes for a rival", state._replace(has_voted_again=True)

    def _answer(self, state: State, places: list[int]) -> State:
        me, peers = state.me, state.peers
        for at in places:
            peer = peers[at]
            hands_back = peer.has_vote and self.without != "votes are handed back"
            shown = STABLE if peer.is_stable else UNSTABLE
            peers = replaced(peers, at, peer._replace(lists=False, has_vote=False, shown=shown))
            me = me._replace(
                is_bound=me.is_bound or hands_back,
                must_reach_stable=me.must_reach_stable or peer.is_stable,
                has_a_past=me.has_a_past or peer.lists,
            )
        return state._replace(me=me, peers=peers)

    def _may_begin(self, me: Member, answered: list[Peer]) -> bool:
        stable = sum(peer.shown == STABLE for peer in answered)
        is_shut = stable >= self.honest and self.without != "begin nothing that an honest set shows stable"
        is_open = 1 + self.liars + len(answered) - stable >= self.quorum
        return is_open and not (is_shut or me.is_blank or me.is_stable)

    def broken(self, state: State) -> str | None:
        me, peers = state.me, state.peers
        if state.has_voted_again and state.was_heard:
            return "no correct peer has a member's votes for two batches"
        if state.was_up and me.is_bound:
            return "a member that is up stays so"
        if me.must_reach_stable and sum(peer.has_count for peer in peers) < self.honest:
            return "a member can get what a correct peer shows as stable"
        return None
