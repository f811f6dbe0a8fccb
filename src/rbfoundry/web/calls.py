"""Finds the route of an HTTP call, reads the call's parts and makes its reply."""

import re
from collections.abc import Awaitable, Callable, Iterable
from http import HTTPStatus
from typing import TYPE_CHECKING, Annotated, NamedTuple, TypeVar
from urllib.parse import parse_qsl, unquote

import msgspec

from rbfoundry import api
from rbfoundry.core.errors import InputError
from rbfoundry.web.wire import MAX_BODY_BYTES, Call, Refusal, Response

if TYPE_CHECKING:
    from rbfoundry.coordinator.service import Service

T = TypeVar("T")


class Request(NamedTuple):
    """A call that has found its route. `name` is what the path has for {name}, if the route has that."""

    call: Call
    service: "Service"
    name: str | None


Handler = Callable[[Request], Awaitable[Response]]


class Route(NamedTuple):
    method: str
    path: str
    handler: Handler


class Table(list[Route]):
    def route(self, method: str, path: str) -> Callable[[Handler], Handler]:
        def add(handler: Handler) -> Handler:
            self.append(Route(method, path, handler))
            return handler

        return add


class Query(msgspec.Struct, forbid_unknown_fields=True):
    """What may follow the `?`. The service ends any wait after a minute."""

    wait: Annotated[float, msgspec.Meta(ge=0, le=3600)] = 0
    limit: Annotated[int, msgspec.Meta(ge=1, le=1000)] = 100
    engineer: str | None = None
    open: bool = False
    before: str | None = None


def path_of(call: Call) -> str:
    """A proxy may name the host too."""
    return re.sub(r"^https?://[^/]*", "", call.target.partition("?")[0])


def find(routes: Iterable[Route], call: Call) -> tuple[Handler, str | None]:
    """The call's handler and its {name}."""
    parts, status = [unquote(part) for part in path_of(call).split("/")], HTTPStatus.NOT_FOUND
    for route in routes:
        wanted = route.path.split("/")
        if len(wanted) == len(parts) and all(w in (p, "{name}") for w, p in zip(wanted, parts, strict=True)):
            if route.method == ("GET" if call.method == "HEAD" else call.method):
                return route.handler, parts[wanted.index("{name}")] if "{name}" in wanted else None
            status = HTTPStatus.METHOD_NOT_ALLOWED
    raise Refusal(status)


def service(request: Request) -> "Service":
    return request.service


def holder(service: "Service", call: Call) -> api.Engineer:
    scheme, _, token = call.headers.get("authorization", "").partition(" ")
    if scheme.lower() != "bearer" or not token.isascii():
        raise api.Unauthorized("send a token in the header `Authorization: Bearer TOKEN`")
    return service.authenticate(token.strip())


def engineer(request: Request) -> api.Engineer:
    return holder(request.service, request.call)


def name(request: Request) -> str:
    """The id, key or build in the path."""
    return api.require_name("the id or key", request.name or "")


def query(request: Request) -> Query:
    text = request.call.target.partition("?")[2]
    try:
        return msgspec.convert(dict(parse_qsl(text, keep_blank_values=True)), Query, strict=False)
    except msgspec.ValidationError as error:
        raise InputError(f"the query {text[:200]!r} is not valid: {error}") from error


def body(request: Request, kind: type[T]) -> T:
    if request.call.body is None:
        raise Refusal(
            HTTPStatus.REQUEST_ENTITY_TOO_LARGE, f"expected a size of at most {MAX_BODY_BYTES} bytes"
        )
    try:
        return msgspec.json.decode(request.call.body.decode("utf-8-sig"), type=kind)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InputError(f"the body is not a valid {kind.__name__}: {error}") from error


def reply(value: object, status: int = 200) -> Response:
    return Response(msgspec.json.encode(value), "application/json", status)
