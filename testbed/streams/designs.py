"""The groups that the simulator runs: fault models and networks, with protocols that are right for them."""

from dataclasses import replace
from functools import cache
from itertools import combinations
from string import ascii_lowercase
from typing import NamedTuple

from rbfoundry.cli.files import read_plans
from rbfoundry.core.model import Model
from rbfoundry.core.network import Network
from rbfoundry.core.protocol import ranks
from testbed.known import DATA, source
from testbed.networks.bundles import answer_file, spokes, square
from testbed.networks.known import problem_of
from testbed.records import RECORDS
from testbed.streams.judge.faults import Faults

BRACHA, RING, EAGER, MAJORITY = source("bracha"), source("ring"), source("eager"), source("majority-ack")
ECHOES = (DATA / "optimal" / "three-echoes.rbp").read_text()
RELAYED_TWICE = """protocol relayed-twice
on broadcast: send COPY to all
on COPY from all: send COPY to all
on COPY from 2 of all: deliver
"""


def mixed(n, liars, crashers):
    """Bracha's protocol, with thresholds for crashers beside the liars."""
    return f"""protocol mixed
on broadcast: send INIT to all
on INIT from origin: send ECHO to all
on ECHO from {(n + liars) // 2 + 1} of all: send READY to all
on READY from {liars + 1} of all: send READY to all
on READY from {2 * liars + crashers + 1} of all: deliver
"""


class Design(NamedTuple):
    """A group with thresholds has `sources`. One on a `network` has `plans`, and fixed names."""

    n: int
    faults: tuple[str, ...]
    sources: tuple[str, ...] = ()  # each origin may run any of them, with any ranks
    network: Network | None = None
    plans: tuple[tuple[tuple[str, ...], str], ...] = ()  # the ranks and the text for each origin
    placements: tuple[tuple[str, str], ...] = ()  # the names of the liars, and of the crashers

    def faults_of(self, roster):
        """`roster` has labels."""
        if self.network:
            labels = {label[0]: label for label in roster}
            placements = tuple(
                tuple(frozenset(map(labels.get, names)) for names in placement)
                for placement in self.placements
            )
            return Faults(frozenset(roster), placements=placements)
        models = [Model.parse(len(roster), fault) for fault in self.faults]
        thresholds = tuple((model.liars, model.crashes) for model in models)
        return Faults(frozenset(roster), thresholds, uniform=all(model.uniform for model in models))

    def lacking_links(self):
        """The pairs of names that can only connect through relays."""
        if not self.network:
            return set()
        names, links = self.network.nodes, self.network.links
        pairs = combinations(range(self.n), 2)
        return {frozenset((names[here], names[there])) for here, there in pairs if not links[here][there]}


def _thresholds(n, faults, *sources):
    """With the cheapest protocols that the foundry has found for this group."""
    wanted = [(n, fault) for fault in faults.split()]
    found = [each.source for each in RECORDS if [(model.n, model.fault) for model in each.models] == wanted]
    return lambda: Design(n, tuple(faults.split()), (*sources, *found))


def _on_network(problem, plans):
    letters = dict(zip(problem.ranks, ascii_lowercase, strict=False))
    worst = [each for each in problem.adversary.placements if each.faulty in problem.adversary.faulty_sets]
    placements = {
        tuple("".join(ascii_lowercase[at] for at in ranks(part)) for part in (each.liars, each.crashers))
        for each in worst
    }
    return Design(
        problem.n,
        problem.faults,
        network=replace(problem.network, nodes=tuple(letters.values())),
        plans=tuple((tuple(map(letters.get, plan.ranks)), plan.source) for plan in plans),
        placements=tuple(sorted(placements)),
    )


def _example(name):
    return lambda: _on_network(problem_of(name), read_plans(answer_file(name)))


# How to make each design, and how often seeds draw it. Large groups cost more, so they are drawn less.
_DESIGNS = {
    "pair": (_thresholds(2, "crash:1", EAGER), 14),
    "crash-3": (_thresholds(3, "crash:1", RING, EAGER), 14),
    "two-crashes-3": (_thresholds(3, "crash:2", EAGER), 4),
    "uniform-3": (_thresholds(3, "crash:1,uniform", MAJORITY), 10),
    "crash-4": (_thresholds(4, "crash:1", RING), 4),
    "two-crashes-4": (_thresholds(4, "crash:2", RING, RELAYED_TWICE), 4),
    "liar-4": (_thresholds(4, "byzantine:1", BRACHA), 24),
    "uniform-liar-4": (_thresholds(4, "byzantine:1,uniform", BRACHA), 2),
    "two-crashes-5": (_thresholds(5, "crash:2", RING), 4),
    "uniform-5": (_thresholds(5, "crash:2,uniform", MAJORITY), 2),
    "liar-5": (_thresholds(5, "byzantine:1", BRACHA, ECHOES), 2),
    "mixed-6": (_thresholds(6, "byzantine:1,crash:1", mixed(6, 1, 1)), 16),
    "uniform-mixed-6": (_thresholds(6, "byzantine:1,crash:1,uniform", mixed(6, 1, 1)), 3),
    "three-crashes-7": (_thresholds(7, "crash:3", RING), 3),
    "uniform-7": (_thresholds(7, "crash:3,uniform", MAJORITY), 1),
    "two-liars-7": (_thresholds(7, "byzantine:2", BRACHA), 3),
    "mixed-9": (_thresholds(9, "byzantine:1,crash:1"), 0.4),
    "either-9": (_thresholds(9, "byzantine:2 crash:3"), 0.1),
    "uniform-16": (_thresholds(16, "crash:3,uniform"), 0.03),
    "two-liars-16": (_thresholds(16, "byzantine:2"), 0.03),
    "square": (lambda: _on_network(square()[0], square()[1].origins), 3),
    "spokes": (lambda: _on_network(spokes()[0], spokes()[1].origins), 4),
    "pair-8": (_example("pair-8"), 0.3),
    "triangle-9": (_example("triangle-9"), 0.3),
    "mesh-12-outage": (_example("mesh-12-outage"), 0.2),
    "ring-15": (_example("ring-15"), 0.05),
    "dual-hub-16": (_example("dual-hub-16"), 0.03),
}
WEIGHTS = {name: weight for name, (_, weight) in _DESIGNS.items()}


@cache
def design(name):
    return _DESIGNS[name][0]()
