"""Makes a protocol readable: fewer rules, like nodes in one role, and the listeners last.

It is as untrusted as the rest of the search. What it returns is what the two checkers are then given.
"""

from collections.abc import Sequence
from typing import NamedTuple

from rbfoundry.core.model import Model
from rbfoundry.language.cost import cost
from rbfoundry.language.parse import parse
from rbfoundry.language.roles import written
from rbfoundry.search.tidy.annealing import arranged, polish

__all__ = ["Shorter", "arranged", "polish", "shortened"]


class Shorter(NamedTuple):
    """Not proven. `steps` is the worst under the models."""

    source: str
    messages: int
    steps: int


def shortened(source: str, models: Sequence[Model], seconds: float, seed: int = 0) -> Shorter | None:
    """A text with fewer lines that is no dearer or slower, if `polish` finds one in about `seconds`."""
    worst = max(models, key=lambda model: model.f)
    protocol = polish(parse(source, worst), models, seconds, seed)
    messages, steps = reckoned = cost(protocol, worst)
    text = written(protocol, reckoned)
    if steps is None or len(text.splitlines()) >= len(source.splitlines()):
        return None
    return Shorter(text, messages, steps)
