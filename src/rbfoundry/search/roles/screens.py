"""Chooses the trials that candidates face, and runs them natively. A pass here is a hint, never a verdict."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from rbfoundry.core.model import Model
from rbfoundry.core.trace import Deliver, Receive, Send, Trace
from rbfoundry.search.roles._native import ffi, lib
from rbfoundry.search.roles.rows import NEXT, TYPES, Entries, Ints, Kind


class Trial(NamedTuple):
    kind: Kind
    liars: int
    crashes: int = 0
    uniform: bool = False
    grading: bool = False


def trials_for(models: Sequence[Model]) -> list[Trial]:
    """The cheap trials first. Totality against one liar comes early, so that hopeless candidates rank low."""
    lying = [model for model in models if model.liars]
    trials = [Trial(kind, model.liars) for kind in (Kind.FLOOD, Kind.INTEGRITY) for model in lying]
    if lying and max(model.f for model in models) > 1:
        trials.append(Trial(Kind.TOTALITY, 1, grading=True))
    for kind in (Kind.VALIDITY, Kind.TOTALITY):
        trials += [Trial(kind, model.liars, model.crashes, model.uniform) for model in models]
    return list(dict.fromkeys(trials))[-lib.TRIALS :]


class Screens:
    """The screens for one group size and set of models, with the attacks learned from the checker so far."""

    def __init__(
        self, n: int, trials: Sequence[Trial], seed: int, *, probes: bool = True, rings: bool = True
    ) -> None:
        """Without `probes`, only the attacks learned from the checker try totality."""
        self._screen = ffi.new("Screen *", {"n": n, "probes": probes, "random": seed % 2**64})
        self._screen.trial_count = len(trials)
        self._screen.trials[0 : len(trials)] = trials
        self._rings = rings
        self.top_level = len(trials) + 1

    def cost(self, entries: Entries) -> None:
        """Prune and cost the entries. Those in which all deliver when no node is faulty get level 1."""
        if not self._rings:
            entries["rules"][:, :, NEXT] = 0
        lib.screen_cost(self._screen, len(entries), ffi.from_buffer("Entry[]", entries))

    def attack(
        self, entries: Entries, order: Ints, *, quota: int = 1 << 30, effort: int = 1, grades: bool = False
    ) -> int:
        """Try costed entries in `order` until `quota` new ones have passed. Returns how many were tried."""
        self._screen.grades = grades
        indices = ffi.from_buffer("int64_t[]", np.ascontiguousarray(order, np.int64))
        buffer = ffi.from_buffer("Entry[]", entries)
        return int(lib.screen_try(self._screen, len(order), indices, buffer, quota, effort))

    def learn(self, trace: Trace, model: Model, types: dict[str, int]) -> None:
        """Generalise a counterexample into an attack that later candidates must survive.

        What is kept: who is faulty, which locks the other value took, and which faulty links carried the
        watched value. What the rules then do is worked out afresh for each candidate.
        """
        liars = sum(1 << rank for rank in trace.liars)
        crashers = sum(1 << rank for rank in trace.crashers)
        faulty = liars | crashers
        deliveries = [step for step in trace.steps if isinstance(step, Deliver)]
        judged = [step for step in deliveries if model.uniform or not faulty >> step.node & 1]
        watched = judged[0].value if judged and liars & 1 else 0
        turned, locked = [0] * TYPES, [0] * TYPES
        links = [[~faulty & 0xFFFFFFFF] * lib.NODES for _ in range(TYPES)]
        for step in trace.steps:
            if isinstance(step, Receive):
                if step.value == watched and step.type in types:
                    links[types[step.type]][step.node] |= 1 << step.sender
                continue
            lock = types[step.type] if isinstance(step, Send) else 0
            if step.value != watched:
                turned[lock] |= 1 << step.node & ~locked[lock]
            locked[lock] |= 1 << step.node
        lib.screen_learn(self._screen, ffi.new("Attack *", (liars, crashers, model.uniform, turned, links)))
