"""Tells quickly whether an edited protocol is still right, by calling the checker's kernel directly.

It issues no verdict. It tries one placement at a time, and starts with those that defeated the last edits, so
most wrong edits cost a tenth of a millisecond.
"""

import time
from array import array
from collections.abc import Sequence
from dataclasses import replace
from functools import lru_cache
from typing import Any

from rbfoundry.check._native import ffi, lib
from rbfoundry.check.orders import SWEEPING
from rbfoundry.check.placements import placements
from rbfoundry.check.space import lay_out
from rbfoundry.core.accounts import Reduction
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.core.protocol import MAX_RULES, MAX_TESTS, MAX_TYPES, ORIGIN, Protocol
from rbfoundry.language.cost import cost, floodable
from rbfoundry.search.tidy.lines import DELIVER, Line, Lines, lines_of, most_messages, rules_of

_SUSPECTS = 8  # placements that are tried before the cost is worked out


class Oracle:
    """For edits of `protocol` that split no class of its nodes. After `deadline` it accepts nothing."""

    def __init__(self, protocol: Protocol, models: Sequence[Model], deadline: float) -> None:
        longest = max(len(rule.tests) for rule in protocol.rules)  # which no edit makes longer
        if len(protocol.rules) > MAX_RULES or len(protocol.types) > MAX_TYPES or longest > MAX_TESTS:
            raise InputError("the protocol has more rules, types or tests than the language allows")
        self._protocol, self._models = protocol, models
        self._worst = max(models, key=lambda model: model.f)
        self._cost = cost(protocol, self._worst)
        self._screens = [_Screen(protocol, model, deadline) for model in models]
        self._most_messages = most_messages(lines_of(protocol.rules))
        self._answers: dict[int, bool] = {}

    def may_afford(self, lines: Lines) -> bool:
        return most_messages(lines) <= self._most_messages

    def accepts(self, lines: Lines) -> bool:
        """Whether they are right and fit to serve, and no dearer or slower than the protocol."""
        if (key := hash(frozenset(lines))) not in self._answers:
            self._answers[key] = (
                sum(len(line.acts) for line in lines) <= MAX_RULES
                and all(screen.passes(lines, slice(_SUSPECTS)) for screen in self._screens)
                and self._is_as_cheap(replace(self._protocol, rules=tuple(rules_of(lines))))
                and all(screen.passes(lines, slice(_SUSPECTS, None)) for screen in self._screens)
            )
        return self._answers[key]

    def _is_as_cheap(self, edited: Protocol) -> bool:
        messages, steps = cost(edited, self._worst)
        if steps is None or steps > (self._cost.steps or 0) or messages > self._cost.messages:
            return False
        return not any(floodable(edited, model) for model in self._models)


class _Screen:
    """For one model."""

    def __init__(self, protocol: Protocol, model: Model, deadline: float) -> None:
        self._model, self._types, self._deadline = model, len(protocol.types), deadline
        self._is_signed = protocol.signed
        listed = placements(protocol.classes(), model, only_full=model.f + 2 <= model.n)
        self._placements = ffi.from_buffer("Placement[]", listed)
        self._suspects = list(range(len(self._placements)))
        self._sink = ffi.gc(ffi.new("Sink *"), lambda sink: lib.free(sink.made.bytes))
        self._store, self._position = ffi.new("Store *", {"count": 1}), ffi.new("uint64_t *")
        self._original = self._space_of(lines_of(protocol.rules))
        self._is_easy: dict[int, bool] = {}

    def passes(self, lines: Lines, suspects: slice) -> bool:
        """Under this part of the placements, which are kept in order of suspicion.

        An edit is refused as soon as a sweep leaves a state open, unless that happens to the original too.
        """
        space = self._space_of(lines)
        for index in self._suspects[suspects]:
            if self._closes(space, index, at_once=True):
                continue
            if index not in self._is_easy:
                self._is_easy[index] = self._closes(self._original, index, at_once=True)
            if self._is_easy[index] or not self._closes(space, index, at_once=False):
                self._suspects.remove(index)
                self._suspects.insert(0, index)
                return False
        return True

    def _space_of(self, lines: Lines) -> Any:
        sends, deliveries = zip(*map(_code_of, lines), strict=True)
        code = ffi.from_buffer("uint32_t[]", b"".join(sends + deliveries))
        rules = sum(len(line.acts) for line in lines)
        space = lay_out(
            self._model, self._types, Reduction.FULL, code, rules, self._placements, signed=self._is_signed
        )
        for branch in range(lib.BRANCHES):
            lib.space_set_order(space, branch, SWEEPING)
        return space

    def _closes(self, space: Any, index: int, *, at_once: bool) -> bool:
        """Whether a search ends without a violation. It starts from the placement's number, as a state."""
        self._store.space, width, made = space, lib.space_width(space), self._sink.made
        waiting, expanded = [index.to_bytes(width, "little")], 0
        searches = 2 if self._placements[index].liars & ORIGIN else 1
        while waiting:
            if (at_once and expanded + len(waiting) > searches) or time.monotonic() > self._deadline:
                return False
            self._store.states.bytes = _kept_alive = ffi.from_buffer("uint8_t[]", waiting.pop())
            self._position[0] = made.used = 0
            if lib.store_expand(self._store, self._position, 1, self._sink) != lib.DONE:
                return False
            waiting += [ffi.buffer(made.bytes + start, width)[:] for start in range(0, made.used, width)]
            expanded += 1
        return True


@lru_cache(maxsize=4096)
def _code_of(line: Line) -> tuple[bytes, bytes]:
    """The kernel's code for its sends, and for its delivery."""
    tests = [number for test in line.tests for number in test]
    sends, delivery = array("I"), array("I")
    for act in line.acts:
        (delivery if act == DELIVER else sends).extend((line.at, *act, 0, len(line.tests), *tests))
    return sends.tobytes(), delivery.tobytes()
