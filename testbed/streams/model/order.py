"""Rules 1 and 7: the order of what `a` confirms from two folders that know nothing of each other.

Each run of `a` opens a stream and sends one broadcast in it. The search chooses each stream's epoch, and
which of two in one epoch has the higher rank or id. A peer lists, counts and enters in the very step in which
it tells the origin so. That hides no reversal: doing any of these sooner only shows the higher stream sooner.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from functools import partial
from itertools import combinations
from typing import NamedTuple

from testbed.streams.model.epochs import Epoch, gone_by, keys_of
from testbed.streams.model.explore import replaced

LISTED, COUNTED, ENTERED, CLOSED = range(1, 5)  # the last two are counts from the second epoch


@dataclass(frozen=True)
class Scenario:
    """`a` has forgotten its other run, so it is itself one of each epoch's faults."""

    epochs: tuple[Epoch, ...]
    lying: str = ""
    renewed: str = ""  # members that get a new key on their folder in epoch 1
    twins: bool = False  # whether the first run goes on beside the second
    outlives: bool = False  # whether a run may enter the second epoch with its broadcast of the first
    empties: int = 0  # of peers
    without: str = ""


class Peer(NamedTuple):
    entered: int = 0
    listed: int = 0  # a mask of runs
    told: tuple[int, int] = (0, 0)  # what each run has had from it


class Run(NamedTuple):
    version: tuple[int, int]
    is_sent: bool = False
    is_late: bool = False  # it was sent after the other run's broadcast had been confirmed
    is_confirmed: bool = False
    has_moved: bool = False  # It has entered the epoch after its stream's.
    was_ranked: bool = False  # by then


class State(NamedTuple):
    peers: tuple[Peer, ...]
    runs: tuple[Run, ...]
    empties: int
    closed: int = 0


class Order:
    def __init__(self, scenario: Scenario) -> None:
        self.scenario, self.epochs, self.without = scenario, scenario.epochs, scenario.without
        self.keys = [key for key in keys_of(self.epochs) if key not in "a" + scenario.lying]
        born = (next(at for at, epoch in enumerate(self.epochs) if key in epoch.roster) for key in self.keys)
        self.start = State(tuple(map(Peer, born)), (), scenario.empties)
        self._kinds = [
            (key in scenario.renewed, *((key in one.roster, key in one.gone) for one in self.epochs))
            for key in self.keys
        ]

    def canonical(self, state: State) -> tuple:
        return *(peer for _, peer in sorted(zip(self._kinds, state.peers, strict=True))), state[1:]

    def steps(self, state: State) -> Iterator[tuple[str, State]]:
        if len(state.runs) < 2:
            for epoch in range(len(self.epochs)):
                for rank in (0, 2) if state.runs else (1,):
                    step = f"run {len(state.runs)} opens a stream of rank {rank} in epoch {epoch}"
                    yield step, state._replace(runs=(*state.runs, Run((epoch, rank))))
        for number, run in enumerate(state.runs):
            if not run.is_confirmed and (self.scenario.twins or number == len(state.runs) - 1):
                yield from self._hear(state, number)
                yield from self._act(state, number)
        for at, peer in enumerate(state.peers if state.empties else ()):
            peers = replaced(state.peers, at, self.start.peers[at]._replace(told=peer.told))
            yield f"{self.keys[at]} loses its folder", state._replace(peers=peers, empties=state.empties - 1)
        if (number := state.closed + 1) < len(self.epochs):
            awaited = set(self.epochs[state.closed].roster) - set(gone_by(self.epochs, number))
            peers = tuple(
                peer._replace(entered=max(peer.entered, number)) if key in awaited else peer
                for key, peer in zip(self.keys, state.peers, strict=True)
            )
            if self.without == "a closing waits for all to enter":
                peers = state.peers
            for how, after in self._hand_over(state, peers):
                yield f"epoch {state.closed} closes{how}", state._replace(peers=after, closed=number)

    def _hand_over(self, state: State, peers: tuple[Peer, ...]) -> Iterator[tuple[str, tuple[Peer, ...]]]:
        """A lasting set of the second epoch gets what a peer has counted. Either run may be `a` in it."""
        earlier = (at for at, run in enumerate(state.runs) if not run.version[0])
        owed = sum(1 << at for at in earlier if self._count(state, at, self.epochs[0], COUNTED) > 1)
        if not (self.scenario.outlives and owed):
            yield "", peers
            return
        new = self.epochs[1]
        for keys in combinations(new.roster.replace("a", ""), new.lasting - 1):
            pairs = zip(self.keys, peers, strict=True)
            after = (peer._replace(listed=peer.listed | owed) if key in keys else peer for key, peer in pairs)
            yield f" through {''.join(keys)}", tuple(after)

    def _hear(self, state: State, number: int) -> Iterator[tuple[str, State]]:
        run = state.runs[number]
        epoch, level = run.version[0], COUNTED if run.is_sent else LISTED
        if run.has_moved:
            epoch, level = 1, CLOSED if state.closed else ENTERED
        higher = sum(1 << at for at, other in enumerate(state.runs) if other.version > run.version)
        for at, (key, peer) in enumerate(zip(self.keys, state.peers, strict=True)):
            if peer.listed & higher and self.without != "a higher stream ends confirming":
                continue
            entered = peer.entered if self.without == "rank by peers in the origin's epoch" else epoch
            if peer.entered <= entered and key not in gone_by(self.epochs, epoch):
                after = Peer(entered, peer.listed | 1 << number, replaced(peer.told, number, level))
                step = f"{key} {'counts' if run.is_sent else 'lists'} the stream of run {number}"
                yield step, state._replace(peers=replaced(state.peers, at, after))

    def _act(self, state: State, number: int) -> Iterator[tuple[str, State]]:
        run = state.runs[number]
        now = self.epochs[run.version[0]]
        if not run.is_sent and self._count(state, number, now, LISTED) >= now.quorum:
            after = run._replace(is_sent=True, is_late=any(other.is_confirmed for other in state.runs))
            yield f"run {number} sends", state._replace(runs=replaced(state.runs, number, after))
        if run.is_sent and self._may_confirm(state, number):
            after = run._replace(is_confirmed=True)
            yield f"run {number} confirms", state._replace(runs=replaced(state.runs, number, after))
        if self.scenario.outlives and run.is_sent and not (run.has_moved or run.version[0]):
            after = run._replace(has_moved=True, was_ranked=self._is_ranked(state, number))
            yield f"run {number} enters epoch 1", state._replace(runs=replaced(state.runs, number, after))

    def _may_confirm(self, state: State, number: int) -> bool:
        run, count = state.runs[number], partial(self._count, state, number)
        own = self.epochs[run.version[0]]
        if not run.has_moved:
            return self._is_ranked(state, number) and count(own, COUNTED) >= own.lasting
        new = self.epochs[1]
        earlier = () if state.closed else (own,)
        is_ranked = run.was_ranked or all(count(each, ENTERED) >= each.strong for each in (*earlier, new))
        if state.closed:
            is_heard = count(new, CLOSED) >= new.strong
            is_heard |= self.without == "a strong set must show the closing"
        else:
            is_heard = count(own, COUNTED) >= own.lasting
            is_heard |= self.without == "an earlier epoch's lasting set must count"
        return is_ranked and is_heard and count(new, ENTERED) >= new.lasting

    def _count(self, state: State, number: int, epoch: Epoch, level: int, gone: str = "") -> int:
        keys = {key for key, peer in zip(self.keys, state.peers, strict=True) if peer.told[number] >= level}
        return len(keys.union("a", self.scenario.lying, gone) & set(epoch.roster))

    def _is_ranked(self, state: State, number: int) -> bool:
        own = state.runs[number].version[0]
        first = own if self.without == "rank in each open epoch" else min(own, state.closed)
        for at, epoch in enumerate(self.epochs[first : own + 1], first):
            gone = gone_by(self.epochs, own)
            if at < own and self.without == "a renewed seat is not gone":
                gone += self.scenario.renewed
            size = epoch.quorum if self.without == "rank by a strong set" else epoch.strong
            if self._count(state, number, epoch, LISTED, gone) < size:
                return False
        return True

    def broken(self, state: State) -> str | None:
        for run, other in zip(state.runs, reversed(state.runs), strict=True):
            if run.is_confirmed and run.is_late and run.version < other.version:
                return "a later confirmed broadcast outranks an earlier one"
        return None
