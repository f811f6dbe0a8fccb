"""Engineers' tokens. One opens the HTTP API and nothing else, so it can never write a verdict.

A token is signed, not stored. The key comes from the coordinators' certificate file, which only they hold.
Only a token's own ledger knows whether it is revoked, so a token names its ledger and opens no other.
That holds for a restored ledger too, which has forgotten the latest revocations and has a new name.
"""

import hashlib
import hmac
import os
import re
import textwrap
from collections.abc import Container
from pathlib import Path

from rbfoundry.api import Engineer, Unauthorized, require_name
from rbfoundry.core.errors import InputError
from rbfoundry.net.credentials import Credentials, Role

_FORMAT = "rbf2"
"""A token of the first format names no origin, so it opens no restored ledger."""
_ID_DIGITS, _CHECK_DIGITS = 12, 6
"""An id ends in digits that are signed, so that a mistyped one is known. Up to 0.4.0 it had none."""
_TIME = "_"
"""In 0.7.0, a token that was issued with no ledger in reach had this and the time in place of a name."""

REVOCATION_SECONDS = 1.0
"""A coordinator serves a call only if it read the revocations at most this long before the call came."""


class Tokens:
    def __init__(self, credentials: Path) -> None:
        self._credentials = Credentials(credentials, Role.COORDINATOR)
        file = self._credentials.certificate_file
        try:
            saved = file.read_bytes()
        except OSError as error:
            raise InputError(f"{file}: expected the coordinators' certificate ({error.strerror})") from error
        # Up to 0.4.0 tokens were signed with the file's bytes, whatever copying had done to them.
        self._key, self._earlier_key = (
            hmac.digest(secret, b"engineers' tokens", "sha256") for secret in (_as_issued(saved), saved)
        )

    def issue(self, engineer: Engineer, origin: str = "") -> str:
        """For the ledger `origin`, or else for the one that the credentials name."""
        name = require_name("the engineer's name", engineer.name)
        kind = "operator" if engineer.operator else "engineer"
        origin = origin or self._credentials.require_ledger()
        claim = f"{_FORMAT}~{name}~{kind}~{self._checked(os.urandom(_ID_DIGITS // 2).hex())}~{origin}"
        return f"{claim}~{_signature(self._key, claim)}"

    def holder(
        self, token: str, revoked: Container[str] = (), restored_as: str = "", ledger: str = ""
    ) -> Engineer:
        """`ledger` is the ledger's origin, if that is known. So is `restored_as`, if a restore made it."""
        claim, _, signature = token.strip().rpartition("~")
        if not token.isascii() or not any(
            hmac.compare_digest(signature, _signature(key, claim)) for key in (self._key, self._earlier_key)
        ):
            raise Unauthorized(
                "the token is not one of this cluster's: ask its operator for `rbfoundry token`"
            )
        _, name, kind, identity, *origin = claim.split("~")
        if identity in revoked or identity[:_ID_DIGITS] in revoked:
            raise Unauthorized(f"this token of {name} has been revoked")
        if restored_as and origin != [restored_as]:
            raise Unauthorized(
                f"the ledger was restored, and this token of {name} was not issued for it: ask the operator "
                "for a new one"
            )
        bound = "".join(origin) or f"{_TIME}0"  # Up to 0.6.0, a token had no time, and a ledger no birth.
        if bound.startswith(_TIME):
            if not _was_made_by(ledger, int(bound.removeprefix(_TIME))):
                raise Unauthorized(
                    f"this token of {name} was issued before the ledger was made: ask the operator for a new "
                    "one"
                )
        elif ledger and bound != ledger:
            raise Unauthorized(
                f"this token of {name} was issued for another ledger: ask the operator for a new one"
            )
        return Engineer(name, operator=kind == "operator")

    def require_own(self, text: str) -> bool:
        """Refuse a token or an id that was not issued here. Returns False for an id that cannot show it."""
        if (identity := token_id(text)) != text.strip():
            self.holder(text)
        elif len(identity) == _ID_DIGITS:
            return False
        elif identity != self._checked(identity[:_ID_DIGITS]):
            raise InputError(f"{identity} is the id of none of this cluster's tokens: copy it again")
        return True

    def _checked(self, digits: str) -> str:
        return digits + _signature(self._key, f"id {digits}")[:_CHECK_DIGITS]


def _was_made_by(ledger: str, milliseconds: int) -> bool:
    """Only 0.7.0 began a ledger's name with its time. Earlier names have no dash, and later ones no time."""
    birth, dash, _ = ledger.partition("-")
    return not dash or (birth.isdecimal() and int(birth) <= milliseconds)


def _signature(key: bytes, claim: str) -> str:
    return hmac.new(key, claim.encode(), hashlib.sha256).hexdigest()[:32]


def _as_issued(pem: bytes) -> bytes:
    """The key and its certificate, byte for byte as they were made. A copy may have other white space."""
    parts = []
    for label in ("PRIVATE KEY", "CERTIFICATE"):
        begin, end = f"-----BEGIN {label}-----", f"-----END {label}-----"
        if not (block := re.search(f"{begin}(.*?){end}", pem.decode("latin-1"), re.DOTALL)):
            return pem  # It is not of our making, and the key must come from all that is secret in it.
        parts += [begin, *textwrap.wrap("".join(block[1].split()), 64), end]
    return "\n".join([*parts, ""]).encode("latin-1")


def token_id(text: str) -> str:
    """The id under which a token is revoked, from the token or from the id itself."""
    parts = text.strip().split("~")
    identity = parts[3] if len(parts) in (5, 6) else text.strip()
    lengths = _ID_DIGITS, _ID_DIGITS + _CHECK_DIGITS
    if len(identity) not in lengths or not set(identity) <= set("0123456789abcdef"):
        raise InputError(f"expected a token, or its id of {lengths[0]} or {lengths[1]} hexadecimal digits")
    return identity
