"""One concrete run, played in rounds under an adversary's choices. It knows nothing of solvers.

Every `failed` from the re-checker is a violation in the final state of such a run.
"""

from collections.abc import Mapping
from typing import NamedTuple

from rbfoundry.recheck.reader import ORIGIN, paired_with, ranks
from rbfoundry.recheck.wiring import Inbox, Wiring


class Adversary(NamedTuple):
    """The choices that fix a run.

    `takes[node, type, value, cell]` is how many messages the node accepts from the cell's senders that are
    faulty or cut off from it: the first on offer. `locks[node, type]` is the value that the node waits for
    before it sends that type.
    """

    liars: int = 0
    faulty: int = 0
    takes: Mapping[tuple[int, str, int, int], int] = {}
    locks: Mapping[tuple[int, str], int] = {}
    cut: int = 0


class Run:
    """`fired[value][rule]` is the set of nodes that have acted by that rule for that value.

    For a deliver rule it is the nodes that may deliver: deliveries enable nothing, so they can come last.
    """

    def __init__(self, wiring: Wiring, adversary: Adversary) -> None:
        self.wiring = wiring
        self.adversary = adversary
        self.values = (0, 1) if wiring.forgers(adversary.liars) else (0,)
        self.fired = [[0] * len(wiring.rules) for _ in (0, 1)]
        self._locks: dict[tuple[int, str], int] = {}
        self._waiting = [
            (index, node, value)
            for index, node in wiring.inboxes
            for value in self.values
            if not adversary.liars >> node & 1 and (value == 0 or wiring.rules[index].tests)
        ]

    def _holds(self, node: int, inbox: Inbox, value: int) -> bool:
        liars, faulty, takes, _, cut = self.adversary
        unsure = faulty | paired_with(cut, node)
        test, feeds, cells = inbox
        offered = liars
        for index, senders in feeds:
            offered |= self.fired[value][index] & senders
        heard = (offered & ~unsure).bit_count()
        if takes:
            for cell in cells:
                heard += min(
                    (offered & unsure & cell).bit_count(), takes.get((node, test.type, value, cell), 0)
                )
        return heard >= test.threshold

    def _enabled(self, index: int, node: int, value: int) -> bool:
        for inbox in self.wiring.inboxes[index, node]:  # noqa: SIM110 (the loop is twice as fast as all())
            if not self._holds(node, inbox, value):
                return False
        return True

    def round(self, patient: bool = False) -> bool:
        """Let messages arrive, take every step, and say if any was taken.

        While `patient`, a node takes an empty lock only with the value that the adversary chose.
        """
        moved = False
        for index, node, value in [step for step in self._waiting if self._enabled(*step)]:
            rule = self.wiring.rules[index]
            if rule.action != "deliver":
                lock = node, rule.type
                if patient and lock not in self._locks and self.adversary.locks.get(lock, value) != value:
                    continue
                if self._locks.setdefault(lock, value) != value and rule.action == "send":
                    continue
            self.fired[value][index] |= 1 << node
            moved = True
        self._waiting = [step for step in self._waiting if not self.fired[step[2]][step[0]] >> step[1] & 1]
        return moved

    def finish(self, patient: bool = False) -> int:
        """Play until no step is left, and say how many rounds that took."""
        rounds = 0
        while self.round(patient):
            rounds += 1
        return rounds

    def may_deliver(self, value: int) -> int:
        nodes = 0
        for rule, fired in zip(self.wiring.rules, self.fired[value], strict=True):
            if rule.action == "deliver":
                nodes |= fired
        return nodes

    def messages(self) -> list[tuple[int, int]]:
        """The sender and receiver of each message with the value 0, those to oneself aside."""
        reached: dict[tuple[int, str], int] = {}
        for rule, fired in zip(self.wiring.rules, self.fired[0], strict=True):
            for node in ranks(fired if rule.targets else 0):
                reached[node, rule.type] = reached.get((node, rule.type), 0) | rule.targets[node]
        return [(node, to) for (node, _), targets in reached.items() for to in ranks(targets) if to != node]

    def violation(self, uniform: bool) -> str | None:
        """A property that some choice of deliveries violates, once the run is finished."""
        correct = self.wiring.everyone & ~self.adversary.faulty
        counted = self.wiring.everyone & ~self.adversary.liars if uniform else correct
        zero, one = self.may_deliver(0) & counted, self.may_deliver(1) & counted
        if one and not self.adversary.liars & ORIGIN:
            return "integrity"
        if zero and one and (zero | one).bit_count() >= 2:
            return "consistency"
        if correct & ORIGIN and correct & ~zero:
            return "validity"
        if zero | one and correct & ~(zero | one):
            return "totality"
        return None
