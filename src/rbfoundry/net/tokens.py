"""Engineers' tokens. One opens the HTTP API and nothing else, so it can never write a verdict.

A token is signed, not stored, so a coordinator can accept it while the ledger has no quorum, which is when
`status` is needed most. The key comes from the coordinators' certificate file, which only they hold.
A restored ledger has forgotten the latest revocations, so it accepts only tokens that name its origin. That
is drawn at random by the restore, so no earlier token can name it, whatever any clock said.
"""

import hashlib
import hmac
import os
from collections.abc import Container
from pathlib import Path

from rbfoundry.api import Engineer, Unauthorized, require_name
from rbfoundry.core.errors import InputError
from rbfoundry.net.credentials import Credentials, Role

_FORMAT = "rbf2"
"""A token of the first format names no origin, so it opens no restored ledger."""
_ID_BYTES = 6

REVOCATION_SECONDS = 1.0
"""A coordinator serves a call only if it read the revocations at most this long before the call came."""


class Tokens:
    def __init__(self, credentials: Path) -> None:
        file = Credentials(credentials, Role.COORDINATOR).certificate_file
        try:
            self._key = hmac.digest(file.read_bytes(), b"engineers' tokens", "sha256")
        except OSError as error:
            raise InputError(f"{file}: expected the coordinators' certificate ({error.strerror})") from error

    def issue(self, engineer: Engineer, origin: str = "") -> str:
        name = require_name("the engineer's name", engineer.name)
        kind = "operator" if engineer.operator else "engineer"
        claim = f"{_FORMAT}~{name}~{kind}~{os.urandom(_ID_BYTES).hex()}~{origin}"
        return f"{claim}~{self._signature(claim)}"

    def holder(self, token: str, revoked: Container[str] = (), restored_as: str = "") -> Engineer:
        """`restored_as` is the ledger's origin, if it was made by a restore."""
        claim, _, signature = token.strip().rpartition("~")
        if not token.isascii() or not hmac.compare_digest(signature, self._signature(claim)):
            raise Unauthorized(
                "the token is not one of this cluster's: ask its operator for `rbfoundry token`"
            )
        _, name, kind, identity, *origin = claim.split("~")
        if identity in revoked:
            raise Unauthorized(f"this token of {name} has been revoked")
        if restored_as and origin != [restored_as]:
            raise Unauthorized(
                f"the ledger was restored, and this token of {name} was not issued for it: ask the operator "
                "for a new one, from `rbfoundry token` with --replicas or --data"
            )
        return Engineer(name, operator=kind == "operator")

    def _signature(self, claim: str) -> str:
        return hmac.new(self._key, claim.encode(), hashlib.sha256).hexdigest()[:32]


def token_id(text: str) -> str:
    """The id under which a token is revoked, from the token or from the id itself."""
    parts = text.strip().split("~")
    identity = parts[3] if len(parts) in (5, 6) else text
    if len(identity) != 2 * _ID_BYTES or not set(identity) <= set("0123456789abcdef"):
        raise InputError(f"expected a token, or its id of {2 * _ID_BYTES} hexadecimal digits")
    return identity
