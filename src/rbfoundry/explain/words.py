"""A protocol's roles and rules, and a fault model, as English."""

from collections import Counter
from collections.abc import Iterable, Sequence
from itertools import groupby

from rbfoundry.core.model import Model
from rbfoundry.core.protocol import ORIGIN, Action, Protocol, Rule, Test, ranks
from rbfoundry.core.terms import FaultModel, Kind
from rbfoundry.language.roles import listeners

_FEW_SENTENCES = 8  # up to which they keep the order of the file


def tally(words: Iterable[str]) -> str:
    return ", ".join(f"{count:,} {word}" for word, count in Counter(words).most_common())


def summed_up(noun: str, states: Sequence[str]) -> str:
    """Such as "3 requests: 2 found, 1 queued."."""
    return f"{counted(len(states), noun)}: {tally(states)}." if states else f"There is no {noun}."


def counted(number: int, noun: str, plural: str | None = None) -> str:
    return f"{number:,} {noun if number == 1 else plural or noun + 's'}"


def listed(items: Sequence[str]) -> str:
    return " and ".join(items) if len(items) < 3 else f"{', '.join(items[:-1])} and {items[-1]}"


def node_list(nodes: Iterable[int]) -> str:
    """Such as "node 3" or "nodes 1 to 4 and 7"."""
    ordered = sorted(set(nodes))
    parts: list[str] = []
    for _, pairs in groupby(enumerate(ordered), key=lambda pair: pair[1] - pair[0]):
        run = [node for _, node in pairs]
        parts += [f"{run[0]} to {run[-1]}"] if len(run) > 2 else map(str, run)
    return f"{'node' if len(ordered) == 1 else 'nodes'} {listed(parts)}"


def faults_in_words(model: Model) -> str:
    """Such as "up to 2 lying controllers"."""
    parts = [counted(model.liars, "lying controller")] if model.liars else []
    if model.crashes:
        parts.append(counted(model.crashes, "crash", "crashes") + " (uniform)" * model.uniform)
    return f"up to {' plus '.join(parts)}" if parts else "no faults"


def terms_in_words(model: FaultModel) -> str:
    """Such as "up to 1 lying controller, together with the loss of 1 whole site"."""
    parts = []
    for term in (term for term in model.terms if term.most):
        units, is_single = counted(term.most, term.domain or "controller"), term.domain in ("", "node")
        forms = {
            Kind.BYZANTINE: f"up to {units} lying" if is_single else f"any controllers of {units} lying",
            Kind.CRASH: f"up to {units} stopping" if is_single else f"any controllers of {units} stopping",
            Kind.OUTAGE: f"the loss of up to {units}, each whole or as one controller",
            Kind.CUT: f"up to {counted(term.most, 'cut circuit')}",
        }
        parts.append(forms[term.kind])
    return (", together with ".join(parts) or "no faults") + " (uniform)" * model.uniform


def protocol_in_words(protocol: Protocol) -> list[str]:
    """Sentences for the roles, for each thing that some nodes do, and on what `send` and `relay` mean."""
    sentences = _roles_in_words(protocol)
    triggers: dict[tuple[int, tuple[Test, ...]], list[Rule]] = {}
    for rule in protocol.rules:
        if rule.at:
            triggers.setdefault((rule.at, rule.tests), []).append(rule)
    ways: dict[tuple[int, str], list[str]] = {}
    for (at, tests), rules in triggers.items():
        actions = listed([_action(protocol, rule) for rule in rules])
        if tests:
            ways.setdefault((at, actions), []).append(
                " plus ".join(_heard(protocol, at, test) for test in tests)
            )
        else:
            sentences.append(f"To broadcast, the origin {actions}.")
    in_order = list(ways.items())
    if len(in_order) > _FEW_SENTENCES:  # Keep together what one node does.
        in_order.sort(key=lambda way: (way[0][0].bit_count() == 1, ranks(way[0][0])))
    for (at, actions), heard in in_order:
        who = _who(protocol, at, "a", "any of")
        if len(heard) == 1:
            sentences.append(f"When {who} has {heard[0]}, it {actions}.")
        else:
            sentences.append(f"{who[0].upper()}{who[1:]} {actions} once it has {'; or '.join(heard)}.")
    if silent := listeners(protocol.n, protocol.rules):
        sentences.append(
            f"Nothing is ever sent by {node_list(ranks(silent))}, which can only listen and deliver."
        )
    relays = any(rule.action is Action.RELAY for rule in protocol.rules)
    exception = ", though it may relay others" if relays else ""
    sentences.append(
        "Messages count together only if they carry the same value. "
        f"A node sends one value of each type{exception}, and delivers once."
    )
    return sentences


def _roles_in_words(protocol: Protocol) -> list[str]:
    roles = [role for role in protocol.roles[1:] if role.members and role.name != "others"]
    parts = []
    # Where nodes have a role each, "r1" to "r7" says as much as seven names.
    for numbered, run in groupby(roles, lambda role: role.name[1:] == str(role.members.bit_length() - 1)):
        some = list(run)
        if numbered and len(some) > 2 and all(role.members.bit_count() == 1 for role in some):
            nodes = node_list(ranks(sum(role.members for role in some)))
            parts.append(f'"{some[0].name}" to "{some[-1].name}" ({nodes}, one each)')
        else:
            parts += [f'"{role.name}" ({node_list(ranks(role.members))})' for role in some]
    return (
        [f"Counting on from the origin, which is node 0, the others form {listed(parts)}."] if parts else []
    )


def _action(protocol: Protocol, rule: Rule) -> str:
    if rule.action is Action.DELIVER:
        return "delivers"
    verb = f"{rule.action.name.lower()}s {protocol.types[rule.type]} to"
    if rule.next:
        following = "next node" if rule.next == 1 else f"next {rule.next} nodes"
        following = f"the {following}" if rule.next <= protocol.n else "all the following nodes"
        among = _among(protocol, rule.to).replace(" other than the origin", " (skipping the origin)")
        return f"{verb} {following} round the ring{among}"
    return f"{verb} {_who(protocol, rule.to, 'every')}"


def _heard(protocol: Protocol, at: int, test: Test) -> str:
    name, size = protocol.types[test.type], test.senders.bit_count()
    if test.count == 1:
        is_own = size == 1 and test.senders == at
        return f"{name} from {'itself' if is_own else _who(protocol, test.senders, 'any', 'any of')}"
    if test.count > protocol.n:  # The parser keeps no such number exactly.
        return f"{name} from more nodes than the group's {protocol.n} (which never happens)"
    if (named := _named(protocol, test.senders)) is not None:
        return f"{name} from {test.count} different nodes{named}"
    return f"{name} from {'each' if test.count == size else test.count} of {node_list(ranks(test.senders))}"


def _who(protocol: Protocol, nodes: int, article: str, before_numbers: str = "") -> str:
    """A union of roles goes by its nodes' numbers, since "3 of a and b" could mean three of each."""
    if not nodes or nodes == ORIGIN:
        return "the origin" if nodes else "nobody"
    if nodes.bit_count() == 1:
        return node_list(ranks(nodes))
    named = _named(protocol, nodes)
    return (
        f"{before_numbers} {node_list(ranks(nodes))}".lstrip() if named is None else f"{article} node{named}"
    )


def _among(protocol: Protocol, nodes: int) -> str:
    named = _named(protocol, nodes)
    return f" among {node_list(ranks(nodes))}" if named is None else named


def _named(protocol: Protocol, nodes: int) -> str | None:
    names = {role.members: f' of "{role.name}"' for role in protocol.roles}
    names |= {0: " of an empty role", protocol.everyone & ~ORIGIN: " other than the origin"}
    return (names | {protocol.everyone: ""}).get(nodes)
