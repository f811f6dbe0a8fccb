"""Counts what peers have said into the sets that the rules ask for: honest sets, quorums and lasting sets.

A view has one packed `Said` for each key.
"""

from functools import cache, lru_cache

from testbed.streams.model.epochs import gone_by, holder, keys_of
from testbed.streams.model.member import Folder, Heard, Said, Scenario, below

View = tuple[int, ...]


class Hearing:
    def __init__(self, scenario: Scenario) -> None:
        self.scenario, self.without = scenario, scenario.without
        self.epochs, self.keys = scenario.epochs, keys_of(scenario.epochs)
        self.awaited, self._seats = cache(self._awaited), cache(self._seats_of)
        self._heard = lru_cache(1 << 18)(self._count)

    def _holder(self, key: str, issued: int) -> str | None:
        acting = holder(self.epochs, key, issued)
        return None if self.without == "seat" and acting != key else acting

    def _awaited(self, closed: int, number: int) -> set[int]:
        acting = {self._holder(key, number) for key in keys_of(self.epochs[closed:number])}
        if self.without == "closing awaits removed members":
            acting &= set(self.epochs[number].roster)
        if self.without == "closing awaits new keys":
            acting &= set(keys_of(self.epochs[:number]))
        return {self.keys.index(key) for key in acting if key}

    def _seats_of(self, at: int, number: int, issued: int) -> list[tuple[int, int]]:
        """The old and the new key of each seat. A member may have heard the old one before it was gone."""
        seats = []
        for key in self.epochs[number].roster:
            old, new = self.keys.index(key), self.keys.index(self._holder(key, issued) or key)
            if self.without == "a seat counts once":
                seats += {(old, old), (new, new)}
            else:
                seats.append((at, at) if at in (old, new) else (old, new))
        return seats

    def _tally(self, at: int, number: int, issued: int, view: View) -> list[int]:
        """For each size, what at least that many seats of an epoch have said."""
        tally = [-1]
        for old, new in self._seats(at, number, issued):
            said = view[old] | view[new]
            tally.append(0)
            for size in range(len(tally) - 1, 0, -1):
                tally[size] |= tally[size - 1] & said
        return tally

    def confirmable(self, at: int, me: Folder, issued: int, view: View) -> int:
        """The slots that rule 7 lets the origin confirm, if its stream is ranked."""
        now = self.epochs[me.entered]
        size = now.quorum if self.without == "confirm needs a lasting set" else now.lasting
        receipts = Said.of(self._tally(at, me.entered, issued, view)[size]).receipts
        return receipts >> me.entered * self.scenario.slots & me.pending

    def heard(self, at: int, me: Folder, issued: int, view: View) -> Heard:
        return self._heard(at, me.entered, me.closed, issued, view)

    def _count(self, at: int, entered: int, closed: int, issued: int, view: View) -> Heard:
        key, without, epochs = self.keys[at], self.without, self.epochs
        tallies = [self._tally(at, number, issued, view) for number in range(issued + 1)]
        first, now, voters = epochs[0], epochs[entered], tallies[0]
        quorum, lasting = Said.of(tallies[entered][now.quorum]), Said.of(tallies[entered][now.lasting])
        shown = -1 if without == "trust only epochs shown as open" else quorum.open
        honest = anyone = enters = closes = 0
        for number in range(closed, issued + 1):
            epoch, tally = epochs[number], tallies[number]
            if shown >> number & 1 and (number >= entered or without != "trust earlier epochs"):
                honest, anyone = honest | tally[epoch.honest], anyone | tally[1]
            if number > closed and key not in gone_by(epochs, number):
                enters |= (Said.of(tally[epoch.quorum]).present & 1) << number
                closes |= self._closes(closed, number, view) << number
        honest, anyone = Said.of(honest), Said.of(anyone)
        draining = quorum if without == "drain to a lasting set" else lasting
        has_told = without == "exit once a lasting set knows" or not below(closed) & ~lasting.closed
        proposers = Said.of(view[0] | view[-1] * (self.keys[-1] == "A") if first.liars else voters[1])
        echoing = (len(first.roster) + first.liars) // 2 + 1 if first.liars else first.quorum
        return Heard(
            enters=enters,
            closes=closes,
            may_leave=has_told and all(key not in one.roster for one in epochs[closed : issued + 1]),
            may_vote=Said.of(voters[first.quorum]).unstable
            & ~(Said.of(voters[first.honest]).stable if first.liars else 0),
            proposed=proposers.echoes,
            acknowledged=Said.of(voters[echoing]).echoes,
            amplified=Said.of(voters[first.honest]).readies,
            readied=Said.of(voters[first.faults + first.honest]).readies,
            followed=honest.offers,
            forged=(anyone if without == "follow only an honest set" else honest).lies,
            quorum_counts=quorum.count,
            quorum_backed=quorum.backed,
            lasting_backed=draining.backed,
            honest_counts=honest.count,
            honest_marks=(anyone if without == "echo only an honest set's marks" else honest).mark,
            quorum_marks=(honest if without == "skip below a quorum's marks" else quorum).mark,
            lasting_marks=draining.mark,
        )

    def _closes(self, closed: int, number: int, view: View) -> bool:
        if self.epochs[number].force or any(Said.of(said).closed >> number - 1 & 1 for said in view):
            return True
        return all(Said.of(view[at]).drained >> number & 1 for at in self.awaited(closed, number))
