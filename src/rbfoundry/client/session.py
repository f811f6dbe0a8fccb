"""Finds a user's token, and repeats a call until a coordinator serves it. Knows no call by name."""

import os
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Self

import msgspec

from rbfoundry import api
from rbfoundry.access import Endpoint, endpoints, is_loopback, recall
from rbfoundry.client.connection import Connection, tls_context
from rbfoundry.core.errors import InputError

# How long a reply may take beyond the wait that was asked for. It doubles after each round of silence.
_FIRST_GRACE_SECONDS = 3.0
# A call that waits has little else to do, so its silence says more. The next coordinator serves it as well.
_HASTY_GRACE_SECONDS = 0.3
_LONGEST_GRACE_SECONDS = 30.0
# An address that has never answered and refuses connections is more likely a slip than a restart.
_STRANGER_PATIENCE_SECONDS = 1.0

_ERRORS: dict[int, type[InputError]] = {
    401: api.Unauthorized,
    403: api.Forbidden,
    404: api.NotFound,
    409: api.Conflict,
    429: api.Overloaded,
}


class _Refusal(msgspec.Struct):
    error: str


class Session:
    def __init__(
        self,
        address: str | Sequence[str],
        token: str | None = None,
        ca_file: Path | str | None = None,
        *,
        patience: float = 120.0,
    ) -> None:
        places = endpoints(address)
        token = token or os.environ.get("RBFOUNDRY_TOKEN")
        ca_file = ca_file or os.environ.get("RBFOUNDRY_CA")
        login = recall(places)
        if login and token in (None, "", login.token):
            token = login.token
            known = {(place.host, place.port): place for place in endpoints(login.addresses)}
            saved = [known.pop((place.host, place.port), place) for place in places]
            places = [given if given.scheme else same for given, same in zip(places, saved, strict=True)]
            places += known.values()
        if login:
            ca_file = ca_file or login.ca_file
        if not token:
            raise api.Unauthorized(
                f"no token is known for {places[0]}: set RBFOUNDRY_TOKEN, "
                "or run `rbfoundry login --cluster ADDRESS`"
            )
        self.token = token.strip()
        if not (self.token.isascii() and self.token.isprintable()):
            raise api.Unauthorized("the token holds characters that no token has: copy it again")
        self.endpoints = [_with_scheme(place, has_authority=bool(ca_file)) for place in places]
        self._tls = tls_context(ca_file) if any(place.scheme == "https" for place in self.endpoints) else None
        self.patience = patience
        self._preferred = 0
        self._has_answered = False
        self._idle: list[list[Connection]] = [[] for _ in self.endpoints]

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        for connections in self._idle:
            while connections:
                connections.pop().close()

    @property
    def endpoint(self) -> Endpoint:
        """The coordinator that answered last."""
        return self.endpoints[self._preferred]

    def _send(self, method: str, target: str, body: bytes | None, wait: float) -> bytes:
        started = time.monotonic()
        grace, pause, hasty = _FIRST_GRACE_SECONDS, 0.01, bool(wait) and len(self.endpoints) > 1
        while True:
            only_refused = True
            causes = []
            first = self._preferred
            for index in (*range(first, len(self.endpoints)), *range(first)):
                timeout, hasty = wait + (_HASTY_GRACE_SECONDS if hasty else grace), False
                try:
                    status, data = self._exchange(index, method, target, body, timeout)
                except OSError as error:
                    only_refused &= not isinstance(error, TimeoutError | ConnectionResetError)
                    causes.append(f"{self.endpoints[index]}: {error.strerror or error}")
                    continue
                self._has_answered = True
                if status < 500:
                    self._preferred = index
                    if status >= 300:
                        raise _ERRORS.get(status, InputError)(_reason(status, data))
                    return data
                if status == 500:  # a bug, which trying again would only repeat
                    raise api.Unavailable(f"{self.endpoints[index]}: {_reason(status, data)}")
                causes.append(f"{self.endpoints[index]}: {_reason(status, data)}")
            stranger = only_refused and not self._has_answered
            patience = min(self.patience, _STRANGER_PATIENCE_SECONDS) if stranger else self.patience
            if time.monotonic() - started >= patience:
                raise api.Unavailable(f"the cluster does not answer ({'; '.join(causes)})")
            time.sleep(pause)
            grace, pause = min(2 * grace, _LONGEST_GRACE_SECONDS), min(2 * pause, 0.5)

    def _exchange(
        self, index: int, method: str, target: str, body: bytes | None, timeout: float
    ) -> tuple[int, bytes]:
        try:
            connection = self._idle[index].pop()
        except IndexError:
            connection = Connection(self.endpoints[index], self._tls, min(timeout, _FIRST_GRACE_SECONDS))
        try:
            reply = connection.call(method, target, self.token, body or b"", timeout)
        except BaseException:
            connection.close()
            raise
        if connection.is_open:
            self._idle[index].append(connection)
        return reply


def _with_scheme(endpoint: Endpoint, has_authority: bool) -> Endpoint:
    """A token crosses a network only inside TLS."""
    local = is_loopback(endpoint.host)
    if endpoint.scheme == "http" and not local:
        raise InputError(f"{endpoint} would send your token over the network in clear: use https://")
    return endpoint._replace(scheme=endpoint.scheme or ("http" if local and not has_authority else "https"))


def _reason(status: int, data: bytes) -> str:
    try:
        return msgspec.json.decode(data, type=_Refusal).error
    except msgspec.DecodeError:
        return f"HTTP {status} from something that does not look like rbfoundry"
