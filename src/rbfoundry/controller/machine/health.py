"""Says how many more faults the group can take, and warns when it may be outside the proof."""

import math
from collections.abc import Callable, Iterator
from hashlib import sha256

from rbfoundry.controller.events import Health
from rbfoundry.controller.machine import rows
from rbfoundry.controller.machine.abstaining import Abstaining
from rbfoundry.controller.machine.chains import Chains
from rbfoundry.controller.machine.confirming import Confirming
from rbfoundry.controller.machine.context import Context
from rbfoundry.controller.machine.epochs import Epochs
from rbfoundry.controller.machine.handover import Handovers
from rbfoundry.controller.machine.holdings import Holdings
from rbfoundry.controller.machine.lane import Lane
from rbfoundry.controller.machine.log import Log
from rbfoundry.controller.machine.losses import Losses
from rbfoundry.controller.machine.marks import MARK_BYTES
from rbfoundry.controller.machine.outbox import Link, Peer
from rbfoundry.controller.machine.settling import Settling
from rbfoundry.controller.machine.vouching import Vouching
from rbfoundry.controller.margin import OF_THE_MARGIN, OUTSIDE, UNCOVERED, Margin, cover
from rbfoundry.core.protocol import mask, ranks

OVERDUE = "an accepted broadcast is overdue: a quorum has not confirmed it"
SUSPECT = "this member's folder is empty or old, so it sends only urgent broadcasts until more peers answer: "
CUT_SHORT = "this member's folder is empty or old, and it cannot catch up until more of these peers answer: "
ABSTAINS = (
    "this member's folder is empty or old, so it does not vote "
    "until a round or an epoch begins, it is attested, or these peers answer: "
)
UNSETTLED = "this member confirms nothing until it is attested, or more of these peers answer: "
UNTOLD = (
    "this member confirms nothing until these removed members are told. "
    "If they have stopped for good, use `--close` or `rbfoundry attest`: "
)
UNHELD = "the members that hold a broadcast could all fail, so its confirmation waits for: "
UNSHARED = "this member has a broadcast that a quorum still lacks"
STALLED = "this member lacks broadcasts that its peers have, and has not been able to fetch or skip them"
FETCHING = "this member lacks broadcasts that its peers have, and is still fetching them"
AWAITED = "some broadcasts are held up until it can fetch earlier ones from a member that may have them: "
UNINHERITED = "do not close yet: confirmed broadcasts may be left only at these removed members: "
TAKING = "this member is not up until it has fetched what these removed members are handing over: "
HUNG = "this member's disk has not finished a write, so it can accept and deliver nothing"
MISSED = "broadcasts were missed, because they were older than the history kept"
FLOODED = "a key has flooded a lane with forks, so nothing more is delivered from it: replace that key"
NO_ROUNDS = "a broadcast is stuck, and this member has used up its rounds: a new epoch frees it"
HASHES = "the hashes of delivered broadcasts take over 1 GiB: close the earlier epochs with `keys --close`"
CHANGING = "a change of epoch is under way: the old one runs until a quorum is ready for the new"
REMOVED = "this member has been removed: it sends and delivers nothing, and stops once it has handed over"

_OFTEN_BRIEF = (*OF_THE_MARGIN, SUSPECT, CUT_SHORT, ABSTAINS, UNSETTLED, UNTOLD, UNINHERITED)
_UNTIL_CLOSING = " (removed, until closing)"
_MOST_HASH_BYTES = 1 << 30
_MISSED_SECONDS = 3600  # for which a loss stays a warning, so that monitoring sees it


class Watch:
    def __init__(
        self,
        context: Context,
        chains: Chains,
        epochs: Epochs,
        vouching: Vouching,
        handovers: Handovers,
        losses: Losses,
        settling: Settling,
        confirming: Confirming,
        log: Log,
        holdings: Holdings,
        abstaining: Abstaining,
    ) -> None:
        self._context, self._epochs, self._vouching, self._handovers = context, epochs, vouching, handovers
        self._losses, self._settling, self._confirming, self._log = losses, settling, confirming, log
        self._chains = chains
        self._holdings, self._abstaining = holdings, abstaining
        self.started = False
        self.has_backlog: Callable[[], bool] = bool
        self.leavers: Callable[[], list[Peer]] = list
        self.changed = False  # so it should look for new alarms
        self.syncing_since = math.inf
        self._since: dict[str, float] = {}  # when each condition that must last was first seen
        self._raised: set[str] = set()
        self._missed_at = -math.inf
        if clock := rows.read_note(context.store, "missed at", int, 0):
            self._missed_at = context.now - max(0, context.clock() - clock) / 1e6
            self._raised.add(MISSED)
        self._margin: Margin | None = None

    @property
    def is_caught_up(self) -> bool:
        """A late answer can show a member that has started that its folder is old."""
        return self.started and not (self._context.suspect or self._abstaining.is_unsure)

    def health(self) -> Health:
        context, epoch = self._context, self._context.epoch
        certificate = epoch.certificate if epoch else context.chain.latest
        peers = [context.peers.get(key) for key in certificate.keys]
        states = [self._state(peer) if peer else self._own_state() for peer in peers]
        up = sum(1 << index for index, state in enumerate(states) if state == "up")
        broken = {
            (min(index, other), max(index, other))
            for index, peer in enumerate(peers)
            if peer and peer.link and up >> index & 1
            for other in ranks(peer.link.down & up & ~peer.bit)
        }
        liars, margin = mask(index for index, state in enumerate(states) if state == "liar"), self._margin
        if margin is None or margin.certificate is not certificate or margin.liars != liars:
            margin = self._margin = Margin(certificate, liars)
        sound = up & ~cover(broken, max(0, margin.faults_left(up)))
        faults_left = margin.faults_left(sound)
        uncovered = [certificate.names[index] for index in ranks(margin.uncovered(sound))]
        warnings, self.changed = self._warnings(faults_left, uncovered), False
        traffic = [peer.traffic for peer in context.peers.values()]
        return Health(
            member=context.chain.name_of(context.keys.public) or "",
            epoch=certificate.number,
            digest=sha256(certificate.digest + (epoch.bundle if epoch else b"")).hexdigest()[:32],
            faults_left=faults_left,
            members=dict(zip(certificate.names, states, strict=True)),
            unconfirmed=self._confirming.unconfirmed,
            backlog_bytes=sum(link.queued_bytes for link in context.links),
            messages_sent=sum(each.votes_sent for each in traffic),
            messages_received=sum(each.votes_received for each in traffic),
            alarms=list(context.alarms),
            warnings=warnings,
            round=epoch.id[1] if epoch else 0,
        )

    def _own_state(self) -> str:
        context = self._context
        if not self.is_caught_up:
            return "recovering"
        if not context.running.peers and self._holdings.awaited():  # it has no peer to show that
            return "behind"
        hangs = context.now >= self.syncing_since + context.timing.stall
        outdated = self._epochs.coming.epoch > self._epochs.proof.epoch
        sends = context.has_quorum() and self.has_backlog()
        ahead = (link.peer.bit for link in context.links if link.started and self.is_filling_for(link))
        fills = context.running.quorums.is_honest(sum(ahead))
        lacks = any(self._lacking(context.timing.stall))
        return "behind" if hangs or outdated or sends or fills or lacks else "up"

    def gaps(self) -> list[Lane]:
        """The lanes in which it vouches for a batch, and has not delivered or skipped all before its window.

        That outlasts the delivery, which a restart or a change of epoch cuts short.
        """
        return [lane for lane in self._context.lanes.values() if lane.gap or self._has_hole(lane)]

    def is_filling_for(self, link: Link) -> bool:
        """Whether it has a gap that the peer has not. A liar can go on making new ones in earlier epochs."""
        epoch = self._context.running.id
        for lane in self.gaps():
            ends = lane.gap, lane.state.hole[1] if lane.state.hole and self._has_hole(lane) else None
            is_new = link.told_level and not any(ref and ref.epoch == epoch for ref in ends)
            if not (is_new or lane.id in link.filling):
                return True
        return False

    def _has_hole(self, lane: Lane) -> bool:
        if lane.state.hole is None:
            return False
        (lacking, end), chains, epoch = lane.state.hole, self._chains, self._context.running
        if chains.has_passed(lane, lacking) or chains.marks.may_have_forgotten(lane, lacking):
            return False
        if end.epoch == epoch.id:
            return end.slot < self._vouching.tally(lane).own_slots and (
                end.place > lane.state.delivered or self._vouching.covers(lane, end)
            )
        ends = [end, *(ref for ref in self._handovers.highest(lane) if ref > end)]
        return any(self._handovers.is_coming(lane, ref) for ref in ends)

    def _state(self, peer: Peer) -> str:
        context, link = self._context, peer.link
        if peer.liar:
            return "refused" if link and link.has_rival else "liar"
        if link is None:
            return "refused" if peer.refused else "unreachable"
        if context.epoch and link.epoch == context.epoch.id and not link.common:
            return "refused"  # it runs another bundle
        if not link.started:
            return (
                "behind"
                if self.started and link.epoch and link.epoch[0] and not link.common
                else "recovering"
            )
        for lane in self._vouching.tallies:
            if self._vouching.lags(link, lane) and not (
                lane.given_up or self._losses.has_given_up(link, lane)
            ):
                return "behind"
        return "up" if link.level else "behind"

    def _lacking(self, seconds: float) -> Iterator[Lane]:
        """The lanes in which it has long lacked a batch for which an honest set in reach vouches."""
        context = self._context
        due, is_honest = context.now - seconds, context.running.quorums.is_honest
        present = sum(link.peer.bit for link in context.links)
        for lane in context.lanes.values():
            if lane.has_had_gap(context.now - context.timing.overdue) and context.others_have_filled(lane):
                yield lane
        for lane, tally in self._vouching.tallies.items():
            if tally.lacking_since <= due and any(
                is_honest(tally.counted[ref] & present) for ref in tally.lacking
            ):
                yield lane
        for lane, waiting in self._handovers.named.items():
            if any(
                named.since <= due and is_honest(named.vouchers & present) and not lane.is_in_gap(ref)
                for ref, named in waiting.items()
            ):
                yield lane

    def _has_missed_lately(self) -> bool:
        """What was gone before this member joined is no loss. A further loss raises the alarm again."""
        context, lanes = self._context, self._log.missed
        closed = context.chain.latest.closed_before - 1
        if any(not lane or max(lane.state.skipped[0], closed, 1) >= context.joined for lane in lanes):
            if context.now >= self._missed_at + context.timing.overdue:
                self._raised.discard(MISSED)
            self._missed_at = context.now
            rows.write_note(context.store, "missed at", context.clock())
        lanes.clear()
        return context.now < self._missed_at + _MISSED_SECONDS

    def _own_waits(self, due: float) -> list[str]:
        """An answer that is on its way is no reason to warn."""
        context, settling, waits = self._context, self._settling, {}
        awaited = settling.awaited()
        if settling.unsettled_since <= due or not any(context.peers[key].link for key in awaited):
            waits[UNTOLD] = untold = awaited & context.former().keys() if settling.informed else set()
            waits[SUSPECT if context.suspect and not settling.informed else UNSETTLED] = awaited - untold
        if context.suspect and settling.informed and not context.running.quorums.is_lasting(context.spoken()):
            waits[CUT_SHORT] = {peer.key for peer in context.running.peers if peer.link is None}
        if self.started and not context.suspect:
            waits[ABSTAINS] = self._abstaining.awaited()
        if self._confirming.waiting_since <= due:
            waits[UNHELD] = self._confirming.awaited()
        return [
            text
            + ", ".join(
                sorted(context.peers[key].name + _UNTIL_CLOSING * (key in context.former()) for key in keys)
            )
            for text, keys in waits.items()
            if keys
        ]

    def _warnings(self, faults_left: int, uncovered: list[str]) -> list[str]:
        if self._epochs.removed:
            return [REMOVED]
        context = self._context
        due, lanes = context.now - context.timing.overdue, context.lanes.values()
        unshared = any(
            not lane.own
            and tally.unsettled
            and max(next(iter(tally.unsettled.values())), tally.settled_at) <= due
            for lane, tally in self._vouching.tallies.items()
        )
        waits = (lane.awaited if lane.has_had_gap(due) else lane.due_back for lane in lanes)
        awaited = sorted({name for names in waits for name in names})
        lacking = list(self._lacking(context.timing.overdue)) if context.epoch else []
        removed = sorted(peer.name for peer in self._holdings.awaited())
        leavers = sorted(peer.name for peer in self.leavers() if peer.bequeathed_at <= due)
        conditions = {
            OUTSIDE: faults_left < 0,
            UNCOVERED + ", ".join(uncovered): bool(uncovered),
            OVERDUE: self._confirming.waiting_since <= due,
            **dict.fromkeys(self._own_waits(due), True),
            UNSHARED: unshared,
            STALLED: any(lane.fetched_at <= due for lane in lacking),
            FETCHING: any(lane.fetched_at > due for lane in lacking),
            AWAITED + ", ".join(awaited): bool(awaited),
            UNINHERITED + ", ".join(removed): bool(removed),
            TAKING + ", ".join(leavers): bool(leavers),
            HUNG: self.syncing_since <= due,
            MISSED: self._has_missed_lately(),
            FLOODED: any(lane.given_up and lane.key in context.chain.latest.index for lane in lanes),
            NO_ROUNDS: self._epochs.out_of_rounds,
            HASHES: sum(lane.state.marks for lane in lanes) * MARK_BYTES >= _MOST_HASH_BYTES,
            CHANGING: bool(context.epoch) and context.chain.latest.number > self._epochs.proof.epoch[0],
        }
        warnings = [text for text, holds in conditions.items() if holds]
        self._since = {text: self._since.get(text, context.now) for text in warnings}
        self._raised &= set(warnings)
        for text in warnings:
            # A process that was paused has not yet had the time to finish its write.
            lasting = (
                context.timing.overdue
                if text.startswith(_OFTEN_BRIEF)
                else context.timing.retry * (text == HUNG)
            )
            if text not in self._raised | {CHANGING, FLOODED} and self._since[text] <= context.now - lasting:
                self._raised.add(text)
                context.alarm(text)
        return warnings
