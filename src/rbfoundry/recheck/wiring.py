"""Who can hear what from whom, worked out once from the rules. It knows nothing of solvers."""

from typing import NamedTuple

from rbfoundry.recheck.reader import ORIGIN, Rule, Test, paired_with, ranks

Feeds = tuple[tuple[int, int], ...]
"""Pairs of a rule's index and the senders whose messages by that rule reach a given node."""


class Inbox(NamedTuple):
    """One test as one node sees it.

    `cells` splits the test's senders so that no test of this type at this node tells two of a cell apart.
    """

    test: Test
    feeds: Feeds
    cells: tuple[int, ...]


def _split(blocks: list[int], masks: set[int]) -> list[int]:
    for mask in sorted(masks):
        blocks = [part for block in blocks for part in (block & mask, block & ~mask) if part]
    return blocks


class Wiring:
    """`inboxes[rule, node]` holds a rule's tests at each node that runs it.

    `cuts` are the sets of pairs that may be cut. Nodes that any of them tells apart are in different classes.
    If the messages are `signed`, the value 1 exists only under an origin that lies.
    """

    def __init__(
        self, n: int, rules: tuple[Rule, ...], cuts: frozenset[int] = frozenset(), signed: bool = False
    ) -> None:
        self.n = n
        self.everyone = (1 << n) - 1
        self.rules = rules
        self.cuts = cuts
        self.signed = signed
        self.classes = self._interchangeable()
        self.inboxes: dict[tuple[int, int], tuple[Inbox, ...]] = {}
        for members in self.classes:
            for index, inboxes in self._inboxes_at(next(ranks(members))).items():
                for node in ranks(members):
                    self.inboxes[index, node] = inboxes

    def forgers(self, liars: int) -> int:
        """Those of the liars that can send the value 1."""
        return 0 if self.signed and not liars & ORIGIN else liars

    def _interchangeable(self) -> list[int]:
        """Sets of nodes within which any permutation maps the rules to themselves, and each cut to itself."""
        masks = {ORIGIN, *(paired_with(cut, node) for cut in self.cuts for node in range(self.n))}
        for rule in self.rules:
            targets = {rule.targets[node] for node in ranks(rule.at)} if rule.targets else set()
            if len(targets) > 1:
                return [1 << node for node in range(self.n)]
            masks |= {rule.at, *targets, *(test.senders for test in rule.tests)}
        return _split([self.everyone], masks)

    def _inboxes_at(self, node: int) -> dict[int, tuple[Inbox, ...]]:
        mine = {index: rule for index, rule in enumerate(self.rules) if rule.at >> node & 1}
        tests = {test for rule in mine.values() for test in rule.tests}
        inboxes = {}
        for kind in {test.type for test in tests}:
            rivals = [test for test in tests if test.type == kind]
            cells = _split([self.everyone], {test.senders for test in rivals})
            feeds = [
                (index, sum(1 << sender for sender in ranks(rule.at) if rule.targets[sender] >> node & 1))
                for index, rule in enumerate(self.rules)
                if rule.type == kind
            ]
            for test in rivals:
                inboxes[test] = Inbox(
                    test,
                    tuple((index, mask & test.senders) for index, mask in feeds if mask & test.senders),
                    tuple(cell for cell in cells if cell & test.senders),
                )
        return {index: tuple(inboxes[test] for test in rule.tests) for index, rule in mine.items()}
