"""A live run's drills in one process: on the nodes' own players, and one by one on the step function."""

from random import Random

from rbfoundry.core.protocol import Action, ranks
from rbfoundry.core.step import Node, Program
from rbfoundry.live.drills.placements import place
from rbfoundry.live.drills.plans import draw_part
from rbfoundry.live.drills.player import PHASES, Player


def plan(protocol, model, seed):
    """The placements, and each node's part."""
    placed = place(protocol, model, Random(seed))
    sets = placed.drills, placed.lying, placed.crashing
    return placed, [draw_part(protocol, node, seed, *sets) for node in range(model.n)]


def play_all(protocol, placed, parts, rng):
    """What each node delivers, with the nodes run in a random order."""
    players = [Player(protocol, node, part, placed.drills) for node, part in enumerate(parts)]
    for phase in range(len(PHASES)):
        for player in players:
            player.enter(phase)
        waiting = set(range(protocol.n))
        while waiting:
            waiting.remove(sender := rng.choice(sorted(waiting)))
            for receiver, messages in players[sender].run().items():
                waiting.add(receiver)
                for message in messages:
                    players[receiver].receive(sender, message)
    return [player.deliver() for player in players]


def play_one(protocol, parts, drill):
    """What each node that does not lie delivers in one drill."""

    def has(drills):
        return drills >> drill & 1

    def reaches(sender, kind, receiver, value):
        """A part leaves out the receivers that it says do not count the message, so those all get it here."""
        return has(parts[sender].reach[kind].get(receiver, (-1, -1))[value])

    nodes = {
        node: Node(Program(protocol, node), 0 if node == 0 else None)
        for node, part in enumerate(parts)
        if not has(part.lying)
    }
    messages = {
        (liar, receiver, kind, value)
        for liar in range(len(parts))
        for kind in range(len(protocol.types))
        for receiver in nodes
        for value in (0, 1)
        if liar not in nodes and reaches(liar, kind, receiver, value)
    }
    for phase, value in enumerate(PHASES):
        known = None
        while known != messages:
            known = set(messages)
            for sender, receiver, kind, carried in known:
                if receiver in nodes and carried == value and (phase or has(parts[receiver].early[kind])):
                    nodes[receiver].receive(sender, kind, value)
            for me, node in nodes.items():
                rules = [rule for rule in node.program.rules if rule.action is not Action.DELIVER]
                for kind, receivers in node.run(rules, value)[0]:
                    messages |= {
                        (me, to, kind, value)
                        for to in ranks(receivers)
                        if to == me or not has(parts[me].crashing) or reaches(me, kind, to, value)
                    }
    return {
        me: next(filter(node.may_deliver, (1, 0) if has(parts[me].prefers_one) else (0, 1)), None)
        for me, node in nodes.items()
    }
