"""Ed25519 signatures, and the key that a member keeps for as long as it belongs to its group."""

import hmac
import re
import secrets
from functools import cached_property, lru_cache
from pathlib import Path
from typing import Protocol

import msgspec
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from rbfoundry.controller.certificates.files import format_of, read_current
from rbfoundry.core.errors import InputError

KEY_BYTES = 32
SIGNATURE_BYTES = 64
MAX_NAME = 64
KEYS_FORMAT = 2
LOCKED_FORMAT = 3  # of a key file that `locked_keys` has encrypted

NAME = re.compile(rf"[A-Za-z0-9][A-Za-z0-9_.-]{{0,{MAX_NAME - 1}}}")

_PRIME = 2**255 - 19
_ORDER_EIGHT = 0x05FC536D880238B13933C6D305ACDFD5F098EFF289F4C345B027B2C28F95E826
_SMALL_ORDER = {1, _PRIME - 1, 0, _ORDER_EIGHT, _PRIME - _ORDER_EIGHT}  # the y of the curve's 8 such points


def check_name(name: str) -> None:
    if not NAME.fullmatch(name):
        raise InputError(
            f"the name is {name[:80]!r}: expected up to {MAX_NAME} letters, digits, '_', '.' or '-'"
        )


def check_key(public: bytes, whose: str) -> None:
    """Refuse a public key of small order, however it is encoded. The library accepts forgeries under one."""
    if int.from_bytes(public, "little") % 2**255 % _PRIME in _SMALL_ORDER:
        raise InputError(
            f"{whose} key is {public.hex()}, which has small order, so anyone can sign for it: "
            "expected a key that rbfoundry generated"
        )


def key_from_hex(text: str, whose: str) -> bytes:
    if not re.fullmatch("[0-9a-fA-F]{64}", text):
        raise InputError(f"{whose} key is {text[:80]!r}: expected 64 hex digits")
    check_key(key := bytes.fromhex(text), whose)
    return key


def public_key(key: Ed25519PrivateKey) -> bytes:
    return key.public_key().public_bytes_raw()


def sign(key: Ed25519PrivateKey, purpose: bytes, data: bytes) -> bytes:
    """A signature for one `purpose`, such as b"batch", is worth nothing for another."""
    return key.sign(_message(purpose, data))


def verify(public: bytes, purpose: bytes, data: bytes, signature: bytes) -> bool:
    """Takes any bytes, and never raises. Nothing verifies under a key that `check_key` refuses."""
    try:
        _verifier(public).verify(signature, _message(purpose, data))
    except (InvalidSignature, ValueError, InputError):
        return False
    return True


def _message(purpose: bytes, data: bytes) -> bytes:
    return b"rbfoundry " + purpose + b"\0" + data


@lru_cache(maxsize=1024)
def _verifier(public: bytes) -> Ed25519PublicKey:
    check_key(public, "the signer's")
    return Ed25519PublicKey.from_public_bytes(public)


def is_locked(key_file: Path) -> bool:
    return format_of(key_file, "a member's key file") == LOCKED_FORMAT


class Signer(Protocol):
    """A member's key. `Keys` is one."""

    @property
    def public(self) -> bytes: ...

    def sign(self, purpose: bytes, data: bytes) -> bytes: ...

    def derive(self, purpose: bytes) -> bytes: ...


class Keys(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, dict=True):
    """Secret. A member is whoever holds this; certificates know it by `public`."""

    format: int = KEYS_FORMAT
    member: str
    secret: bytes

    def __post_init__(self) -> None:
        check_name(self.member)
        if len(self.secret) != KEY_BYTES:
            raise InputError(f"the key has {len(self.secret)} bytes: expected {KEY_BYTES}")

    def __repr__(self) -> str:
        return f"Keys(member={self.member!r})"

    def __rich_repr__(self) -> list[tuple[str, str]]:
        return [("member", self.member)]

    @cached_property
    def signing_key(self) -> Ed25519PrivateKey:
        return Ed25519PrivateKey.from_private_bytes(self.derive(b"sign"))

    @cached_property
    def public(self) -> bytes:
        return public_key(self.signing_key)

    def sign(self, purpose: bytes, data: bytes) -> bytes:
        return sign(self.signing_key, purpose, data)

    def derive(self, purpose: bytes) -> bytes:
        """32 secret bytes that depend on this key and `purpose` alone."""
        return hmac.digest(self.secret, purpose, "sha256")

    @classmethod
    def generate(cls, member: str) -> "Keys":
        return cls(member=member, secret=secrets.token_bytes(KEY_BYTES))

    @classmethod
    def load(cls, path: Path) -> "Keys":
        if is_locked(path):
            raise InputError(
                f"{path} is locked by its signing key's passphrase: copy it out with `rbfoundry fleet export`"
            )
        return read_current(path, cls, "a member's key file", KEYS_FORMAT)
