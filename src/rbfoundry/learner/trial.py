"""Keeps the score between trained and untrained searches, for the guards and the learning curve."""

import math

from msgspec import Struct, field

from rbfoundry import api
from rbfoundry.search.policy.guard import ONE_CONTROL_IN, Finder, Guard

WINS_IN_A_POINT, MOST_POINTS = 200, 24
"""Past so many points, each two neighbours become one."""
WINNERS_REMEMBERED = 4096
"""More than the searches that run at once, so that none is counted again for a later find."""
MOST_FAMILIES = 64


class _Score(Struct, array_like=True):
    """A control's win weighs as much as seven others, since there are seven others for each control."""

    wins: int = 0
    trained: int = 0
    untrained: int = 0
    rounds: int = 0

    def __add__(self, later: "_Score") -> "_Score":
        trained, untrained = self.trained + later.trained, self.untrained + later.untrained
        return _Score(self.wins + later.wins, trained, untrained, later.rounds)

    def advantage(self) -> api.Advantage:
        """Mantel and Haenszel's ratio of rates, with Greenland and Robins's interval."""
        if not (self.trained and self.untrained):
            return api.Advantage(self.wins)
        times = self.trained / self.untrained
        margin = math.exp(1.96 * math.sqrt((ONE_CONTROL_IN - 1) * self.wins / self.trained / self.untrained))
        return api.Advantage(self.wins, *(round(one, 2) for one in (times, times / margin, times * margin)))


class Trial(Struct, array_like=True):
    guards: dict[str, Guard] = field(default_factory=dict)
    scores: dict[str, _Score] = field(default_factory=dict)
    points: list[_Score] = field(default_factory=list)
    point_size: int = WINS_IN_A_POINT
    winners: dict[int, None] = field(default_factory=dict)

    @property
    def switched_off(self) -> tuple[str, ...]:
        return tuple(sorted(family for family, guard in self.guards.items() if not guard.is_on))

    def count(self, winner: Finder, rounds: int) -> None:
        is_known = winner.search in self.winners
        self.winners[winner.search] = self.winners.pop(winner.search, None)
        if len(self.winners) > WINNERS_REMEMBERED:
            del self.winners[next(iter(self.winners))]
        if is_known or (winner.family not in self.guards and len(self.guards) >= MOST_FAMILIES):
            return
        self.guards.setdefault(winner.family, Guard()).count(winner)
        weight = ONE_CONTROL_IN - 1 if winner.is_control else 1
        win = _Score(1, weight * winner.is_trained, weight * (not winner.is_trained), rounds)
        self.scores[winner.family] = self.scores.get(winner.family, _Score()) + win
        self._extend_curve(win)

    def _extend_curve(self, win: _Score) -> None:
        if self.points and self.points[-1].wins < self.point_size:
            self.points[-1] += win
            return
        if len(self.points) == MOST_POINTS:
            self.points = [one + two for one, two in zip(self.points[::2], self.points[1::2], strict=True)]
            self.point_size *= 2
        self.points.append(win)

    def families(self) -> tuple[api.PolicyFamily, ...]:
        return tuple(
            api.PolicyFamily(name, guard.is_on, guard.switches, self.scores.get(name, _Score()).advantage())
            for name, guard in sorted(self.guards.items())
        )

    def curve(self) -> tuple[api.CurvePoint, ...]:
        return tuple(api.CurvePoint(point.rounds, point.advantage()) for point in self.points)
