"""Members' key files as an operator stores them when its signing key has a passphrase.

Each is encrypted under a key derived from the signing key, so a new passphrase changes none of them. The
public half stays readable, so a change can be planned without the passphrase.
"""

import hmac
import json
import secrets
from contextlib import suppress
from pathlib import Path

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305

from rbfoundry.controller.certificates.files import pretty, read_bytes, read_json
from rbfoundry.controller.keys import LOCKED_FORMAT, Keys, is_locked, public_key
from rbfoundry.core.errors import InputError
from rbfoundry.system.durable import write_file

_NONCE_BYTES = 12
_WHAT = "a member's key file"


class LockedKeys(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A key file's bytes, encrypted. That of release 0.5.0 or earlier has no `member` or `public` half."""

    format: int = LOCKED_FORMAT
    member: str
    public: bytes
    locked_by: bytes  # the signing key's public half
    nonce: bytes
    encrypted: bytes

    @classmethod
    def of(
        cls, signing_key: Ed25519PrivateKey, keys: Keys | None, content: bytes | None = None
    ) -> "LockedKeys":
        member, public = (keys.member, keys.public) if keys else ("", b"")
        nonce, content = secrets.token_bytes(_NONCE_BYTES), pretty(keys) if content is None else content
        encrypted = _cipher(signing_key).encrypt(nonce, content, public + member.encode())
        return cls(
            member=member, public=public, locked_by=public_key(signing_key), nonce=nonce, encrypted=encrypted
        )

    def content(self, signing_key: Ed25519PrivateKey) -> bytes:
        if public_key(signing_key) != self.locked_by:
            raise InputError(f"a key is locked by another signing key: expected {self.locked_by.hex()}")
        try:
            return _cipher(signing_key).decrypt(
                self.nonce, self.encrypted, self.public + self.member.encode()
            )
        except (InvalidTag, ValueError):
            raise InputError(f"the locked key of {self.member or 'a member'} is damaged") from None

    def unlocked(self, signing_key: Ed25519PrivateKey) -> Keys:
        content = self.content(signing_key)
        return msgspec.json.decode(content.decode(json.detect_encoding(content)), type=Keys)


StoredKeys = Keys | LockedKeys


def load_stored(path: Path) -> StoredKeys:
    return read_locked(path) or Keys.load(path)


def read_locked(path: Path) -> LockedKeys | None:
    """None for a bare key file."""
    return read_json(path, LockedKeys, _WHAT) if is_locked(path) else None


def lock_file(path: Path, signing_key: Ed25519PrivateKey) -> None:
    """A file that is damaged is locked too, since it may still show its secret."""
    keys = None
    with suppress(InputError):
        if is_locked(path):
            return
        keys = Keys.load(path)
    write_file(path, pretty(LockedKeys.of(signing_key, keys, read_bytes(path, _WHAT))), secret=True)


def unlock_file(path: Path, signing_key: Ed25519PrivateKey) -> None:
    """One that is damaged, or that another signing key has locked, stays as it is."""
    try:
        locked = read_locked(path)
    except InputError:
        return
    if locked and locked.locked_by == public_key(signing_key):
        write_file(path, locked.content(signing_key), secret=True)


def _cipher(signing_key: Ed25519PrivateKey) -> ChaCha20Poly1305:
    return ChaCha20Poly1305(hmac.digest(signing_key.private_bytes_raw(), b"rbfoundry locked keys", "sha256"))
