"""The secrets that an operator has at hand when it signs a certificate, and its record of what it signed."""

import os
from collections.abc import Iterable, Iterator, Mapping
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from rbfoundry.controller.certificates.certificate import GROUP_ID_BYTES, Certificate, Chain, Entry
from rbfoundry.controller.certificates.files import read_json
from rbfoundry.controller.certificates.locked_keys import LockedKeys, load_stored
from rbfoundry.controller.certificates.signing_keys import read_signing_key
from rbfoundry.controller.keys import Keys
from rbfoundry.core.errors import InputError
from rbfoundry.system.durable import locked, make_folder, write_file

OPERATOR_KEY = "operator.key"
_COPIES = "copies"


class AlreadySigned(InputError):
    """A second certificate with one number could split the group."""


class Record:
    """The latest chain that a key has signed for each group. It lies beside the key, in FILE.signed.

    Up to format 6 a symbolic link to the key had a record of its own, which is read too.
    """

    def __init__(self, key_file: Path) -> None:
        files = [Path(os.path.realpath(key_file))] * key_file.is_symlink() + [key_file]
        self._folders = [file.with_name(file.name + ".signed") for file in files]
        self.folder = self._folders[0]

    def _files(self, certificate: Certificate) -> list[Path]:
        return list(filter(Path.exists, (folder / _file_name(certificate) for folder in self._folders)))

    def chain_of(self, certificate: Certificate) -> Chain | None:
        """Of that certificate's group."""
        chains = map(_read_chain, self._files(certificate))
        return max(chains, key=lambda chain: chain.latest.number, default=None)

    def chains_named(self, name: str) -> dict[Path, Chain]:
        pattern = f"{name}-{'?' * 2 * GROUP_ID_BYTES}.json"
        return {path: _read_chain(path) for folder in self._folders for path in folder.glob(pattern)}

    def extending(self, chain: Chain) -> Chain:
        """`chain` with any later certificates that are on record. An equal record is not verified again."""
        with suppress(OSError):
            equal = msgspec.json.encode(tuple(chain))
            if all(path.read_bytes() == equal for path in self._files(chain.latest)):
                return chain
        return chain.extended(self.chain_of(chain.latest) or ())

    @contextmanager
    def adding(self, chain: Chain, *, replaces: bool = False) -> Iterator[None]:
        """Write the chain's files inside this. It is recorded only if that succeeds.

        Raises `AlreadySigned` first if it contradicts the record, unless it `replaces` that.
        """
        with ExitStack() as lock:
            with self._writing():
                make_folder(self.folder)
                lock.enter_context(locked(self.folder))
                signed = self.chain_of(chain.latest)
            is_news = replaces or signed is None or _check_extends(chain, signed)
            yield
            if is_news:
                with self._writing():
                    write_file(self.folder / _file_name(chain.latest), msgspec.json.encode(tuple(chain)))

    @contextmanager
    def _writing(self) -> Iterator[None]:
        try:
            yield
        except BlockingIOError:
            raise InputError(
                f"another run is writing {self.folder}: try again when it has finished"
            ) from None
        except OSError as error:
            raise InputError(f"cannot write {error.filename or self.folder}: {error.strerror}") from None

    def note_copy(self, key_file: Path) -> None:
        """Inside `adding`. A copy of the key keeps a record of its own."""
        paths = {*self._copies(), os.path.relpath(key_file.resolve(), self.folder.resolve())}
        write_file(self.folder / _COPIES, msgspec.json.encode(sorted(paths)))

    def with_copies(self) -> list["Record"]:
        """This record, and those of the copies that were made from its key and are still in place."""
        records, seen = [self], {self.folder.resolve()}
        for record in records:
            for file in (record.folder / path for path in record._copies()):
                if file.exists() and (copy := Record(file.resolve())).folder not in seen:
                    seen.add(copy.folder)
                    records.append(copy)
        return records

    def _copies(self) -> list[str]:
        path = self.folder / _COPIES
        return read_json(path, list[str], "a list of a key's copies") if path.exists() else []


def _file_name(certificate: Certificate) -> str:
    return f"{certificate.name}-{certificate.group.hex()}.json"


def _read_chain(path: Path) -> Chain:
    return Chain(read_json(path, tuple[Certificate, ...], "a record of signed certificates"))


def _check_extends(chain: Chain, signed: Chain) -> bool:
    """Returns whether `chain` is the longer."""
    for mine, theirs in zip(chain, signed, strict=False):
        if mine.digest != theirs.digest:
            raise AlreadySigned(
                f"another epoch {theirs.number} of group {theirs.name} has been signed already, and two "
                f"could split the group. Make the epoch that follows epoch {signed.latest.number} instead"
            )
    return chain.latest.number > signed.latest.number


class Keyring:
    """Secrets in memory. `key_files` may name a file for each member, which is read when it is needed."""

    def __init__(
        self,
        operator: Ed25519PrivateKey | Path,
        keys: Iterable[Keys] = (),
        key_files: Mapping[str, Iterable[Path]] | None = None,
    ) -> None:
        self._operator, self._keys = operator, {own.public: own for own in keys}
        self._key_files = key_files or {}
        self._signed: Chain | None = None

    @classmethod
    def beside(cls, group_file: Path, names: Iterable[str], operator: Path | None = None) -> "Keyring":
        """What `rbfoundry keys` has written with that group file."""
        files = {name: [group_file.with_name(f"{name}.keys")] for name in names}
        return cls(operator or group_file.with_name(OPERATOR_KEY), key_files=files)

    def operator(self) -> Ed25519PrivateKey:
        if not isinstance(self._operator, Path):
            return self._operator
        if not self._operator.exists():
            raise InputError(
                f"{self._operator} does not exist: expected the operator's key, which alone can sign the "
                "group's next epoch. If you keep it elsewhere, name it with `rbfoundry keys --operator FILE`"
            )
        return read_signing_key(self._operator)

    def keys_of(self, member: Entry) -> Keys | None:
        """None if the key is only on the member's device."""
        files = (load_stored(path) for path in self._key_files.get(member.name, ()) if path.exists())
        keys = self._keys.get(member.key) or next((own for own in files if own.public == member.key), None)
        return keys.unlocked(self.operator()) if isinstance(keys, LockedKeys) else keys

    def record(self, chain: Chain) -> None:
        if isinstance(self._operator, Path):
            with Record(self._operator).adding(chain):
                return
        if self._signed is None or _check_extends(chain, self._signed):
            self._signed = chain

    def in_memory(self) -> "Keyring":
        """The same secrets, for a caller that keeps the `Record` itself."""
        return Keyring(self.operator(), self._keys.values(), self._key_files)
