"""What a live run puts on its nodes: one protocol for every origin, or plans on a network. Does no I/O."""

from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from random import Random

from rbfoundry.controller.bundle import OriginPlan
from rbfoundry.core.adversary import Faults, Placement
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.core.network import Link, Network
from rbfoundry.core.problem import Problem
from rbfoundry.core.protocol import Protocol, mask, ranks
from rbfoundry.language.parse import parse
from rbfoundry.language.tariff import require_links, traffic
from rbfoundry.live.drills.placements import worst_placements
from rbfoundry.live.orders import Unproven

_NO_PLAN = "protocol none\n"


@dataclass(frozen=True)
class Subject:
    """Nodes are numbered by their places in `names`, and so they are in `faults` and `network`."""

    names: tuple[str, ...]
    faults: Faults
    bundle: Unproven
    messages: dict[int, int]  # of one broadcast, for each node that may broadcast
    drilled: tuple[int, ...]  # one origin for each distinct plan
    network: Network | None
    prices: dict[int, int]
    speed: float = 1.0  # how many times as fast as the network's the links are

    @classmethod
    def of_protocol(cls, text: str, model: Model) -> "Subject":
        protocol, nodes = parse(text, model), range(model.n)
        messages = dict.fromkeys(nodes, sum(traffic(protocol).values()))
        names = tuple(f"n{node}" for node in nodes)
        return cls(names, model, Unproven.of(text, protocol), messages, (0,), None, {})

    @classmethod
    def of_plans(
        cls, plans: Sequence[OriginPlan], problem: Problem, slowest: float | None = None
    ) -> "Subject":
        """All delays shrink alike, until none is over `slowest` milliseconds. Raises InputError."""
        names, adversary, network = problem.ranks, problem.adversary, problem.network
        if not plans or len({plan.ranks[:1] for plan in plans}) < len(plans):
            raise InputError("expected one plan at least, and one at most from each origin")
        sources = list(dict.fromkeys([_NO_PLAN, *(plan.source for plan in plans)]))
        protocols = tuple(parse(source, adversary) for source in sources)
        chosen, messages, prices = list(Unproven.of(_NO_PLAN, protocols[0]).chosen), {}, {}
        distinct: dict[object, int] = {}
        sent = [traffic(protocol) for protocol in protocols]
        for plan in plans:
            number, ranked = sources.index(plan.source), network.ranked(plan.ranks)
            order = tuple(map(names.index, plan.ranks))
            chosen[order[0]] = number, order
            require_links(protocols[number], ranked)
            links = [ranked.links[sender][to] for sender, to in Counter(sent[number]).elements()]
            messages[order[0]], prices[order[0]] = len(links), sum(link.price for link in links if link)
            domains = (term.domain or "node" for model in adversary.models for term in model.terms)
            units = (frozenset(ranked.domains[name]) for name in domains)
            cuts = problem.ranked(plan.ranks).adversary.placements if adversary.cuts_links else ()
            distinct.setdefault((number, cuts, *units), order[0])
        bundle = Unproven("", problem.n, (), tuple(plans), protocols=protocols, chosen=tuple(chosen))
        speed = max(1.0, _longest_delay(network) / slowest) if slowest else 1.0
        return cls(names, adversary, bundle, messages, tuple(distinct.values()), network, prices, speed)

    @property
    def origins(self) -> list[int]:
        return sorted(self.messages)

    @property
    def models(self) -> list[str]:
        faults = self.faults
        return [faults.fault] if isinstance(faults, Model) else [model.fault for model in faults.models]

    @property
    def certified(self) -> list[str]:
        """The fault models in the nodes' certificate, which names no network, so that no node relays.

        A run on a network ends before any rule needs a quorum. It matters only whether there are liars.
        """
        if isinstance(self.faults, Model):
            return self.models
        return ["byzantine:1" if any(self.faults.liar_sets) else "crash:0"]

    @property
    def longest_seconds(self) -> float:
        """That a link holds a frame."""
        return _longest_delay(self.network) / 1000 / self.speed if self.network else 0.0

    def protocol(self, origin: int) -> Protocol:
        return self.bundle.protocols[self.bundle.chosen[origin][0]]

    def links(self) -> list[list[Link | None]]:
        """Those on which nodes connect. Only a liar or a cut could touch one on which no rule sends."""
        n, faults = len(self.names), self.faults
        if isinstance(faults, Model) or self.network is None:
            return [[Link(0, 0)] * n for _ in range(n)]
        used = [-1 if any(faults.liar_sets) or faults.cuts_links else 0] * n
        for number, order in self.bundle.chosen:
            for rule in self.bundle.protocols[number].rules if min(used) >= 0 else ():
                for rank in ranks(rule.at):
                    used[order[rank]] |= mask(order[to] for to in ranks(rule.targets(rank)))
        return [
            [link if (used[node] >> peer | used[peer] >> node) & 1 else None for peer, link in enumerate(row)]
            for node, row in enumerate(self.network.links)
        ]

    def draw_placements(self, rng: Random) -> dict[Placement, list[str]]:
        """The faults of each storm, with the fault models that it stands for.

        Each model gets one of its largest placements that leave an origin correct, without which there would
        be nothing to audit. A model that allows no fault needs no storm of its own.
        """
        faults = self.faults
        if isinstance(faults, Model):
            count = min(faults.f, faults.n - 1)
            first = rng.randrange(faults.n)  # neighbours are the worst case for rings and committees
            neighbours = [(first + offset) % faults.n for offset in range(count)]
            faulty = rng.sample(neighbours if rng.random() < 0.7 else range(faults.n), count)
            return {placement_of(faulty, faults): self.models}
        origins, drawn = mask(self.origins), defaultdict[Placement, list[str]](list)
        for model in faults.models:
            allowed = faults._replace(models=(model,)).placements
            worst = worst_placements([each for each in allowed if origins & ~each.faulty], faults.n)
            most = max(map(_kinds_of_fault, worst))
            worst = _with_largest_cuts([each for each in worst if _kinds_of_fault(each) == most])
            drawn[rng.choice([each for each in worst if each in drawn] or worst)].append(model.fault)
        return {each: models for each, models in drawn.items() if _kinds_of_fault(each)} or drawn


def placement_of(faulty: Sequence[int], model: Model) -> Placement:
    """The liars come first."""
    return Placement(mask(faulty[: model.liars]), mask(faulty[model.liars :]), model.uniform)


def _kinds_of_fault(placement: Placement) -> int:
    return bool(placement.liars) + bool(placement.crashers) + bool(placement.cut)


def _with_largest_cuts(placements: list[Placement]) -> list[Placement]:
    """Leaves out each placement whose cut lies within that of another with the same faulty nodes."""
    cuts = defaultdict[tuple[int, int], set[int]](set)
    for each in placements:
        cuts[each.liars, each.crashers].add(each.cut)
    return [
        each
        for each in placements
        if not any(cut != each.cut == cut & each.cut for cut in cuts[each.liars, each.crashers])
    ]


def _longest_delay(network: Network) -> int:
    return max(link.delay for row in network.links for link in row if link)
