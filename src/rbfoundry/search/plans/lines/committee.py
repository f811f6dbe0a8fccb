"""A line in the annealer of committees, and the new committees from which such lines start."""

import math
from collections.abc import Iterator, Sequence
from functools import cached_property

from msgspec.structs import replace

from rbfoundry.core.protocol import ORIGIN, mask, ranks
from rbfoundry.language.tariff import Charges
from rbfoundry.search.nodes.net import Net
from rbfoundry.search.plans.committees._native import lib
from rbfoundry.search.plans.committees.annealer import CommitteeAnnealer
from rbfoundry.search.plans.committees.cases import Committee, count_undecided
from rbfoundry.search.plans.committees.choosing import KINDS, Chooser, Wiring, dense_wirings
from rbfoundry.search.plans.ground import Ground
from rbfoundry.search.plans.lines.line import Line, Steps, moved_slots, shape_of, slots_of
from rbfoundry.search.plans.shapes.placing import GONE
from rbfoundry.search.plans.shapes.shape import CommitteeRules, Shape
from rbfoundry.search.plans.voting import Vote

_MOST_CASES, _MOST_RELAYED_CASES = 2_000_000, 500_000  # at 27 bytes each
_FIRST_TRIES = 3
_CASES_A_RUN = 200_000  # that double the length of a run


class CommitteeLine(Line):
    def __init__(self, ground: Ground, committee: Committee, vote: Vote) -> None:
        super().__init__(ground)
        self.committee, self._vote = committee, vote
        self._annealer = CommitteeAnnealer(ground.layout, ground.most_sends, committee, vote, ground.random)

    @classmethod
    def placed(
        cls, ground: Ground, shape: Shape, rules: CommitteeRules, places: Sequence[int]
    ) -> Steps["CommitteeLine | None"]:
        """A node that is new, or has lost a message, at first hears all the members and its site."""
        layout, voters = (
            ground.layout,
            [places[node] for node in dict.fromkeys(shape.voters) if places[node] != GONE],
        )
        members = mask(places[node] for node in ranks(shape.core) if places[node] != GONE) | mask(voters)
        if members & ORIGIN or not ground.suits_committees or not ground.voting.can_vote(mask(voters)):
            return None
        heard, source, needs = [0] * layout.n, list(range(lib.SLOTS)), [math.inf] * layout.n
        for node, place in enumerate(places):
            if place != GONE:
                heard[place] = moved_slots(shape.heard[node], places) & slots_of(layout.linked[place])
                needs[place] = shape.heard[node].bit_count()
        for slot, old in enumerate(rules.source):
            if old != slot and (new := moved_slots(1 << slot, places)):
                if (origin := moved_slots(1 << old, places)) & heard[places[slot // KINDS]]:
                    source[new.bit_length() - 1] = origin.bit_length() - 1
                else:
                    heard = [signals & ~new for signals in heard]
        for node in range(1, layout.n):
            if heard[node].bit_count() < needs[node]:
                others = layout.linked[node] & ~(1 << node) & ~ORIGIN
                heard[node] |= mask(KINDS * one + lib.UNIQUE for one in ranks(members & others))
                heard[node] |= mask(KINDS * one + lib.FINAL for one in ranks(layout.near[node] & others))
        vote = yield from ground.voting.among(voters, by_units=False)
        committee = Committee(members, vote.voters, rules.relays_votes)
        return (yield from cls.started(ground, committee, vote, math.inf, Wiring(heard, source)))

    @classmethod
    def started(
        cls, ground: Ground, committee: Committee, vote: Vote, most_late: float, wiring: Wiring | None = None
    ) -> Steps["CommitteeLine | None"]:
        """From the first wiring that is right and on time, or else from the nearest, once it is mended."""
        yield
        layout = ground.layout
        if count_undecided(committee, layout.placements) > (
            _MOST_RELAYED_CASES if committee.relays_votes else _MOST_CASES
        ):
            return None
        line, flawed, limit = cls(ground, committee, vote), [], layout.limit or math.inf
        annealer = line._annealer
        for start in [wiring] if wiring else dense_wirings(layout, committee, ground.random):
            yield
            annealer.start(start)
            if not annealer.lack and (limit == math.inf or annealer.delay <= limit):
                return line
            flawed.append((annealer.lack, annealer.lack or annealer.delay, start))
        if len(flawed) > 1:
            annealer.start(min(flawed)[-1])
        if wiring or any(
            (committee.members | ORIGIN) & ~layout.linked[node] for node in ranks(committee.members)
        ):
            yield from annealer.mend(ground.tactics.committee.mending)
        return None if annealer.lack or annealer.delay > most_late * limit else line

    def relaying(self) -> Steps["CommitteeLine | None"]:
        """Relayed votes allow cheaper plans, but they have so many cases that they need a thin start."""
        committee, most_late = (
            self.committee._replace(relays_votes=True),
            self._ground.tactics.committee.most_late,
        )
        return self.started(self._ground, committee, self._vote, most_late, self._annealer.best)

    @property
    def charges(self) -> Charges | None:
        return self._annealer.charges

    def net(self) -> Net:
        return self._annealer.net()

    def shape(self) -> Shape:
        (heard, source), ground = self._annealer.best, self._ground
        rules = CommitteeRules(tuple(source[: KINDS * ground.layout.n]), self.committee.relays_votes)
        return shape_of(ground, self.charges, heard, self.committee.members, self._vote.order, rules)

    def _run(self, steps: int, warmth: float, bar: float) -> Iterator[None]:
        tactics, cases = (
            self._ground.tactics.committee,
            count_undecided(self.committee, self._ground.layout.placements),
        )
        heat = tactics.last_heat * (tactics.first_heat / tactics.last_heat) ** min(
            tactics.warming * warmth, 1
        )
        self._annealer.resume()
        return self._annealer.run(
            round(steps * (1 + cases / _CASES_A_RUN)), replace(tactics, first_heat=heat)
        )


class Committees:
    """Gives each of the smallest committees once, the most promising first. It then goes round again."""

    def __init__(self, ground: Ground) -> None:
        self._ground, self._starts, self._tries = ground, 0, 0
        self.is_spent = not ground.suits_committees

    @property
    def is_new(self) -> bool:
        """Whether none has had a start yet, and the likeliest have not all been tried."""
        return not (self._starts or self.is_spent) and self._tries < _FIRST_TRIES

    @property
    def luck(self) -> float:
        """About the share of them that have had a start. Where links are few, none may ever have one."""
        return (self._starts + 1) / (self._tries + 1)

    @cached_property
    def _chooser(self) -> Chooser:
        return Chooser(self._ground.layout, self._ground.voting.smallest_committees(), self._ground.random)

    def fresh(self, like: int = 0) -> Steps[CommitteeLine | None]:
        """With as few further members as will do. With `like`, they differ from that in a node or two."""
        ground, chooser, self._tries = self._ground, self._chooser, self._tries + 1
        if not (members := chooser.members(like)):
            if not like:
                self.is_spent = not self._starts
                del self._chooser
            return None
        voters = ground.voting.fewest(chooser.by_distance(members, members))
        vote = yield from ground.voting.among(voters, by_units=False)
        spare = chooser.by_distance((1 << ground.layout.n) - 1 & ~members & ~ORIGIN, members)
        committees = [Committee(members | mask(spare[:more]), vote.voters) for more in (0, 1, 3)]
        committees.append(Committee(members, vote.voters, relays_votes=True))
        most_late = ground.random.choice([1, ground.tactics.committee.most_late])
        for committee in dict.fromkeys(committees):
            if line := (yield from CommitteeLine.started(ground, committee, vote, most_late)):
                self._starts += 1
                return line
        chooser.shun_gaps()
        return None
