"""Rules 3 to 6, 8 and 9, and the receipts of rule 7, for one member and one stream of epoch 0.

Sets of slots are bit masks. The protocol is Bracha's among liars. Otherwise members relay the batch, and
decide either at once or on a quorum's votes. Unless the protocol is slow, the origin decides when it signs.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from functools import cache
from typing import NamedTuple

from testbed.streams.model.epochs import Epoch

NEW, RUNNING, OFF, LEFT = range(4)
SHARE = 1  # in batches


@dataclass(frozen=True)
class Scenario:
    """The bounds of one search. The origin is `a`, and the operator may sign each epoch at any time."""

    epochs: tuple[Epoch, ...]
    slots: int = 1
    window: int = 1
    uniform: bool = False
    is_slow: bool = False  # whether the protocol waits for a quorum's votes, as it does under `uniform`
    lying: str = ""
    stolen: str = ""  # keys that begin to lie once they have left, and all running members know it
    moved: str = ""  # renewed keys that take over the old key's folder; the others begin on an empty one
    deaths: int = 0
    empties: int = 0
    restores: int = 0
    at_risk: str = ""  # the names whose folders may be lost, if not all
    without: str = ""  # the clause that is left out


class Folder(NamedTuple):
    life: int = NEW
    entered: int = 0
    closed: int = 0
    signed: int = 0
    held: int = 0  # this and the next three count slots from the start of the stream
    count: int = 0
    stable: int = 0
    done: int = 0
    firm: int = 0  # with crashes beside liars, the count without its loose slots
    history: int = 0
    decided: int = 0
    echoes: int = 0
    readies: int = 0
    mark: int = 0
    owed: int = 0
    owed_mark: int = 0
    paid: int = 0
    has_seat: bool = True  # whether it may vote in epoch 0
    is_forged: bool = False
    is_recovering: bool = False  # It is empty or old, and has not been `up` since.
    is_blank: bool = False
    due: int = 0  # the highest stable count in a peer's first status
    target: int = 0  # the same for counts
    bound: int = 0  # the slots that must be decided before it is `up`

    @property
    def pending(self) -> int:
        """Its own slots that rule 7 has not made `unconfirmed`."""
        return 0 if self.closed else below(self.signed) & ~below(self.mark)


class Said(NamedTuple):
    """What a member's statuses, votes and offers tell. Counters are in unary, so `|` merges packed ones."""

    present: int = 0
    count: int = 0
    backed: int = 0  # the count, up to the stable count
    unstable: int = 0
    mark: int = 0
    held: int = 0
    offers: int = 0
    echoes: int = 0
    readies: int = 0
    receipts: int = 0  # a mask of slots for each epoch
    drained: int = 0
    closed: int = 0
    open: int = 0
    lies: int = 0
    stable: int = 0  # shown only at rest, since it can only keep a member from voting

    @property
    def packed(self) -> int:
        return int.from_bytes(bytes(self))

    @staticmethod
    @cache
    def of(packed: int) -> "Said":
        return Said(*packed.to_bytes(len(Said._fields)))


def below(count: int) -> int:
    return (1 << count) - 1


class Heard(NamedTuple):
    """All that the rules ask of a member's peers: the slots and epochs for which each kind of set speaks."""

    enters: int
    closes: int
    may_leave: bool
    may_vote: int
    proposed: int
    acknowledged: int
    amplified: int
    readied: int
    followed: int
    forged: int
    quorum_counts: int
    quorum_backed: int
    lasting_backed: int
    honest_counts: int
    honest_marks: int
    quorum_marks: int
    lasting_marks: int


def _vouched(me: Folder) -> Folder:
    count = me.count + 1
    return me._replace(count=count, history=me.history | 1 << me.count, mark=max(me.mark, count - SHARE))


class Rules:
    def __init__(self, scenario: Scenario, key: str) -> None:
        self.scenario, self.key, self.without = scenario, key, scenario.without
        self.epochs, self.liars = scenario.epochs, scenario.epochs[0].liars
        self.is_mixed = 0 < self.liars < self.epochs[0].faults
        self.is_slow = scenario.is_slow or scenario.uniform
        self.born = next(at for at, epoch in enumerate(self.epochs) if key in epoch.roster)
        self.is_voter = key.lower() in self.epochs[0].roster and not (self.born and self.without == "seat")

    def says(self, me: Folder) -> Said:
        count, slots = below(me.count), self.scenario.slots
        backed = count if self.without == "stable counts" else count & below(me.stable)
        receipts = backed if me.entered else count
        if self.is_mixed and self.without != "loose slots are no receipts":
            receipts &= below(me.firm)
        if self.without != "receipts need low marks":
            receipts &= ~below(me.mark)
        epochs = range(len(self.epochs)) if self.without == "receipts are of one epoch" else [me.entered]
        return Said(
            present=1,
            count=count,
            backed=backed,
            unstable=below(slots) & ~below(me.stable),
            mark=below(me.mark),
            held=below(me.held),
            offers=me.history,
            echoes=me.echoes,
            readies=me.readies,
            receipts=sum(receipts << epoch * slots for epoch in epochs),
            drained=1 << me.paid & ~1,
            closed=below(me.closed),
            open=below(len(self.epochs)) & ~below(me.closed),
        )

    def steps(self, me: Folder, heard: Heard) -> Iterator[tuple[str, Folder]]:
        for rule in self._vote, self._vouch, self._deliver, self._forget, self._change:
            for step, after in rule(me, heard):
                if (after := self.tidy(after)) != me:
                    yield f"{self.key} {step}", after

    def sign(self, me: Folder) -> Folder | None:
        """Rule 3."""
        slot = me.signed
        if me.entered or slot >= min(self.scenario.slots, me.stable + self.scenario.window):
            return None
        decided = me.decided if self.is_slow else me.decided | 1 << slot
        return self.tidy(
            me._replace(signed=slot + 1, held=slot + 1, echoes=me.echoes | 1 << slot, decided=decided)
        )

    def has_ended(self, me: Folder) -> bool:
        """Whether the member takes no more votes in epoch 0."""
        finishes = (
            self.without != "old protocols finish"
            if self.liars
            else self.without == "no votes in earlier epochs"
        )
        return bool(me.closed if finishes else me.entered)

    def _vote(self, me: Folder, heard: Heard) -> Iterator[tuple[str, Folder]]:
        """Rule 4."""
        if self.has_ended(me):
            return
        if not self.is_voter or (self.liars and (me.is_blank or not me.has_seat)):
            return
        first = min(me.stable, me.count)
        for slot in range(first, min(first + self.scenario.window, self.scenario.slots)):
            bit = 1 << slot
            if self.is_slow and not self.liars and heard.proposed & bit and slot == me.held:
                yield f"holds {slot}", me._replace(held=slot + 1)
            if not (heard.may_vote | me.echoes | me.readies) & bit:  # an instance that has begun runs on
                continue
            echoed, decided = me._replace(echoes=me.echoes | bit), me._replace(decided=me.decided | bit)
            if self.liars:
                if heard.proposed & bit:
                    yield f"echoes {slot}", echoed
                if (heard.acknowledged | heard.amplified) & bit:
                    yield f"is ready for {slot}", me._replace(readies=me.readies | bit)
                if heard.readied & bit:
                    yield f"decides {slot}", decided
            elif heard.proposed & bit and slot <= me.held:
                held = me.held if self.without == "hold before voting" else max(me.held, slot + 1)
                at_once = me.decided if self.is_slow else decided.decided
                yield f"votes for {slot}", echoed._replace(held=held, decided=at_once)
                if me.echoes & heard.acknowledged & bit:
                    yield f"decides {slot}", decided

    def _vouch(self, me: Folder, heard: Heard) -> Iterator[tuple[str, Folder]]:
        """Rule 5."""
        if heard.quorum_counts >> me.stable & 1:
            yield f"finds {me.stable} stable", me._replace(stable=me.stable + 1)
        if me.count < me.stable + self.scenario.window:
            if heard.followed >> me.count & 1 and self.without != "follow offers":
                yield f"follows offers of {me.count}", _vouched(me)
            if heard.forged >> me.count & 1:
                yield f"follows a false offer of {me.count}", _vouched(me)._replace(is_forged=True)

    def _vouches_alone(self, me: Folder) -> bool:
        is_stable = me.count < me.stable and self.without != "vouch for held stable batches"
        has_ended = me.entered and self.without != "vouch for held ended batches"
        may = me.decided >> me.count & 1 or (
            not self.liars and me.count < me.held and (is_stable or has_ended)
        )
        return bool(may) and me.count < me.stable + self.scenario.window

    def _deliver(self, me: Folder, heard: Heard) -> Iterator[tuple[str, Folder]]:
        """Rule 6, where it waits for peers. Otherwise `tidy` delivers."""
        if me.entered:
            is_removed = self.key not in self.epochs[me.entered].roster
            needs_lasting = is_removed and self.without != "removed members wait for a lasting set"
            passed = heard.lasting_backed if needs_lasting else heard.quorum_backed
        else:
            passed = heard.quorum_counts
        if me.done < me.count and passed >> me.done & 1:
            yield f"delivers {me.done}", me._replace(done=me.done + 1)

    def _delivers_alone(self, me: Folder) -> bool:
        has_decided = bool(me.decided >> me.done & 1)
        if me.entered:
            return self.without == "earlier epochs wait for a quorum"
        if self.scenario.uniform and self.without != "uniform waits for a quorum":
            return has_decided and not self.liars
        return has_decided or not self.liars or self.without == "followers wait for a quorum"

    def _forget(self, me: Folder, heard: Heard) -> Iterator[tuple[str, Folder]]:
        """Rule 8."""
        marks = -1 if self.without == "delete below a quorum's marks" else heard.quorum_marks
        marks &= -1 if self.without == "delete below its own mark" else below(me.mark)
        if old := me.history & marks & below(min(me.stable, me.done)):
            yield "deletes what is old", me._replace(history=me.history & ~old)
        if heard.honest_marks >> me.mark & 1 and self.without != "echo marks":
            yield f"raises its mark to {me.mark + 1}", me._replace(mark=me.mark + 1)
        if (heard.quorum_marks & heard.honest_counts) >> me.count & 1 and self.without != "skip":
            mark = me.mark if self.without == "echo marks" else max(me.mark, me.count + 1)
            firm = (me.count + 1) * self.is_mixed
            yield f"skips {me.count}", me._replace(count=me.count + 1, firm=firm, mark=mark)

    def _change(self, me: Folder, heard: Heard) -> Iterator[tuple[str, Folder]]:
        """Rule 9."""
        for number in range(1, len(self.epochs)):
            if number > me.entered and heard.enters >> number & 1:
                yield f"enters epoch {number}", self.enter(me, number)
            if number > me.closed and heard.closes >> number & 1:
                yield f"closes the epochs before {number}", self.enter(me, number)._replace(closed=number)
        if me.paid < me.entered > me.closed:
            is_new = self.born and (not self.is_voter or self.without == "a new key owes its seat's batches")
            is_excused = (me.closed or is_new) and self.without != "closed epochs owe only stable batches"
            owed = min(me.owed, me.stable) if is_excused else me.owed
            if self.is_mixed and self.without != "loose slots are not owed":
                owed = min(owed, max(me.firm, me.signed))
            owed_mark = 0 if self.without == "owe marks" else me.owed_mark
            if not (below(owed) & ~heard.lasting_backed or below(owed_mark) & ~heard.lasting_marks):
                yield f"signs drained for {me.entered}", me._replace(paid=me.entered, owed=0, owed_mark=0)
        if heard.may_leave:
            yield "exits", me._replace(life=LEFT)

    def enter(self, me: Folder, number: int) -> Folder:
        if number <= me.entered:
            return me
        owed = me.count if self.without == "owe held batches" else me.held
        owed_mark = (below(me.count) & ~me.history).bit_length()
        return self.tidy(me._replace(entered=number, owed=owed, owed_mark=owed_mark))

    def tidy(self, me: Folder) -> Folder:
        """What a member does at once: it vouches, delivers and ends instances."""
        while self._vouches_alone(me):
            me = _vouched(me)
        while me.done < me.count and self._delivers_alone(me):
            me = me._replace(done=me.done + 1)
        while (
            self.is_mixed
            and me.firm < me.count
            and (me.firm < max(me.stable, me.done) or me.decided >> me.firm & 1)
        ):
            me = me._replace(firm=me.firm + 1)
        ended = -1 if self.has_ended(me) else below(min(me.stable, me.count))
        if self.without == "keep instances until stable":
            ended |= below(me.count)
        if me.closed >= me.entered:
            me = me._replace(owed=0, owed_mark=0)
        return me._replace(
            held=max(me.held, me.count),
            echoes=me.echoes & ~ended,
            readies=me.readies & ~ended,
            decided=me.decided & ~ended & ~below(me.done),
            due=me.due * (me.due > me.stable),
            target=me.target * (me.target > me.count),
            bound=me.bound & ~ended & ~me.decided,
        )
