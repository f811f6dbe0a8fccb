"""What a search is asked for and what it hands back. Plain data: importing this loads no search."""

from msgspec import Struct, field

from rbfoundry.core.adversary import Faults
from rbfoundry.core.model import Model
from rbfoundry.core.verdict import Verdict
from rbfoundry.language.tariff import Charges
from rbfoundry.language.tariff import Limits as Limits
from rbfoundry.language.theorems import lower_bound

UNLIMITED = 1 << 20
"""A budget that every protocol meets."""

Target = tuple[int, int | None]
"""A budget, and a limit on steps or None."""


class Goal(Struct, frozen=True):
    """One protocol for `n` nodes that is correct under every model and costs no more than the bounds.

    If it is `signed`, the protocol may rely on the origin's signature.
    """

    n: int
    models: tuple[Model, ...]
    budget: int = UNLIMITED
    max_steps: int | None = None
    signed: bool = False

    def lower_bound(self, max_steps: int | None = None) -> int | None:
        return lower_bound(self.models, max_steps, self.signed)

    def for_group(self, n: int) -> "Goal":
        """The same faults and bounds in a group of another size."""
        models = tuple(Model(n, model.liars, model.crashes, model.uniform) for model in self.models)
        return Goal(n, models, self.budget, self.max_steps, self.signed)

    def smallest_group(self, max_steps: int | None = None) -> int:
        """The fewest nodes worth searching for these faults: two are correct, and no theorem forbids it."""
        n, faults = self.n, max(model.f for model in self.models)
        while n > faults + 2 and self.for_group(n - 1).lower_bound(max_steps) is not None:
            n -= 1
        return n

    def admits(self, messages: int, steps: int) -> bool:
        return messages <= self.budget and (self.max_steps is None or steps <= self.max_steps)


class Checked(Struct, frozen=True):
    """An exhaustive check of the canonical text `source`."""

    key: str
    model: Faults
    source: str
    verdict: Verdict


class Found(Struct, frozen=True):
    """A protocol within the goal's bounds, with its key under each of the goal's models.

    A plan also has its `ranks`, as the names of the problem's nodes, and its `charges`. Its `note`
    is what a library can learn from it, once it is proved.
    """

    source: str
    messages: int
    steps: int
    keys: tuple[str, ...]
    ranks: tuple[str, ...] = ()
    charges: Charges | None = None
    note: bytes = b""


class Harvest(Struct):
    """The results of one time slice.

    The checker verified everything in `found` under every model. What is in `oversized` passed the screens
    but takes too long to check in a slice. `checked` holds the failures that are worth saving, and
    `screened` counts all candidates proposed. `notes` are for the policy's trainer.
    """

    checked: list[Checked] = field(default_factory=list)
    found: list[Found] = field(default_factory=list)
    oversized: list[Found] = field(default_factory=list)
    screened: int = 0
    notes: list[bytes] = field(default_factory=list)
    is_last: bool = False
    """Whether the search on a network has ended with it."""
