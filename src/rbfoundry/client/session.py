"""Finds a user's token, and repeats a call until a coordinator serves it. Knows no call by name."""

import os
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple, Self

import msgspec

from rbfoundry import api
from rbfoundry.access import Endpoint, endpoints, is_loopback, recall
from rbfoundry.client.connection import Connection, tls_context
from rbfoundry.core.errors import InputError

# How long a reply may take beyond the wait that was asked for. It doubles after each round of silence.
_FIRST_GRACE_SECONDS = 3.0
# A call that submits or waits has little to do, so its silence says more. The others are then asked as well.
_LATE_SECONDS = 0.2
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


class _Call(NamedTuple):
    method: str
    target: str
    body: bytes


_Reply = tuple[int, bytes] | OSError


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
        call, grace, pause = _Call(method, target, body or b""), _FIRST_GRACE_SECONDS, 0.01
        while True:
            only_refused = True
            causes = []
            for index, reply in self._replies(call, wait, grace):
                if isinstance(reply, OSError):
                    only_refused &= not isinstance(reply, TimeoutError | ConnectionResetError)
                    causes.append(f"{self.endpoints[index]}: {reply.strerror or reply}")
                    continue
                status, data = reply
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

    def _replies(self, call: _Call, wait: float, grace: float) -> Iterator[tuple[int, _Reply]]:
        """Each coordinator's reply to one round. If the first is late, all are asked side by side."""
        order = [*range(self._preferred, len(self.endpoints)), *range(self._preferred)]
        sent = None
        if (wait or call.body) and len(order) > 1:
            late = wait + _LATE_SECONDS
            try:
                sent = self._begin(order[0], call, late)
                is_late = not sent.answers_within(late)
            except BaseException as error:
                if sent:
                    sent.close()
                if not isinstance(error, OSError):
                    raise
                sent, is_late = None, isinstance(error, TimeoutError)
            if is_late:
                yield from self._race(order, call, wait + grace, sent)
                return
        for index in order:
            yield index, self._exchange(index, call, wait + grace, sent, keep=True)
            sent = None

    def _race(
        self, order: list[int], call: _Call, timeout: float, sent: Connection | None
    ) -> Iterator[tuple[int, _Reply]]:
        """`sent` has carried the call to the first already."""
        import queue
        import threading

        replies: queue.SimpleQueue[tuple[int, _Reply | Exception]] = queue.SimpleQueue()

        def ask(index: int, sent: Connection | None) -> None:
            try:
                replies.put((index, self._exchange(index, call, timeout, sent, keep=False)))
            except Exception as error:
                replies.put((index, error))

        for index in order:
            threading.Thread(
                target=ask, args=(index, sent if index == order[0] else None), daemon=True
            ).start()
        for _ in order:
            index, reply = replies.get()
            if isinstance(reply, Exception) and not isinstance(reply, OSError):
                raise reply
            yield index, reply

    def _begin(self, index: int, call: _Call, timeout: float) -> Connection:
        try:
            connection = self._idle[index].pop()
        except IndexError:
            connection = Connection(self.endpoints[index], self._tls, min(timeout, _FIRST_GRACE_SECONDS))
        try:
            connection.send(call.method, call.target, self.token, call.body, timeout)
        except BaseException:
            connection.close()
            raise
        return connection

    def _exchange(
        self, index: int, call: _Call, timeout: float, sent: Connection | None, keep: bool
    ) -> _Reply:
        reply = None
        try:
            sent = sent or self._begin(index, call, timeout)
            reply = sent.receive(timeout)
        except OSError as error:
            return error
        finally:
            if sent and reply and keep and sent.is_open:
                self._idle[index].append(sent)
            elif sent:
                sent.close()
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
