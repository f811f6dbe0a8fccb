"""Ties an archive to one group file, and so to a group, an epoch and the archive before it."""

from hashlib import sha256

from rbfoundry.controller.certificates.certificate import Certificate, Chain
from rbfoundry.controller.group import Group
from rbfoundry.controller.upgrade.archive_file import SEAL_BYTES, ArchiveFile, Source, encode
from rbfoundry.controller.upgrade.groups import EarlierGroup, key_sets
from rbfoundry.core.errors import InputError

SIGN_INSTEAD = (
    "sign it with `rbfoundry keys --discard`. For a rollout, see 'A wrong archive' in docs/rollout.md"
)


def source_of(group: Group | EarlierGroup) -> Source:
    if isinstance(group, Group):
        return _certified(group.certificate)
    return _earlier(group.name, group.epoch, key_sets(group))


def sources_in(chain: Chain) -> list[Source]:
    """The group files that a member can tell from its certificates."""
    first = chain.first
    return [_earlier(first.name, first.number - 1, first.follows), *map(_certified, chain)]


def _certified(certificate: Certificate) -> Source:
    return Source(certificate.name, certificate.number, certificate.digest[:SEAL_BYTES])


def _earlier(name: str, epoch: int, follows: tuple[str, ...]) -> Source:
    return Source(name, epoch, sha256(encode((name, epoch, follows))).digest()[:SEAL_BYTES])


def digest_to_sign(archive: ArchiveFile | bytes, last: Group | EarlierGroup) -> bytes:
    """Raises `InputError` unless this file or digest belongs in the certificate that follows `last`."""
    named = last.certificate.archive if isinstance(last, Group) else None
    digest = archive if isinstance(archive, bytes) else archive.digest
    if digest == named or digest.endswith(source_of(last).seal):
        return digest
    if isinstance(archive, bytes):
        problem = f"the digest {digest.hex()} is mistyped, or of an archive for another group file"
    elif source := archive.header.source:
        problem = f"{archive.path} was made for another group file, of epoch {source.epoch} of {source.name}"
    elif named:
        problem = f"{archive.path} is from rbfoundry 0.8.0, and cannot show that it has all of the first"
    elif (origins := {record.origin for record in archive}) and origins.isdisjoint(last.names):
        problem = f"{archive.path} has the broadcasts of another group"
    else:
        return digest
    raise InputError(
        f"{problem}. Make the archive with this group's file of epoch {last.epoch} of {last.name}"
        + ", and with the archive that it names as --earlier" * bool(named)
    )


def check_source(file: ArchiveFile, chain: Chain) -> None:
    """A program may have signed any digest."""
    if (source := file.header.source) and source not in sources_in(chain):
        raise InputError(
            f"{file.path} was made for another group's file, of epoch {source.epoch} of {source.name}. "
            f"Make this group's archive, and {SIGN_INSTEAD}"
        )
