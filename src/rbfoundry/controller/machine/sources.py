"""Asking peers for batches: which peer to ask, how long to wait for it, and when nobody is left.

A source starts with a stall's credit, and earns more as long as it makes progress. When the credit runs out,
the next is asked. What has arrived stays, even half a body, so a later request goes on from there.
Credit and marks belong to the peer, so a new connection earns nothing.

Behind a narrow link of its own, a member finds every source slow. So changing source must waste no bytes: the
next goes on where the last stopped, and only one sends a batch at a time.
"""

import math
from collections.abc import Callable, Iterable
from hashlib import sha256

from rbfoundry.controller.machine import skipping
from rbfoundry.controller.machine.batches import LEAST_WEIGHT
from rbfoundry.controller.machine.chains import Chains
from rbfoundry.controller.machine.context import Context
from rbfoundry.controller.machine.lane import Lane
from rbfoundry.controller.machine.outbox import Link, Peer
from rbfoundry.controller.machine.wire import (
    ANSWER_BYTES,
    MAX_ANSWER_BYTES,
    MAX_COUNT,
    Answer,
    Batch,
    Cancel,
    Fetch,
    Header,
    Malformed,
    Place,
    Ref,
    Served,
)

_MOST_PARTIAL = 4  # unfinished bodies from one peer
_PATIENCE = 8  # stalls, for the best of sources that are all slow
_MEMORY = 20  # stalls, for which a slow source and an unfinished body are remembered
_FAST = 16 << 20  # bytes a second, above which sources count as equal
_LACKS = -1


class Search:
    """One walk back along a chain, as far as its sources go."""

    def __init__(self, lane: Lane, holders: dict[Peer, None] | None, bodies: bool = True) -> None:
        """`holders` must have the batches, if they are correct. With None, any peer may or may not."""
        self.lane, self.holders, self.bodies = lane, holders, bodies
        self.lent: dict[Peer, None] = {}  # the holders of other searches, which wait for this one
        self.headers: dict[Ref, Header] = {}  # what has arrived, if no bodies are wanted
        self.link: Link | None = None  # the source
        self.asked: Ref | None = None  # the request that it is answering
        self.expected: Ref | None = None  # the batch that comes next in that answer
        self.left_to: tuple[Ref, Search] | None = None  # only one, or a liar's jobs could take turns for ever
        self.cancelled: Ref | None = None  # the last that its origin has been told not to send as well
        self.allowed = 0  # how many more bytes the answer may have
        self.most, self.asked_at = ANSWER_BYTES, 0.0  # of the last request
        self.needed = MAX_ANSWER_BYTES  # the walk ends within so many bytes
        self.size = MAX_COUNT  # the running total at the batch that it wants is at most this
        self.got = 0  # bytes from this source
        self.timed = 0, 0.0  # those, and the time, when its rate was last measured
        self.recent, self.judged_at = 0, 0.0  # the bytes since it was chosen or last found slow, and when
        self.until = 0.0  # when its credit runs out
        self.served: dict[Peer, int] = {}  # the bytes from each source that has been left, or _LACKS
        self.denials: dict[Peer, tuple[Ref, Answer]] = {}  # what each last said that it lacks
        self.broken: dict[Peer, tuple[int, float]] = {}  # a source's bytes and credit, when its link ended
        self.is_patient: Callable[[], bool] = lambda: True  # whether a slow holder is better than none
        self.last_resort = False
        self.second_round = False
        self.overran: set[Peer] = set()  # those that have used up the time that one body may take
        self.waited, self.look_at = 0.0, math.inf  # for peers that are away, and when it next looks

    def resume(self, last: "Search") -> None:
        """Slow and absent sources have had their time. Those that lacked the batch are asked again."""
        self.served = {peer: got for peer, got in last.served.items() if got != _LACKS}
        self.second_round, self.waited = last.second_round, last.waited


class _Partial:
    def __init__(self, now: float) -> None:
        self.data, self.began, self.touched = bytearray(), now, now
        self.lenders: set[Peer] = set()  # the other peers that have sent a part


class Sources:
    def __init__(self, context: Context, chains: Chains) -> None:
        self._context, self._chains = context, chains
        self._asked: dict[Link, dict[Search, None]] = {}  # in the order in which they are answered
        self._partial: dict[Peer, dict[tuple[Lane, Ref], _Partial]] = {}
        self._unmixed: dict[Peer, float] = {}  # until when each one's pieces are joined to no other's
        self._pushed: dict[Lane, tuple[Ref, float]] = {}  # the last piece that its origin sent unasked

    def due(self, lane: Lane, ref: Ref, due: float) -> float:
        """When to fetch a batch. One that waits behind others that its origin is sending would come twice."""
        timing, (pushed, at) = self._context.timing, self._pushed.get(lane, (ref, -math.inf))
        is_behind = pushed.epoch == ref.epoch and pushed.slot <= ref.slot
        return max(due, min(at + timing.lag, due + timing.stall)) if is_behind else due

    def ask(self, search: Search, ref: Ref, above: Place) -> bool:
        """See that the batch is being asked for, and call again by `search.until`. False: nobody is left."""
        context = self._context
        if search.link and search.link not in context.links and context.now < search.until:
            search.broken[search.link.peer] = search.got, search.until - context.now
            self.leave(search)
        if search.link and context.now >= search.until:
            self._on_slow(search, search.link.peer)
        if search.link and search.asked and search.expected == ref:
            return True
        if self._is_coming(search, ref):
            self.leave(search)
            search.until = context.now + context.timing.stall
            return True
        if search.link and self._has_faster(search, search.link):
            self.leave(search)
        # While whole answers come in time, each is twice the last. Or round trips would bound the rate.
        grows = search.link and search.allowed <= 0 and context.now < search.asked_at + context.timing.stall
        search.most = max(min(2 * search.most if grows else 0, search.needed, MAX_ANSWER_BYTES), ANSWER_BYTES)
        if (link := search.link) is None:
            search.got, search.timed, search.until = 0, (0, context.now), context.now + context.timing.stall
            choice = (
                self._choose_holder(search, ref) if search.holders is not None else self._choose(search, ref)
            )
            if isinstance(choice, bool):
                return choice
            link, search.recent, search.judged_at = choice, 0, context.now
            if broken := search.broken.pop(link.peer, None):
                search.got, search.until = broken[0], context.now + broken[1]
                search.timed = search.got, context.now
        self.leave(search)
        if search.bodies:
            self._borrow(link.peer, search.lane, ref)
            above = max([above, *self._begun_before(search.lane, ref)])
        offset, search.asked_at = self._progress(link, search.lane, ref), context.now
        link.say(Fetch(search.lane.id, ref, offset, above, search.bodies, search.most))
        search.link, search.asked, search.expected, search.allowed = link, ref, ref, search.most
        self._asked.setdefault(link, {})[search] = None
        return True

    def _on_slow(self, search: Search, peer: Peer) -> None:
        """A change of source wastes what is in flight, so it stays if the others have lately been as slow."""
        context, stall = self._context, self._context.timing.stall
        got = search.recent * stall / max(context.now - search.judged_at, stall)
        search.recent, search.judged_at = 0, context.now
        others = [one for one in (search.holders or {}) | search.lent if one.link and one is not peer]
        is_no_worse = all(
            context.now < one.slow_at + _MEMORY * stall and 0 < one.slow_bytes <= 3 * got for one in others
        )
        if others and is_no_worse and not search.lane.urgent and search.is_patient():
            search.until = context.now + stall
        else:
            search.served[peer], peer.slow_at, peer.slow_bytes = search.got, context.now, int(got)
            self.leave(search)

    def _begun_before(self, lane: Lane, ref: Ref) -> list[Place]:
        """An answer that ran on into one of these unfinished bodies would send it from its start."""
        begun = (each for bodies in self._partial.values() for its, each in bodies if its is lane)
        return [each.place for each in begun if each.place < ref.place]

    def _borrow(self, peer: Peer, lane: Lane, ref: Ref) -> None:
        """Let the peer go on from the longest part of the body that any has sent."""
        now, bodies = self._context.now, self._partial.setdefault(peer, {})
        parts = [
            (each[lane, ref], lender)
            for lender, each in self._partial.items()
            if (lane, ref) in each and max(self._unmixed.get(one, now) for one in (lender, peer)) <= now
        ]
        if parts:
            longest, lender = max(parts, key=lambda part: (len(part[0].data), part[1] is peer))
            if lender is not peer:
                partial = _Partial(now)
                partial.data, partial.lenders = longest.data.copy(), {lender, *longest.lenders} - {peer}
                bodies.pop((lane, ref), None)
                self._set_aside(bodies, lane, ref, partial)

    def _rate(self, link: Link) -> float:
        """A peer that has not been timed lately may be the fastest."""
        peer = link.peer
        return (
            peer.rate if self._context.now < peer.rate_at + _MEMORY * self._context.timing.stall else math.inf
        )

    def _has_faster(self, search: Search, link: Link) -> bool:
        """Between two requests. A liar could otherwise hold a member back by making just enough progress."""
        now, (got, since) = self._context.now, search.timed
        if search.got - got < ANSWER_BYTES // 2 or now <= since:
            return False
        rate, before = (search.got - got) / (now - since), link.peer.rate if got else 0
        link.peer.rate, link.peer.rate_at, search.timed = rate, now, (search.got, now)
        if rate > 1.5 * before and now < since + self._context.timing.stall:  # its window is still opening
            return False
        return link.peer.rate < _FAST and any(
            self._rate(other) > 2 * link.peer.rate
            and other.peer.slow_at <= link.peer.slow_at
            and other.peer not in search.served
            for other in self._context.links
            if not other.peer.liar and (search.holders is None or other.peer in search.holders | search.lent)
        )

    def _is_coming(self, search: Search, ref: Ref) -> bool:
        """Whether another search is getting the batch. It may then ask this one's holders too."""
        for other in (each for searches in self._asked.values() for each in searches if search.bodies):
            if other is search or other.expected != ref or other.lane is not search.lane or not other.bodies:
                continue
            if self._context.now > other.until + self._context.timing.stall:  # it has had no turn since
                continue
            if search.holders is None or other.holders is None:  # it must find each slow source itself
                is_first = not search.left_to or search.left_to[0] != ref or search.left_to[1] is other
                if is_first and max(other.served.values(), default=_LACKS) == _LACKS:
                    search.left_to = ref, other
                    return True
                continue
            if other.last_resort and search.holders.keys() - other.holders.keys():
                continue
            other.lent |= search.holders
            return True
        return False

    def _best(self, search: Search, links: list[Link], ref: Ref) -> Link | None:
        untried = [link for link in links if link.peer not in search.served]
        return max(
            untried,
            key=lambda link: (
                -link.peer.slow_at,
                self._progress(link, search.lane, ref),
                min(self._rate(link), _FAST),
                -len(self._asked.get(link, ())),
                link.peer.key == search.lane.key,
            ),
            default=None,
        )

    def _choose_holder(self, search: Search, ref: Ref) -> Link | bool:
        links = [peer.link for peer in search.holders or () if peer.link and not peer.liar]
        lent = [peer.link for peer in search.lent if peer.link and not peer.liar]
        if link := self._best(search, links + lent, ref):
            return link
        if not links or search.last_resort or any(search.served[link.peer] == _LACKS for link in links):
            return False
        if not search.is_patient():
            return False
        search.last_resort = True
        search.until = self._context.now + _PATIENCE * self._context.timing.stall
        # If all are about as slow, the narrow link is this member's own, and a second copy only wastes it.
        most = max(search.served[link.peer] for link in links)
        alike = [link for link in links if 3 * search.served[link.peer] >= most]
        return max(alike, key=lambda link: (self._progress(link, search.lane, ref), search.served[link.peer]))

    def _choose(self, search: Search, ref: Ref) -> Link | bool:
        """Giving up means a skip, so it goes on asking until `skipping` allows one.

        Even then a slow source is asked twice, and an absent one gets a moment, as each may have more.
        """
        context, timing, lane = self._context, self._context.timing, search.lane
        epoch = context.running
        links = [
            link for link in context.links if not link.peer.liar and link.peer.shunned_until <= context.now
        ]
        if context.now >= search.look_at:
            search.look_at, search.served = math.inf, {}
        search.served = {
            peer: got
            for peer, got in search.served.items()
            if got != _LACKS or search.denials[peer][0] == ref
        }
        if link := self._best(search, links, ref):
            return link
        served = {link.peer: search.served[link.peer] for link in links}
        denials = {peer: search.denials[peer][1] for peer, got in served.items() if got == _LACKS}
        slow = [peer for peer in served if peer not in denials]
        answering = epoch.quorums.is_quorum(epoch.bit | sum(peer.bit for peer, got in served.items() if got))
        is_gone = answering and skipping.has_evidence(context, lane, ref, search.size, denials)
        retries = bool(slow) and not (is_gone and search.second_round)
        patience = 2 * timing.stall + timing.redial
        away = [max(peer.away_since, context.quorum_since) for peer in epoch.peers if peer.link is None]
        is_patient = away and context.now < max(away) + patience and search.waited < patience
        if is_gone and not (retries or is_patient):
            for peer in slow:
                peer.shunned_until = context.now + _MEMORY * timing.stall
            if skipping.concede(context, lane, ref, denials):
                lane.awaited = ()
                return False
            may_concede = epoch.quorums.is_quorum(epoch.bit | sum(peer.bit for peer in denials))
            self._await(lane, ref, denials, () if may_concede else epoch.peers)
        elif not is_gone:
            self._await(lane, ref, denials, context.peers.values())
        if retries:
            search.second_round, search.served, search.look_at = is_gone, {}, math.inf
            return self._best(search, links, ref) or True
        if search.look_at == math.inf:
            search.look_at = context.now + timing.retry
            search.waited += timing.retry if is_gone else 0
        search.until = search.look_at
        return True

    def _await(self, lane: Lane, ref: Ref, denials: dict[Peer, Answer], needed: Iterable[Peer]) -> None:
        """Those whose answers are `needed` are asked again, though they have been slow."""
        removed = skipping.may_bequeath(self._context, lane, ref, denials)
        lane.unserved = True
        lane.awaited = (
            *(peer.name for peer in self._context.running.peers if peer not in denials),
            *(f"{peer.name} (removed, until closing)" for peer in removed if peer not in denials),
        )
        for peer in needed:
            peer.shunned_until = -math.inf

    def leave(self, search: Search) -> None:
        if search.link:
            self._asked.get(search.link, {}).pop(search, None)
            if search.asked and search.expected and search.link in self._context.links:
                search.link.say(Cancel(search.lane.id, search.asked))
        search.link = search.asked = search.expected = None

    def end_epoch(self) -> None:
        """The searches for history belong to deliveries, which have ended."""
        for search in [
            each for searches in self._asked.values() for each in searches if each.holders is None
        ]:
            self.leave(search)

    # Answers.

    def on_disconnect(self, link: Link) -> None:
        self._asked.pop(link, None)

    def on_batch(self, link: Link, lane: Lane, ref: Ref, batch: Batch) -> bool:
        """Returns whether it had been asked for."""
        context, waiting, bodies = self._context, list(self._asked.get(link, ())), bool(batch.length)
        mine = [
            each for each in waiting if each.lane is lane and each.expected == ref and each.bodies == bodies
        ]
        if not mine:
            if link.peer.key == lane.key:
                self._pushed[lane] = ref, context.now
            return False
        size = self.take(link.peer, lane, ref, batch) if bodies else LEAST_WEIGHT
        if bodies and mine[0].cancelled != ref:
            mine[0].cancelled = ref
            self._cancel_push(lane, ref, batch.length)
        lane.note_progress(size, context.limits.progress_bytes, context.now)
        most = context.now + context.timing.stall
        if partial := self._partial.get(link.peer, {}).get((lane, ref)):  # no one body earns credit for ever
            most = min(most, max(partial.began, mine[0].timed[1]) + _PATIENCE * context.timing.stall)
        for search in waiting[waiting.index(mine[0]) :]:  # those behind it are waiting for their turn
            search.got, search.recent = search.got + size, search.recent + size
            search.until = max(search.until, min(search.until + size / context.limits.progress_bytes, most))
            if most < context.now + context.timing.stall:
                search.overran.add(link.peer)
            keeps_pace = (
                search.until >= context.now + context.timing.stall and link.peer not in search.overran
            )
            if keeps_pace and search.got >= context.limits.progress_bytes * context.timing.stall:
                search.second_round = False
        if not bodies or (batch.offset + len(batch.data) == batch.length and self._is_stored(lane, ref)):
            for search in mine:
                search.allowed -= max(batch.length, LEAST_WEIGHT)
                search.expected = batch.header.parent if search.allowed > 0 else None
                if not bodies:
                    search.headers[ref] = batch.header
                if search.holders is None:
                    lane.awaited = ()
            lane.stir()
        return True

    def _cancel_push(self, lane: Lane, ref: Ref, length: int) -> None:
        """The origin is sending this batch too, or will once it has sent the earlier ones."""
        pushed, at = self._pushed.get(lane, (ref, -math.inf))
        origin = self._context.peers.get(lane.key)
        is_due = pushed.epoch == ref.epoch and pushed.slot <= ref.slot and at > -math.inf
        if not (is_due and origin and origin.link and length > self._context.limits.inline_bytes):
            return
        if not any(each.lane is lane and each.asked == ref for each in self._asked.get(origin.link, ())):
            origin.link.say(Cancel(lane.id, ref))

    def on_served(self, link: Link, served: Served) -> None:
        for search in list(self._asked.get(link, ())):
            if search.lane.id == served.lane and search.asked == served.ref:
                if search.expected == search.asked:
                    if served.answer is Answer.SENT:  # it ends the answer to an earlier request
                        continue
                    search.served[link.peer], search.link = _LACKS, None
                    search.denials[link.peer] = served.ref, served.answer
                search.asked = search.expected = None
                del self._asked[link][search]
                search.lane.stir()

    def take(self, peer: Peer, lane: Lane, ref: Ref, batch: Batch) -> int:
        """Add a piece to its body, and store the batch once it is whole. Returns the bytes it counts as."""
        chains, now = self._chains, self._context.now
        if batch.offset + len(batch.data) > batch.length:
            raise Malformed("a piece that lies outside its body")
        bodies = self._partial.setdefault(peer, {})
        partial = bodies.pop((lane, ref), None) or _Partial(now)
        if self._is_stored(lane, ref):
            return 0
        before = len(partial.data)
        if not before or batch.offset + len(batch.data) == batch.length:
            chains.check_header(lane, ref, batch.header)
        if batch.offset <= before:
            partial.data += batch.data[before - batch.offset :]
        if len(partial.data) >= batch.length == batch.offset + len(batch.data):
            body = bytes(partial.data)
            if partial.lenders and sha256(body).digest() != batch.header.body:  # nobody can be blamed
                until = now + _MEMORY * self._context.timing.stall
                self._unmixed |= dict.fromkeys((peer, *partial.lenders), until)
                for search in self._asked.get(peer.link, {}) if peer.link else {}:
                    search.asked = None if search.expected == ref else search.asked
                lane.stir()
                return len(body) - before
            chains.add(lane, ref, chains.check_body(lane, batch.header, body), body)
            return max(len(body), LEAST_WEIGHT) - before
        self._set_aside(bodies, lane, ref, partial)
        return len(partial.data) - before

    def _set_aside(
        self, bodies: dict[tuple[Lane, Ref], _Partial], lane: Lane, ref: Ref, partial: _Partial
    ) -> None:
        if len(bodies) >= _MOST_PARTIAL:  # the longest stay, so that on a link that keeps failing one ends
            del bodies[min(bodies, key=lambda key: (not self._is_stored(*key), len(bodies[key].data)))]
        bodies[lane, ref], partial.touched = partial, self._context.now

    def sweep(self) -> None:
        """While a lane is being fetched, its unfinished bodies may yet have their turn."""
        stale = self._context.now - _MEMORY * self._context.timing.stall
        for bodies in self._partial.values():
            for key in [
                key
                for key, partial in bodies.items()
                if max(partial.touched, key[0].fetched_at) < stale or self._is_stored(*key)
            ]:
                del bodies[key]

    def _progress(self, link: Link, lane: Lane, ref: Ref) -> int:
        partial = self._partial.get(link.peer, {}).get((lane, ref))
        return len(partial.data) if partial else 0

    def _is_stored(self, lane: Lane, ref: Ref) -> bool:
        return bool(self._chains.record(lane, ref) or self._chains.staged(lane, ref))
