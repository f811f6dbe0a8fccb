"""The state space of one protocol under one model, as the kernel holds it. Knows nothing of verdicts.

A state is `width` opaque bytes that include the placement of the faulty nodes. Its bytes and its successors
depend only on the protocol, the model and the reductions, so every process that builds the space agrees.

docs/internals/checker.md argues the reductions for a group size. They carry over as follows.

Networks. Every reduction but that of the placements stays inside one placement. The normal form extends a
run, and never changes which nodes are faulty. Channels count the faulty senders of the state's own placement,
and a state has room for the largest. Alike nodes are both correct or both crash, so no swap moves a fault.
Rivalry, the bounds and the sweep read from the state who is faulty and whose deliveries count. Relevance,
merging and implied triggers read only the rules, and keep every node's deliveries, so no listener stands for
another. A shortened trace keeps some Byzantine nodes and no crash or cut, which is always a placement.

Cut links. A cut pair has correct ends, and a message between them may arrive or not, like a crashing node's.
So each node has its own unsure senders: the faulty nodes, and those that it is cut off from. A "faulty
message" in the arguments is then one from an unsure sender. If that sender is correct, it still owes its
moves, and its other messages must arrive. A node counts the unsure senders of a channel together: a Byzantine
node's message is always on offer, and another only once it has been sent. A state has room for the most that
any node has. Alike nodes are cut off from the same nodes, and so not from each other, so a message to or from
one is as sure as its counterpart. In a sweep, a node's sets of faulty messages range over its unsure senders.
A final state need not hold the messages between cut pairs, and a violation that needs no final state needs no
cut.

Signed protocols. Byzantine nodes offer value 1 only if the origin is one of them. Otherwise `forged` is
empty, and no lock is contested. What they may send depends only on the placement and the value, and includes
all that a correct node could send, so a correct node can still be called Byzantine. With a Byzantine origin
the values are still interchangeable. A shortened trace keeps such an origin, whose signature it needs even if
the origin sends nothing.
"""

from functools import lru_cache
from typing import Any

from rbfoundry.check._native import ffi, lib
from rbfoundry.check.orders import MANY_ROLES, MOST_STATES, Order, Orders, best_orders
from rbfoundry.check.placements import TooLargeError, listed_placements, placements
from rbfoundry.check.relevance import merged, relevant, upstream_first
from rbfoundry.core.accounts import THRESHOLD_WEIGHTS, Reduction, class_weights
from rbfoundry.core.adversary import Adversary, Faults
from rbfoundry.core.deadline import NEVER, Deadline
from rbfoundry.core.model import MAX_NODES
from rbfoundry.core.pairs import partners
from rbfoundry.core.protocol import ORIGIN, Action, Protocol, Rule

__all__ = ["Space", "TooLargeError"]

MAX_LITERAL_WIDTH = 512
MAX_INITIAL_BYTES = 128 << 20  # they are all made at once, before a store's cap applies

_STAGES = {stage: number for number, stage in enumerate(Reduction)}
_WEIGHTS = ffi.new("Weights *", THRESHOLD_WEIGHTS)


class Space:
    """Raises TooLargeError if there are too many placements, or states would be too wide.

    The full reduction chooses its own `orders` unless it is given some, and raises TimeUpError if that
    lasts past `deadline`. `best_orders` explains `horizon`.
    """

    def __init__(
        self,
        protocol: Protocol,
        model: Faults,
        reduce: Reduction = Reduction.FULL,
        orders: Orders = (),
        deadline: Deadline = NEVER,
        horizon: int = MOST_STATES,
    ) -> None:
        _require_in_bounds(protocol, model)
        self.protocol = protocol
        self.model = model
        self.reduce = reduce = Reduction(reduce)
        types = len(protocol.types)
        rules = merged(relevant(protocol.rules, types)) if reduce is Reduction.FULL else list(protocol.rules)
        self.rules: list[Rule] = upstream_first(rules, types)
        is_reduced = reduce.includes(Reduction.PLACEMENTS)
        classes = protocol.classes() if is_reduced else tuple(1 << rank for rank in range(model.n))
        if isinstance(model, Adversary):
            faults, uniform, cuts = listed_placements(classes, model)
            self._weights = ffi.new("Weights *", class_weights(classes))
        else:
            faults = placements(classes, model, only_full=is_reduced and model.f + 2 <= model.n)
            uniform, cuts, self._weights = None, b"", _WEIGHTS
        # The kernel points to these two and to the weights.
        self._placements = ffi.from_buffer("Placement[]", faults)
        self._cuts = ffi.from_buffer("Cut[]", cuts) if cuts else ffi.NULL
        code: list[int] = []
        for at, tests, action, kind, to, ring in self.rules:
            code += (at, action, kind, to, min(ring, MAX_NODES), len(tests))
            for tested, count, senders in tests:
                code += (tested, min(count, MAX_NODES + 1), senders)
        self.native = native = lay_out(
            model,
            types,
            reduce,
            code,
            len(self.rules),
            self._placements,
            uniform,
            self._weights,
            self._cuts,
            protocol.signed,
        )
        self.width: int = lib.space_width(native)
        if reduce is Reduction.NONE and self.width > MAX_LITERAL_WIDTH:
            raise TooLargeError(
                f"a state with no reductions takes {self.width} bytes here: the limit is {MAX_LITERAL_WIDTH}"
            )
        if self.initial_bytes > MAX_INITIAL_BYTES:
            raise TooLargeError(
                f"{len(self._placements):,} initial states of {self.width} bytes: "
                f"the limit is {MAX_INITIAL_BYTES >> 20} MiB in all"
            )
        self.orders: Orders = ()
        if reduce is Reduction.FULL:
            is_uneven = isinstance(model, Adversary) and len(classes) >= MANY_ROLES and not protocol.uses_next
            self.orders = orders or best_orders(
                native, len(self.rules), deadline, horizon, is_uneven=is_uneven
            )
            for branch, order in zip(range(lib.BRANCHES), self.orders, strict=True):
                lib.space_set_order(native, branch, order)

    @property
    def initial_bytes(self) -> int:
        return len(self._placements) * self.width

    @property
    def sweeps(self) -> bool:
        """Whether expanding one state can take as long as a few thousand would otherwise, or longer."""
        return any(order & Order.SWEEP for order in self.orders)


def lay_out(
    model: Faults,
    types: int,
    reduce: Reduction,
    code: Any,
    rules: int,
    faults: Any,
    uniform: int | None = None,
    weights: Any = _WEIGHTS,
    cuts: Any = ffi.NULL,
    signed: bool = False,
) -> Any:
    """The kernel's space, from the code and the placements that native/api.h describes.

    `uniform` is how many of the first placements are. Only a threshold model can go without it.
    """
    if not isinstance(model, Adversary):
        most, uniform = (model.liars, model.f), len(faults) * model.uniform
    else:
        most = max(map(int.bit_count, model.liar_sets)), _most_unsure(model)
    native = lib.space_new(
        model.n,
        types,
        signed,
        *most,
        _STAGES[reduce],
        code,
        rules,
        faults,
        cuts,
        len(faults),
        uniform,
        weights,
    )
    if not native:
        raise MemoryError("no memory for a state space")
    return ffi.gc(native, lib.free)


@lru_cache(maxsize=64)
def _most_unsure(adversary: Adversary) -> int:
    """The most senders whose messages to one node need not arrive: the faulty ones, and those cut from it."""
    widest = {
        cut: max(partners(cut, rank).bit_count() for rank in range(adversary.n))
        for cut in (0, *adversary.cuts)
    }
    return max(each.faulty.bit_count() + widest[each.cut] for each in adversary.placements)


def _require_in_bounds(protocol: Protocol, model: Faults) -> None:
    """The parser never makes such a protocol, but code may, and the kernel's arrays have fixed sizes."""
    types, outside = len(protocol.types), ~protocol.everyone
    if protocol.n != model.n or types > lib.MAX_TYPES or len(protocol.rules) > lib.MAX_RULES:
        raise ValueError(f"the protocol is not for n = {model.n}, or has too many types or rules")
    for rule in protocol.rules:
        fits = len(rule.tests) <= lib.MAX_TESTS and not (rule.at | rule.to) & outside and rule.next >= 0
        fits = fits and 0 <= rule.type < max(types, 1) and (bool(rule.tests) or rule.at <= ORIGIN)
        fits = fits and (rule.action is not Action.DELIVER or not (rule.type or rule.to or rule.next))
        for kind, count, senders in rule.tests:
            fits = fits and 0 <= kind < types and count >= 1 and not senders & outside
        if not fits:
            raise ValueError(f"not a rule of a protocol with {model.n} nodes and {types} types: {rule}")
