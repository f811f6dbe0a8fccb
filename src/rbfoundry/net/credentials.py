"""Certificates for mutual TLS between the cluster's processes.

Owns the roles, the files in a credentials folder and the TLS settings. A folder holds `authority.pem` and one
`<role>.pem` (key and certificate) for each role. A machine needs the first and its own role's file only.
The authority's key is thrown away once it has signed, so nobody can add a certificate later.
"""

import datetime
import enum
import errno
import ipaddress
import os
import ssl
from collections.abc import Iterator, Mapping, Sequence
from functools import cached_property
from pathlib import Path
from typing import Any

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from rbfoundry.core.errors import InputError
from rbfoundry.system.durable import new_folder

AUTHORITY_FILE = "authority.pem"
CURVE = "prime256v1"
"""The certificates' own. Where the system prefers P-384, a handshake costs four times as much."""
VALID_FOR = datetime.timedelta(days=3650)
CLOCK_ALLOWANCE = datetime.timedelta(days=30)
_RENEWAL = (
    "make new credentials with `rbfoundry credentials`; a local cluster makes its own once you delete their "
    "folder. The ledger is not affected, but engineers will need new tokens"
)


class Role(enum.StrEnum):
    REPLICA = "replica"
    COORDINATOR = "coordinator"
    WORKER = "worker"
    LEARNER = "learner"
    OPERATOR = "operator"


class Credentials:
    """One role's identity, read from a credentials folder when first used."""

    def __init__(self, folder: Path, role: Role) -> None:
        self.folder = folder
        self.role = role
        self.authority_file = folder / AUTHORITY_FILE
        self.certificate_file = folder / f"{role}.pem"

    @cached_property
    def client_context(self) -> ssl.SSLContext:
        return self._context(serves=False)

    @cached_property
    def server_context(self) -> ssl.SSLContext:
        return self._context(serves=True)

    def check(self) -> None:
        """Raise InputError if peers would refuse these files. A role would otherwise retry in silence."""
        _ = self.client_context

    def _context(self, serves: bool) -> ssl.SSLContext:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if serves else ssl.PROTOCOL_TLS_CLIENT)
        if serves:
            context.num_tickets = 0
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        context.set_ecdh_curve(CURVE)
        context.check_hostname = False  # A peer is known by its role, which the transport checks.
        context.verify_mode = ssl.CERT_REQUIRED
        try:
            context.load_verify_locations(self.authority_file)
            context.load_cert_chain(self.certificate_file)
            authorities = x509.load_pem_x509_certificates(self.authority_file.read_bytes())
            own = x509.load_pem_x509_certificate(self.certificate_file.read_bytes())
        except (OSError, ValueError) as error:
            raise InputError(
                f"{self.folder}: expected a readable {AUTHORITY_FILE} and {self.certificate_file.name}, "
                f"as made by `rbfoundry credentials` ({error})"
            ) from error
        if not (issuers := [authority for authority in authorities if authority.subject == own.issuer]):
            raise InputError(
                f"{self.certificate_file} was not signed by {AUTHORITY_FILE}: expected files from one set"
            )
        _require_in_date(own, self.certificate_file)
        _require_in_date(issuers[0], self.authority_file)
        return context


def _require_in_date(certificate: x509.Certificate, file: Path) -> None:
    now = datetime.datetime.now(datetime.UTC)
    clock = f"this machine's clock says {now:%F %R} UTC. Correct the clock, or {_RENEWAL}"
    if now > certificate.not_valid_after_utc:
        raise InputError(f"{file} expired at {certificate.not_valid_after_utc:%F %R} UTC, and {clock}")
    if now < certificate.not_valid_before_utc:
        raise InputError(
            f"{file} is not valid until {certificate.not_valid_before_utc:%F %R} UTC, and {clock}"
        )


def role_of(certificate: Mapping[str, Any]) -> Role:
    """The role in a certificate that TLS has verified."""
    return Role(dict(field for part in certificate["subject"] for field in part)["commonName"])


def ensure_credentials(folder: Path, hosts: Sequence[str] = ()) -> bool:
    """Make a whole set in `folder`, unless it holds one. Returns whether it did.

    The coordinator's certificate also names `hosts` and loopback, so that it can serve HTTPS.
    """
    if (folder / AUTHORITY_FILE).exists():
        return False
    try:
        with new_folder(folder) as draft:
            for name, content in _issue(hosts):
                (draft / name).touch(0o600)
                (draft / name).write_bytes(content)
    except OSError as error:
        if error.errno == errno.ENOTEMPTY and (folder / AUTHORITY_FILE).exists():
            return False  # Another command made them first.
        raise InputError(f"{folder}: expected a new or empty folder for credentials ({error})") from error
    return True


def _issue(hosts: Sequence[str]) -> Iterator[tuple[str, bytes]]:
    now = datetime.datetime.now(datetime.UTC)
    authority_key = ec.generate_private_key(ec.SECP256R1())
    authority_name = f"rbfoundry authority {os.urandom(4).hex()}"

    def named(common_name: str) -> x509.Name:
        return x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, common_name)])

    def host_name(host: str) -> x509.GeneralName:
        try:
            return x509.IPAddress(ipaddress.ip_address(host))
        except ValueError:
            if not host.isascii():
                raise InputError(f"host {host!r}: expected an IP address or an ASCII host name") from None
            return x509.DNSName(host)

    def sign(name: str, key: ec.EllipticCurvePrivateKey, *extensions: x509.ExtensionType) -> bytes:
        builder = (
            x509.CertificateBuilder()
            .subject_name(named(name))
            .issuer_name(named(authority_name))
            .public_key(key.public_key())
            .serial_number(x509.random_serial_number())
            .not_valid_before(now - CLOCK_ALLOWANCE)
            .not_valid_after(now + VALID_FOR)
            .add_extension(x509.BasicConstraints(ca=key is authority_key, path_length=None), critical=True)
        )
        for extension in extensions:
            builder = builder.add_extension(extension, critical=False)
        return builder.sign(authority_key, hashes.SHA256()).public_bytes(Encoding.PEM)

    signs_certificates = x509.KeyUsage(False, False, False, False, False, True, False, False, False)
    key_id = x509.SubjectKeyIdentifier.from_public_key(authority_key.public_key())
    yield AUTHORITY_FILE, sign(authority_name, authority_key, signs_certificates, key_id)
    for role in Role:
        extensions: list[x509.ExtensionType] = [
            x509.AuthorityKeyIdentifier.from_issuer_subject_key_identifier(key_id)
        ]
        if role is Role.COORDINATOR:
            names = dict.fromkeys(["localhost", "127.0.0.1", "::1", *hosts])
            extensions.append(x509.SubjectAlternativeName([host_name(host) for host in names]))
        key = ec.generate_private_key(ec.SECP256R1())
        secret = key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
        yield f"{role}.pem", secret + sign(role.value, key, *extensions)
