"""Points out likely slips in a protocol. Advice only: it never changes a verdict."""

from rbfoundry.core.adversary import Adversary, Faults
from rbfoundry.core.protocol import Action, Protocol, Test, mask, ranks
from rbfoundry.language.cost import floodable
from rbfoundry.language.printer import set_text, trigger_text


def slips(protocol: Protocol, model: Faults) -> list[str]:
    sends = [rule for rule in protocol.rules if rule.action is not Action.DELIVER]
    sent = {rule.type for rule in sends}
    tested = {test.type for rule in protocol.rules for test in rule.tests}
    found = [f"{protocol.types[kind]} is tested, but no rule sends it" for kind in sorted(tested - sent)]
    found += [f"{protocol.types[kind]} is sent, but no rule tests it" for kind in sorted(sent - tested)]

    writers: dict[tuple[int, int], int] = {}  # (type, receiver) -> the nodes with a rule that sends it there
    for rule in sends:
        for sender in ranks(rule.at):
            for receiver in ranks(rule.targets(sender)):
                writers[rule.type, receiver] = writers.get((rule.type, receiver), 0) | 1 << sender
    for rule in protocol.rules:
        for test in rule.tests:
            if rule.at and test.type in sent:
                most = max(
                    (writers.get((test.type, r), 0) & test.senders).bit_count() for r in ranks(rule.at)
                )
                if test.count > most:
                    head = trigger_text(protocol, rule.at, rule.tests) if _shows(protocol, rule.tests) else ""
                    found.append(_starved(protocol, head, test, most))

    if not any(not rule.tests for rule in sends) and protocol.n > 1:
        found.append("no 'on broadcast' rule sends anything, so a broadcast never starts")
    deliverers = mask(r for rule in protocol.rules if rule.action is Action.DELIVER for r in ranks(rule.at))
    if left_out := protocol.everyone & ~deliverers:
        found.append(f"no rule delivers at {set_text(protocol, left_out)}")
    if floodable(protocol, model):
        found.append(
            "liars alone can trigger a 'relay' rule, which may flood the group, so nodes refuse this protocol"
        )
    if _is_idly_uniform(model):
        found.append("'uniform' adds nothing here, because the model has no crashers")
    return list(dict.fromkeys(found))


def _is_idly_uniform(model: Faults) -> bool:
    if isinstance(model, Adversary):
        return any(each.uniform for each in model.models) and not any(p.uniform for p in model.placements)
    return model.uniform and not model.crashes


def _shows(protocol: Protocol, tests: tuple[Test, ...]) -> bool:
    """Whether the counts are still as written: the parser cuts those above n."""
    return all(test.count <= protocol.n for test in tests)


def _starved(protocol: Protocol, head: str, test: Test, most: int) -> str:
    kind, senders, size = (
        protocol.types[test.type],
        set_text(protocol, test.senders),
        test.senders.bit_count(),
    )
    rule = f"'{head}'" if head else f"a test of {kind}"
    if test.count > size:
        return f"{rule} never holds: it counts more senders than the {size} in {senders}"
    return f"{rule} cannot hold without liars: at most {most} of {senders} send {kind} there"
