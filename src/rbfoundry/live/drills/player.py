"""One node in all the drills at once: correct in some, and a liar or a crasher in others.

It takes the steps of `core.step.Node`, on sets of drills. A test holds the two to the same results.
"""

from collections import defaultdict

from rbfoundry.core.protocol import Action, Protocol, ranks
from rbfoundry.core.step import LocalRule, Program
from rbfoundry.live.drills.plans import Part

PHASES = (1, 0, 1)  # the value that travels in each

Message = tuple[int, int, int]  # type, value, and the drills in which it is sent


class Player:
    def __init__(self, protocol: Protocol, me: int, part: Part, drills: int) -> None:
        self._me, self._part, every = me, part, (1 << drills) - 1
        self._rules = Program(protocol, me).rules
        self._honest, self._phase = every ^ part.lying, -1
        self._due: tuple[set[int], set[int]] = set(), set()  # by value: the rules that may have more to do
        self._locks = [[0, 0] for _ in protocol.types]  # by type and value
        # By type and senders, and by value: for each k from 0, the drills in which k or more have been heard.
        self._heard: dict[tuple[int, int], tuple[list[int], list[int]]] = {}
        self._testing = defaultdict[tuple[int, int], list[int]](list)  # the rules that read each of those
        for number, rule in enumerate(self._rules):
            for kind, count, senders in rule.tests:
                self._testing[kind, senders].append(number)
                for at_least in self._heard.setdefault((kind, senders), ([every], [every])):
                    at_least += [0] * (count + 1 - len(at_least))
        # By type, value and receiver. Its lies all leave at once.
        self._unsent = defaultdict[tuple[int, int, int], int](int)
        self._may_arrive: dict[tuple[int, int, int], int] = {}  # where it is neither lost nor sent already
        for kind, reach in enumerate(part.reach):
            for receiver, both in reach.items():
                cut = part.cut[receiver]
                lossy, alive = part.crashing | cut, every ^ cut & part.dead
                for value, reached in enumerate(both):
                    if receiver == me:
                        self._may_arrive[kind, value, me] = every
                    else:
                        self._may_arrive[kind, value, receiver] = (every ^ lossy | reached) & alive
                        self._unsent[kind, value, receiver] = part.lying & reached

    def enter(self, phase: int) -> None:
        self._phase = phase
        self._due[PHASES[phase]].update(range(len(self._rules)))

    def receive(self, sender: int, message: Message) -> None:
        """It has no effect before its phase. A sender names each drill once for a type and a value."""
        kind, value, drills = message
        for (tested, senders), both in self._heard.items():
            if tested == kind and senders >> sender & 1:
                at_least = both[value]
                for count in range(len(at_least) - 1, 0, -1):
                    at_least[count] |= at_least[count - 1] & drills
                self._due[value].update(self._testing[kind, senders])

    def run(self) -> dict[int, list[Message]]:
        """Take every send step of this phase. Returns the new messages by receiver."""
        value = PHASES[self._phase]
        while self._phase >= 0 and self._due[value]:
            rule = self._rules[self._due[value].pop()]
            if rule.action is not Action.DELIVER and rule.targets and (drills := self._holds(rule, value)):
                locks = self._locks[rule.type]
                unlocked = drills ^ drills & locks[1 - value]
                locks[value] |= unlocked
                self._send(rule, value, drills if rule.action is Action.RELAY else unlocked)
        outgoing = defaultdict[int, list[Message]](list)
        for (kind, carried, receiver), drills in self._unsent.items():
            if drills:
                outgoing[receiver].append((kind, carried, drills))
        self._unsent.clear()
        return outgoing

    def deliver(self) -> tuple[int, int]:
        """After the last phase: the drills in which this node delivers 0, and those in which 1."""
        may = [0, 0]
        for rule in self._rules:
            for value in (0, 1) if rule.action is Action.DELIVER else ():
                may[value] |= self._holds(rule, value)
        one = may[1] & (self._part.prefers_one | ~may[0])
        return may[0] & ~one, one

    def _send(self, rule: LocalRule, value: int, drills: int) -> None:
        """A message that no rule counts is left out."""
        for receiver in ranks(rule.targets):
            if fresh := drills & self._may_arrive.get(key := (rule.type, value, receiver), 0):
                self._may_arrive[key] ^= fresh
                if receiver == self._me:
                    self.receive(receiver, (rule.type, value, fresh))
                else:
                    self._unsent[key] |= fresh

    def _holds(self, rule: LocalRule, value: int) -> int:
        drills = self._honest if rule.tests or value == 0 else 0
        for kind, count, senders in rule.tests:
            drills &= self._heard[kind, senders][value][count]
            if self._phase == 0:
                drills &= self._part.early[kind]
        return drills
