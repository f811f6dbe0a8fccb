"""The canonical form of a protocol, its key, and the translation of traces to and from it."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from hashlib import sha256
from itertools import groupby, takewhile, zip_longest
from string import ascii_uppercase
from typing import Any

from rbfoundry.core.adversary import Adversary, Faults
from rbfoundry.core.errors import InputError
from rbfoundry.core.labelling import Colours, TooManyPasses, canonical_labels, numbered
from rbfoundry.core.protocol import MAX_RULES, ORIGIN, Action, Protocol, Role, Rule, Test, mask, ranks, split
from rbfoundry.core.shapes import PlacementShape, twins
from rbfoundry.core.trace import Deliver, Receive, Send, Step, Trace, TraceError
from rbfoundry.language.normal import normal_rules
from rbfoundry.language.parse import MAX_SOURCE
from rbfoundry.language.printer import render

SEMANTICS = 1
MAX_WORK = 4_000_000
"""In steps, so that every machine refuses the same files. A step is one look at a role or type in a rule."""
_STEPS_A_RULE = 20  # what a look at a rule costs, apart from its roles and types


@dataclass(frozen=True, slots=True)
class Canonical:
    """`protocol` and `text` are the canonical form. `old_ranks` and `old_types` index into the original.

    The form of a plan is chosen together with its placements, whose digest in the new ranks is `placements`.
    """

    protocol: Protocol
    text: str
    old_ranks: tuple[int, ...]
    old_types: tuple[str, ...]
    adversary: Adversary | None = None
    placements: str = ""

    @property
    def readable(self) -> bool:
        """Whether `text` is within the parser's limits. A canonical form can be far longer than its file."""
        return len(self.protocol.rules) <= MAX_RULES and len(self.text) <= MAX_SOURCE

    def key(self, model: Faults) -> str:
        """A form has a key under any threshold model, or else under the adversary that it was made for."""
        if self.adversary != (model if isinstance(model, Adversary) else None):
            raise ValueError(f"this canonical form was not made for {model.fault}")
        faults = f"placements {self.placements}" if self.adversary else f"fault {model.fault}"
        head = f"rbfoundry semantics {SEMANTICS}\nn {model.n}\n{faults}\n"
        return sha256((head + self.text).encode()).hexdigest()

    def trace_to_canonical(self, trace: Trace) -> Trace:
        nodes = {old: new for new, old in enumerate(self.old_ranks)}
        return _translate(trace, nodes, dict(zip(self.old_types, self.protocol.types, strict=True)))

    def trace_from_canonical(self, trace: Trace) -> Trace:
        nodes = dict(enumerate(self.old_ranks))
        return _translate(trace, nodes, dict(zip(self.protocol.types, self.old_types, strict=True)))


class KeyTooHard(InputError):
    """The text may be sound, and a release with a looser limit may have given it a key."""


def key_of(protocol: Protocol, model: Faults) -> str:
    return canonical(protocol, model).key(model)


def canonical(protocol: Protocol, model: Faults | None = None) -> Canonical:
    """Raises KeyTooHard if that takes more than MAX_WORK. Files with one key are all refused, or none is.

    Only a plan needs its `model`. All threshold models share one form.
    """
    adversary = model if isinstance(model, Adversary) else None
    graph = _Graph(protocol.n, normal_rules(protocol), twins(adversary) if adversary else ())
    plan = _PlanGraph(graph, PlacementShape(adversary, graph.parts)) if adversary else None
    try:
        labels = canonical_labels(
            plan or graph, MAX_WORK // graph.steps_a_pass - 1
        )  # The last writes the form.
    except TooManyPasses:
        raise KeyTooHard(
            f"finding this protocol's key takes more than the limit of {MAX_WORK:,} steps, because too "
            "many of its roles or message types are almost interchangeable: use fewer of them"
        ) from None
    order = sorted(range(len(labels)), key=labels.__getitem__)
    parts = [graph.parts[vertex] for vertex in order[: len(graph.parts)]]
    kinds = [graph.kinds[vertex - len(parts)] for vertex in order[len(parts) :]]

    roles = [Role("origin", ORIGIN)]
    for number, part in enumerate(parts[1:], 1):
        members = ((1 << part.bit_count()) - 1) << roles[-1].members.bit_length()
        roles.append(Role("others" if len(parts) == 2 else f"r{number}", members))
    types = tuple(ascii_uppercase[: len(kinds)])
    form = Protocol("canonical", protocol.n, types, tuple(roles), graph.certificate(labels), protocol.signed)
    old_ranks = tuple(rank for part in parts for rank in ranks(part))
    old_types = tuple(protocol.types[kind] for kind in kinds)
    placements = plan.placements.digest(old_ranks) if plan else ""
    return Canonical(form, render(form), old_ranks, old_types, adversary, placements)


class _Graph:
    """Normal rules as a structure whose vertices are first the parts of the group, then the types in use.

    No part is cut by a set that the rules name, or by one of `apart`.
    """

    def __init__(self, n: int, rules: list[Rule], apart: Sequence[int]) -> None:
        self.rules = rules
        self.ordered = any(rule.next for rule in rules)
        sets = {ORIGIN} | {rule.at for rule in rules} | {rule.to for rule in rules}
        sets.update(test.senders for rule in rules for test in rule.tests)
        self.parts = split((1 << n) - 1, [*sets, *apart])
        if self.ordered:  # ranks stay where they are, so a part must be a run of neighbours
            owners = [next(part for part in self.parts if part >> rank & 1) for rank in range(n)]
            self.parts = tuple(mask(run) for _, run in groupby(range(n), owners.__getitem__))
        self.inside = {nodes: [v for v, part in enumerate(self.parts) if part & nodes] for nodes in sets}
        self.kinds = sorted(
            {rule.type for rule in rules if rule.action is not Action.DELIVER}
            | {test.type for rule in rules for test in rule.tests}
        )
        self.vertex = {kind: len(self.parts) + index for index, kind in enumerate(self.kinds)}
        self.tests = {
            test: [*self.inside[test.senders], self.vertex[test.type]]
            for rule in rules
            for test in rule.tests
        }
        self.steps_a_pass = (
            _STEPS_A_RULE * (len(rules) + len(self.parts) + len(self.kinds))
            + sum(len(self.inside[rule.at]) + len(self.inside[rule.to]) for rule in rules)
            + sum(len(self.tests[test]) for rule in rules for test in rule.tests)
        )

    def first_colours(self) -> list[tuple[int, int]]:
        """The origin, then parts by size, then types in the order in which a broadcast can reach them."""
        depths: dict[int, int] = {}
        for depth in range(len(self.kinds)):
            depths |= {
                rule.type: depth
                for rule in self.rules
                if rule.action is not Action.DELIVER
                and rule.type not in depths
                and all(test.type in depths for test in rule.tests)
            }
        return [
            (0, vertex if self.ordered or vertex == 0 else part.bit_count())
            for vertex, part in enumerate(self.parts)
        ] + [(1, depths.get(kind, len(self.kinds))) for kind in self.kinds]

    def signatures(self, colours: Colours) -> list[tuple[int, ...]]:
        """For each vertex, the rules that it appears in, and where. Numbers stand in for nested tuples."""
        shades = numbered([tuple(sorted([colours[v] for v in inside])) for inside in self.inside.values()])
        seen = dict(zip(self.inside, shades, strict=True))
        shades = numbered(
            [(colours[self.vertex[kind]], count, seen[nodes]) for kind, count, nodes in self.tests]
        )
        test_place = {test: 2 + shade for test, shade in zip(self.tests, shades, strict=True)}
        wholes = numbered(
            [
                (
                    (rule.action, rule.next, *[colours[vertex] for vertex in self._sent(rule)]),
                    seen[rule.at],
                    seen[rule.to],
                    tuple(sorted([test_place[test] for test in rule.tests])),
                )
                for rule in self.rules
            ]
        )
        uses: list[list[int]] = [[] for _ in colours]
        for rule, whole in zip(self.rules, wholes, strict=True):
            use = whole * (2 + len(self.tests))
            places = [(use, self.inside[rule.at]), (use + 1, self.inside[rule.to] + self._sent(rule))]
            places += [(use + test_place[test], self.tests[test]) for test in rule.tests]
            for place, vertices in places:
                for vertex in vertices:
                    uses[vertex].append(place)
        return [tuple(sorted(use)) for use in uses]

    def _sent(self, rule: Rule) -> list[int]:
        return [] if rule.action is Action.DELIVER else [self.vertex[rule.type]]

    def certificate(self, colours: Colours) -> tuple[Rule, ...]:
        """The rules with parts and types in the order of `colours`, sorted.

        Where colours are tied, each rule is written at its lowest, and the list ends before the first rule
        that could be otherwise. Breaking the ties only moves such rules further back.
        """
        cells: dict[int, list[int]] = {}  # by colour: the ranks of its first part, of its first two, ...
        rank = 0
        for vertex in sorted(range(len(self.parts)), key=colours.__getitem__):
            size, cell = self.parts[vertex].bit_count(), cells.setdefault(colours[vertex], [0])
            cell.append(cell[-1] | ((1 << size) - 1) << rank)
            rank += size
        sets, open_sets = {}, set()
        for nodes, inside in self.inside.items():
            taken: dict[int, int] = {}
            for vertex in inside:
                taken[colours[vertex]] = taken.get(colours[vertex], 0) + 1
            sets[nodes] = 0
            for colour, count in taken.items():
                sets[nodes] += cells[colour][count]
                if count < len(cells[colour]) - 1:
                    open_sets.add(nodes)
        in_order = sorted(colours[len(self.parts) :])
        kinds = {kind: in_order.index(colours[vertex]) for kind, vertex in self.vertex.items()}
        open_kinds = {kind for kind, vertex in self.vertex.items() if in_order.count(colours[vertex]) > 1}

        written = []
        for at, tests, action, kind, to, ring in self.rules:
            sends = action is not Action.DELIVER
            is_open = at in open_sets or to in open_sets or (sends and kind in open_kinds)
            is_open = is_open or any(test.type in open_kinds or test.senders in open_sets for test in tests)
            trigger = tuple(sorted(Test(kinds[test.type], test.count, sets[test.senders]) for test in tests))
            rule = Rule(sets[at], trigger, action, kinds[kind] if sends else 0, sets[to], ring)
            written.append((trigger, rule, is_open))
        return tuple(rule for _, rule, _ in takewhile(lambda entry: not entry[2], sorted(written)))


@dataclass(frozen=True, slots=True)
class _PlanGraph:
    """The rules and the placements, over the same parts."""

    rules: _Graph
    placements: PlacementShape

    def first_colours(self) -> list[tuple[int, int]]:
        return self.rules.first_colours()

    def signatures(self, colours: Colours) -> list[Any]:
        failing = self.placements.signatures(colours)
        return list(zip_longest(self.rules.signatures(colours), failing, fillvalue=()))

    def certificate(self, colours: Colours) -> tuple[Any, ...]:
        written = self.rules.certificate(colours)
        if len(set(colours)) < len(colours):
            return written
        parts = sorted(zip(colours, self.rules.parts, strict=False))
        return *written, self.placements.digest([rank for _, part in parts for rank in ranks(part)])


def _translate(trace: Trace, nodes: Mapping[int, int], types: Mapping[str, str]) -> Trace:
    steps: list[Step] = []
    try:
        for step in trace.steps:
            node = nodes[step.node]
            if isinstance(step, Deliver):
                steps.append(Deliver(node, step.value))
            elif isinstance(step, Send):
                steps.append(
                    Send(node, tuple(sorted(nodes[to] for to in step.to)), types[step.type], step.value)
                )
            elif step.type in types:  # a type that the canonical form drops can only be a liar's noise
                steps.append(Receive(node, nodes[step.sender], types[step.type], step.value))
        liars, crashers = (
            tuple(sorted(nodes[rank] for rank in some)) for some in (trace.liars, trace.crashers)
        )
        cut = sorted(
            (min(nodes[one], nodes[other]), max(nodes[one], nodes[other])) for one, other in trace.cut
        )
    except KeyError as error:
        raise TraceError(f"the trace names {error}, which this protocol does not have") from None
    return Trace(liars, crashers, tuple(steps), tuple(cut))
