"""Sorts requests into a few families, whatever their size. The policy can be switched off for each."""

from collections.abc import Sequence

from rbfoundry.core.model import Model

_LIARS = ("no liar", "one liar", "two liars", "many liars")


def threshold_family(models: Sequence[Model]) -> str:
    liars, faults = max(model.liars for model in models), max(model.f for model in models)
    return f"threshold, {_LIARS[min(liars, len(_LIARS) - 1)]}{' and crashes' if 0 < liars < faults else ''}"
