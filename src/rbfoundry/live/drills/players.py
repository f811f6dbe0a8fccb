"""One node's players, one for each plan that is drilled. Each knows its plan's ranks, and this the roster."""

from collections import defaultdict
from collections.abc import Mapping, Sequence

from rbfoundry.controller.bundle import Plan
from rbfoundry.live.drills.plans import draw_part
from rbfoundry.live.drills.player import Message, Player


class Players:
    """On a link, all the plans' types are numbered together, so that their messages share frames."""

    def __init__(
        self,
        plans: Mapping[int, Plan],
        me: int,
        seed: int,
        drills: int,
        lying: Sequence[int],
        crashing: Sequence[int],
        cut: Sequence[int],
    ) -> None:
        self._origins, self._ranks = list(plans), [plan.ranks for plan in plans.values()]
        self._players = []
        for protocol, ranks in plans.values():
            faults = ([sets[node] for node in ranks] for sets in (lying, crashing, cut))
            part = draw_part(protocol, ranks.index(me), seed, drills, *faults)
            self._players.append(Player(protocol, ranks.index(me), part, drills))

    def enter(self, phase: int) -> None:
        for player in self._players:
            player.enter(phase)

    def receive(self, sender: int, message: Message) -> None:
        kind, plan = divmod(message[0], len(self._players))
        self._players[plan].receive(self._ranks[plan].index(sender), (kind, *message[1:]))

    def run(self) -> dict[int, list[Message]]:
        outgoing: defaultdict[int, list[Message]] = defaultdict(list)
        for plan, player in enumerate(self._players):
            for rank, messages in player.run().items():
                outgoing[self._ranks[plan][rank]] += (
                    (kind * len(self._players) + plan, value, drills) for kind, value, drills in messages
                )
        return outgoing

    def deliver(self) -> dict[int, tuple[int, int]]:
        """By origin."""
        return {origin: player.deliver() for origin, player in zip(self._origins, self._players, strict=True)}
