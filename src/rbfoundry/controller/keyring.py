"""The secrets that an operator has at hand when it signs a certificate, and its record of what it signed."""

from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from rbfoundry.controller.certificate import Certificate, Entry
from rbfoundry.controller.keys import Keys
from rbfoundry.controller.signing_keys import read_signing_key
from rbfoundry.core.errors import InputError

OPERATOR_KEY = "operator.key"


class Keyring:
    """Secrets in memory, for a program that makes its groups itself."""

    def __init__(self, operator: Ed25519PrivateKey, keys: list[Keys]) -> None:
        self._operator, self._keys = operator, {own.public: own for own in keys}
        self._signed: set[int] = set()

    def operator(self) -> Ed25519PrivateKey:
        return self._operator

    def keys_of(self, member: Entry) -> Keys | None:
        return self._keys.get(member.key)

    def record(self, certificate: Certificate) -> None:
        """Raises `InputError` if another certificate with that number has been signed."""
        if certificate.number in self._signed:
            raise InputError(f"epoch {certificate.number} has been signed already: make the one after it")
        self._signed.add(certificate.number)


class FolderKeyring(Keyring):
    """The secrets that lie beside a group file. None is read until it is needed."""

    def __init__(self, folder: Path) -> None:
        self._folder, self._signed = folder, set()

    def operator(self) -> Ed25519PrivateKey:
        return read_signing_key(self._folder / OPERATOR_KEY)

    def keys_of(self, member: Entry) -> Keys | None:
        path = self._folder / f"{member.name}.keys"
        keys = Keys.load(path) if path.exists() else None
        return keys if keys and keys.public == member.key else None
