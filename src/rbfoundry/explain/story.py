"""A counterexample as a short story. The trace must already have been replayed."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from rbfoundry.core.adversary import Faults
from rbfoundry.core.pairs import pairs_of, partners
from rbfoundry.core.protocol import Action, Protocol, mask, ranks
from rbfoundry.core.replay import is_uniform
from rbfoundry.core.step import LocalRule, Node, Program
from rbfoundry.core.trace import Deliver, Receive, Send, Step, Trace
from rbfoundry.explain.words import counted, listed, node_list

Message = tuple[str, int]  # type and value
Who = Callable[[Iterable[int]], str]
"""Writes some ranks, such as "nodes 1 and 2"."""


@dataclass
class Turn:
    """One node acts, on the messages that this needs and that have not been told yet."""

    node: int
    heard: dict[Message, list[int]] = field(default_factory=dict)
    totals: dict[Message, tuple[int, int]] = field(default_factory=dict)
    """If some senders were told earlier: the count with those, and the nodes that its clause counts."""
    sent: dict[Message, list[int]] = field(default_factory=dict)
    delivered: int | None = None
    relayed: set[Message] = field(default_factory=set)  # those sent by a `relay` rule
    meant_for: dict[Message, int] = field(default_factory=dict)  # all the targets of the rules used
    asides: dict[Message, str] = field(default_factory=dict)  # what became of the copies not yet sent


class Scene(NamedTuple):
    """Consecutive turns in which different nodes do the same, and the sentence that tells them."""

    turns: list[Turn]
    sentence: str


def by_name(names: Sequence[str]) -> Who:
    """For a plan's ranks. Without names, nodes go by their numbers."""

    def who(nodes: Iterable[int]) -> str:
        named = [names[rank] for rank in sorted(set(nodes))]
        return f"{'node' if len(named) == 1 else 'nodes'} {listed(named)}"

    return who if names else node_list


def story(protocol: Protocol, model: Faults, trace: Trace, violation: str, who: Who = node_list) -> list[str]:
    """The cast, what happens, and why that breaks the property."""
    told = [scene.sentence for scene in scenes(protocol, trace, who)]
    return [cast(trace, who), *told, ending(model, trace, violation, who)]


def cast(trace: Trace, who: Who = node_list) -> str:
    origin = (
        "lies" if 0 in trace.liars else "broadcasts value 0" + (", and will crash" * (0 in trace.crashers))
    )
    sentences = [f"The origin, {who([0])}, {origin}."]
    if liars := [node for node in trace.liars if node]:
        sentences.append(f"{_opening(who(liars))} {'lies' if len(liars) == 1 else 'lie'}.")
    if crashers := [node for node in trace.crashers if node]:
        sentences.append(f"{_opening(who(crashers))} will crash.")
    if not trace.liars and not trace.crashers:
        sentences.append("No node is faulty.")
    if trace.cut:
        sentences.append(f"These links are cut: {_cut_in_words(trace, who)}.")
    if not all(isinstance(step, Deliver) for step in trace.steps):
        sentences.append("A message's value, 0 or 1, is in brackets.")
    return " ".join(sentences)


def _cut_in_words(trace: Trace, who: Who) -> str:
    """Nodes that are cut from the same others are named together."""
    cut, ends = pairs_of(trace.cut), defaultdict(list)
    for node in sorted({min(pair) for pair in trace.cut}):
        ends[partners(cut, node) >> node << node].append(node)
    return "; ".join(f"from {who(nodes)} to {who(ranks(others))}" for others, nodes in ends.items())


def scenes(protocol: Protocol, trace: Trace, who: Who = node_list) -> list[Scene]:
    groups: list[list[Turn]] = []
    turns, idle = _turns(protocol, trace)
    for turn in turns:
        last = groups[-1] if groups else []
        if last and _shape(last[0]) == _shape(turn) and all(turn.node != other.node for other in last):
            last.append(turn)
        else:
            groups.append([turn])
    told = [Scene(group, _sentence(group, trace, protocol.n, who)) for group in groups]
    rest = (
        f"Meanwhile {counted(idle, 'other message')} {'arrives' if idle == 1 else 'arrive'}, "
        "and nobody acts on that."
    )
    return [*told, Scene([], rest)] if idle else told


def ending(model: Faults, trace: Trace, violation: str, who: Who = node_list) -> str:
    correct = set(range(model.n)) - set(trace.liars) - set(trace.crashers)
    counts = (
        correct | set(trace.crashers)
        if is_uniform(model, trace.liars, trace.crashers, trace.cut)
        else correct
    )
    deliveries = [step for step in trace.steps if isinstance(step, Deliver) and step.node in counts]
    got = [[step.node for step in deliveries if step.value == value] for value in (0, 1)]
    if violation == "integrity":
        return f"So {who(got[1])} delivered value 1, which the origin never broadcast. That breaks integrity."
    if violation == "consistency":
        return (
            f"So {who(got[0])} delivered value 0, "
            f"but {who(got[1])} delivered value 1. That breaks consistency."
        )
    or_lost = " or is lost on a cut link" if trace.cut else ""
    quiet = f"Now every message between correct nodes has arrived{or_lost}, and none of them has a step left."
    if trace.crashers:
        quiet = f"{_opening(who(trace.crashers))} crashed, losing what had not arrived. {quiet}"
    if violation == "validity":
        missing = who(correct - set(got[0]))
        return (
            f"{quiet} The origin is correct, yet {missing} will never deliver value 0. That breaks validity."
        )
    done = got[0] + got[1]
    uniform = " Under uniform, a delivery counts even if its node then crashes." * correct.isdisjoint(done)
    return (
        f"{quiet} {_opening(who(done))} delivered, yet {who(correct - set(done))} never will."
        f"{uniform} That breaks totality."
    )


def step_in_words(step: Step, who: Who = node_list) -> str:
    node = _opening(who([step.node]))
    if isinstance(step, Receive):
        return f"{node} gets {label((step.type, step.value))} from {who([step.sender])}."
    if isinstance(step, Send):
        return f"{node} sends {label((step.type, step.value))} to {who(step.to)}."
    return f"{node} delivers value {step.value}."


def label(message: Message) -> str:
    return f"{message[0]}({message[1]})"


def _turns(protocol: Protocol, trace: Trace) -> tuple[list[Turn], int]:
    """A receive is told just before the step that needs it. Also returns how many are never needed."""
    untold: dict[int, dict[Message, int]] = {rank: {} for rank in range(protocol.n)}
    nodes = [Node(Program(protocol, rank), None if rank else 0) for rank in range(protocol.n)]
    turns: list[Turn] = []
    for step in trace.steps:
        node, waiting = nodes[step.node], untold[step.node]
        if isinstance(step, Receive):
            if node.receive(step.sender, protocol.types.index(step.type), step.value):
                waiting[step.type, step.value] = waiting.get((step.type, step.value), 0) | 1 << step.sender
            continue
        turn = Turn(step.node)
        rules = _causes(protocol, node, step, waiting)
        for kind, count, senders in (test for rule in rules for test in rule.tests):
            message = (protocol.types[kind], step.value)
            fresh = waiting.get(message, 0) & senders
            earlier = (node.received[kind, step.value] & senders & ~fresh).bit_count()
            if earlier < count:
                turn.heard.setdefault(message, []).extend(ranks(fresh))
                if earlier:
                    turn.totals[message] = earlier + fresh.bit_count(), senders
                waiting[message] &= ~fresh
        if turn.heard or not turns or turns[-1].node != step.node:
            turns.append(turn)
        if isinstance(step, Send):
            _note_send(turns[-1], step, rules)
            node.send(protocol.types.index(step.type), step.value, mask(step.to))
        else:
            turns[-1].delivered = step.value
    _note_other_copies(turns)
    return turns, sum(senders.bit_count() for waiting in untold.values() for senders in waiting.values())


def _note_send(turn: Turn, step: Send, rules: list[LocalRule]) -> None:
    message = step.type, step.value
    turn.sent.setdefault(message, []).extend(step.to)
    for rule in rules:
        turn.meant_for[message] = turn.meant_for.get(message, 0) | rule.targets
        if rule.action is Action.RELAY:
            turn.relayed.add(message)


def _note_other_copies(turns: list[Turn]) -> None:
    """A trace may hold only some of a rule's messages, and the story must not hide that there are more."""
    in_all: dict[tuple[int, Message], int] = defaultdict(int)
    so_far = in_all.copy()
    for turn in turns:
        for message, to in turn.sent.items():
            in_all[turn.node, message] |= mask(to)
    for turn in turns:
        for message, to in turn.sent.items():
            so_far[turn.node, message] |= mask(to)
            if turn.meant_for[message] & ~in_all[turn.node, message]:
                turn.asides[message] = " (other copies left out)"
            elif turn.meant_for[message] & ~so_far[turn.node, message]:
                turn.asides[message] = " (other copies follow)"


def _causes(
    protocol: Protocol, node: Node[int], step: Send | Deliver, untold: dict[Message, int]
) -> list[LocalRule]:
    """Rules that allow a step, preferring those that need little that has not been told."""

    def news(rule: LocalRule) -> int:
        messages = ((untold.get((protocol.types[t.type], step.value), 0), t.senders) for t in rule.tests)
        return sum((fresh & senders).bit_count() for fresh, senders in messages)

    rules = sorted((rule for rule in node.program.rules if node.allows(rule, step.value)), key=news)
    if isinstance(step, Deliver):
        return [next(rule for rule in rules if rule.action is Action.DELIVER)]
    used = []
    uncovered = mask(step.to)
    for rule in rules:
        if rule.targets & uncovered and protocol.types[rule.type] == step.type:
            used.append(rule)
            uncovered &= ~rule.targets
    return used


def _shape(turn: Turn) -> object:
    heard = {message: set(senders) for message, senders in turn.heard.items()}
    sent = {message: set(to) for message, to in turn.sent.items()}
    return heard, turn.totals, sent, turn.relayed, turn.asides, turn.delivered


def _sentence(turns: list[Turn], trace: Trace, n: int, who: Who) -> str:
    turn = turns[0]
    s = "s" if len(turns) == 1 else ""
    heard = [
        f"{label(message)} from {_senders(nodes, trace, who)}"
        + (_total(*turn.totals[message], n, who) if message in turn.totals else "")
        for message, nodes in turn.heard.items()
    ]
    sent: dict[str, list[str]] = defaultdict(list)
    for message, to in turn.sent.items():
        sent["relay" if message in turn.relayed else "send"].append(
            f"{label(message)} to {'everyone' if len(set(to)) == n else who(to)}"
            + turn.asides.get(message, "")
        )
    acts = [f"{verb}{s} {listed(messages)}" for verb, messages in sent.items()]
    if turn.delivered is not None:
        acts.append(f"deliver{s} value {turn.delivered}")
    actors = _opening(who(each.node for each in turns)) + ("" if s else " each")
    return f"{actors} get{s} {listed(heard)}, and {listed(acts)}." if heard else f"{actors} {listed(acts)}."


def _total(count: int, senders: int, n: int, who: Who) -> str:
    return f", which makes {count}" + f" from among {who(ranks(senders))}" * (senders.bit_count() < n)


def _senders(nodes: list[int], trace: Trace, who: Who) -> str:
    liars = [node for node in nodes if node in trace.liars]
    others = [node for node in nodes if node not in trace.liars]
    parts = [who(others)] if others else []
    if liars:
        parts.append("the lying origin" if liars == [0] else f"lying {who(liars)}")
    return " plus ".join(parts)


def _opening(words: str) -> str:
    """With a capital. `capitalize` would also change the names in it."""
    return words[0].upper() + words[1:]
