"""One node in all the drills at once: correct in some, and a liar or a crasher in others.

It takes the steps of `core.step.Node`, on sets of drills. A test holds the two to the same results.
"""

from collections import defaultdict

from rbfoundry.core.protocol import Action, Protocol, Test, ranks
from rbfoundry.core.step import LocalRule, Program
from rbfoundry.live.drills.plans import Part

PHASES = (1, 0, 1)  # the value that travels in each

Message = tuple[int, int, int]  # type, value, and the drills in which it is sent


class Player:
    def __init__(self, protocol: Protocol, me: int, part: Part, drills: int) -> None:
        self._n, self._me, self._part = protocol.n, me, part
        self._rules = Program(protocol, me).rules
        self._honest = (1 << drills) - 1 ^ part.lying
        self._phase = -1
        self._arrived: defaultdict[tuple[int, int, int], int] = defaultdict(int)  # by type, value and sender
        self._sent: defaultdict[tuple[int, int, int], int] = defaultdict(int)  # by type, value and receiver
        self._locks = [[0, 0] for _ in protocol.types]  # by type and value

    def enter(self, phase: int) -> None:
        self._phase = phase

    def receive(self, sender: int, message: Message) -> None:
        """It waits here until its phase."""
        kind, value, drills = message
        self._arrived[kind, value, sender] |= drills

    def run(self) -> dict[int, list[Message]]:
        """Take every send step of this phase. Returns the new messages by receiver."""
        outgoing: defaultdict[int, list[Message]] = defaultdict(list)
        while self._phase >= 0:
            value = PHASES[self._phase]
            for (kind, receiver), drills in self._sends(value).items():
                if fresh := drills & ~self._sent[kind, value, receiver]:
                    self._sent[kind, value, receiver] |= fresh
                    outgoing[receiver].append((kind, value, fresh))
            if self._me not in outgoing:
                break
            for message in outgoing.pop(self._me):
                self.receive(self._me, message)
        return outgoing

    def deliver(self) -> tuple[int, int]:
        """After the last phase: the drills in which this node delivers 0, and those in which 1."""
        may = [0, 0]
        for value in (0, 1):
            counted: dict[tuple[int, int], list[int]] = {}
            for rule in self._rules:
                if rule.action is Action.DELIVER:
                    may[value] |= self._holds(rule, value, counted)
        one = may[1] & (self._part.prefers_one | ~may[0])
        return may[0] & ~one, one

    def _sends(self, value: int) -> dict[tuple[int, int], int]:
        """All that has left this node with `value` so far, by type and receiver."""
        part = self._part
        wanted: defaultdict[tuple[int, int], int] = defaultdict(int)
        counted: dict[tuple[int, int], list[int]] = {}
        for rule in self._rules:
            if rule.action is not Action.DELIVER and rule.targets:
                locks, holds = self._locks[rule.type], self._holds(rule, value, counted)
                unlocked = holds & ~locks[1 - value]
                locks[value] |= unlocked
                for receiver in ranks(rule.targets):
                    wanted[rule.type, receiver] |= holds if rule.action is Action.RELAY else unlocked
        for kind, reach in enumerate(part.reach):
            for receiver in range(self._n):
                if receiver != self._me and (part.lying or (kind, receiver) in wanted):
                    allowed = reach[receiver][value]
                    kept = wanted[kind, receiver] & (allowed | ~part.crashing)
                    wanted[kind, receiver] = kept | part.lying & allowed
        return wanted

    def _holds(self, rule: LocalRule, value: int, counted: dict[tuple[int, int], list[int]]) -> int:
        drills = self._honest if rule.tests or value == 0 else 0
        for test in rule.tests:
            if (test.type, test.senders) not in counted:
                counted[test.type, test.senders] = self._count(test, value)
            at_least = counted[test.type, test.senders]
            drills &= at_least[test.count] if test.count < len(at_least) else 0
        return drills

    def _count(self, test: Test, value: int) -> list[int]:
        """For each k from 0, the drills in which k or more of the test's senders have been heard."""
        at_least = [self._part.early[test.type] if self._phase == 0 else self._honest]
        for sender in ranks(test.senders):
            if heard := self._arrived.get((test.type, value, sender)):
                at_least.append(0)
                for count in range(len(at_least) - 1, 0, -1):
                    at_least[count] |= at_least[count - 1] & heard
        return at_least
