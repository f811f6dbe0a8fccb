"""The files that hold the foundry's and the operator's signing keys."""

from pathlib import Path

from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from rbfoundry.controller.files import read_bytes, write_new
from rbfoundry.controller.keys import public_key
from rbfoundry.core.errors import InputError


def public_path(key_path: Path) -> Path:
    return key_path.with_name(key_path.name + ".pub")


def signing_key(path: Path) -> Ed25519PrivateKey:
    """The key at `path`. If there is none, one is made, with its public half beside it."""
    if path.suffix == ".pub":
        raise InputError(f"{path}: that is the name of a public key: expected the signing key beside it")
    if path.exists():
        return read_signing_key(path)
    made = Ed25519PrivateKey.generate()
    write_new(public_path(path), public_key(made).hex().encode() + b"\n")
    write_new(path, to_pem(made), secret=True)
    return made


def to_pem(key: Ed25519PrivateKey) -> bytes:
    encoding, layout = serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8
    return key.private_bytes(encoding, layout, serialization.NoEncryption())


def read_signing_key(path: Path) -> Ed25519PrivateKey:
    data = read_bytes(path, "a signing key")
    try:
        key = serialization.load_pem_private_key(data, password=None)
    except (ValueError, TypeError, UnsupportedAlgorithm):
        key = None
    if not isinstance(key, Ed25519PrivateKey):
        raise InputError(f"{path}: expected an Ed25519 private key in PEM form, without a password")
    return key
