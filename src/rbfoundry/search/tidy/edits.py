"""Random edits that may let a protocol be stated in fewer lines. None is sure to keep it right.

They add and remove whole roles, so they never split one.
"""

from collections.abc import Callable, Iterable, Sequence
from random import Random

from rbfoundry.core.protocol import ORIGIN, Action, Test
from rbfoundry.search.tidy.lines import NOTHING, Act, Line, Lines, joined, readers, united, writers

_EVERYONE = -1
_KIN_TRIES = 6


def _triggered(at: int, tests: Iterable[Test], acts: tuple[Act, ...]) -> Line:
    """Nothing, if the trigger could never hold or would ask for nothing."""
    kept = tuple(sorted({test for test in tests if test.count > 0}))
    holds = kept and all(test.count <= test.senders.bit_count() for test in kept)
    return Line(at, kept, acts) if holds else NOTHING


class Editor:
    """Each edit is given a line with a trigger to start from, and returns all the lines."""

    def __init__(self, random: Random, lines: Lines, roles: Sequence[int]) -> None:
        self._random, self._lines, self._roles = random, lines, roles
        self._with_tests = [line for line in lines if line.tests]

    def edited(self) -> Lines:
        return joined(self._random.choice(_EDITS)(self, self._random.choice(self._with_tests)))

    def _replacing(self, old: Sequence[Line], *new: Line) -> list[Line]:
        return [*(line for line in self._lines if line not in old), *new]

    def _role_in(self, nodes: int) -> int:
        return self._random.choice([role for role in self._roles if role & nodes] or self._roles)

    def _chance(self, odds: float) -> bool:
        return self._random.random() < odds

    def _kin(self, line: Line) -> Line:
        """Another line, most likely one at the same nodes or one that reads much the same."""

        def distance(other: Line) -> float:
            if other.at & line.at:
                return float("inf") if other is line else 8 * self._random.random()
            return _distance(line.tests, other.tests) + _distance(line.acts, other.acts)

        tries = min(len(self._with_tests), _KIN_TRIES)
        return min(self._random.sample(self._with_tests, tries), key=distance)

    def drop_line(self, line: Line) -> list[Line]:
        return self._replacing([line])

    def drop_test(self, line: Line) -> list[Line]:
        _, *tests = self._random.sample(line.tests, len(line.tests))
        if tests and self._chance(0.3):
            tests[0] = tests[0]._replace(count=tests[0].count + 1)
        return self._replacing([line], _triggered(line.at, tests, line.acts))

    def drop_act(self, line: Line) -> list[Line]:
        dropped = self._random.choice(line.acts)
        return self._replacing([line], line._replace(acts=tuple(act for act in line.acts if act != dropped)))

    def toggle_place(self, line: Line) -> list[Line]:
        role = self._role_in(self._random.choice((line.at, _EVERYONE)))
        return self._replacing([line], line._replace(at=line.at ^ role))

    def toggle_sender(self, line: Line) -> list[Line]:
        (kind, count, senders), *tests = self._random.sample(line.tests, len(line.tests))
        role = self._role_in(
            self._random.choice((senders, line.at, writers(self._lines, kind, line.at) & ~senders))
        )
        if self._chance(0.3):
            count += -1 if senders & role else 1
        return self._replacing(
            [line], _triggered(line.at, [*tests, Test(kind, count, senders ^ role)], line.acts)
        )

    def recount(self, line: Line) -> list[Line]:
        test, *tests = self._random.sample(line.tests, len(line.tests))
        test = test._replace(count=test.count + self._random.choice((-1, 1)))
        return self._replacing([line], _triggered(line.at, [*tests, test], line.acts))

    def toggle_lock(self, _: Line) -> list[Line]:
        line = self._random.choice(self._lines)
        (action, kind, to), *acts = self._random.sample(line.acts, len(line.acts))
        if to:
            action = Action.SEND if action is Action.RELAY else Action.RELAY
        return self._replacing([line], line._replace(acts=united((*acts, (action, kind, to)))))

    def retarget(self, _: Line) -> list[Line]:
        """Adds a target, removes one, or both, in all the lines that send one type from one place."""
        at, _tests, acts = self._random.choice(self._lines)
        _action, chosen, targets = self._random.choice(acts)
        old, new = self._role_in(targets), self._role_in(~targets)
        change = self._random.choice((self._role_in(at), old, new, old | new))

        def changed(line: Line) -> Line:
            acts = (
                (action, kind, to & ~change | change & ~targets if to and kind == chosen else to)
                for action, kind, to in line.acts
            )
            return line._replace(acts=united(tuple(acts)))

        return [changed(line) if line.at & at else line for line in self._lines]

    def adopt_trigger(self, line: Line) -> list[Line]:
        return self._replacing([line], line._replace(tests=self._kin(line).tests))

    def move_act(self, line: Line) -> list[Line]:
        """One action gets another line's trigger, as well as its own or in its place."""
        act, *acts = self._random.sample(line.acts, len(line.acts))
        kept = line if self._chance(0.5) else line._replace(acts=united(tuple(acts)))
        return self._replacing([line], kept, Line(line.at, self._kin(line).tests, (act,)))

    def join(self, line: Line) -> list[Line]:
        """One line runs at the nodes of two, and counts the senders of one, of either or of both."""
        other, tests = self._kin(line), list(line.tests)
        if [test.type for test in tests] == [test.type for test in other.tests] and self._chance(0.75):
            blend = int.__and__ if self._chance(0.3) else int.__or__
            pairs = zip(tests, other.tests, strict=True)
            tests = [one._replace(senders=blend(one.senders, two.senders)) for one, two in pairs]
        acts = united(line.acts + other.acts) if self._chance(0.7) else line.acts
        return self._replacing([line, other], _triggered(line.at | other.at, tests, acts))

    def twin(self, _: Line) -> list[Line]:
        """One role does as another, and is treated as that one is. Some lines may name both for either."""
        model = self._role_in(~ORIGIN)
        both = model | self._role_in(~ORIGIN & ~model) & ~ORIGIN
        generosity = self._random.randrange(3)

        def like(nodes: int, *, either: bool = False) -> int:
            return nodes | both if nodes & (both if either else model) else nodes & ~both

        lines = []
        for at, tests, acts in self._lines:
            own = generosity > 0 and bool(at & model)
            acts = united(tuple((action, kind, like(to, either=own)) for action, kind, to in acts))
            again = (
                Test(kind, count, like(senders, either=own or generosity > 1))
                for kind, count, senders in tests
            )
            lines.append(_triggered(like(at), again, acts) if tests else Line(at, (), acts))
        return lines

    def retype(self, line: Line) -> list[Line]:
        """A role sends one type in place of another, and is counted with the other senders of that type."""
        role = self._role_in(line.at if self._chance(0.9) else ORIGIN)
        sent = [kind for one in self._lines if one.at & role for _, kind, to in one.acts if to]
        new = self._random.choice(self._random.choice(self._with_tests).tests).type
        if (old := self._random.choice(sent or [new])) == new:
            return list(self._lines)
        renamed = {old: new, new: old} if self._chance(0.5) else {old: new}
        counting = {new: readers(self._lines, old, role) for old, new in renamed.items()}
        lines = []
        for at, tests, acts in self._lines:
            counted = [kind for kind, nodes in counting.items() if nodes & at]
            one = (
                _triggered(at, _recounted(tests, role, renamed, counted), acts)
                if tests
                else Line(at, (), acts)
            )
            acts = united(
                tuple((action, renamed.get(kind, kind) if to else 0, to) for action, kind, to in acts)
            )
            lines += [one._replace(at=one.at & ~role), Line(one.at & role, one.tests, acts)]
        return lines


def _recounted(tests: Sequence[Test], role: int, renamed: dict[int, int], counted: list[int]) -> list[Test]:
    """A trigger once the role's types are renamed. A test of that role alone joins one of the new type."""
    alone = {renamed[kind]: count for kind, count, senders in tests if kind in renamed and senders == role}
    others = []
    for kind, count, senders in tests:
        if kind in renamed:
            senders &= ~role
        if senders and senders != ORIGIN and kind in counted:
            count, senders = count + alone.pop(kind, 0), senders | role
        if senders:
            others.append(Test(kind, count, senders))
    return others + [Test(kind, count, role) for kind, count in alone.items()]


def _distance(some: Sequence[tuple[int, int, int]], others: Sequence[tuple[int, int, int]]) -> int:
    """Between two lines' tests, or their actions. Each ends in a set of nodes."""
    return sum(
        min(
            (one[2] ^ other[2]).bit_count() + 3 * (one[0] != other[0]) + 3 * (one[1] != other[1])
            for other in others
        )
        for one in some
    )


_EDITS: list[Callable[[Editor, Line], list[Line]]] = [
    *(Editor.drop_test, Editor.drop_act, Editor.toggle_place, Editor.recount, Editor.toggle_lock),
    *(Editor.retarget, Editor.adopt_trigger, Editor.move_act, Editor.retype) * 2,
    *(Editor.drop_line, Editor.toggle_sender) * 3,
    *(Editor.join,) * 4,
    *(Editor.twin,) * 6,
]
