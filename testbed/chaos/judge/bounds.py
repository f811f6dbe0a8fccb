"""The table of theorems in docs/bounds.md, row by row.

It repeats `language/theorems.py` on purpose: a slip there would otherwise be judged by itself.
"""

from collections.abc import Sequence

from rbfoundry.core.model import Model

ANY_STEPS = 4
"""No theorem tells this many steps from more."""


def fewest_messages(models: Sequence[Model], steps: int | None, signed: bool) -> int | None:
    """None if the theorems allow no protocol."""
    n, steps = models[0].n, ANY_STEPS if steps is None else steps
    f, liars = max(model.f for model in models), max(model.liars for model in models)
    uniform = [model for model in models if model.uniform and model.crashes]
    if n == 1:
        return 0
    refusals = {
        "A": liars >= 1 and 3 <= n <= liars + 2 * f,
        "B": any(n <= model.f + f for model in uniform),
        "C": steps == 0 or (steps == 1 and n >= 3 and bool(liars or uniform)),
        "5": not signed and liars >= 2 and 4 <= n < 2 * liars + 2 * f and steps <= 2,
    }
    # By Theorem S2, a signature leaves the rows for crashes. A liar is a crasher whose delivery never counts.
    forgers, uniform_liars = (0, [0] * len(uniform)) if signed else (liars, [one.liars for one in uniform])
    crashes = [model.crashes for model, lying in zip(uniform, uniform_liars, strict=True) if not lying]
    floors = {
        "1": [(n - 1) * min(f + forgers + 1, n - 1)],
        "2": [(n - 1) * (f + forgers + 1) + f + lying + 1 for lying in uniform_liars if n >= f + 2],
        "3": [(c + 1) * (n + min(c - 1, 2)) for c in crashes],
        "4": [2 * c * n for c in crashes if steps <= 2],
        "4b": [4 * n + 9 for c in crashes if c == 3 and steps <= 3],
        "6": [(2 * f + 3) * (n - 1) - 1] if forgers >= 2 and n >= 4 and steps <= 2 else [],
        "S4": [(f + liars) * (n - 1) + f + 1] if signed and liars and n > liars + 2 * f else [],
    }
    return None if any(refusals.values()) else max(floor for row in floors.values() for floor in row)


def cost_of_a_listener(models: Sequence[Model]) -> int | None:
    """By Lemma 5, each new node takes this many messages, and all of them one step. None if it is silent."""
    f, liars = max(model.f for model in models), max(model.liars for model in models)
    every_delivery_counts = all(model.uniform or not model.crashes for model in models)
    each = f + (liars if every_delivery_counts else f) + 1
    return each if models[0].n >= max(each, f + 2) else None
