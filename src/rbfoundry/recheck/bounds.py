"""Rules out violations one placement of the faults at a time, by branch and bound (native/bounds.c).

It is a shortcut that can only say "no violation here". What it leaves open or finds too hard goes to the SAT
solver. Steps 1 and 2 of export/ENCODING.md.j2 let it look for a final state, in which crashers too have heard
their sure senders and taken every step. A node's *sure* senders are the correct nodes that are not cut off
from it. Steps 8, 10 and 11 say which placements are enough.

A step is *taken* with a value if one of its triggers holds for the value in that state and, for a `send`, the
lock holds the value. Each branch decides whether one step is taken with 0, and three bounds follow:

1. The steps taken with 1 are among those that follow when every message with 1 arrives, the liars send them
   all if they can, and no `send` passes a lock known to hold 0. Only the locks of those steps can hold 1.
2. A step that sure senders' taken steps enable is taken with 0, unless it is a `send` whose lock can hold 1.
3. Each step taken with 0 was first enabled by earlier such steps and some help: other senders' messages. The
   node still has that help in the final state, so it must not force, as in 2, a step known to be untaken.

A violation needs a delivery of 1, or a correct node that cannot deliver 0. It also needs a delivery of 0, or
a correct origin, or a delivery of 1 with an origin that is no liar. (If the origin lies and only 1 is
delivered, swap the values.) A branch ends when the bounds exclude that or contradict each other.

When a node's step has been tried as taken, the other branch has it untaken at all of the node's twins: a
state in which a twin takes it becomes one of the first branch when the two nodes are exchanged.
"""

import math
import random
from collections import defaultdict
from typing import Any

from rbfoundry.recheck._native import ffi, lib
from rbfoundry.recheck.placement import full_placements
from rbfoundry.recheck.reader import Faults, Listed, Placement, paired_with, ranks
from rbfoundry.recheck.wiring import Inbox, Wiring

MOST_PLACEMENTS = 50_000
# Effort is counted in triggers tried.
SECONDS_FOR_A_TRIGGER = 1e-8
FIRST_EFFORT = 3_000_000  # for one placement, and in all before any forecast
MOST_EFFORT = 50_000_000  # for one placement, as the clock cannot interrupt it
EFFORT_GROWTH = 4


def _rows(wiring: Wiring) -> dict[tuple[int, int], int]:
    """The row of each rule at each node. The nodes of a class have their steps in the same rows."""
    rows = {("deliver", "", 0): int(lib.DELIVER)}
    target_sets: dict[tuple[int, str, str], dict[int, int]] = defaultdict(dict)
    row_of = {}
    for index, node in wiring.inboxes:
        rule = wiring.rules[index]
        seen = target_sets[node, rule.action, rule.type]
        number = seen.setdefault(rule.targets[node] if rule.type else 0, len(seen))
        row_of[index, node] = rows.setdefault((rule.action, rule.type, number), len(rows))
    return row_of


class Bounds:
    """`left` holds the placements that are still to be tried. It is None if they are not all listed."""

    def __init__(self, wiring: Wiring, faults: Faults | Listed) -> None:
        self._wiring = wiring
        self._row_of = _rows(wiring)
        self._types: dict[str, int] = {}
        self._arrays: list[Any] = []  # The question points into them.
        self._question = ffi.new("Question *", {"rows": max(self._row_of.values(), default=0) + 1})
        self._effort, self._spent, self._tried = FIRST_EFFORT, 0, 0
        self.left: list[Placement] | None = None
        if self._question.rows <= lib.ROWS:
            self.left = full_placements(wiring, faults, MOST_PLACEMENTS)
        if self.left:
            random.Random(0).shuffle(self.left)  # so that those tried are a fair sample
            self._describe_rules()

    def _array(self, kind: str, items: list[Any]) -> tuple[int, Any]:
        self._arrays.append(ffi.new(f"{kind}[]", items))
        return len(items), self._arrays[-1]

    def _type(self, name: str) -> int:
        return self._types.setdefault(name, len(self._types))

    def _test(self, inbox: Inbox) -> tuple[Any, ...]:
        feeds: dict[int, int] = defaultdict(int)
        for index, senders in inbox.feeds:
            for sender in ranks(senders):
                feeds[self._row_of[index, sender]] |= 1 << sender
        kind, threshold, senders = inbox.test
        unreachable = lib.NODES + 1  # A threshold can be any large number.
        return (
            self._type(kind),
            min(threshold, unreachable),
            senders,
            *self._array("struct Feed", [*feeds.items()]),
        )

    def _describe_rules(self) -> None:
        wiring, question = self._wiring, self._question
        inboxes = dict.fromkeys(inbox for inboxes in wiring.inboxes.values() for inbox in inboxes)
        tests = {inbox: self._test(inbox) for inbox in inboxes}
        triggers = defaultdict(list)
        for (index, node), row in self._row_of.items():
            rule = wiring.rules[index]
            question.at[row] |= 1 << node
            question.obeys_lock[row] = rule.action == "send"
            question.type[row] = self._type(rule.type) if rule.type else 0
            triggers[row, node].append(self._array("Test", [tests[i] for i in wiring.inboxes[index, node]]))
        for (row, node), ways in triggers.items():
            question.step[row][node] = self._array("struct Trigger", ways)
        for members in wiring.classes:
            for node in ranks(members):
                question.class_of[node] = members

    def forecast(self) -> float:
        """A guess at the seconds still needed. It is 0 while there is too little to go by."""
        if self.left is None:
            return math.inf
        if self._spent < FIRST_EFFORT:
            return 0.0
        return SECONDS_FOR_A_TRIGGER * self._spent / max(self._tried, 1) * len(self.left)

    def try_next(self) -> Placement | None:
        """Work on one placement. If it is returned, it has left the list without being ruled out."""
        if not self.left:
            return None
        question, placement, everyone = self._question, self.left[-1], self._wiring.everyone
        question.liars, question.faulty = placement.liars, placement.faulty
        question.forgers = self._wiring.forgers(placement.liars)
        question.correct = everyone & ~placement.faulty
        question.sure = [question.correct & ~paired_with(placement.cut, at) for at in range(self._wiring.n)]
        question.counted = everyone & ~placement.ignored
        question.effort = self._effort
        answer = lib.rule_out(question)
        self._spent += self._effort - question.effort
        if answer == lib.TOO_HARD:
            self._effort *= EFFORT_GROWTH
            self._spent += self._effort  # It will take much more, for all we know.
            if self._effort > MOST_EFFORT:
                self.left = None
            return None
        self._tried += 1
        self.left.pop()
        return None if answer == lib.RULED_OUT else placement
