"""A protocol with the proofs that it passed, and the foundry's signature on both. Proves nothing itself."""

from pathlib import Path

import msgspec
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from rbfoundry.controller.files import FORMAT, check_format, read_bytes, read_json, write_json, write_new
from rbfoundry.controller.group import Group
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.core.protocol import Protocol
from rbfoundry.language.cost import floodable
from rbfoundry.language.parse import parse

_CONTEXT = b"rbfoundry bundle\0"


class Proof(msgspec.Struct, frozen=True):
    """A `verified` verdict for one fault model."""

    fault: str
    key: str
    messages: int
    steps: int | None


class Bundle(msgspec.Struct, frozen=True):
    """Get one from `load_bundle`, which checks its signature."""

    source: str
    n: int
    proofs: tuple[Proof, ...]

    def protocol_for(self, models: list[Model]) -> Protocol:
        """The protocol, if it is proven for every one of `models` and safe to run under them."""
        proven = [Model.parse(self.n, proof.fault) for proof in self.proofs]
        for model in models:
            if model not in proven:
                raise InputError(
                    f"the protocol is verified for n={self.n} with {' and '.join(m.fault for m in proven)}: "
                    f"the group needs n={model.n} with {model.fault}"
                )
        return runnable(self.source, models)


def runnable(source: str, models: list[Model]) -> Protocol:
    """Parse `source`, refusing a text that is floodable or that means different things under `models`."""
    protocol = parse(source, models[0])
    for model in models:
        if parse(source, model).rules != protocol.rules:
            raise InputError(
                f"the text is one protocol under {models[0].fault} and another under {model.fault}: "
                "write its counts and sizes as integers"
            )
        if floodable(protocol, model):
            raise InputError(
                f"the protocol is floodable under {model.fault}: liars alone can make a relay rule hold, "
                "so correct nodes could be made to send without limit"
            )
    return protocol


class _Signed(msgspec.Struct, frozen=True, kw_only=True):
    format: int = FORMAT
    bundle: Bundle
    signature: bytes

    def __post_init__(self) -> None:
        check_format(self.format)


def save_bundle(path: Path, bundle: Bundle, key: Ed25519PrivateKey) -> None:
    write_json(path, _Signed(bundle=bundle, signature=key.sign(_CONTEXT + msgspec.json.encode(bundle))))


def load_bundle(path: Path, group: Group) -> Bundle:
    """Read a bundle that was signed by the foundry that `group` names. Needs no network."""
    signed = read_json(path, _Signed, "a signed bundle")
    if group.foundry is None:
        raise InputError(
            f"group {group.name} trusts no foundry: make it with `rbfoundry keys --foundry FILE`"
        )
    try:
        Ed25519PublicKey.from_public_bytes(bytes.fromhex(group.foundry)).verify(
            signed.signature, _CONTEXT + msgspec.json.encode(signed.bundle)
        )
    except InvalidSignature:
        raise InputError(
            f"{path}: it was changed, or not signed by the foundry of group {group.name}"
        ) from None
    return signed.bundle


def public_path(key_path: Path) -> Path:
    return key_path.with_name(key_path.name + ".pub")


def signing_key(path: Path) -> Ed25519PrivateKey:
    """The foundry's key. If there is none at `path`, one is made, with its public half beside it."""
    if path.suffix == ".pub":
        raise InputError(f"{path}: that is the name of a public key: expected the signing key beside it")
    if not path.exists():
        made = Ed25519PrivateKey.generate()
        write_new(public_path(path), made.public_key().public_bytes_raw().hex().encode() + b"\n")
        encoding, layout = serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8
        write_new(path, made.private_bytes(encoding, layout, serialization.NoEncryption()), secret=True)
        return made
    try:
        key = serialization.load_pem_private_key(read_bytes(path, "a signing key"), password=None)
    except InputError:
        raise
    except (ValueError, TypeError, UnsupportedAlgorithm):
        key = None
    if not isinstance(key, Ed25519PrivateKey):
        raise InputError(f"{path}: expected an Ed25519 private key in PEM form, without a password")
    return key
