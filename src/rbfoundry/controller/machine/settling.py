"""Rule 13: a run takes a number above those of its key's earlier runs, and learns where they have signed.

No member can tell an image of its disk from a restart, so every run asks its peers. It is *informed* once
enough have answered, and *settled* once a lasting set has also saved its number. No timer ends either wait.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

import msgspec

from rbfoundry.controller.certificate import Certificate
from rbfoundry.controller.machine import rows
from rbfoundry.controller.machine.batches import CLAIM, FIRST_RUN, claim_text, ref_of
from rbfoundry.controller.machine.chains import Chains
from rbfoundry.controller.machine.claims import check_claim
from rbfoundry.controller.machine.context import LATEST, Context
from rbfoundry.controller.machine.lane import Lane
from rbfoundry.controller.machine.outbox import Link
from rbfoundry.controller.machine.wire import (
    MAX_COUNT,
    MAX_SOUND,
    NOWHERE,
    Claim,
    Claimed,
    Header,
    Malformed,
    Place,
    Ref,
    Saved,
)
from rbfoundry.controller.quorums import Quorums
from rbfoundry.controller.store import Store

_SKEW = 1_000_000  # microseconds by which the clocks of sound members may differ
_STEP_BYTES = 2  # of the random step past another run's number. More would put numbers ahead of the clocks


class _Note(msgspec.Struct, frozen=True, array_like=True):
    number: int = 0  # the highest that this folder has claimed, or been shown once it was informed
    settled_number: int = 0  # the last under which it has settled
    settled: int = 0  # and the certificate
    suspect: bool = False
    fingerprint: str = ""
    new: bool = False  # the folder began empty, and nothing has yet shown that its key has had another
    sound: list[int] = []
    answered: bool = False  # by a peer, while it was new


@dataclass(slots=True)
class _Answer:
    number: int = 0  # the highest that the peer has saved
    known: int = 0  # its latest certificate
    witness: bool = False
    started: int = 0  # when this run did, by the peer's clock
    went_back: bool = False  # this member's clock has, by the peer's reckoning
    heads: list[tuple[Lane, Ref]] = field(default_factory=list)  # that it has, and this member lacks


def has_run_on(store: Store, fingerprint: str) -> bool:
    return rows.read_note(store, "run", _Note, _Note()).fingerprint == fingerprint


class Settling:
    def __init__(self, context: Context, chains: Chains, *, empty: bool, first_start: bool) -> None:
        self._context, self._chains = context, chains
        fingerprint = context.world.fingerprint
        last = self._last = rows.read_note(context.store, "run", _Note, _Note(fingerprint=fingerprint))
        self._note = last
        self._nonce, self._numbers = context.world.random_bytes(16), set[int]()
        self._step = 1 + int.from_bytes(self._nonce[:_STEP_BYTES])  # two runs that pass a number must differ
        self._answers: dict[bytes, _Answer] = {}
        self._quorums: dict[int, Quorums] = {}
        self._since = max(last.settled, context.joined)  # no earlier certificate can hide anything
        self._first_start, self._attested = first_start, False
        self.is_arriving: Callable[[], bool] = bool  # whether a batch of this key is being handed over
        self._told: set[bytes] = set()  # the removed members that know of their removal
        self._passed_on: set[bytes] = set()  # those that have passed on all that they knew of this key
        self._spoken_for: set[bytes] = set()  # and of those, the ones from which nothing is still on its way
        self.is_attested = False  # at any time in this run
        self._judged: object = None
        self.informed = self._has_lost = False
        self.settled = 0  # the last certificate under which it has
        self.unsettled_since = context.now
        self.outranked = 0  # the highest number of another run
        self.floors = [_top(context.own_lane(urgent)) for urgent in (False, True)]  # the same for places
        self._on_disk = tuple(self.floors)
        self._save(fingerprint=fingerprint, new=empty or last.new)
        if last.fingerprint != fingerprint:
            self.suspect()
        elif last.suspect or (empty and not first_start):
            self._hold_back()
        self._started_at, self._clock = context.now, context.clock()
        self._claim(max(self._clock, last.number + self._step, FIRST_RUN))
        self._is_usable = True  # each peer saves it before its status, and no start ends without a quorum's

    def _save(self, **changes: object) -> None:
        self._note = msgspec.structs.replace(self._note, **changes)
        rows.write_note(self._context.store, "run", self._note)

    # Claiming.

    def _claim(self, number: int) -> None:
        self.number, self.settled, self._is_usable = min(number, MAX_COUNT), 0, False
        self._numbers.add(self.number)
        self._save(number=max(self.number, self._note.number))
        self._tell_all()

    def _tell_all(self) -> None:
        context, fields = self._context, (self.number, self._nonce, self.settled, self._note.sound)
        self._signed = Claim(*fields, context.keys.sign(CLAIM, claim_text(context.group, *fields)))
        self._judged = None
        for link in context.links:
            self.tell(link)

    def tell(self, link: Link) -> None:
        ordinary, urgent = (max(self.floors[at], _top(self._context.own_lane(at))) for at in (False, True))
        link.say(Claimed(self._signed, (ordinary, urgent)))

    # Learning.

    def on_saved(self, link: Link, saved: Saved) -> None:
        context = self._context
        self.learn(saved.claims)
        heads = []
        for header in saved.heads:
            if not (lane := context.lane(header.lane)).own:
                raise Malformed("an answer with another key's batch")
            self.see(lane, ref := ref_of(context.group, header), header)
            heads.append((lane, ref))
        answer = self._answers.setdefault(link.peer.key, _Answer())
        if self._note.new and not self._note.answered:
            self._save(answered=True)
        answer.number, answer.known = saved.claims[0].number, saved.known
        if not link.answered:
            link.answered = True
            answer.witness, answer.heads = saved.witness or (answer.witness and not answer.heads), heads
            passed = round((context.now - self._started_at) * 1e6)
            answer.started = saved.clock - passed
            answer.went_back |= saved.reckoned - passed > self._clock + _SKEW
            for lane, _ in heads:
                lane.stir()
        self._judged = None

    def learn(self, claims: list[Claim]) -> None:
        for claim in claims:
            if claim.nonce != self._nonce and not self.informed:
                check_claim(self._context, self._context.keys.public, claim)
                self._since = max(self._since, claim.settled)
                self._meet_run(claim.number)
                self._add_sound(claim.sound)
                self._judged = None
            elif claim.number > self._note.number:  # it must not make the next start doubt this folder
                check_claim(self._context, self._context.keys.public, claim)
                self._save(number=claim.number)

    def on_will(self, key: bytes, is_answer: bool) -> None:
        """A removed member's will answers for it once this member has its heads in this key's lanes."""
        if key not in (self._passed_on if is_answer else self._told):
            self._told.add(key)
            self._passed_on.update([key] * is_answer)
            self._judged = None
            self._context.wake(self._context.now)

    def lacking(self, key: bytes, lane: Lane) -> list[Ref]:
        """The heads that a peer has shown, highest first. Its answer counts once the member has them."""
        heads = self._answers[key].heads if key in self._answers else []
        return sorted((ref for its, ref in heads if its is lane and self._lacks(lane, ref)), reverse=True)

    def _lacks(self, lane: Lane, ref: Ref) -> bool:
        chains, is_closed = self._chains, ref.certificate < self._context.chain.latest.closed_before
        if is_closed and (lane.is_old(ref) or chains.marks.may_have_forgotten(lane, ref)):
            return False  # one peer's word cannot bring it
        return not (chains.record(lane, ref) or chains.has_passed(lane, ref))

    def forgo(self, key: bytes, lane: Lane, ref: Ref) -> None:
        """An attested run does not wait for a head that it has failed to fetch."""
        self._answers[key].heads.remove((lane, ref))
        self._judged = None
        self._context.wake(self._context.now)

    def disown(self, lane: Lane, ref: Ref) -> None:
        """This run's batches up to here do not follow all of the key's past."""
        self.floors[lane.urgent] = max(self.floors[lane.urgent], ref.place)

    def see(self, lane: Lane, ref: Ref, header: Header) -> None:
        """A header in one of this member's lanes, from anyone."""
        if ref.place <= self.floors[lane.urgent] and header.run <= self.outranked:
            return
        if self.is_mine(header.run):  # a lost folder may have chosen the same number
            record = self._chains.record(lane, ref)
            is_past = self._chains.has_passed(lane, ref) or self._chains.marks.may_have_forgotten(lane, ref)
            if record.signed_here if record else is_past:
                return
        self._chains.check_header(lane, ref, header)
        self.floors[lane.urgent] = max(self.floors[lane.urgent], ref.place)
        if ref.place > self._on_disk[lane.urgent] and header.run >= self._last.settled_number:
            self.suspect()
        self._meet_run(header.run)

    def _meet_run(self, number: int) -> None:
        self.outranked = max(self.outranked, number)
        if number > self._last.number:
            self.suspect()
        if self.number <= number and self.number < MAX_COUNT:
            self._claim(number + self._step)

    def suspect(self) -> None:
        """The key has run on another folder, or on a later state of this one."""
        self._first_start, self._has_lost = False, True
        if self._note.new:
            self._save(new=False)
        self._hold_back()

    def on_other_folder(self) -> None:
        """A peer first met this key on another folder, which is news only to one that has passed for new."""
        if self._note.new:
            self.suspect()

    def _hold_back(self) -> None:
        """The member catches up before it votes, and sends only alarms meanwhile."""
        context = self._context
        if not (self.informed or self._attested):
            context.suspect = True
            self._save(suspect=True)
            for lane in context.lanes.values():
                lane.caught_up &= lane.own and lane.urgent

    def on_caught_up(self) -> None:
        self._context.suspect = False
        self._save(suspect=False, new=self._note.new and not self.settled)

    def attest(self) -> None:
        """The operator's word that the absent members know nothing of this key that the others do not."""
        self.is_attested, self._attested, self._judged = True, not self.is_settled, None
        self._context.stir_all()
        self.advance()

    # Judging.

    def is_mine(self, number: int) -> bool:
        return number in self._numbers

    def is_sound(self, lane: Lane, number: int) -> bool:
        """Whether that run found its early batches in the lane to follow its past. Claims pass that on."""
        return 2 * number + lane.urgent in self._note.sound

    def call_sound(self, lane: Lane, number: int) -> None:
        if not self.is_sound(lane, number) and number <= LATEST:
            self._add_sound([2 * number + lane.urgent])
            self._tell_all()

    def _add_sound(self, runs: list[int]) -> None:
        if (sound := sorted({*runs, *self._note.sound}, reverse=True)[:MAX_SOUND]) != self._note.sound:
            self._save(sound=sound)

    @property
    def passes_for_new(self) -> bool:
        return self._note.new

    @property
    def looks_new(self) -> bool:
        """Whether a peer has answered any run, and none knows of another folder. It then sends early."""
        return self._note.new and self._note.answered

    @property
    def awaits_only_earlier_groups(self) -> bool:
        return all(each.number < self._context.running.id[0] for each, _ in self._uninformed())

    @property
    def may_sign(self) -> bool:
        context = self._context
        return self._is_usable and context.running.id[0] >= context.chain.latest.closed_before

    @property
    def is_settled(self) -> bool:
        return self._context.epoch is not None and self.settled == self._context.epoch.id[0]

    def advance(self) -> None:
        context = self._context
        if context.heard and not self.is_settled:
            for key in (key for key, peer in context.peers.items() if peer.is_taken):
                self.on_will(key, is_answer=True)
            if self._passed_on != self._spoken_for and not self.is_arriving():
                self._spoken_for, self._judged = set(self._passed_on), None
        for answer in () if self.informed else self._answers.values():
            if answer.heads != (heads := [head for head in answer.heads if self._lacks(*head)]):
                answer.heads, self._judged = heads, None
        if not context.heard or self._judged == (
            judged := (context.chain, context.epoch, len(context.links))
        ):
            return
        self._judged, running = judged, context.running.certificate
        if self.is_settled:
            return
        before, self.unsettled_since = (self.informed, self._is_usable, self.number), context.now
        quorums = context.running.quorums
        if not self.informed:
            is_first = self._first_start and quorums.is_lasting(self._with_me(running, self._complete()))
            showing = sum(link.peer.bit for link in context.links if self._is_ahead(link.peer.key))
            is_sure = not any(self._uninformed())
            self.informed = is_sure or is_first or (self._attested and not quorums.is_honest(showing))
            self._keep_time(was_informed=False)
        elif self._has_gone_back():  # a change may have brought members with better clocks
            self._keep_time(was_informed=True)
        self._is_usable |= quorums.is_quorum(self._savers(running))
        if self.informed and not any(self._unsaved()):
            self.settled, self._attested = running.number, False
            self._since = max(self._since, running.number)
            self._quorums.clear()
            self._save(
                settled_number=self.number, settled=self.settled, new=self._note.new and context.suspect
            )
            self._tell_all()
        if before != (self.informed, self._is_usable, self.number):
            context.stir_all()

    def _keep_time(self, was_informed: bool) -> None:
        """Only a clock puts this run above one that no answer shows, and its own may have been set back.

        So it takes the time that most of its peers have reached. To follow a fast clock would put it above
        later runs, so one clock decides only if the member's own is known to have gone back.
        """
        context = self._context
        times = [
            (each.started, bit) for key, each in self._answers.items() if (bit := context.peers[key].bit)
        ]
        is_honest, went_back = context.running.quorums.is_honest, self._has_gone_back()
        members = 0
        for time, bit in sorted(times, reverse=True):
            members |= bit
            spare = [0] if went_back else [each for _, each in times]
            if 2 * members.bit_count() > len(times) and all(is_honest(members & ~each) for each in spare):
                if time > self.number + _SKEW:
                    if self._has_lost and not was_informed:  # the lost folder may outrank its early batches
                        self.outranked = max(self.outranked, self.number)
                    self._claim(min(time, LATEST))
                return

    def _has_gone_back(self) -> bool:
        """Whether this member's clock is known to have."""
        context = self._context
        tellers = sum(context.peers[key].bit for key, each in self._answers.items() if each.went_back)
        is_behind = max(self._last.number, self.outranked) > self._clock + _SKEW
        return is_behind or context.running.quorums.is_honest(tellers)

    def awaited(self) -> set[bytes]:
        """The keys whose answers it lacks."""
        if self.is_settled or not self._context.heard:
            return set()
        lacking = self._unsaved() if self.informed else self._uninformed()
        return {key for each, have in lacking for key, at in each.index.items() if not have >> at & 1}

    def _is_ahead(self, key: bytes) -> bool:
        return key in self._answers and bool(self._answers[key].heads)

    def _complete(self) -> list[bytes]:
        return [key for key in self._answers if not self._is_ahead(key)]

    def _uninformed(self) -> Iterator[tuple[Certificate, int]]:
        """The certificates under which too few have answered, each with those that have."""
        witnesses = {key for key in self._complete() if self._answers[key].witness}
        for certificate, quorums in self._open():
            answered = self._with_me(certificate, [*self._complete(), *self._spoken_for])
            if not quorums.is_enough(answered, _mask(certificate, witnesses)):
                yield certificate, answered

    def _unsaved(self) -> Iterator[tuple[Certificate, int]]:
        """The same for those under which no lasting set has the claim, and knows of the running epoch.

        Or an earlier group could tell a later run, which has lost its folder, that nothing has changed.
        """
        running = self._context.running
        earlier = [] if self._attested else [each for each in self._open() if each[0].number < running.id[0]]
        for certificate, quorums in [*earlier, (running.certificate, running.quorums)]:
            savers, index = self._savers(certificate), certificate.index
            staying = sum(
                1 << at
                for key, at in running.certificate.index.items()
                if key in index and savers >> index[key] & 1
            )
            survives = quorums.is_quorum(savers) and not running.quorums.may_all_fail(staying)
            if not (survives or quorums.is_lasting(savers)):
                yield certificate, savers

    def _open(self) -> Iterator[tuple[Certificate, Quorums]]:
        context, latest = self._context, self._context.chain.latest
        for certificate in context.chain.after(
            min(max(self._since, latest.closed_before), latest.number) - 1
        ):
            if context.keys.public in certificate.index:
                if certificate.number not in self._quorums:
                    self._quorums[certificate.number] = Quorums(certificate)
                yield certificate, self._quorums[certificate.number]

    def _savers(self, certificate: Certificate) -> int:
        """A removed member that has not been told would go on in its epoch, so it does not count."""
        running, answers = self._context.running.certificate, self._answers.items()
        keys = [key for key, each in answers if each.number >= self.number and each.known >= running.number]
        return self._with_me(certificate, [*keys, *(self._told - running.index.keys())])

    def _with_me(self, certificate: Certificate, keys: list[bytes]) -> int:
        return _mask(certificate, {self._context.keys.public, *keys})


def _mask(certificate: Certificate, keys: set[bytes]) -> int:
    return sum(1 << at for key, at in certificate.index.items() if key in keys)


def _top(lane: Lane) -> Place:
    return lane.state.highest.place if lane.state.highest else NOWHERE
