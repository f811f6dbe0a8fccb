"""Rules 3 and 4 for the batches of the current epoch, and what rule 11 needs to know of them.

A vouch covers the batch's ancestors in the epoch, so a member lists only its *tips*: one for each lane,
unless a folder has been lost or the member has skipped. Peers' tips are seldom the same batch. A member adds
them up along the parents that it has on disk. If it lacks those, it picks one tip and asks the peers that are
further on whether they vouch for it.
"""

import math
from collections.abc import Callable

import msgspec

from rbfoundry.controller.machine import rows
from rbfoundry.controller.machine.chains import Chains
from rbfoundry.controller.machine.context import Context
from rbfoundry.controller.machine.delivery import Deliveries
from rbfoundry.controller.machine.fetching import Fetching, Want
from rbfoundry.controller.machine.lane import Lane
from rbfoundry.controller.machine.outbox import Link
from rbfoundry.controller.machine.tally import Saved, Tally
from rbfoundry.controller.machine.wire import MAX_TIPS, Covered, Malformed, Probe, Ref, Status, pack

_KEPT_PROBES = 4  # for batches that are no longer anybody's tip


class Vouching:
    def __init__(
        self,
        context: Context,
        chains: Chains,
        deliveries: Deliveries,
        fetching: Fetching,
        confirm: Callable[[Lane, Ref], None],
    ) -> None:
        self._context, self._chains, self._deliveries, self._fetching = context, chains, deliveries, fetching
        self._confirm = confirm
        self.tallies: dict[Lane, Tally] = {}
        self.stuck: set[Lane] = set()  # rule 11
        self._said: dict[Link, dict[Lane, int]] = {}  # the versions of the tips that each link has had
        self._met: dict[Link, tuple[float, dict[Lane, int]]] = {}  # when, and the slots that were owed then
        self._unsaved: dict[Lane, None] = {}

    def load(self) -> None:
        context = self._context
        saved = {int.from_bytes(key): data for key, data in context.store.scan(rows.TIPS)}
        for lane in context.lanes.values():
            tally = self.tally(lane)
            if lane.id in saved:
                tally.saved = msgspec.msgpack.decode(saved[lane.id], type=Saved)
            mine = [tip for tip in tally.saved.tips if self._chains.has_delivered(lane, tip)]
            if mine:
                tally.owe(max(mine).slot + 1, -math.inf, context.timing.overdue)
            if context.running.quorums.uniform:
                mine += [ref for ref, _ in self._chains.heads(lane) if ref.epoch == context.running.id]
            for ref in mine:
                self.expect(lane, ref)
            tally.unsettled |= dict.fromkeys(tally.saved.losers, context.now)

    def save(self) -> None:
        for lane in self._unsaved:
            tally = self.tallies[lane]
            if lane.state.forked:
                tally.saved.losers = [ref for ref in tally.unsettled if ref.slot < tally.saved.stable_slots]
                del tally.saved.losers[2 * MAX_TIPS :]
            self._context.store.put(rows.lane_key(rows.TIPS, lane.id), pack(tally.saved))
        self._unsaved.clear()

    def end_epoch(self) -> None:
        rows.clear(self._context.store, rows.TIPS)
        self.tallies, self.stuck, self._said, self._unsaved = {}, set(), {}, {}

    def tally(self, lane: Lane) -> Tally:
        if (tally := self.tallies.get(lane)) is None:
            tally = self.tallies[lane] = Tally(Saved())
        return tally

    # What this member does.

    def expect(self, lane: Lane, ref: Ref, owed: bool = False) -> None:
        """The batch is stuck unless it becomes stable. `owed` says that it was signed or delivered here."""
        tally, context = self.tally(lane), self._context
        if owed:
            tally.owe(ref.slot + 1, context.now, context.timing.overdue)
        if ref not in tally.unsettled and not self._is_settled(lane, tally, ref):
            tally.unsettled[ref] = context.now
            lane.stir()

    def on_decided(self, lane: Lane, ref: Ref) -> None:
        """Rule 2: the protocol has decided a batch that may now be delivered."""
        if not self._chains.has_passed(lane, ref):
            self.expect(lane, ref, owed=True)
            self.vouch(lane, ref)
            self._deliveries.deliver(lane, ref)

    def covers(self, lane: Lane, ref: Ref) -> bool:
        """Whether this member vouches for the batch. It has vouched for all that it has delivered."""
        tips = self.tally(lane).saved.tips
        if any(self._chains.descends(lane, tip, ref) for tip in tips):
            return True
        return self._chains.has_delivered(lane, ref)

    def vouch(self, lane: Lane, ref: Ref) -> None:
        context, chains, tally = self._context, self._chains, self.tally(lane)
        if self.covers(lane, ref):
            return
        saved, before = tally.saved, tally.own_slots
        tips = sorted([ref, *(tip for tip in saved.tips if not chains.descends(lane, ref, tip))])
        if len(tips) > MAX_TIPS and not lane.given_up:  # a status cannot list them, but a handover can
            tally.split_at = min(tally.split_at, context.now)
        if saved.tips == tips[-MAX_TIPS:]:
            return
        saved.tips = tips[-MAX_TIPS:]
        self._note_tips(lane, tally)
        for peer in [peer for peer, slot in tally.awaited.items() if slot <= ref.slot]:
            del tally.awaited[peer]
            if peer.link:
                peer.link.send_status()
        record = chains.record(lane, ref)
        step = max(1, context.limits.slots // 2)
        if (ref.slot + 1) // step > tally.told_slots // step or (
            record and record.header.size - tally.told_size >= context.share // 4
        ):
            self.tell_all()
        elif not lane.own and (link := context.peers[lane.key].link):
            for _ in range(min(ref.slot + 1 - before, step) or 1):
                if record and record.header.asks:
                    link.send_status()
                record = record and record.header.parent and chains.record(lane, record.header.parent)

    def _note_tips(self, lane: Lane, tally: Tally) -> None:
        saved = tally.saved
        saved.stable = [tip for tip in saved.stable if tip in saved.tips]
        tally.version += 1
        tally.stale = True
        self._unsaved[lane] = None
        lane.stir()

    def tell_all(self) -> None:
        for link in self._context.links:
            link.send_status()
        for lane, tally in self.tallies.items():
            if tally.saved.tips and tally.told_slots != tally.own_slots:
                record = self._chains.record(lane, tally.saved.tips[-1])
                tally.told_slots, tally.told_size = tally.own_slots, record.header.size if record else 0
                lane.stir()

    def news_for(self, link: Link) -> list[tuple[int, list[tuple[int, bytes]]]]:
        said, news = self._said.setdefault(link, {}), []
        for lane, tally in self.tallies.items():
            if tally.saved.tips and said.get(lane) != tally.version:
                said[lane] = tally.version
                news.append((lane.id, [(tip.slot, tip.hash) for tip in tally.saved.tips]))
        return news

    # What the peers say.

    def on_common(self, link: Link) -> None:
        self._met[link] = (
            self._context.now,
            {lane: tally.owed[-1][1] for lane, tally in self.tallies.items() if tally.owed},
        )

    def lags(self, link: Link, lane: Lane) -> bool:
        """A peer gets a while for each batch, but none for those from before the connection began.

        It may have been one of their few holders, and have lost its folder since.
        """
        tally, peer, due = self.tallies[lane], link.peer, self._context.now - self._context.timing.overdue
        met_at, then = self._met.get(link, (-math.inf, {}))
        owed = max((slots for at, slots in tally.owed if at <= due), default=0)
        if tally.slots.get(peer, 0) < max(owed, then.get(lane, 0)):
            return True
        return met_at > due and any(
            since <= met_at and not tally.counted.get(ref, 0) & peer.bit
            for ref, since in tally.unsettled.items()
        )

    def on_disconnect(self, link: Link) -> None:
        self._met.pop(link, None)
        self._said.pop(link, None)

    def on_status(self, link: Link, status: Status) -> None:
        context, peer = self._context, link.peer
        epoch = context.running
        if not link.introduced:  # it may have lost its folder
            for lane, tally in self.tallies.items():
                tally.slots.pop(peer, None)
                tally.claims.pop(peer, None)
                tally.answers = {ref: mask & ~peer.bit for ref, mask in tally.answers.items()}
                tally.stale = True
                lane.stir()
        for id, tips in status.tips:
            lane = context.lane(id)
            if lane.key not in epoch.certificate.index:
                raise Malformed("a vouch in a lane that the epoch lacks")
            tally = self.tally(lane)
            tally.claims[peer] = [Ref(*epoch.id, slot, hash) for slot, hash in tips]
            tally.slots[peer] = max((slot + 1 for slot, _ in tips), default=0)
            tally.news += 1
            tally.heard[peer], tally.stale = tally.news, True
            lane.stir()

    def on_probe(self, link: Link, lane: Lane, ref: Ref) -> None:
        if self.covers(lane, ref):
            link.say(Covered(lane.id, ref))
        elif ref.slot >= (tally := self.tally(lane)).own_slots:
            tally.awaited[link.peer] = ref.slot

    def on_covered(self, link: Link, lane: Lane, ref: Ref) -> None:
        tally = self.tallies.get(lane)
        if tally and ref in tally.answers:
            tally.answers[ref] |= link.peer.bit
            tally.stale = True
            lane.stir()

    def on_held(self, lane: Lane, ref: Ref) -> None:
        if (tally := self.tallies.get(lane)) and ref in tally.counted:
            tally.stale = True

    # Adding up.

    def advance(self, lane: Lane) -> None:
        if (tally := self.tallies.get(lane)) is None:
            return
        if (want := tally.following) and self._may_vouch(lane, want.ref):
            self.vouch(lane, want.ref)
            tally.following, tally.stale = None, True
        if counts := tally.stale:
            tally.stale = False
            self._count(lane, tally)
        if tally.lacking or tally.following:
            self._follow(lane, tally)
        if counts or tally.probe_at < math.inf:
            self._probe(lane, tally)
        self._watch(lane, tally)

    def _follow(self, lane: Lane, tally: Tally) -> None:
        """Keep to one batch until its job ends, however the peers move on. If it is denied, try the next."""
        context, want = self._context, tally.following
        if want is None:
            want = Want(tally.lacking[0], context.now + context.timing.lag, agreed=True)
        elif want.job is None and ((want.tried and not want.was_slow) or not want.has_source()):
            if not tally.lacking:
                tally.following = None
                return
            served = [ref for ref in tally.lacking if self._has_source(tally, ref)] or [want.ref]
            if served[0] > tally.followed:  # the peers have moved on, and may have pruned the last target
                want = Want(served[0], context.now, agreed=True)
            elif (ref := next((ref for ref in served if ref < want.ref), served[0])) != want.ref:
                pause, want = want.pause, Want(ref, want.due, agreed=True)
                want.pause = pause
        tally.following, tally.followed = want, max(tally.followed, want.ref)
        want.sources |= tally.past(want.ref)
        self._fetching.pursue(lane, "follow", [want])
        if not (want.job or want.has_source()) and any(self._has_source(tally, ref) for ref in tally.lacking):
            lane.stir()

    def _has_source(self, tally: Tally, ref: Ref) -> bool:
        return any(peer.link and not peer.liar for peer in tally.past(ref))

    def _may_vouch(self, lane: Lane, ref: Ref) -> bool:
        return self._chains.holds(lane, ref) or self._chains.has_passed(lane, ref)

    def _is_settled(self, lane: Lane, tally: Tally, ref: Ref) -> bool:
        """Whether more vouches for the batch can change nothing here."""
        saved = tally.saved
        if ref.slot >= saved.stable_slots or ref in tally.unsettled:
            return False
        if ref in saved.tips:
            return ref in saved.stable
        return self.covers(lane, ref) if lane.is_skipped(ref) else self._chains.has_delivered(lane, ref)

    def _count(self, lane: Lane, tally: Tally) -> None:
        context, chains, saved = self._context, self._chains, tally.saved
        epoch = context.running
        quorums, me = epoch.quorums, epoch.bit
        for ref in [ref for ref in tally.answers if self._is_settled(lane, tally, ref)]:
            del tally.answers[ref], tally.probed[ref]
        sums = dict(tally.answers)
        for peer, claims in list(tally.claims.items()):
            claims[:] = [ref for ref in claims if not self._is_settled(lane, tally, ref)]
            for ref in claims:
                sums[ref] = sums.get(ref, 0) | peer.bit
            if not claims:
                del tally.claims[peer]
        tally.counted, tally.lacking = {}, []
        if sums or quorums.is_quorum(me):
            for tip in saved.tips:
                sums[tip] = sums.get(tip, 0) | me
        reach = dict.fromkeys(sums, 2 * context.limits.slots)  # how much further back each sum may be carried
        while sums:
            ref = max(sums)
            mask = tally.counted[ref] = sums.pop(ref)
            if ref in tally.settling or self._is_settled(lane, tally, ref):
                continue
            if quorums.is_honest(mask) and not self._may_vouch(lane, ref):
                if lane.is_old(ref):  # a skip needs the header, so it needs a handover
                    tally.split_at = min(tally.split_at, context.now)
                elif not mask & me or quorums.is_quorum(mask):  # a descendant's window may not cover its own
                    tally.lacking.append(ref)
            elif quorums.is_honest(mask) and not mask & me:
                self.vouch(lane, ref)
                mask |= me
            elif not mask & me and quorums.is_quorum(mask | me) and self.covers(lane, ref):
                mask |= me
            if mask & me and quorums.is_quorum(mask) and self._may_vouch(lane, ref):
                self.on_stable(lane, ref)
            elif ref.slot and reach[ref] and (record := chains.record(lane, ref)) and record.header.parent:
                parent = record.header.parent
                sums[parent] = sums.get(parent, 0) | mask
                reach[parent] = max(reach.get(parent, 0), reach[ref] - 1)
        tally.lacking_since = min(tally.lacking_since, context.now) if tally.lacking else math.inf

    def on_stable(self, lane: Lane, ref: Ref) -> None:
        """Rule 4."""
        tally = self.tally(lane)
        tally.settling.add(ref)
        if ref.slot >= tally.saved.stable_slots:
            tally.saved.stable_slots, tally.settled_at = ref.slot + 1, self._context.now
            lane.stir()
        self._deliveries.deliver(lane, ref, when_stable=lambda: self._settle(lane, tally, ref))

    def _settle(self, lane: Lane, tally: Tally, ref: Ref) -> None:
        context, chains, saved = self._context, self._chains, tally.saved
        self._confirm(lane, ref)
        tally.settling.discard(ref)
        tally.stale |= any(map(lane.is_old, tally.lacking))
        tally.owe(ref.slot + 1, context.now, context.timing.overdue)
        chains.remove_ancestors(lane, ref, tally.unsettled)
        if ref in saved.tips:
            saved.stable.append(ref)
        if covered := [tip for tip in saved.tips if tip != ref and chains.descends(lane, ref, tip)]:
            saved.tips = [tip for tip in saved.tips if tip not in covered]
            self._note_tips(lane, tally)
        self._unsaved[lane] = None

    # Asking.

    def _probe(self, lane: Lane, tally: Tally) -> None:
        """Ask about one batch at a time, in turn, and ask a peer again only after news from it."""
        context, counted = self._context, tally.counted
        mine = [tip for tip in tally.saved.tips if tip not in tally.saved.stable]
        mine += [next(iter(tally.unsettled))] if tally.unsettled else []
        questions = []
        for refs in (mine, *tally.claims.values()):
            for ref in refs:
                known, asked = counted.get(ref, 0), tally.probed.get(ref, 0)
                links = [
                    peer.link
                    for peer, slots in tally.slots.items()
                    if slots > ref.slot + 1
                    and not known & peer.bit
                    and tally.heard[peer] > asked
                    and peer.link
                ]
                if links:
                    questions.append((ref, links))
                    break
        if not questions:
            tally.probe_at = math.inf
            return
        tally.probe_at = min(
            tally.probe_at, context.now + (context.timing.retry if tally.turn else context.timing.lag)
        )
        if context.now >= tally.probe_at:
            tally.turn, tally.probe_at = tally.turn + 1, context.now + context.timing.retry
            self.probe(lane, *questions[tally.turn % len(questions)])
        lane.wake(tally.probe_at)

    def ask_about(self, lane: Lane, ref: Ref) -> None:
        """Many broadcasts share a batch, so it asks once."""
        if ref not in self.tally(lane).answers:
            self.probe(lane, ref, self._context.common_links())

    def probe(self, lane: Lane, ref: Ref, links: list[Link]) -> None:
        tally = self.tally(lane)
        wanted = {
            *tally.saved.tips,
            *tally.unsettled,
            *(ref for refs in tally.claims.values() for ref in refs),
        }
        for spare in [each for each in tally.answers if each not in wanted][:-_KEPT_PROBES]:
            del tally.answers[spare], tally.probed[spare]
        tally.answers.setdefault(ref, 0)
        tally.probed[ref] = tally.news
        for link in links:
            if link.common:
                link.say(Probe(lane.id, ref))

    def _hides_its_last(self, lane: Lane) -> bool:
        """Only a handover can name what it has delivered before a hole, and peers may lack that."""
        last = lane.state.last
        return bool(lane.tasks.stalled and lane.awaited and last and last.epoch == self._context.running.id)

    def _watch(self, lane: Lane, tally: Tally) -> None:
        """Rule 11. A batch is not stuck while those before it become stable, or while it is being sent."""
        context, since = self._context, min(tally.split_at, tally.blocked_at)
        if tally.unsettled:
            ref, first = next(iter(tally.unsettled.items()))
            if ref.slot >= tally.saved.stable_slots:
                first = max(first, tally.settled_at, lane.pushed_at)
            since = min(since, first)
        tally.hidden_at = min(tally.hidden_at, context.now) if self._hides_its_last(lane) else math.inf
        if lane.gap:  # stable batches wait for this member's own fetching
            since = tally.hidden_at
        due = max(since, context.quorum_since) + context.timing.stuck
        if context.now >= due:
            self.stuck.add(lane)
        else:
            self.stuck.discard(lane)
            lane.wake(due)
