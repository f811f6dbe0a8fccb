"""What an engineer asks, and the limits on it."""

import os
from functools import lru_cache
from typing import Literal, get_args

from msgspec import UNSET, Struct, UnsetType
from msgspec.structs import force_setattr, replace

from rbfoundry.api.errors import require_within
from rbfoundry.core.adversary import Kind, require_quick_to_list
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import MAX_NODES, Model
from rbfoundry.core.network import MAX_NETWORK_NODES
from rbfoundry.core.network_file import parse_network, require_unambiguous
from rbfoundry.core.problem import Problem
from rbfoundry.language.stated_ranks import stated_ranks
from rbfoundry.language.tariff import Limits
from rbfoundry.language.theorems import impossible_together, lower_bound

MAX_MODELS = 4
MAX_BUDGET = 1_000_000
MAX_PRICE = 1_000_000_000
MAX_SECONDS = 7 * 24 * 3600
MAX_OPEN_REQUESTS = 50_000
MAX_OPEN_REQUESTS_EACH = 10_000
MAX_WAIT = 3600
MAX_SHARDS = 1024
MAX_LABEL = 200
MAX_FAULT = 64
MAX_NETWORK_MODELS = 64
MAX_NETWORK_FAULT = 1024
MAX_OFFERS = 256
MAX_OFFERED_BYTES = 256 << 10
"""Of all their texts together."""

Preference = Literal["cheapest", "fastest", "simplest"]
PREFERENCES: tuple[Preference, ...] = get_args(Preference)


class Engineer(Struct, frozen=True):
    """Whom a token speaks for. An operator may also withdraw builds and cancel anyone's request."""

    name: str
    operator: bool = False


class _Text(Struct, frozen=True, forbid_unknown_fields=True):
    """A protocol's text reads the same with a byte order mark as without."""

    source: str

    def __post_init__(self) -> None:
        if isinstance(self.source, str):
            force_setattr(self, "source", self.source.lstrip("\ufeff"))


class InstalledPlan(_Text, frozen=True):
    """A plan that a group runs today. `ranks` are the nodes' names, the origin first."""

    ranks: tuple[str, ...]


class OfferedProtocol(_Text, frozen=True):
    """An engineer's own protocol. `n` is the group size that it was written for, if its text does not say."""

    name: str = ""
    n: int | None = None


def require_few(offered: tuple[OfferedProtocol, ...]) -> None:
    """Raises InputError past a limit on what one request may offer."""
    require_within("the number of offered protocols", len(offered), 0, MAX_OFFERS)
    size = sum(len(one.source.encode(errors="replace")) for one in offered)
    require_within("the offered protocols' size in bytes", size, 0, MAX_OFFERED_BYTES)
    for one in offered:
        require_within("the length of an offered protocol's name", len(one.name), 0, MAX_LABEL)
        require_within("an offered protocol's n", one.n, 1, MAX_NODES)


class Question(Struct, frozen=True, forbid_unknown_fields=True):
    """What an engineer asks for. `seconds` None means the default effort, and 0 the atlas alone.

    With the text of a `network` file, it asks for a plan from each of `origins`, by default all the nodes.
    Then `n` may be left out, and so may `budget`, which is a price. An `installed` plan is kept if it can be.
    `prefer` chooses the winner among all that is within the limits. By default that is the cheapest.
    The `offered` protocols are proved before the search begins, and those that pass enter the atlas.
    If it is `signed`, the answer may rely on the origin's signature, which every node must then check.
    With `live` false, plans on a network are proved and saved, but get no live run.
    """

    n: int = 0
    faults: tuple[str, ...] = ()
    budget: int | None = None
    max_steps: int | None = None
    first: bool = False
    seconds: float | None = None
    seed: int | None = None
    label: str = ""
    network: str | UnsetType = UNSET
    origins: tuple[str, ...] | UnsetType = UNSET
    max_delay: int | UnsetType | None = UNSET
    max_sends: int | UnsetType | None = UNSET
    installed: tuple[InstalledPlan, ...] | UnsetType = UNSET
    prefer: Preference | UnsetType = UNSET
    offered: tuple[OfferedProtocol, ...] | UnsetType = UNSET
    signed: bool | UnsetType = UNSET
    live: bool | UnsetType = UNSET

    @property
    def preference(self) -> Preference:
        return self.prefer or "cheapest"

    def rank(self, cost: int, time: int, lines: int = 0) -> tuple[int, int, int]:
        """The least wins. Cost and time are messages and steps, or on a network price and delay."""
        if self.prefer == "fastest":
            return time, cost, 0
        return (lines, cost, time) if self.prefer == "simplest" else (cost, time, 0)

    @property
    def is_on_network(self) -> bool:
        return self.network is not UNSET

    @property
    def awaits_live_run(self) -> bool:
        """Whether the answer waits for its live run. Otherwise the run follows."""
        return not self.first and self.seconds != 0

    @property
    def most_messages(self) -> int:
        """The budget of a question that has no network, and so must have one."""
        if self.budget is None:
            raise InputError("`budget` is missing: expected the most messages in one broadcast")
        return self.budget

    @property
    def limits(self) -> Limits:
        """Those of a question on a network."""
        return Limits(
            self.budget, *(None if one is UNSET else one for one in (self.max_delay, self.max_sends))
        )

    def models(self) -> tuple[Model, ...]:
        """The distinct threshold models, in the order given. Raises InputError if any field is bad."""
        if self.is_on_network:
            raise TypeError("a question on a network has no threshold models")
        require_within("the number of fault models", len(self.faults), 1, MAX_MODELS)
        require_within("budget", self.most_messages, 0, MAX_BUDGET)
        require_within("max_steps", self.max_steps, 0, MAX_BUDGET)
        self._require_search_options()
        return self.saved_models

    @property
    def saved_models(self) -> tuple[Model, ...]:
        """As `models`, for a question that has passed its tests."""
        return _models(self.n, tuple(self.faults))

    def _require_search_options(self) -> None:
        require_within("seconds", self.seconds, 0, MAX_SECONDS)
        require_within("seed", self.seed, -(2**63), 2**63 - 1)
        require_within("the label's length", len(self.label), 0, MAX_LABEL)
        if self.signed is not UNSET and not isinstance(self.signed, bool):
            raise InputError(f"signed is {self.signed!r:.40}: expected true or false")
        if self.prefer is not UNSET and self.prefer not in PREFERENCES:
            raise InputError(f"prefer is {self.prefer!r:.40}: expected one of {', '.join(PREFERENCES)}")

    def problem(self) -> Problem:
        """All questions with one problem share one search and one front, whatever their limits.

        On a network it has the nodes in the file's order, and is too slow for an event loop.
        """
        if self.network is UNSET:
            problem = _of_size(self.n, tuple(self.faults))
        else:
            problem = _on_network(self.network, self.n or None, tuple(self.faults), None)
        return problem.with_signature() if self.signed else problem

    def lower_bound(self, max_steps: int | None) -> int | None:
        """The fewest messages that the theorems allow in so many steps, without a network."""
        return lower_bound(self.models(), max_steps, self.problem().signed)

    def why_impossible(self) -> str | None:
        """If a theorem rules out a question that has no network."""
        return impossible_together(self.models(), self.most_messages, self.max_steps, self.problem().signed)

    @property
    def ceilings(self) -> tuple[int | None, ...]:
        """Its limit on each cost: on messages and steps, or on a network on price, delay and sends."""
        return (self.budget, self.max_steps) if self.network is UNSET else self.limits

    def admits(self, cost: int, time: int, sends: int = 0) -> bool:
        """Whether these costs are within its `ceilings`."""
        return (self.budget is None or cost <= self.budget) and self.in_time(time, sends)

    def in_time(self, time: int, sends: int = 0) -> bool:
        """Whether the costs that follow the first are within their limits, whatever the budget."""
        if self.network is UNSET:
            return self.max_steps is None or time <= self.max_steps
        delay, most = self.max_delay, self.max_sends
        return (not isinstance(delay, int) or time <= delay) and (not isinstance(most, int) or sends <= most)

    def require_askable(self) -> None:
        """The test of a new question. One that is already in the ledger need only pass `models`."""
        if self.offered:
            require_few(self.offered)
        if self.is_on_network:
            if self.max_steps is not None:
                raise InputError("a request on a network has no limit on steps: limit its delay instead")
            require_within("n", self.n, 0, MAX_NODES)
            require_within("budget", self.budget, 0, MAX_PRICE)
            require_within("max_delay", self.limits.max_delay, 0, MAX_PRICE)
            require_within("max_sends", self.limits.max_sends, 0, MAX_BUDGET)
            require_within("the number of installed plans", len(self.installed or ()), 0, MAX_NETWORK_NODES)
            return self._require_search_options()
        if self.origins or self.installed or self.limits[1:] != (None, None):
            raise InputError("origins, installed plans and limits on delay or sends need a network")
        if self.live is False:
            raise InputError("only a request on a network can do without its live run")
        for fault in self.faults:
            require_within("the fault model's length", len(fault), 0, MAX_FAULT)
        self.models()
        if refusal := self.refusal:
            raise InputError(refusal)

    @property
    def refusal(self) -> str | None:
        """Why a saved question, which an earlier release took, has no answer. It reads no network."""
        if not any("uniform" in fault.lower() for fault in self.faults):
            return None
        return uniform_refusal(
            self.faults if self.is_on_network else tuple(one.fault for one in self.models())
        )

    def askable_problem(self) -> Problem:
        """That of a new question, with the tests that need its network. Raises InputError."""
        self.require_askable()
        _require_quick(self.network, self.faults)
        problem = self.problem()
        if self.is_on_network and (refusal := uniform_refusal(problem.faults)):
            raise InputError(refusal)
        return problem


def uniform_refusal(faults: tuple[str, ...]) -> str | None:
    """Why these models cannot be asked for, if `uniform` would have no effect against liars.

    They are spelt as in a `Problem` or a saved request. It reads no network, so a replica can afford it.
    """
    uniform = {
        fault: [term for term in fault.split(",")[:-1] if _names_faulty_nodes(term)]
        for fault in faults
        if fault.endswith(",uniform")
    }
    if all(term.startswith(Kind.BYZANTINE) for terms in uniform.values() for term in terms):
        for fault, terms in uniform.items():
            if terms:
                crashing = (Kind.CRASH + term.removeprefix(Kind.BYZANTINE) for term in terms)
                return _not_uniform(fault, ",".join(terms), ",".join(crashing))
    return None


def _names_faulty_nodes(term: str) -> bool:
    return not (term.startswith(Kind.CUT) or term.partition("@")[0].endswith(":0"))


def _require_quick(network: str | UnsetType, faults: tuple[str, ...]) -> None:
    if network is not UNSET:
        _require_few_models(faults)
        require_unambiguous(network)
        require_quick_to_list(parse_network(network), faults)


def _require_few_models(faults: tuple[str, ...]) -> None:
    require_within("the number of fault models", len(faults), 1, MAX_NETWORK_MODELS)
    for fault in faults:
        require_within("the fault model's length", len(fault), 0, MAX_NETWORK_FAULT)


def _not_uniform(fault: str, lying: str, crashing: str) -> str:
    return (
        f"{fault} has no node that crashes, so a node could still deliver alone and then "
        f"crash. To rule that out, ask for both {lying} and {crashing},uniform, or "
        f"for {lying},crash:1,uniform if a node may crash while the others lie. Otherwise ask for {lying}"
    )


@lru_cache(maxsize=4096, typed=True)
def _models(n: int, faults: tuple[str, ...]) -> tuple[Model, ...]:
    return tuple(dict.fromkeys(Model.parse(n, fault) for fault in faults))


@lru_cache(maxsize=4096, typed=True)
def _of_size(n: int, faults: tuple[str, ...]) -> Problem:
    return Problem.of_size(n, faults)


def _on_network(text: str, n: int | None, faults: tuple[str, ...], ranks: tuple[str, ...] | None) -> Problem:
    _require_few_models(faults)
    problem = Problem.on_network(text, faults, ranks)
    if n not in (None, problem.n):
        raise InputError(f"n is {n}, but the network has {problem.n} nodes: leave n out")
    return problem


class CheckQuestion(_Text, frozen=True):
    """One file to check on the cluster. Without `shards`, it moves to shards if it outgrows a worker.

    With the text of a `network` file it is a plan. Then `fault` may be several models, `n` may be left out,
    and `ranks` are the nodes in the plan's order: by default those in its comment, or else the network's.
    """

    n: int | None = None
    fault: str | tuple[str, ...] = ()
    reduce: str | None = None
    max_states: int | None = None
    shards: int | None = None
    network: str | UnsetType = UNSET
    ranks: tuple[str, ...] | UnsetType = UNSET

    @property
    def faults(self) -> tuple[str, ...]:
        return (self.fault,) if isinstance(self.fault, str) else tuple(self.fault)

    def problem(self) -> Problem:
        """Raises InputError. On a network this lists the placements, so keep it off an event loop."""
        if self.network is not UNSET:
            nodes = parse_network(self.network).nodes
            ranks = stated_ranks(self.source, nodes) if self.ranks is UNSET else self.ranks
            return _on_network(self.network, self.n, self.faults, ranks)
        if self.n is None or not isinstance(self.fault, str) or self.ranks is not UNSET:
            raise InputError("expected `n`, one `fault` and no `ranks`, unless there is a `network`")
        return Problem.of_size(self.n, self.faults)

    def askable_problem(self) -> Problem:
        """That of a new check. Raises InputError."""
        _require_quick(self.network, self.faults)
        return self.problem()

    def about(self, problem: Problem) -> "CheckQuestion":
        """The same text and limits for a problem on a network, in the spelling that the ledger keeps."""
        return replace(
            self, n=problem.n, fault=problem.faults, network=problem.network_text, ranks=problem.ranks
        )


def new_id() -> str:
    """A fresh id. A client makes it before the first attempt, so that a retry is the same request."""
    return os.urandom(8).hex()
