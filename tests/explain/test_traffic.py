"""The stated bound on traffic holds when a liar makes the origin send before it broadcasts."""

import pytest

from rbfoundry.core.model import Model
from rbfoundry.core.protocol import ranks
from rbfoundry.core.step import Node, Program
from rbfoundry.explain.facts import most_messages
from rbfoundry.language.parse import parse

MODEL, LIAR = Model(5, liars=1), 4
TEXT = """protocol p
role voters = 3
role observer = 1
on broadcast: {action} STATUS to others
at origin on ASK from observer: send STATUS to others
"""
RELAYED = "at voters on STATUS from 2 of origin+observer: relay NEWS to others\n"


def sent_by_correct_nodes(protocol):
    """The liar sends every type with both values to everyone, and the origin broadcasts after that."""
    nodes = {rank: Node(Program(protocol, rank), None if rank else 0) for rank in range(LIAR)}
    flying = [(LIAR, to, kind, x) for x in (1, 0) for to in nodes for kind in range(len(protocol.types))]
    count = 0

    def run(rank, rules, value):
        nonlocal count
        for kind, receivers in nodes[rank].run(rules, value)[0]:
            count += (receivers & ~(1 << rank)).bit_count()
            flying.extend((rank, to, kind, value) for to in ranks(receivers) if to in nodes)

    for rules in ((), nodes[0].program.on_broadcast):
        run(0, rules, 0)
        while flying:
            by, to, kind, value = flying.pop(0)
            nodes[to].receive(by, kind, value)
            run(to, nodes[to].program.on_receive[kind], value)
    return count


@pytest.mark.parametrize("more", ["", RELAYED])
@pytest.mark.parametrize("action", ["send", "relay"])
def test_a_relay_at_the_broadcast_ignores_the_origins_lock(action, more):
    protocol = parse(TEXT.format(action=action) + more, MODEL)
    assert most_messages(protocol, MODEL) == sent_by_correct_nodes(protocol) > 0
