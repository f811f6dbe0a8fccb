"""Finds a user's token, and repeats a call until a coordinator serves it. Knows no call by name."""

import os
import queue
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Self, TypeVar

import msgspec

from rbfoundry import api
from rbfoundry.access import Endpoint, endpoints, is_loopback, recall
from rbfoundry.client.attempts import Call, Failure, Reply
from rbfoundry.core.errors import InputError
from rbfoundry.system import timeouts

# An address that has never answered and refuses connections is more likely a slip than a restart.
_UNKNOWN_ADDRESS_SECONDS = 1.0

T = TypeVar("T")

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
        patience: float = timeouts.PATIENCE,
    ) -> None:
        # It takes 45 ms to load, which by now overlaps the start of a command's own cluster.
        from rbfoundry.client.connections import Connections, tls_context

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
        tls = tls_context(ca_file) if any(place.scheme == "https" for place in self.endpoints) else None
        self.patience = patience
        self._preferred = 0
        self._has_answered = False
        self._connections = Connections(self.token, tls)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        self._connections.close()

    @property
    def endpoint(self) -> Endpoint:
        """The coordinator that answered last."""
        return self.endpoints[self._preferred]

    def _send(self, call: Call, read: Callable[[bytes], T]) -> T:
        """Ask the coordinators in rounds, until one serves the call or patience runs out."""
        started, grace, pause = time.monotonic(), timeouts.FIRST_GRACE, 0.01
        while True:
            all_refused, causes = True, []
            for index, reply in self._round(call, grace):
                where = self.endpoints[index]
                if isinstance(reply, Failure):
                    all_refused &= reply.nobody_listens
                    causes.append(f"{where}: {reply.cause}")
                    continue
                self._has_answered = True
                if reply.status == 500:  # a bug, which trying again would only repeat
                    raise api.Unavailable(f"{where}: {_reason(reply)}")
                if reply.status > 500 or reply.status == 408:
                    causes.append(f"{where}: {_reason(reply)}")
                    continue
                self._preferred = index
                if reply.status >= 300:
                    raise _ERRORS.get(reply.status, InputError)(_reason(reply))
                try:
                    return read(reply.body)
                except msgspec.DecodeError as error:
                    if reply.is_whole:
                        raise InputError(
                            f"the reply is not from this version of rbfoundry: {error}"
                        ) from error
                    causes.append(f"{where}: the reply was cut short")
            unknown = all_refused and not self._has_answered
            patience = min(self.patience, _UNKNOWN_ADDRESS_SECONDS) if unknown else self.patience
            if time.monotonic() - started >= patience:
                raise api.Unavailable(f"the cluster does not answer ({'; '.join(causes)})")
            time.sleep(pause)
            grace, pause = min(2 * grace, timeouts.LONGEST_GRACE), min(2 * pause, 0.5)

    def _ask_the_others(self, call: Call) -> Iterator[bytes]:
        """The reply of each coordinator that serves this call at once, but for the one that answered last."""
        for endpoint in (endpoint for endpoint in self.endpoints if endpoint != self.endpoint):
            reply = self._connections.send(endpoint, call, timeouts.FIRST_GRACE)
            if isinstance(reply, Reply) and reply.status == 200:
                yield reply.body

    def _round(self, call: Call, grace: float) -> Iterator[tuple[int, Reply | Failure]]:
        """Each coordinator's reply, one after another.

        A call that submits or waits has little to do, so lateness suggests a frozen coordinator. The others
        are then asked as well, and the replies come in the order of their arrival.
        """
        unasked = deque(range(len(self.endpoints)))
        unasked.rotate(-self._preferred)
        if len(unasked) == 1 or not (call.wait or call.body):
            yield from (
                (index, self._connections.send(self.endpoints[index], call, grace)) for index in unasked
            )
            return
        replies: queue.SimpleQueue[tuple[int, Reply | Failure | Exception]] = queue.SimpleQueue()

        def ask(index: int) -> None:
            try:
                replies.put((index, self._connections.send(self.endpoints[index], call, grace)))
            except Exception as error:
                replies.put((index, error))

        unanswered = len(unasked)
        while unanswered:
            if unasked:
                threading.Thread(target=ask, args=(unasked.popleft(),), daemon=True).start()
            try:
                index, reply = replies.get(timeout=call.wait + timeouts.LATE_REPLY if unasked else None)
            except queue.Empty:
                continue
            if isinstance(reply, Exception):
                raise reply
            unanswered -= 1
            yield index, reply


def _with_scheme(endpoint: Endpoint, has_authority: bool) -> Endpoint:
    """A token crosses a network only inside TLS."""
    local = is_loopback(endpoint.host)
    if endpoint.scheme == "http" and not local:
        raise InputError(f"{endpoint} would send your token over the network in clear: use https://")
    return endpoint._replace(scheme=endpoint.scheme or ("http" if local and not has_authority else "https"))


def _reason(reply: Reply) -> str:
    try:
        return msgspec.json.decode(reply.body, type=_Refusal).error
    except msgspec.DecodeError:
        return f"HTTP {reply.status} from something that does not look like rbfoundry"
