"""Reads the parts of an HTTP call and writes its reply."""

from typing import TYPE_CHECKING, Annotated, TypeVar

import msgspec
from aiohttp import web

from rbfoundry import api
from rbfoundry.core.errors import InputError

if TYPE_CHECKING:
    from rbfoundry.cluster.service import Service

T = TypeVar("T")

SERVICE: "web.AppKey[Service]" = web.AppKey("service")
ENGINEER = web.RequestKey("engineer", api.Engineer)


class Query(msgspec.Struct, forbid_unknown_fields=True):
    """What may follow the `?`. The service ends any wait after a minute."""

    wait: Annotated[float, msgspec.Meta(ge=0, le=3600)] = 0
    limit: Annotated[int, msgspec.Meta(ge=1, le=1000)] = 100
    engineer: str | None = None
    open: bool = False
    before: str | None = None


def service(request: web.Request) -> "Service":
    return request.app[SERVICE]


def engineer(request: web.Request) -> api.Engineer:
    return request[ENGINEER]


def name(request: web.Request) -> str:
    """The id, key or build in the path."""
    return api.require_name("the id or key", request.match_info["name"])


def query(request: web.Request) -> Query:
    try:
        return msgspec.convert(dict(request.query), Query, strict=False)
    except msgspec.ValidationError as error:
        raise InputError(f"the query {request.query_string[:200]!r} is not valid: {error}") from error


async def body(request: web.Request, kind: type[T]) -> T:
    try:
        return msgspec.json.decode((await request.read()).decode("utf-8-sig"), type=kind)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InputError(f"the body is not a valid {kind.__name__}: {error}") from error


def reply(value: object, status: int = 200) -> web.Response:
    return web.Response(body=msgspec.json.encode(value), status=status, content_type="application/json")
