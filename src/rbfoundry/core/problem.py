"""What a search is asked to solve: a group, its faults, its links and the origin. Knows nothing of limits."""

import json
from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import lru_cache
from hashlib import sha256
from typing import NamedTuple, NewType, TypeVar, cast

from rbfoundry.core.adversary import Adversary, Faults, parse_adversary
from rbfoundry.core.caveats import assumption_of, warnings_of
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.core.network import Network
from rbfoundry.core.network_file import parse_network
from rbfoundry.core.shapes import canonical_order, digest_in
from rbfoundry.core.terms import parse_models

FamilyId = NewType("FamilyId", str)
"""Names problems whose protocols may serve each other: all the sizes of some models, or all the tariffs."""
ProblemId = NewType("ProblemId", str)
"""Its family's id, a slash, and its name in that family. The ledger's keys hold it, so it never changes."""
_Id = TypeVar("_Id", FamilyId, ProblemId)
_ON_NETWORK, _SIGNED = "network-", "+signed"


def is_on_network(problem_id: ProblemId) -> bool:
    return problem_id.startswith(_ON_NETWORK)


_model = lru_cache(maxsize=4096, typed=True)(Model.parse)


def family_of(problem_id: ProblemId) -> FamilyId:
    return FamilyId(problem_id.partition("/")[0])


def signed_twin(problem_id: ProblemId) -> ProblemId:
    """The same problem with the origin's signature."""
    family, _, name = problem_id.partition("/")
    return ProblemId(f"{family.removesuffix(_SIGNED)}{_SIGNED}/{name}")


def serving(name: _Id) -> tuple[_Id, ...]:
    """The problems, or the families, whose texts are right for this one: itself, and its unsigned twin."""
    family, slash, rest = name.partition("/")
    return tuple(dict.fromkeys([name, cast(_Id, family.removesuffix(_SIGNED) + slash + rest)]))


def is_signed_problem(problem_id: ProblemId) -> bool:
    return family_of(problem_id).endswith(_SIGNED)


class Identity(NamedTuple):
    """A digest that no name affects, and the nodes' names in the order in which it takes them."""

    digest: str
    ranks: tuple[str, ...]

    def renamed(self, names: Sequence[str], alike: "Identity") -> tuple[str, ...]:
        """The counterparts of some nodes, such as a plan's ranks, in another problem with this digest."""
        if alike.digest != self.digest:
            raise ValueError("only problems with the same digest have counterparts for their nodes")
        return tuple(alike.ranks[self.ranks.index(name)] for name in names)


@dataclass(frozen=True, slots=True)
class Problem:
    """Make one with `of_size` or `on_network`. The fields hold only text, so it can be stored and sent as is.

    `network_text` is a network file and `ranks` are its nodes, the origin first. Both are empty for a
    threshold problem, whose nodes are all alike. The rest is worked out over those ranks when it is needed.
    If it is `signed`, its protocols may rely on the origin's signature, and need not.
    """

    n: int
    faults: tuple[str, ...]
    network_text: str = ""
    ranks: tuple[str, ...] = ()
    signed: bool = False

    @classmethod
    def of_size(cls, n: int, faults: Sequence[str]) -> "Problem":
        """A threshold problem. Raises InputError."""
        if not faults:
            raise InputError("no fault model is given: expected one such as byzantine:1")
        return cls.of_models(tuple(_model(n, fault) for fault in faults))

    @staticmethod
    @lru_cache(maxsize=4096)
    def of_models(models: tuple[Model, ...], signed: bool = False) -> "Problem":
        """The threshold problem of some models of one size."""
        return Problem(models[0].n, tuple(sorted({model.fault for model in models})), signed=signed)

    @staticmethod
    @lru_cache(maxsize=4096)
    def named(problem_id: str) -> "Problem":
        """The threshold problem that has this id. A network cannot be recovered from its digest."""
        family, n = problem_id.split("/")
        unsigned = Problem.of_size(int(n), family.removesuffix(_SIGNED).split("+"))
        return replace(unsigned, signed=family.endswith(_SIGNED))

    @classmethod
    def on_network(cls, text: str, faults: Sequence[str], ranks: Sequence[str] | None = None) -> "Problem":
        """Without `ranks`, the nodes are in the file's order. Raises InputError."""
        nodes = parse_network(text).nodes
        ranks = nodes if ranks is None else tuple(ranks)
        _, adversary = _read(text, tuple(faults), ranks)
        return cls(len(nodes), tuple(model.fault for model in adversary.models), text, ranks)

    @property
    def is_threshold(self) -> bool:
        return not self.network_text

    @property
    def models(self) -> tuple[Faults, ...]:
        """A protocol needs one proof under each. On a network there is one, for all the fault models."""
        return self.thresholds if self.is_threshold else (self.adversary,)

    @property
    def thresholds(self) -> tuple[Model, ...]:
        """Its models in the order of their names, for what exists only with sizes, such as resizing."""
        if not self.is_threshold:
            raise TypeError("a problem on a network has no threshold models, and no other sizes")
        return _thresholds(self.n, self.faults)

    def resized(self, n: int) -> "Problem":
        """The problem of its family that has `n` nodes. Raises InputError if its faults need more."""
        return Problem.of_models(tuple(replace(model, n=n) for model in self.thresholds), self.signed)

    def with_signature(self) -> "Problem":
        """Only liars could forge a value, so a problem that has none stays as it is."""
        liars = (model.liars for model in self.thresholds) if self.is_threshold else self.adversary.liar_sets
        return replace(self, signed=any(liars))

    @property
    def family(self) -> FamilyId:
        name = "+".join(self.faults) if self.is_threshold else _ON_NETWORK + self.proof_identity.digest
        return FamilyId(name + _SIGNED * self.signed)

    @property
    def id(self) -> ProblemId:
        """Problems with one id share one search. On a network it takes some milliseconds the first time."""
        if self.network_text:
            return ProblemId(f"{self.family}/{self.digest}")
        return ProblemId(f"{'+'.join(self.faults)}{_SIGNED * self.signed}/{self.n:02}")

    def id_in(self, order: Sequence[int], proof_order: Sequence[int]) -> ProblemId:
        """Its id, if those ranks are the orders of `identity` and `proof_identity`. `id` is slower."""
        network, adversary = self._read()
        family = _ON_NETWORK + digest_in(proof_order, adversary, None) + _SIGNED * self.signed
        return ProblemId(f"{family}/{digest_in(order, adversary, network.links)}")

    @property
    def adversary(self) -> Adversary:
        """All that a proof depends on. A threshold problem has none."""
        return self._read()[1]

    @property
    def network(self) -> Network:
        """All that prices and delays depend on besides. A threshold problem has none."""
        return self._read()[0]

    @property
    def warnings(self) -> list[str]:
        if self.is_threshold:
            return []
        network, adversary = _read(self.network_text, self.faults, parse_network(self.network_text).nodes)
        return warnings_of(adversary, network)

    @property
    def assumption(self) -> str:
        """Which links of its network are assumed to stay up, in one sentence."""
        return assumption_of(Adversary(self.n, parse_models(parse_network(self.network_text), self.faults)))

    def is_quorum(self, members: int) -> bool:
        """Whether these ranks include every node outside some placement's faulty ones."""
        return any(model.is_quorum(members) for model in self.models)

    def is_honest_set(self, members: int) -> bool:
        """Whether in every placement one of these ranks does not lie."""
        return all(model.is_honest_set(members) for model in self.models)

    def ranked(self, ranks: Sequence[str]) -> "Problem":
        """The same network and faults, as a plan with these ranks sees them. Raises InputError."""
        self.network.ranked(ranks)
        return replace(self, ranks=tuple(ranks))

    def from_origin(self, origin: str) -> "Problem":
        """The other nodes follow in the file's order. Raises InputError."""
        nodes = parse_network(self.network_text).nodes
        if origin not in nodes:
            raise InputError(f"the origin is {origin[:64]!r}: expected one of {', '.join(nodes)}")
        return replace(self, ranks=(origin, *(node for node in nodes if node != origin)))

    def origins(self) -> list["Problem"]:
        """One problem for each origin, in the file's order. Those of alike origins have the same digest."""
        if self.is_threshold:
            return [self]
        return [self.from_origin(node) for node in parse_network(self.network_text).nodes]

    @property
    def design(self) -> str:
        """A digest of its links and of each fault model, by rank: all that a live run takes from it."""
        network, adversary = self._read()
        models = [
            (model.fault, [(sorted(term.units), term.spans, term.transits) for term in model.terms])
            for model in adversary.models
        ]
        return sha256(json.dumps([models, network.links]).encode()).hexdigest()[:32]

    @property
    def digest(self) -> str:
        return self.identity.digest

    @property
    def identity(self) -> Identity:
        """Problems with one digest have the same plans and costs, if both are signed or neither is."""
        return _identity(self, True)

    @property
    def proof_identity(self) -> Identity:
        """Leaves out prices, delays and missing links. Problems with one such digest have the same proofs."""
        return _identity(self, False)

    def _read(self) -> tuple[Network, Adversary]:
        if self.is_threshold:
            raise TypeError("a threshold problem has no network")
        if self.n != len(self.ranks):
            raise InputError(f"the problem has n = {self.n}, but {len(self.ranks)} ranks")
        return _read(self.network_text, self.faults, self.ranks)


@lru_cache(maxsize=4096)
def _thresholds(n: int, faults: tuple[str, ...]) -> tuple[Model, ...]:
    return tuple(_model(n, fault) for fault in faults)


@lru_cache(maxsize=1024)
def _read(text: str, faults: tuple[str, ...], ranks: tuple[str, ...]) -> tuple[Network, Adversary]:
    network = parse_network(text).ranked(ranks)
    return network, parse_adversary(network, faults)


@lru_cache(maxsize=8192)
def _identity(problem: Problem, with_links: bool) -> Identity:
    if problem.is_threshold:
        named = f"rbfoundry problem\nn {problem.n}\nfaults {' '.join(problem.faults)}\n"
        return Identity(sha256(named.encode()).hexdigest(), ())
    order, digest = canonical_order(problem.adversary, problem.network.links if with_links else None)
    return Identity(digest, tuple(problem.ranks[rank] for rank in order))
