"""One typed method for each call of the HTTP API."""

from collections.abc import Iterator
from typing import TypeVar
from urllib.parse import urlencode

import msgspec

from rbfoundry import api
from rbfoundry.client.session import Session
from rbfoundry.core.errors import InputError

# A frozen coordinator is noticed only after one of these and a grace have passed.
FIRST_POLL_SECONDS, POLL_SECONDS = 0.05, 0.5

T = TypeVar("T")


class Client(Session):
    """A connection to a cluster. One client may be used from several threads.

    `address` is HOST:PORT or a base URL, or several. The token and the authority's certificate come from the
    arguments, else from RBFOUNDRY_TOKEN and RBFOUNDRY_CA, else from what `up` or `login` remembered. A call
    raises `api.Unavailable` once no coordinator has served it for `patience` seconds.
    """

    def whoami(self) -> api.Engineer:
        return self._call("GET", "me", api.Engineer)

    def submit(self, question: api.Question, request_id: str | None = None, wait: float = 0) -> api.Request:
        """Returns once the request is saved, and has closed or had `wait` seconds to."""
        return self._call("PUT", f"requests/{_part(request_id or api.new_id())}", api.Request, question, wait)

    def request(self, request_id: str, wait: float = 0) -> api.Request:
        """The request as it stands. With `wait`, returns the moment it closes or the time is up."""
        return self._call("GET", f"requests/{_part(request_id)}", api.Request, wait=wait)

    def follow(self, request_id: str, every: float = 2.0) -> Iterator[api.Request]:
        """The request now, then every `every` seconds, and last at the moment that it closes."""
        request = self.request(request_id)
        yield request
        while not request.closed:
            request = self.request(request_id, every)
            yield request

    def search(self, question: api.Question, request_id: str | None = None) -> api.Request:
        """Submit, and wait until the request is closed."""
        request = self.submit(question, request_id, wait=FIRST_POLL_SECONDS)
        while not request.closed:
            request = self.request(request.id, wait=POLL_SECONDS)
        return request

    def requests(
        self,
        engineer: str | None = None,
        *,
        open_only: bool = False,
        limit: int = 100,
        before: str | None = None,
    ) -> list[api.Request]:
        """Newest first. For the next page, pass the last id as `before`."""
        given = {"engineer": engineer, "open": open_only and "true", "before": before}
        query = {name: value for name, value in given.items() if value} | {"limit": str(limit)}
        return self._call("GET", f"requests?{urlencode(query)}", list[api.Request])

    def cancel(self, request_id: str) -> api.Request:
        return self._call("POST", f"requests/{_part(request_id)}/cancel", api.Request)

    def show(self, key: str) -> api.KeyReport:
        """Everything saved under a key, or under a unique prefix of 8 or more of its digits."""
        return self._call("GET", f"keys/{_part(key)}", api.KeyReport)

    def submit_check(
        self, question: api.CheckQuestion, check_id: str | None = None, wait: float = 0
    ) -> api.Check:
        return self._call("PUT", f"checks/{_part(check_id or api.new_id())}", api.Check, question, wait)

    def check(self, check_id: str, wait: float = 0) -> api.Check:
        return self._call("GET", f"checks/{_part(check_id)}", api.Check, wait=wait)

    def cancel_check(self, check_id: str) -> api.Check:
        return self._call("POST", f"checks/{_part(check_id)}/cancel", api.Check)

    def status(self) -> api.Status:
        return self._call("GET", "status", api.Status)

    def alarms(self, limit: int = 100) -> list[api.Alarm]:
        return self._call("GET", f"alarms?limit={limit}", list[api.Alarm])

    def start_audit(self, audit_id: str | None = None) -> api.Audit:
        return self._call("PUT", f"audits/{_part(audit_id or api.new_id())}", api.Audit)

    def audit(self, audit_id: str, wait: float = 0) -> api.Audit:
        return self._call("GET", f"audits/{_part(audit_id)}", api.Audit, wait=wait)

    def withdraw(self, build: str, dry_run: bool) -> api.Withdrawal:
        return self._call("GET" if dry_run else "PUT", f"withdrawals/{_part(build)}", api.Withdrawal)

    def metrics(self) -> bytes:
        return self._send("GET", "/metrics", None, 0)

    def _call(self, method: str, path: str, reply: type[T], body: object = None, wait: float = 0) -> T:
        target = f"/api/v1/{path}?wait={wait}" if wait else f"/api/v1/{path}"
        data = self._send(method, target, None if body is None else msgspec.json.encode(body), wait)
        try:
            return msgspec.json.decode(data, type=reply)
        except msgspec.DecodeError as error:
            raise InputError(f"the reply is not from this version of rbfoundry: {error}") from error


def _part(name: str) -> str:
    return api.require_name("the id or key", name)
