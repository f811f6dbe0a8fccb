"""Writes a `Protocol` as text in integers, which `parse` reads back as the same rules."""

from rbfoundry.core.protocol import ORIGIN, Action, Protocol, Rule, Test


def render(protocol: Protocol) -> str:
    """Rules with the same `at` and trigger share a line, in the order of their first appearance."""
    lines = [f"protocol {protocol.name}", *["signed"] * protocol.signed]
    lines += [
        f"role {role.name} = {role.members.bit_count()}"
        for role in protocol.roles[1:]
        if role.name != "others"
    ]
    actions: dict[tuple[int, tuple[Test, ...]], list[str]] = {}
    for rule in protocol.rules:
        actions.setdefault((rule.at, rule.tests), []).append(action_text(protocol, rule))
    lines += [f"{trigger_text(protocol, *head)}: {', '.join(texts)}" for head, texts in actions.items()]
    return "\n".join(lines) + "\n"


def trigger_text(protocol: Protocol, at: int, tests: tuple[Test, ...]) -> str:
    """A rule's line up to the colon."""
    if not tests:
        return "on broadcast"
    place = "" if at == protocol.everyone else f"at {set_text(protocol, at)} "
    return f"{place}on {' and '.join(_test_text(protocol, test) for test in tests)}"


def action_text(protocol: Protocol, rule: Rule) -> str:
    if rule.action is Action.DELIVER:
        return "deliver"
    ring = f"next {rule.next} of " if rule.next else ""
    return f"{rule.action.name.lower()} {protocol.types[rule.type]} to {ring}{set_text(protocol, rule.to)}"


def set_text(protocol: Protocol, nodes: int) -> str:
    """The name of a set, which must be a union of the protocol's roles."""
    if nodes == (everyone := protocol.everyone):
        return "all"
    if nodes == everyone & ~ORIGIN:
        return "others"
    names, covered = list[str](), 0
    for name, members in protocol.roles:
        if members & nodes or not (nodes or members or names):
            names.append(name)
            covered += members
    if not names or covered != nodes:
        raise ValueError(f"the set {nodes:#b} is not a union of the roles of {protocol.name}")
    return "+".join(names)


def _test_text(protocol: Protocol, test: Test) -> str:
    count = "" if test.count == 1 else f"{test.count} of "
    return f"{protocol.types[test.type]} from {count}{set_text(protocol, test.senders)}"
