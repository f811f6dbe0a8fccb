"""The files that hold the foundry's and the operator's signing keys, with or without a passphrase."""

import os
import sys
from base64 import b64encode
from codecs import BOM_UTF8
from contextlib import suppress
from getpass import getpass
from pathlib import Path
from unicodedata import normalize

from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, PrivateFormat

from rbfoundry.controller.certificates.files import read_text, write_new
from rbfoundry.controller.keys import key_from_hex, public_key
from rbfoundry.core.errors import InputError

PASSPHRASE = "RBFOUNDRY_PASSPHRASE"
_LONGEST_PASSPHRASE = 1023
_SSH = b"OPENSSH PRIVATE KEY"
_SSH_WITHOUT_CIPHER = b64encode(b"openssh-key-v1\0\0\0\0\4none\0")  # how such a key begins
_ROUNDS = 64  # of bcrypt, so that a guess takes a few tenths of a second

_unlocked: dict[bytes, Ed25519PrivateKey] = {}
"""By their encrypted files, so that a command asks for a passphrase once, and copies no key without it."""


def public_path(key_path: Path) -> Path:
    return key_path.with_name(key_path.name + ".pub")


def signing_key(path: Path, passphrase: str | None = None) -> Ed25519PrivateKey:
    """The key at `path`. If there is none, one is made, with `passphrase` or else the environment's."""
    if path.suffix == ".pub":
        raise InputError(f"{path}: that is the name of a public key: expected the signing key beside it")
    if path.exists():
        key = read_signing_key(path)
    elif public_path(path).exists():
        raise InputError(f"{path} does not exist, but {public_path(path)} does: put the key back beside it")
    else:
        key = Ed25519PrivateKey.generate()
        write_new(path, to_pem(key, passphrase), secret=True)
    if not public_path(path).exists():
        with suppress(InputError):  # The key may be on a medium that is read-only.
            write_new(public_path(path), public_key(key).hex().encode() + b"\n")
    return key


def to_pem(key: Ed25519PrivateKey, passphrase: str | None = None) -> bytes:
    """By default a key keeps the passphrase that it was read with, and any other gets the environment's."""
    if passphrase is None:
        for pem, known in _unlocked.items():
            if known is key:
                return pem
        passphrase = os.environ.get(PASSPHRASE)
    password = _spellings(passphrase)[0] if passphrase else b""
    if passphrase and not 0 < len(password) <= _LONGEST_PASSPHRASE:
        raise InputError(f"a passphrase has 1 to {_LONGEST_PASSPHRASE:,} bytes")
    if not password:
        return key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, serialization.NoEncryption())
    lock = PrivateFormat.OpenSSH.encryption_builder().kdf_rounds(_ROUNDS).build(password)
    return key.private_bytes(Encoding.PEM, PrivateFormat.OpenSSH, lock)


def is_encrypted(pem: bytes) -> bool:
    """Up to 0.6.0 a locked key was PKCS #8 too."""
    return (_SSH in pem and _SSH_WITHOUT_CIPHER not in pem) or b"ENCRYPTED PRIVATE KEY" in pem


def has_passphrase(path: Path) -> bool:
    return is_encrypted(read_text(path, "a signing key").encode())


def read_signing_key(path: Path) -> Ed25519PrivateKey:
    pem = read_text(path, "a signing key").encode()
    if pem in _unlocked:
        return _unlocked[pem]
    is_ssh, is_locked, key = _SSH in pem, is_encrypted(pem), None
    load = serialization.load_ssh_private_key if is_ssh else serialization.load_pem_private_key
    for password in _spellings(_passphrase_of(path)) if is_locked else (None,):
        with suppress(ValueError, TypeError, UnsupportedAlgorithm):
            key = key or load(pem, password)
    if is_locked and key is None:
        raise InputError(f"{path}: the passphrase is wrong, or the file is damaged")
    if not isinstance(key, Ed25519PrivateKey):
        raise InputError(f"{path}: expected an Ed25519 private key in PEM form")
    if is_locked:
        _unlocked[pem] = key
    return key


def _spellings(passphrase: str) -> list[bytes]:
    """Keys are locked with the first. Those of 0.6.0 kept loose accents and a file's byte order mark."""
    bare = passphrase.removeprefix("\ufeff")
    normal = (normalize(form, bare).encode(errors="surrogateescape") for form in ("NFC", "NFD"))
    forms = dict.fromkeys((*normal, os.fsencode(bare)))
    return [mark + form for mark in (b"", BOM_UTF8) for form in forms]


def _passphrase_of(path: Path) -> str:
    if given := os.environ.get(PASSPHRASE):
        return given
    if not sys.stdin.isatty():
        raise InputError(f"{path} has a passphrase: run this at a terminal, or put it in {PASSPHRASE}")
    return getpass(f"Passphrase of {path}: ")


def read_public_key(path: Path) -> bytes:
    text = read_text(path, "the foundry's public key").strip()
    if text.startswith("-----"):
        raise InputError(f"{path} is a private key: expected the .pub file beside it")
    return key_from_hex(text, "the foundry's")


def public_half(path: Path) -> bytes:
    """Of the signing key at `path`. It needs no passphrase as long as the .pub file lies beside it."""
    public = public_path(path)
    return read_public_key(public) if public.exists() else public_key(read_signing_key(path))
