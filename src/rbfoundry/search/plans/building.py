"""Builds nets that fit a network, as places for a walk to start. Nobody trusts them.

A built net has up to three signals a node. Voters *echo* the origin. A node of the core is *ready* on a
quorum of echoes, or on the word of nodes that cannot all be lying. A node is *done*, and delivers, once it
has heard so much that every correct node of the core must become ready, or on such word from nodes that are
done. No count is written here: each is the least that is safe for the node's senders under the placements.
"""

from collections.abc import Callable, Generator, Iterable
from functools import reduce
from itertools import accumulate
from operator import or_
from random import Random
from typing import NamedTuple

from rbfoundry.core.pairs import partners
from rbfoundry.core.protocol import ORIGIN, mask, ranks
from rbfoundry.search.nodes.fitting import without_dead_gates
from rbfoundry.search.nodes.layout import Layout
from rbfoundry.search.nodes.net import BROADCAST, WIDTH, Gate, Net, Quorum, Term, delivery
from rbfoundry.search.nodes.tactics import Tactics
from rbfoundry.search.nodes.walk import Group, Walk
from rbfoundry.search.plans.counting import TRUST_TERMS, Count, Counting, Rules
from rbfoundry.search.plans.voting import Voting

ECHO, READY, DONE = range(3)  # the origin's broadcast is its echo, and its word that it is ready
_OWN_TERMS = 6 - TRUST_TERMS  # that a gate has room for, besides those that take others' word
_BALLOTS, _LAST_BALLOTS = 4, 30  # tries at quorums for one set of voters, and when all nodes vote
_TELLER_TRIES = 8  # at leaving out messages of being done, which take as long as one for the core's

Senders = dict[int, int]
"""For each node, the others that it hears."""


class Built(NamedTuple):
    flaws: tuple[int, int]  # for the walk to repair: lanes in which a node is left out, and ticks too late
    net: Net


class _Vote(NamedTuple):
    echoes: Rules
    quorums: Rules
    decided: list[int]  # the lanes in which each node's quorums are met
    gaps: int = 0  # those in which a node of the core is never ready


class _Draft(NamedTuple):
    vote: _Vote
    core: int
    senders: Senders  # of word that they are ready
    word: Rules
    sure: Rules  # of being done
    direct: Rules  # of delivering, which needs no safety where the node itself crashes
    done: list[int]  # the lanes in which `sure` is met
    untold: list[int]  # and those in which `direct` is not
    unready: int  # as the vote's `gaps`, with only those senders


class Builder:
    def __init__(self, layout: Layout, voting: Voting, random: Random) -> None:
        self._voting = voting
        self._layout, self._random, self._counting = layout, random, Counting(layout)
        self._everyone, self._alive = (1 << layout.n) - 1, self._counting.alive
        self._sure_of_origin = layout.linked[0] & ~partners(reduce(or_, layout.adversary.cuts, 0), 0)
        self._clock = Walk(Group.on(layout), Tactics(), None, 0)  # only to time nets

    def build(self, thinning: int, hasty: bool) -> Generator[None, None, Built]:
        """Yields every few milliseconds. It grows a core until that will do, and then leaves out what it can.

        `thinning` is the number of tries at the core's messages. In a hasty net, each node of the core counts
        the votes itself, and the others need not wait to be told.
        """
        order, drafts = self._voting.by_distance(), list[tuple[tuple[int, int], int, _Draft]]()
        prefixes = list(accumulate((1 << node for node in order), or_))
        able = [nodes for nodes in prefixes if self._counting.can_vote(nodes)] or prefixes[-1:]
        tellers = self._neighbours(self._everyone, self._everyone)
        for core in dict.fromkeys(able[min(place, len(able) - 1)] for place in (0, 1, 2, 4, 7, len(able))):
            senders = dict.fromkeys(order, 0) | self._neighbours(core, self._everyone if hasty else core)
            vote = yield from self._vote(core, core, hasty, _LAST_BALLOTS if core == able[-1] else _BALLOTS)
            draft = self._draft(vote, core, senders)
            drafts.append((flaws := self._flaws(draft, tellers), len(drafts), draft))
            if not any(flaws):
                break
        flaws, _, draft = min(drafts)
        vote, core, senders = draft.vote, draft.core, draft.senders

        def will_do(some: Senders) -> bool:
            thinner = self._draft(vote, core, some)
            tells_more = any(thinner.untold[node] and not draft.untold[node] for node in ranks(core))
            return not tells_more and self._flaws(thinner, tellers) <= flaws

        voters = core
        for node in order[:0:-1]:  # Each voter doubles the runs that a proof has to try.
            if voters >> node & 1 and self._counting.can_vote(fewer := voters ^ 1 << node):
                smaller = yield from self._vote(fewer, core, hasty, _BALLOTS)
                if (
                    smaller.gaps <= vote.gaps
                    and (now := self._flaws(draft._replace(vote=smaller), tellers)) <= flaws
                ):
                    voters, vote, flaws = fewer, smaller, now
        thinning *= not flaws[1]  # The walk will need every short cut.
        yield from self._thin(senders, will_do, thinning)
        draft = self._draft(vote, core, senders)
        yield from self._thin(
            tellers, lambda some: self._flaws(draft, some) <= flaws, _TELLER_TRIES * thinning
        )
        net = self._net(draft, self._word(tellers))
        return Built(flaws, self._patched(net) if flaws[0] else net)

    def flood(self) -> Net:
        """Each node passes on the first word that it hears. Against crashes alone, that needs no quorum."""
        gates = {delivery(0): _terms([Count(1, ORIGIN)], ECHO, relay=False)}
        for node, heard in self._neighbours(self._everyone, self._everyone & ~ORIGIN).items():
            gates[WIDTH * node + ECHO] = gates[delivery(node)] = _terms([Count(1, heard)], ECHO, relay=False)
        return Net(self._layout.n, gates).pruned()

    def _patched(self, net: Net) -> Net:
        """A net with flaws may have a node that can never deliver, from which no walk can start.

        So each node also passes on the first echo that it hears, and delivers then if it has no other way.
        """
        gates, linked = dict(net.gates), self._layout.linked
        for node in range(1, self._layout.n):
            heard = ORIGIN if linked[0] >> node & 1 else linked[node] & ~(1 << node)
            gates[WIDTH * node + ECHO] = _terms([Count(1, heard)], ECHO, relay=False)
        for node in range(self._layout.n):
            gates[delivery(node)] = _terms([Count(1, linked[node])], ECHO)
        hopeful = without_dead_gates(
            Net(net.size, gates | {slot: gate for slot, gate in net.gates.items() if slot % WIDTH})
        )
        return hopeful or Net(net.size, gates).pruned()

    def _flaws(self, draft: _Draft, tellers: Senders) -> tuple[int, int]:
        told = self._word(tellers)
        done = self._counting.spread(draft.done, told)
        gaps = draft.unready + sum(
            (lanes & ~self._counting.met(told[node], self._counting.heard(node, done))).bit_count()
            for node, lanes in enumerate(draft.untold)
            if lanes and (node or not self._layout.sure_of_itself)
        )
        if gaps or not (limit := self._layout.limit):
            return gaps, 0
        return (0, max(self._clock.delay - limit, 0)) if self._clock.start(self._net(draft, told)) else (1, 0)

    def _neighbours(self, among: int, hearers: int) -> Senders:
        return {node: among & self._layout.linked[node] & ~(1 << node) for node in ranks(hearers)}

    def _word(self, senders: Senders) -> Rules:
        return {node: self._counting.trusted(nodes) for node, nodes in senders.items()}

    def _vote(self, voters: int, core: int, hasty: bool, tries: int) -> Generator[None, None, _Vote]:
        """A node that takes every quorum it can may leave the others none, so later tries take fewer."""
        counting, linked, alive = self._counting, self._layout.linked, self._alive
        echoes = self._word(self._neighbours(voters, voters & ~self._sure_of_origin))
        for node in ranks(voters & linked[0] & ~ORIGIN):
            echoes[node] = [Count(1, ORIGIN), *echoes.get(node, ())]
        for node in ranks(voters & linked[0] if hasty else 0):
            ticks = self._layout.ticks
            sooner = mask(
                j
                for j in ranks(voters & linked[0] & linked[node] & ~ORIGIN)
                if ticks[0][j] + ticks[j][node] < ticks[0][node]
            )
            echoes[node] = echoes.get(node, []) + counting.trusted(sooner)
        echoed = counting.spread([alive[0]] + [0] * (self._layout.n - 1), echoes)
        word = self._word(self._neighbours(core, core))
        safe = {node: counting.safe_counts(voters & linked[node], counting.outvoted) for node in word}
        widest, ballots = max((voters & linked[node]).bit_count() for node in word), []
        for tried in range(tries):
            floor, jitter = (
                tried and widest - self._random.randrange(widest // 2 + 1),
                self._random.choice([0.5, 3]),
            )
            views = {
                node: (voters & linked[node]).bit_count() + jitter * self._random.random() for node in word
            }
            vote, chosen = _Vote(echoes, {}, [alive[0]] + [0] * (len(alive) - 1)), set[Count]()
            ready = counting.spread(vote.decided, word)
            for node in sorted(ranks(core & ~ORIGIN), key=views.__getitem__, reverse=True):
                wanted, quorums = alive[node] & alive[0] & (-1 if hasty else ~ready[node]), list[Count]()
                votes = counting.heard(node, echoed)
                while wanted and len(quorums) < _OWN_TERMS:
                    counts = [
                        counting.agreeing(Count(max(k, floor), nodes), chosen) for k, nodes in safe[node]
                    ]
                    if not (best := counting.covering(counts, wanted, votes, 1)):
                        break
                    quorums, chosen, wanted = (
                        quorums + best,
                        chosen | {*best},
                        wanted & ~counting.met(best, votes),
                    )
                vote.quorums[node], vote.decided[node] = quorums, counting.met(quorums, votes) & alive[node]
                ready[node] |= vote.decided[node]
                ready = counting.spread(ready, word) if quorums else ready
            ballots.append(vote._replace(gaps=self._unready(ready, core)))
            yield
            if not ballots[-1].gaps:
                break
        return min(ballots, key=lambda ballot: ballot.gaps)

    def _unready(self, ready: list[int], core: int) -> int:
        return sum((self._alive[node] & self._alive[0] & ~ready[node]).bit_count() for node in ranks(core))

    def _draft(self, vote: _Vote, core: int, senders: Senders) -> _Draft:
        counting, alive = self._counting, self._alive
        word = self._word({node: senders[node] for node in ranks(core)})
        all_ready = [lanes * (core >> node & 1) for node, lanes in enumerate(alive)]
        in_doubt, doubts = counting.doubts(core, word)
        draft = _Draft(
            vote,
            core,
            senders,
            word,
            {},
            {},
            [],
            [],
            self._unready(counting.spread(vote.decided, word), core),
        )
        for node, lanes in enumerate(alive):
            heard, ready = senders[node] | core & 1 << node, counting.heard(node, all_ready)
            for rules, unsafe in ((draft.sure, in_doubt), (draft.direct, doubts[node])):
                rules[node] = counting.covering(counting.safe_counts(heard, unsafe), lanes, ready, _OWN_TERMS)
            draft.done.append(counting.met(draft.sure[node], ready) & lanes)
            draft.untold.append(lanes & ~counting.met(draft.direct[node], ready))
        return draft

    def _thin(
        self, senders: Senders, will_do: Callable[[Senders], bool], tries: int
    ) -> Generator[None, None, None]:
        """Leaves out messages, the dearest first, in batches that grow while they pass and shrink if not."""
        layout, random = self._layout, self._random
        edges = [
            (node, other) for node, nodes in senders.items() for other in ranks(nodes & ~layout.near[node])
        ]
        odds = {edge: layout.prices[edge[0]][edge[1]] * random.lognormvariate(0, 0.5) for edge in edges}
        edges.sort(key=odds.__getitem__, reverse=True)
        size = len(edges) // 4 + 1
        for _ in range(tries):
            if not edges:
                return
            fewer = dict(senders)
            for node, other in edges[:size]:
                fewer[node] ^= 1 << other
            if will_do(fewer):
                senders.update(fewer)
                edges, size = edges[size:], size + size // 2 + 1
            elif size == 1:
                del edges[0]
            else:
                size //= 2
            yield

    def _net(self, draft: _Draft, told: Rules) -> Net:
        """Only an echo takes a lock. The quorums agree, and a proof must try each way to take a lock."""
        gates: dict[int, Gate] = {}
        for node in range(self._layout.n):
            word, telling = _terms(draft.word.get(node, ()), READY), _terms(told[node], DONE)
            gates[WIDTH * node + ECHO] = _terms(draft.vote.echoes.get(node, ()), ECHO, relay=False)
            gates[WIDTH * node + READY] = word + _terms(draft.vote.quorums.get(node, ()), ECHO)
            gates[WIDTH * node + DONE] = telling + _terms(draft.sure[node], READY)
            gates[delivery(node)] = (telling if draft.untold[node] else ()) + _terms(
                draft.direct[node], READY
            )
        if self._layout.sure_of_itself:
            gates[delivery(0)] = (Term((Quorum(1, BROADCAST),)),)
        return Net(self._layout.n, {slot: gate for slot, gate in gates.items() if gate}).pruned()


def _terms(counts: Iterable[Count], signal: int, relay: bool = True) -> Gate:
    return tuple(
        Term(
            (
                Quorum(
                    least,
                    mask(WIDTH * node + signal if node or signal == DONE else 0 for node in ranks(nodes)),
                ),
            ),
            relay,
        )
        for least, nodes in counts
    )
