"""What no protocol can do: the lower bound on messages, and the requests that are impossible.

journal/proof/bounds.md proves each theorem under the name that it has here. They describe requests, never
protocols, so they hold nothing that a search could copy. With `signed`, they are for signed protocols.
"""

from collections.abc import Iterator, Sequence
from dataclasses import replace
from functools import lru_cache
from typing import NamedTuple

from rbfoundry.core.model import MAX_NODES, Model


class Bound(NamedTuple):
    """`messages` is None if the theorem allows no protocol at all."""

    theorem: str
    messages: int | None
    why: str


def lower_bound(models: Sequence[Model], max_steps: int | None = None, signed: bool = False) -> int | None:
    """The fewest messages of one protocol verified under each of `models`, or None if there is none."""
    return strongest_bound(models, max_steps, signed).messages


def strongest_bound(models: Sequence[Model], max_steps: int | None = None, signed: bool = False) -> Bound:
    """The theorem that says most. `models` share their `n`."""
    return _strongest_bound(tuple(models), max_steps, signed)


@lru_cache(maxsize=4096)
def _strongest_bound(models: Sequence[Model], max_steps: int | None, signed: bool) -> Bound:
    if models[0].n == 1:
        return Bound("1", 0, "one node needs no message")
    return next(_impossibilities(models, max_steps, signed), None) or max(
        (_signed_floors if signed else _floors)(models, max_steps), key=lambda bound: bound.messages or 0
    )


def impossible_together(
    models: Sequence[Model], budget: int | None = None, max_steps: int | None = None, signed: bool = False
) -> str | None:
    """Why no protocol meets this request, and what to ask for instead. None if no theorem rules it out."""
    theorem, least, why = strongest_bound(models, max_steps, signed)
    if least is not None and (budget is None or budget >= least):
        return None
    if least is not None:
        within = "" if max_steps is None else f" within {_count(max_steps, 'step')}"
        why = (
            f"a budget of {budget} is below {least}, the fewest messages that {models[0].n} nodes can use "
            f"under {_named(models)}{within}: {why}"
        )
    reason = f"{why} (theorem {theorem})"
    if nearest := "; or ".join(_nearest_requests(models, budget, max_steps, signed)):
        reason += f". The nearest request that no theorem rules out: {nearest}"
    return reason


def _impossibilities(models: Sequence[Model], max_steps: int | None, signed: bool) -> Iterator[Bound]:
    n, (f, liars) = models[0].n, _largest(models)
    uniform = [model for model in models if _is_uniform(model)]
    small = f"a group of {n} is too small for {_named(models)}"
    too_small = []
    if liars and 3 <= n <= (largest := liars + 2 * f):
        why = (
            "two parts of it must each deliver without hearing from the other, "
            "and the liars can lead them to different values"
        )
        too_small.append((largest, "A", why))
    if uniform and n <= (largest := max(model.f for model in uniform) + f):
        why = (
            "one part of it must deliver without hearing from the rest, "
            "and can then fail before the rest hears anything"
        )
        too_small.append((largest, "B", why))
    for largest, theorem, why in sorted(too_small, reverse=True):
        yield Bound(theorem, None, f"{small}, which needs at least {largest + 1} nodes: {why}")
    if max_steps is None:
        return
    few = f"{_count(max_steps, 'step')} {'is' if max_steps == 1 else 'are'} too few"
    if max_steps == 0:
        yield Bound("C", None, f"{few}: no message has arrived by then")
    if max_steps == 1 and n >= 3 and liars:
        yield Bound("C", None, f"{few} against liars: nodes would deliver on the word of a lying origin")
    if max_steps == 1 and n >= 3 and uniform:
        yield Bound("C", None, f"{few} for uniformity: the origin would deliver unheard, and could crash")
    if max_steps == 2 and liars >= 2 and 4 <= n < 2 * liars + 2 * f and not signed:
        why = "the liars can make two nodes deliver different values on the first echoes"
        yield Bound("5", None, f"{few} for {n} nodes under {_named(models)}: {why}")


def _floors(models: Sequence[Model], max_steps: int | None) -> Iterator[Bound]:
    """These rely on `_impossibilities` having found nothing."""
    n, (f, liars) = models[0].n, _largest(models)
    writers = min(f + liars + 1, n - 1)
    each = f"each node besides the origin must hear from {_count(writers, 'other')}"
    yield Bound("1", (n - 1) * writers, each + (", or faulty ones could decide for it" if f else ""))
    if liars >= 2 and n >= 4 and max_steps == 2:
        why = f"nearly every node besides the origin accounts for {2 * f + 3} messages, to outvote the liars"
        yield Bound("6", (2 * f + 3) * (n - 1) - 1, why)
    for model in filter(_is_uniform, models):
        if n >= f + 2:
            own = f + model.liars + 1
            why = f"{each}, and the origin from {own}, since it may not deliver alone"
            yield Bound("2", (n - 1) * (f + liars + 1) + own, why)
        if model.liars:
            continue
        crashes = model.crashes
        why = f"no node may deliver while the only {_count(crashes, 'node')} with the message could crash"
        yield Bound("3", (crashes + 1) * (n + min(crashes - 1, 2)), why)
        if max_steps == 2:
            yield Bound("4", 2 * crashes * n, why)
        if crashes == 3 and max_steps is not None and max_steps <= 3:
            yield Bound("4b", 4 * n + 9, why)


def _signed_floors(models: Sequence[Model], max_steps: int | None) -> Iterator[Bound]:
    """Theorem S2: a liar may act as a crasher, though its deliveries never count. Then Theorem S4."""
    n, (f, liars) = models[0].n, _largest(models)
    uniform = (replace(model, liars=0) for model in filter(_is_uniform, models))
    yield from _floors([Model(n, crashes=f), *uniform], max_steps)
    if liars and n > liars + 2 * f:
        why = f"each node must hear from {f + liars} besides the origin, which must write to {f + 1}"
        yield Bound("S4", (f + liars) * (n - 1) + f + 1, why)


def _nearest_requests(
    models: Sequence[Model], budget: int | None, max_steps: int | None, signed: bool
) -> Iterator[str]:
    """Small changes after which no theorem refuses the request."""

    def with_budget(change: str, least: int) -> str:
        return change if budget is None or least <= budget else f"{change} and a budget of {least} or more"

    if (least := lower_bound(models, max_steps, signed)) is not None:
        yield f"a budget of {least} or more"
    else:
        for n in range(models[0].n + 1, MAX_NODES + 1):
            if (
                least := lower_bound([replace(model, n=n) for model in models], max_steps, signed)
            ) is not None:
                yield with_budget(f"a group of {n}", least)
                break
    if max_steps is not None:
        now = lower_bound(models, max_steps, signed)
        for steps in range(max_steps + 1, 5):  # No theorem tells 4 steps from more.
            least = lower_bound(models, steps, signed)
            if least is not None and (now is None or budget is None or least <= budget):
                yield with_budget(_count(steps, "step"), least)
                break
    for fewer in _with_fewer_faults(models):
        least = lower_bound(fewer, max_steps, signed)
        if least is not None and (budget is None or least <= budget):
            yield f"fewer faults, {_named(fewer)}"
            break


def _with_fewer_faults(models: Sequence[Model]) -> Iterator[list[Model]]:
    """Take one fault at a time from the model that has most, down to one fault each."""
    fewer = list(models)
    while (most := max(fewer, key=lambda model: model.f)).f > 1:
        spare_crash = most.crashes > (1 if most.uniform and most.liars else 0)
        less = replace(most, crashes=most.crashes - 1) if spare_crash else replace(most, liars=most.liars - 1)
        fewer = list(dict.fromkeys(less if model == most else model for model in fewer))
        yield fewer


def _largest(models: Sequence[Model]) -> tuple[int, int]:
    """The most faults and the most liars, which may be those of different models."""
    return max(model.f for model in models), max(model.liars for model in models)


def _is_uniform(model: Model) -> bool:
    """Without a crasher, the word changes nothing."""
    return model.uniform and model.crashes > 0


def _named(models: Sequence[Model]) -> str:
    return " and ".join(model.fault for model in models)


def _count(number: int, noun: str) -> str:
    return f"{number} {noun}{'' if number == 1 else 's'}"
