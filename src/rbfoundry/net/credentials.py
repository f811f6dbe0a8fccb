"""Certificates for mutual TLS between the cluster's processes.

Owns the roles, the files in a credentials folder and the TLS settings. A folder holds `authority.pem` and one
`<role>.pem` (key and certificate) for each role. A machine needs the first and its own role's file only,
the `ledger.name` that tells its processes their ledger, and the `metrics.token` that opens their metrics.
The authority's key is thrown away once it has signed, so nobody can add a certificate later.
"""

import contextlib
import datetime
import enum
import errno
import hmac
import secrets
import ssl
import time
from collections.abc import Mapping, Sequence
from functools import cached_property
from pathlib import Path
from typing import Any

from rbfoundry.access import why_untrusted
from rbfoundry.core.errors import InputError
from rbfoundry.ledger.storage.folder import NAME_FILE, read_name
from rbfoundry.system.durable import new_folder, write_file

AUTHORITY_FILE = "authority.pem"
METRICS_TOKEN_FILE = "metrics.token"
CURVE = "prime256v1"
"""The certificates' own. Where the system prefers P-384, a handshake costs four times as much."""
VALID_FOR = datetime.timedelta(days=3650)
WARNING_SECONDS = 90 * 24 * 3600
CLOCK_ALLOWANCE = datetime.timedelta(days=30)
_RENEWAL = (
    "make new credentials with `rbfoundry credentials`; a local cluster makes its own if you run "
    "`rbfoundry down` and then delete their folder. The ledger is not affected, but engineers will "
    "need new tokens"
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
        self.ledger_file = folder / NAME_FILE

    def read_ledger(self) -> str:
        """The name of the ledger that this machine is told, or nothing."""
        return read_name(self.folder)

    def require_ledger(self) -> str:
        if not (name := self.read_ledger()):
            raise InputError(self.untold)
        return name

    @property
    def untold(self) -> str:
        return (
            f"{self.ledger_file} is missing, so no ledger is named. Copy it from the folder that `rbfoundry "
            "ledger format` or `restore` made, or write into it the name that `rbfoundry ledger status` shows"
        )

    @cached_property
    def client_context(self) -> ssl.SSLContext:
        return self._context(serves=False)

    @cached_property
    def server_context(self) -> ssl.SSLContext:
        return self._context(serves=True)

    def check(self) -> None:
        """Raise InputError if peers would refuse these files. A role would otherwise retry in silence."""
        there, back = ssl.MemoryBIO(), ssl.MemoryBIO()
        client = self.client_context.wrap_bio(back, there)
        server = self.server_context.wrap_bio(there, back, server_side=True)
        try:
            for side in (client, server, client):  # A handshake with itself, as far as the first certificate.
                with contextlib.suppress(ssl.SSLWantReadError):
                    side.do_handshake()
        except ssl.SSLCertVerificationError as error:
            raise InputError(f"{self.certificate_file} cannot be used: {why_untrusted(error)}") from error
        if (certificate := client.getpeercert()) and (role := role_of(certificate)) is not self.role:
            raise InputError(f"{self.certificate_file} is for the role {role}: expected {self.role}")

    def expiry_warning(self) -> str | None:
        """Once the certificates run out, no role can open a connection."""
        for authority in self.client_context.get_ca_certs():
            if time.time() + WARNING_SECONDS > ssl.cert_time_to_seconds(until := str(authority["notAfter"])):
                return f"the cluster's certificates are valid only until {until}: {_RENEWAL}"
        return None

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
        except OSError as error:
            raise InputError(
                f"{self.folder}: expected a readable {AUTHORITY_FILE} and {self.certificate_file.name}, "
                f"as made by `rbfoundry credentials` ({error})"
            ) from error
        for authority in context.get_ca_certs():  # All the certificates of a set have the same dates.
            self._require_in_date(str(authority["notBefore"]), str(authority["notAfter"]))
        return context

    def _require_in_date(self, valid_from: str, valid_until: str) -> None:
        if time.time() > ssl.cert_time_to_seconds(valid_until):
            problem = f"expired at {valid_until}"
        elif time.time() < ssl.cert_time_to_seconds(valid_from):
            problem = f"are not valid until {valid_from}"
        else:
            return
        raise InputError(
            f"the credentials in {self.folder} {problem}, and this machine's clock says "
            f"{time.strftime('%b %d %H:%M:%S %Y GMT', time.gmtime())}. Correct the clock, or {_RENEWAL}"
        )


def opens_metrics(folder: Path, authorization: str) -> bool:
    """Whether an HTTP header has the token in this credentials folder. Without that file, none does."""
    scheme, _, token = authorization.partition(" ")
    try:
        expected = (folder / METRICS_TOKEN_FILE).read_bytes().strip()
    except OSError:
        return False
    given = token.strip().encode(errors="replace")
    return scheme.lower() == "bearer" and bool(expected) and hmac.compare_digest(given, expected)


def ensure_metrics_token(folder: Path) -> None:
    if not (folder / METRICS_TOKEN_FILE).exists():
        write_file(folder / METRICS_TOKEN_FILE, f"{secrets.token_hex(16)}\n".encode(), secret=True)


def role_of(certificate: Mapping[str, Any]) -> Role:
    """The role in a certificate that TLS has verified."""
    return Role(dict(field for part in certificate["subject"] for field in part)["commonName"])


def ensure_credentials(folder: Path, hosts: Sequence[str] = ()) -> bool:
    """Make a whole set in `folder`, unless it holds one. Returns whether it did.

    The coordinator's certificate also names `hosts` and loopback, so that it can serve HTTPS.
    """
    if (folder / AUTHORITY_FILE).exists():
        return False

    from rbfoundry.net.certificates import issue  # It takes 50 ms to load, and only a first start needs it.

    names = list(dict.fromkeys(["localhost", "127.0.0.1", "::1", *hosts]))
    hosts_by_role = {role.value: names if role is Role.COORDINATOR else [] for role in Role}
    now = datetime.datetime.now(datetime.UTC)
    try:
        with new_folder(folder) as draft:
            for name, content in issue(hosts_by_role, now - CLOCK_ALLOWANCE, now + VALID_FOR):
                (draft / f"{name}.pem").touch(0o600)
                (draft / f"{name}.pem").write_bytes(content)
            ensure_metrics_token(draft)
    except OSError as error:
        if error.errno == errno.ENOTEMPTY and (folder / AUTHORITY_FILE).exists():
            return False  # Another command made them first.
        raise InputError(f"{folder}: expected a new or empty folder for credentials ({error})") from error
    return True
