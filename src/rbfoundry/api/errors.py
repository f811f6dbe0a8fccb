"""How a call is refused, and the tests of single fields."""

import math
import re

from rbfoundry.core.errors import InputError


class NotFound(InputError):
    """No request, key or build has that name (HTTP 404)."""


class Unauthorized(InputError):
    """The token is missing, forged or revoked (HTTP 401)."""


class Forbidden(InputError):
    """The token is good, but not for this action (HTTP 403)."""


class Conflict(InputError):
    """The id already names a different request (HTTP 409)."""


class Overloaded(InputError):
    """A stated limit on open work is reached (HTTP 429)."""


class Unavailable(Exception):
    """The ledger did not answer in time. The call may have taken effect, and is safe to repeat (HTTP 503)."""


def require_name(what: str, value: str) -> str:
    """Return `value` if it can serve as an id or an engineer's name."""
    # A URL's path cannot hold "." or "..".
    if not re.fullmatch(r"[A-Za-z0-9_.@-]{1,64}", value) or value in (".", ".."):
        raise InputError(
            f"{what} {value[:80]!r}: expected 1 to 64 letters, digits or any of _ . @ -, other than . or .."
        )
    return value


def require_within(what: str, value: float | None, least: int, most: int) -> None:
    if value is not None and not (least <= value <= most and math.isfinite(value)):
        raise InputError(f"{what} is {value}: expected {least:,} to {most:,}")
