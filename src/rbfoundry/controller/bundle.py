"""A protocol or plans with their proofs, and the foundry's signature. Proves nothing itself."""

import hashlib
from collections.abc import Mapping, Sequence
from functools import cached_property, lru_cache
from pathlib import Path
from typing import NamedTuple
from typing import Protocol as Interface

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from rbfoundry.controller.certificates.certificate import Certificate
from rbfoundry.controller.certificates.changes import check_quorums
from rbfoundry.controller.certificates.files import FORMAT, check_format, read_json, write_json
from rbfoundry.controller.keys import sign, verify
from rbfoundry.core.adversary import Adversary, FaultModel, Faults, Kind, parse_adversary, parse_models
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.core.network import Network
from rbfoundry.core.protocol import Protocol
from rbfoundry.language.cost import floodable
from rbfoundry.language.parse import parse
from rbfoundry.language.tariff import require_links

_PURPOSE = b"bundle"


class Proof(msgspec.Struct, frozen=True, omit_defaults=True):
    """A `verified` verdict: a protocol's under one fault model, or a plan's under all of them."""

    fault: str
    key: str
    messages: int
    steps: int | None
    adversary: Adversary | None = None  # a plan's, over its ranks


class OriginPlan(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A protocol for the broadcasts of one origin."""

    ranks: tuple[str, ...]  # every member's name, the origin's first
    source: str


class Plan(NamedTuple):
    """What members run for one origin."""

    protocol: Protocol
    ranks: tuple[int, ...]  # for each rank, that member's place in the roster; the origin has rank 0


class Bundle(msgspec.Struct, frozen=True, omit_defaults=True, dict=True):
    """Get one from `load_bundle`, which checks its signature.

    A group with thresholds runs `source`, with ranks that follow the roster from each origin on. A group on
    a network runs `origins`, and `proofs` then has one for each of them, in the same order.
    """

    source: str
    n: int
    proofs: tuple[Proof, ...]
    origins: tuple[OriginPlan, ...] = ()

    @cached_property
    def digest(self) -> bytes:
        """Covers what runs, but not the proofs, which each member may have made for itself."""
        return hashlib.sha256(self.to_bytes()).digest()

    def to_bytes(self) -> bytes:
        return msgspec.msgpack.encode((self.source, self.n, self.origins))

    @classmethod
    def from_bytes(cls, data: bytes, digest: bytes) -> "Bundle":
        """A peer's copy, without proofs. `digest` is a certificate's, or one that a quorum has signed."""
        if hashlib.sha256(data).digest() != digest:
            raise InputError("the bundle is not the one that the epoch names")
        try:
            source, n, origins = msgspec.msgpack.decode(data, type=tuple[str, int, tuple[OriginPlan, ...]])
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise InputError(f"expected a bundle: {error}") from None
        return cls(source, n, (), origins)

    def renamed(self, names: Mapping[str, str]) -> "Bundle":
        """A proof speaks of ranks, so it holds under other names."""
        origins = (
            OriginPlan(tuple(names.get(one, one) for one in plan.ranks), plan.source) for plan in self.origins
        )
        return msgspec.structs.replace(self, origins=tuple(origins))

    def check(self, certificate: Certificate) -> None:
        """Refuse a bundle that the operator or a program has given, unless it may run under `certificate`."""
        if bool(self.origins) != bool(certificate.layout):
            raise InputError(
                "the bundle holds plans for a network, but the group has none: give `keys` --network"
                if self.origins
                else "the group is on a network: expected plans, as `rbfoundry bundle --network` signs them"
            )
        if certificate.layout:
            self._check_plans(certificate)
        else:
            self._check_proofs(certificate.models)
        if certificate.bundle not in (None, self.digest):
            raise InputError(
                f"epoch {certificate.number} of group {certificate.name} was made for another protocol: "
                "expected the bundle that belongs with the group file"
            )
        self.plans(certificate)

    def plans(self, certificate: Certificate) -> tuple[Plan, ...]:
        """One for each origin, in the roster's order. Origins with one text share one `Protocol`."""
        names, own = certificate.names, self._by_origin(certificate)
        chosen = [
            own.get(name) or OriginPlan(names[at:] + names[:at], self.source) for at, name in enumerate(names)
        ]
        models = certificate.models
        protocols = {
            source: runnable(source, models) if models else parse(source, certificate.adversary)
            for source in {plan.source for plan in chosen}
        }
        for plan in chosen if certificate.layout else ():
            check_runs_on(protocols[plan.source], certificate.network.ranked(plan.ranks), certificate.faults)
        return tuple(Plan(protocols[plan.source], tuple(map(names.index, plan.ranks))) for plan in chosen)

    def protocol_for(self, models: Sequence[Model]) -> Protocol:
        """The protocol in `source`, if it is proven for every one of `models` and safe to run under them."""
        self._check_proofs(models)
        return runnable(self.source, models)

    def _by_origin(self, certificate: Certificate) -> dict[str, OriginPlan]:
        names = certificate.names
        own = {plan.ranks[0]: plan for plan in self.origins if sorted(plan.ranks) == sorted(names)}
        if self.n != certificate.n or len(own) != len(self.origins):
            raise InputError(f"the bundle is for other members than {', '.join(names)}")
        return own

    def _check_plans(self, certificate: Certificate) -> None:
        own, proofs = self._by_origin(certificate), dict(zip(self.origins, self.proofs, strict=False))
        for origin in certificate.names:
            proof = proofs.get(own[origin]) if origin in own else None
            if proof is None or proof.adversary is None:
                raise InputError(f"the bundle has no proven plan for {origin}: expected one for every member")
            network = certificate.network.ranked(own[origin].ranks)
            needed = parse_adversary(network, certificate.faults)
            if needed != proof.adversary and needed.placements != proof.adversary.placements:
                other = " on other sites or domains" * (proof.fault == needed.fault)
                raise InputError(
                    f"the plan from {origin} is verified with {proof.fault}{other}: "
                    f"the group needs {needed.fault} on its own network"
                )
        check_quorums(certificate.adversary, certificate.network)

    def _check_proofs(self, models: Sequence[Model]) -> None:
        for model in models:
            proven = [Model.parse(self.n, proof.fault) for proof in self.proofs]
            if model not in proven:
                raise InputError(
                    f"the protocol is verified for n={self.n} with {' and '.join(m.fault for m in proven)}: "
                    f"the group needs n={model.n} with {model.fault}"
                )


def runnable(source: str, models: Sequence[Model]) -> Protocol:
    """Parse `source`, refusing a text that is floodable or that means different things under `models`."""
    return _runnable(source, tuple(models))


@lru_cache(maxsize=256)  # A fleet's groups share a few dozen texts.
def _runnable(source: str, models: tuple[Model, ...]) -> Protocol:
    protocol = parse(source, models[0])
    for model in models:
        if parse(source, model).rules != protocol.rules:
            raise InputError(
                f"the text is one protocol under {models[0].fault} and another under {model.fault}: "
                "write its counts and sizes as integers"
            )
        _check_unfloodable(protocol, model, f"the protocol is floodable under {model.fault}")
    return protocol


def check_runs_on(protocol: Protocol, network: Network, faults: Sequence[str]) -> None:
    """Refuse a plan that needs a missing link, or is floodable. The network is in the plan's ranks."""
    try:
        require_links(protocol, network)
    except InputError as error:
        raise InputError(f"from {network.nodes[0]}, {error}") from None
    # Only liars can flood, and their placements alone are few enough for a running member to list.
    lying = tuple(
        FaultModel(tuple(term for term in model.terms if term.kind is Kind.BYZANTINE), False)
        for model in parse_models(network, faults)
    )
    _check_unfloodable(
        protocol, Adversary(network.n, lying), f"the plan from {network.nodes[0]} is floodable"
    )


def _check_unfloodable(protocol: Protocol, faults: Faults, complaint: str) -> None:
    if floodable(protocol, faults):
        raise InputError(
            f"{complaint}: liars alone can make a relay rule hold, "
            "so correct nodes could be made to send without limit"
        )


class _Signed(msgspec.Struct, frozen=True, kw_only=True):
    format: int = FORMAT
    bundle: Bundle
    signature: bytes

    def __post_init__(self) -> None:
        check_format(self.format)


def save_bundle(path: Path, bundle: Bundle, key: Ed25519PrivateKey) -> None:
    write_json(path, _Signed(bundle=bundle, signature=sign(key, _PURPOSE, msgspec.json.encode(bundle))))


class Trusting(Interface):
    """A group, as far as its bundles go."""

    @property
    def name(self) -> str: ...

    @property
    def foundry(self) -> str | None:
        """The public key, in hex."""


def load_bundle(path: Path, group: Trusting) -> Bundle:
    """Read a bundle that was signed by the foundry that `group` names. Needs no network."""
    signed = read_json(path, _Signed, "a signed bundle")
    if group.foundry is None:
        raise InputError(
            f"group {group.name} trusts no foundry: make it with `rbfoundry keys --foundry FILE`"
        )
    encoded = msgspec.json.encode(signed.bundle)
    if not verify(bytes.fromhex(group.foundry), _PURPOSE, encoded, signed.signature):
        raise InputError(f"{path}: it was changed, or not signed by the foundry of group {group.name}")
    return signed.bundle
