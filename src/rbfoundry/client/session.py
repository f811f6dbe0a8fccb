"""Finds a user's token, and repeats a call until a coordinator serves it. Knows no call by name."""

import math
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

# An address with no saved login that has only ever refused connections is more likely a slip than a restart.
_UNKNOWN_ADDRESS_SECONDS = 10.0
# Advice to ask the other coordinator is followed no more often, since that one may be out of reach.
_ADVICE_SECONDS = 15.0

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
        patience: float | None = None,
    ) -> None:
        # It takes 45 ms to load, which by now overlaps the start of a command's own cluster.
        from rbfoundry.client.connections import Connections, tls_context

        places = endpoints(address)
        token = token or os.environ.get("RBFOUNDRY_TOKEN")
        ca_file = ca_file or os.environ.get("RBFOUNDRY_CA")
        given = {(place.host, place.port) for place in places}
        try:
            login = recall(places)
        except InputError:
            if not token:
                raise
            login = None  # `login` mends a damaged one.
        if login:
            token = token or login.token
            ca_file = ca_file or login.authority_for(token)
            known = {(place.host, place.port): place for place in endpoints(login.addresses)}
            saved = [known.pop((place.host, place.port), place) for place in places]
            places = [place if place.scheme else same for place, same in zip(places, saved, strict=True)]
            places += known.values()
        if not token:
            raise api.Unauthorized(
                f"no token is known for {places[0]}: set RBFOUNDRY_TOKEN, "
                "or run `rbfoundry login --cluster ADDRESS`"
            )
        self.token = token.strip().removeprefix("\ufeff")
        if not (self.token.isascii() and self.token.isprintable()):
            raise api.Unauthorized("the token holds characters that no token has: copy it again")
        self.endpoints = [_with_scheme(place, has_authority=bool(ca_file)) for place in places]
        tls = tls_context(ca_file) if any(place.scheme == "https" for place in self.endpoints) else None
        self.ca_file = ca_file
        self.patience = timeouts.PATIENCE if patience is None else patience
        self._preferred, self._advised_at = 0, -math.inf
        self._has_been_served = False
        self._may_be_a_slip = patience is None and login is None
        self._borrowed = {
            place
            for place in self.endpoints
            if login and login.token != self.token and (place.host, place.port) not in given
        }
        """Saved with another token, so perhaps for a cluster that was here before."""
        self._connections = Connections(self.token, tls)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        self._connections.close()

    @property
    def endpoint(self) -> Endpoint:
        """The coordinator that answered last, unless that has advised another."""
        return self.endpoints[self._preferred]

    def _send(self, call: Call, read: Callable[[Reply], T]) -> T:
        """Ask the coordinators in rounds, until one serves the call or patience runs out.

        The first round is always a whole one.
        """
        started, grace, pause, deadline = time.monotonic(), timeouts.FIRST_GRACE, 0.01, math.inf
        causes: dict[Endpoint, str] = {}
        is_in_doubt = False  # whether an attempt may yet take effect
        while True:
            failures, overloaded, asked_pauses = [], None, []
            for index, reply in self._round(call, grace, deadline):
                where = self.endpoints[index]
                if isinstance(reply, Failure):
                    failures.append(reply)
                    causes[where] = reply.cause
                    is_in_doubt |= not (reply.nobody_listens or reply.is_foreign)
                    continue
                self._may_be_a_slip = False
                if reply.ask_next == "same":
                    self._preferred, causes[where], is_in_doubt = index, _reason(reply), True
                    grace, pause = timeouts.FIRST_GRACE, 0.001
                    break
                if self._is_passing(call, reply):
                    causes[where] = _reason(reply)
                    is_in_doubt |= reply.status != 429
                    asked_pauses.append(reply.retry_after or 0)
                    continue
                if reply.status == 500:  # a bug, which trying again would only repeat
                    raise api.Unavailable(f"{where}: {_reason(reply)}")
                self._preferred = index
                if reply.status == 429:  # Another copy of the call may find room, so all are heard first.
                    overloaded = _reason(reply)
                    continue
                if reply.status >= 300:
                    refusal = _ERRORS.get(reply.status, InputError)(_explained(call, reply))
                    raise call.named_in(refusal) if is_in_doubt else refusal
                self._has_been_served = True
                if reply.ask_next == "other" and time.monotonic() > self._advised_at + _ADVICE_SECONDS:
                    self._preferred, self._advised_at = (index + 1) % len(self.endpoints), time.monotonic()
                try:
                    return read(reply)
                except msgspec.DecodeError as error:
                    if reply.is_whole:
                        unread = InputError(f"the reply is not from this version of rbfoundry: {error}")
                        raise call.named_in(unread) from error
                    causes[where] = "the reply was cut short"
            if overloaded and is_in_doubt:
                name = call.target.partition("?")[0].rpartition("/")[2]
                raise api.Unavailable(
                    f"{overloaded}. But another attempt got no answer, so {name} may yet be saved: "
                    "ask again under that id"
                )
            if overloaded:
                raise api.Overloaded(overloaded)
            said = "; ".join(f"{where}: {cause}" for where, cause in causes.items())
            all_failed = len(failures) == len(self.endpoints)
            if all_failed and all(failure.is_foreign for failure in failures):
                raise call.named_in(InputError(said)) if is_in_doubt else InputError(said)
            is_slip = self._may_be_a_slip and all(one.nobody_listens or one.is_foreign for one in failures)
            deadline = started + (min(self.patience, _UNKNOWN_ADDRESS_SECONDS) if is_slip else self.patience)
            if time.monotonic() + pause >= deadline:
                raise api.Unavailable(f"the cluster does not answer ({said})")
            time.sleep(max(pause, min([*(asked_pauses or [0]), deadline - time.monotonic()])))
            grace, pause = min(2 * grace, timeouts.LONGEST_GRACE), min(2 * pause, 0.5)

    def _is_passing(self, call: Call, reply: Reply) -> bool:
        """Whether a reply means "not now", from a coordinator or from a proxy in front of it."""
        if reply.status < 400:
            return False
        is_from_a_proxy = reply.retry_after is not None or _refusal(reply) is None
        match reply.status:
            case 403 | 404:  # A proxy that bars a busy caller or has no backend, or else a wrong address.
                return is_from_a_proxy and self._has_been_served
            case 429:  # A coordinator says this only of a submit, when too much work is open.
                return is_from_a_proxy or not call.submits
            case 500:
                return is_from_a_proxy
        return reply.status in (408, 421, 425) or reply.status > 500

    def _ask_the_others(self, call: Call) -> Iterator[bytes]:
        """The reply of each coordinator that serves this call at once, but for the one that answered last."""
        for endpoint in (endpoint for endpoint in self.endpoints if endpoint != self.endpoint):
            reply = self._attempt(endpoint, call, timeouts.FIRST_GRACE)
            if isinstance(reply, Reply) and reply.status == 200:
                yield reply.body

    def objections(self) -> dict[Endpoint, Failure]:
        """Why each coordinator that does not take the token now does not. One attempt is made at each."""
        found = {}
        for endpoint in self.endpoints:
            reply = self._attempt(endpoint, call := Call("GET", "/api/v1/me"), timeouts.FIRST_GRACE)
            if isinstance(reply, Failure):
                found[endpoint] = reply
            elif reply.status != 200:
                is_foreign = reply.status < 500 and not self._is_passing(call, reply)
                found[endpoint] = Failure(_reason(reply), is_foreign=is_foreign)
        return found

    def _attempt(self, endpoint: Endpoint, call: Call, grace: float) -> Reply | Failure:
        reply = self._connections.send(endpoint, call, grace)
        if isinstance(reply, Reply) and reply.status == 401 and endpoint in self._borrowed:
            return Failure(_reason(reply), is_foreign=True)
        return reply

    def _round(self, call: Call, grace: float, deadline: float) -> Iterator[tuple[int, Reply | Failure]]:
        """Each coordinator's reply, one after another. No grace reaches past the deadline.

        A call that submits or waits has little to do, so lateness suggests a frozen coordinator. The others
        are then asked as well, and the replies come in the order of their arrival.
        """

        def attempt(index: int) -> Reply | Failure:
            left = max(deadline - time.monotonic(), timeouts.LATE_REPLY)
            return self._attempt(self.endpoints[index], call, min(grace, left))

        unasked = deque(range(len(self.endpoints)))
        unasked.rotate(-self._preferred)
        if len(unasked) == 1 or not (call.wait or call.body):
            yield from ((index, attempt(index)) for index in unasked)
            return
        replies: queue.SimpleQueue[tuple[int, Reply | Failure | Exception]] = queue.SimpleQueue()

        def ask(index: int) -> None:
            try:
                replies.put((index, attempt(index)))
            except Exception as error:
                replies.put((index, error))

        unanswered = 0
        while unasked or unanswered:
            if unasked:
                threading.Thread(target=ask, args=(unasked.popleft(),), daemon=True).start()
                unanswered += 1
            try:
                index, reply = replies.get(timeout=call.wait + timeouts.LATE_REPLY if unasked else None)
            except queue.Empty:
                continue
            if isinstance(reply, Exception):
                raise reply
            unanswered -= 1
            if isinstance(reply, Reply) and reply.status == 429 and not self._is_passing(call, reply):
                unasked.clear()  # Another copy would only be one more to wait for.
            yield index, reply


def _with_scheme(endpoint: Endpoint, has_authority: bool) -> Endpoint:
    """A token crosses a network only inside TLS."""
    local = is_loopback(endpoint.host)
    if endpoint.scheme == "http" and not local:
        raise InputError(f"{endpoint} would send your token over the network in clear: use https://")
    return endpoint._replace(scheme=endpoint.scheme or ("http" if local and not has_authority else "https"))


def _explained(call: Call, reply: Reply) -> str:
    """An earlier release does not know that it is one. Its words for a failure name no release."""
    reason, upgrade = _reason(reply), 'Its operator can follow "Upgrading" in docs/recovery.md'
    if reason == f"{call.method} {call.target.partition('?')[0]}: Not Found":
        return f"{reason}. The cluster runs an earlier release, which lacks this call. {upgrade}"
    return reason


def _reason(reply: Reply) -> str:
    return _refusal(reply) or f"HTTP {reply.status} from something that does not look like rbfoundry"


def _refusal(reply: Reply) -> str | None:
    """The words of a reply that has the form of a coordinator's refusal."""
    try:
        return msgspec.json.decode(reply.body, type=_Refusal).error
    except (msgspec.DecodeError, UnicodeDecodeError):
        return None
