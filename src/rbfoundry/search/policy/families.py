"""Sorts requests into a few families, whatever their size. The policy can be switched off for each."""

from collections.abc import Sequence

from rbfoundry.core.adversary import Adversary
from rbfoundry.core.model import Model

_LIARS = ("no liar", "one liar", "two liars", "many liars")


def threshold_family(models: Sequence[Model]) -> str:
    return _family("threshold", max(model.liars for model in models), max(model.f for model in models))


def network_family(adversary: Adversary) -> str:
    liars = max(map(int.bit_count, adversary.liar_sets), default=0)
    return _family("network", liars, max(map(int.bit_count, adversary.faulty_sets), default=0))


def _family(kind: str, liars: int, faults: int) -> str:
    return f"{kind}, {_LIARS[min(liars, len(_LIARS) - 1)]}{' and crashes' if 0 < liars < faults else ''}"
