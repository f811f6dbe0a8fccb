"""The requests that no protocol can meet. Each reason is proved in docs/language.md.

These only refuse requests. The search does not consult them about a candidate.
"""

from collections.abc import Sequence

from rbfoundry.core.model import Model


def least_messages(model: Model) -> int:
    """No verified protocol sends fewer."""
    return (model.n - 1) * min(model.f + 1, model.n - 1)


def impossible(model: Model, budget: int | None = None, max_steps: int | None = None) -> str | None:
    """Why no protocol can be verified under `model` within these bounds, or None if no theorem says so."""
    n, liars, crashes = model.n, model.liars, model.crashes
    if liars and 3 <= n <= 3 * liars + 2 * crashes:
        bound = "3B + 2C" if crashes else "3B"
        return (
            f"n = {n} <= {bound} = {3 * liars + 2 * crashes} under {model.fault}: the liars can lead "
            "two parts of the group to different values, as each must deliver without hearing from the other"
        )
    if model.uniform and crashes and 2 <= n <= 2 * model.f:
        return (
            f"n = {n} <= 2f = {2 * model.f} under {model.fault}: one half of the group must deliver without "
            "hearing from the other, and can then fail before the other half hears anything"
        )
    if budget is not None and budget < n - 1:
        return (
            f"a budget of {budget} is below n-1 = {n - 1}: every node but the origin must be sent a message"
        )
    if budget is not None and budget < (least := least_messages(model)):
        return (
            f"a budget of {budget} is below {least} under {model.fault}: each of the {n - 1} nodes besides "
            f"the origin must hear from {least // (n - 1)} others, or only faulty nodes might write to it"
        )
    if max_steps is not None and max_steps < 1 and n >= 2:
        return "0 steps are too few: no message has arrived by then"
    if max_steps is not None and max_steps < 2 and n >= 3:
        if liars:
            return f"1 step is too few under {model.fault}: nodes would deliver on the word of a lying origin"
        if model.uniform and crashes:
            return f"1 step is too few under {model.fault}: the origin would deliver unheard, and could crash"
    return None


def impossible_together(
    models: Sequence[Model], budget: int | None = None, max_steps: int | None = None
) -> str | None:
    """The same for one protocol that must be verified under each of `models`, which share their `n`."""
    for model in models:
        if reason := impossible(model, budget, max_steps):
            return reason
    lying, silent = max(models, key=lambda model: model.liars), max(models, key=lambda model: model.f)
    if lying.liars and 3 <= lying.n <= (bound := lying.liars + 2 * silent.f):
        return (
            f"n = {lying.n} <= B + 2f = {bound}: {silent.fault} makes each of two parts of the group deliver "
            f"without hearing from the other, and under {lying.fault} the liars can lead them to different "
            f"values. One protocol for both needs at least {bound + 1} nodes"
        )
    for uniform in models:
        if uniform.uniform and uniform.crashes and 2 <= uniform.n <= (bound := uniform.f + silent.f):
            return (
                f"n = {uniform.n} <= {uniform.f} + {silent.f}: {silent.fault} makes one part of the group "
                f"deliver without hearing from the rest, and under {uniform.fault} it can then fail before "
                f"the rest hears anything. One protocol for both needs at least {bound + 1} nodes"
            )
    return None
