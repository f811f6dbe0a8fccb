"""What a group under test runs, and who in it may fail together: a protocol, or plans on a network."""

import dataclasses
from collections.abc import Collection, Sequence
from random import Random

from rbfoundry.controller.bundle import Bundle
from rbfoundry.core.families import largest
from rbfoundry.core.model import Model
from rbfoundry.core.network import Network
from rbfoundry.core.problem import Problem
from rbfoundry.core.protocol import mask, ranks


class Thresholds:
    """`members` are always listed in the order of `names`, though the last may have been replaced."""

    def __init__(self, bundle: Bundle, model: Model) -> None:
        self.names = [f"node-{number + 1}" for number in range(model.n + 1)]
        """The last name is for a controller that takes another's place."""
        self.faults, self.most_liars = (model.fault,), model.liars
        self._bundle, self._model = bundle, model

    def files(self, members: Sequence[str]) -> tuple[Bundle, Network | None]:
        return self._bundle, None

    def draw_faulty(self, random: Random, members: Sequence[str]) -> list[str]:
        return random.sample(members, random.randint(1, self._model.f))

    def draw_liars(self, random: Random, members: Sequence[str]) -> list[str]:
        """Never the first member, which sends half of the load."""
        return random.sample(members[1:], self._model.liars)

    def draw_outage(self, random: Random, members: Sequence[str], liars: Collection[str]) -> list[str]:
        return []


class Plans:
    """The same, on a network."""

    def __init__(self, bundle: Bundle, problem: Problem) -> None:
        spare = next(
            name for number in range(problem.n + 1) if (name := f"new-{number}") not in problem.ranks
        )
        self.names = [*problem.ranks, spare]
        self.faults, self.most_liars = problem.faults, max(map(int.bit_count, problem.adversary.liar_sets))
        self._bundle, self._problem = bundle, problem

    def files(self, members: Sequence[str]) -> tuple[Bundle, Network | None]:
        bundle = self._bundle.renamed(dict(zip(self._problem.ranks, members, strict=True)))
        return bundle, dataclasses.replace(self._problem.network, nodes=tuple(members))

    def draw_faulty(self, random: Random, members: Sequence[str]) -> list[str]:
        return [members[at] for at in ranks(random.choice(self._problem.adversary.placements[1:]).faulty)]

    def draw_liars(self, random: Random, members: Sequence[str]) -> list[str]:
        every = self._problem.adversary.liar_sets
        return [members[at] for at in ranks(random.choice([one for one in every if not one & 1] or every))]

    def draw_outage(self, random: Random, members: Sequence[str], liars: Collection[str]) -> list[str]:
        """Members that may crash beside these liars, and leave no room for another fault."""
        adversary, lying = self._problem.adversary, mask(map(members.index, liars))
        choices = largest((one.crashers for one in adversary.placements if one.liars == lying), adversary.n)
        return [members[at] for at in ranks(random.choice(choices))]


Subject = Thresholds | Plans
