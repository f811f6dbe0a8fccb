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
        self._me, self._part = me, part
        self._rules = Program(protocol, me).rules
        self._honest = (1 << drills) - 1 ^ part.lying
        self._phase = -1
        self._news = False  # something has arrived, or a phase has begun, since the rules last ran
        self._arrived: defaultdict[tuple[int, int, int], int] = defaultdict(int)  # by type, value and sender
        self._fired: defaultdict[tuple[int, int], int] = defaultdict(int)  # by rule and value
        self._sent: defaultdict[tuple[int, int, int], int] = defaultdict(int)  # by type, value and receiver
        self._locks = [[0, 0] for _ in protocol.types]  # by type and value
        self._unsent = {  # by type, value and receiver: all its lies, at first
            (kind, value, receiver): part.lying & drills
            for kind, reach in enumerate(part.reach)
            for receiver in reach.keys() - {me}
            for value, drills in enumerate(reach[receiver])
        }

    def enter(self, phase: int) -> None:
        self._phase, self._news = phase, True

    def receive(self, sender: int, message: Message) -> None:
        """It waits here until its phase."""
        kind, value, drills = message
        self._arrived[kind, value, sender] |= drills
        self._news |= self._phase >= 0 and value == PHASES[self._phase]

    def run(self) -> dict[int, list[Message]]:
        """Take every send step of this phase. Returns the new messages by receiver."""
        while self._news:
            self._news = False
            self._run_rules(PHASES[self._phase])
        outgoing: defaultdict[int, list[Message]] = defaultdict(list)
        for (kind, value, receiver), drills in self._unsent.items():
            if fresh := drills & ~self._sent[kind, value, receiver]:
                self._sent[kind, value, receiver] |= fresh
                outgoing[receiver].append((kind, value, fresh))
        self._unsent = {}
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

    def _run_rules(self, value: int) -> None:
        counted: dict[tuple[int, int], list[int]] = {}
        for number, rule in enumerate(self._rules):
            if rule.action is Action.DELIVER or not rule.targets:
                continue
            if fresh := self._holds(rule, value, counted) & ~self._fired[number, value]:
                self._fired[number, value] |= fresh
                locks = self._locks[rule.type]
                unlocked = fresh & ~locks[1 - value]
                locks[value] |= unlocked
                self._send(rule.type, value, rule.targets, fresh if rule.action is Action.RELAY else unlocked)

    def _send(self, kind: int, value: int, receivers: int, drills: int) -> None:
        """A message that no rule counts is left out."""
        part = self._part
        for receiver in part.reach[kind].keys() & ranks(receivers):
            if receiver == self._me:
                self.receive(receiver, (kind, value, drills))
            else:
                cut = part.cut[receiver]
                lost = (part.crashing | cut) & ~part.reach[kind][receiver][value] | cut & part.dead
                key = kind, value, receiver
                self._unsent[key] = self._unsent.get(key, 0) | drills ^ drills & lost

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
