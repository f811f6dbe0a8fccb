"""Reads the parts of an HTTP call, and makes its reply."""

import asyncio
import re
from collections.abc import Collection
from functools import lru_cache
from typing import Annotated, NamedTuple, TypeVar
from urllib.parse import parse_qsl

import msgspec
from aiohttp import web

from rbfoundry import api
from rbfoundry.catalog.commands import ListRequests
from rbfoundry.coordinator.serving.service import Service
from rbfoundry.core.errors import InputError
from rbfoundry.system import timeouts
from rbfoundry.system.json_fields import require_distinct_fields

SERVICE = web.AppKey("service", Service)
ENGINEER = web.RequestKey("engineer", api.Engineer)
TOKEN = web.RequestKey("token", str)

T = TypeVar("T")
_Cost = Annotated[int, msgspec.Meta(ge=0, le=2**62)]
_EXPECTED = dict.fromkeys(("n", "limit"), "a whole number from 1 to 1,000") | {
    "wait": f"seconds from 0 to {api.MAX_WAIT:,}",
    "open": "true or false",
    "outcome": "found, impossible, none-found or cancelled",
}


class Query(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """What may follow the `?`. The service ends any wait after a minute."""

    wait: Annotated[float, msgspec.Meta(ge=0, le=api.MAX_WAIT)] = 0
    limit: Annotated[int, msgspec.Meta(ge=1, le=1000)] = 100
    engineer: str | None = None
    open: bool = False
    before: str | None = None
    after: Annotated[str, msgspec.Meta(max_length=1000)] | None = None
    text: Annotated[str, msgspec.Meta(max_length=1000)] | None = None
    faults: Annotated[str, msgspec.Meta(max_length=1000)] | None = None
    n: Annotated[int, msgspec.Meta(ge=1, le=1000)] | None = None
    outcome: api.Ending | None = None
    request: str | None = None
    origin: Annotated[str, msgspec.Meta(max_length=1000)] = ""
    price: _Cost = 0
    delay: _Cost = 0
    sends: _Cost = 0
    like: str | None = None
    below: Annotated[int, msgspec.Meta(ge=1, le=2**40)] | None = None
    group: _Cost | None = None
    row: _Cost = 0

    @property
    def before_alarm(self) -> int | None:
        return None if self.before is None else alarm_number(self.before)

    def listing(self, limit: int) -> ListRequests:
        return ListRequests(self.engineer, self.open, limit, self.before, self.text, self.n, self.outcome)


class Call(NamedTuple):
    """One HTTP call, whose parts are checked when they are asked for."""

    request: web.Request

    @property
    def service(self) -> Service:
        return self.request.app[SERVICE]

    @property
    def engineer(self) -> api.Engineer:
        return self.request[ENGINEER]

    @property
    def name(self) -> str:
        """The id, key or build in the path."""
        return api.require_name("the id or key", self.request.match_info["name"])

    @property
    def query(self) -> Query:
        return _parsed(self.request.rel_url.raw_query_string)

    def require_only(self, parameters: Collection[str]) -> None:
        """A parameter that the call would ignore, or that is given twice, may have been meant to stop it."""
        for name in self.request.query:
            if name not in parameters:
                expected = f"one of {', '.join(parameters)}" if parameters else "none"
                raise InputError(f"this call has no query parameter {name[:80]!r}: expected {expected}")
            if len(self.request.query.getall(name)) > 1:
                raise InputError(f"the query parameter {name!r} is given twice: expected it once")

    async def require_no_body(self) -> None:
        if self.request.body_exists and (await _read(self.request)).strip() not in (b"", b"{}", b"null"):
            raise InputError("this call takes no body")


def alarm_number(text: str) -> int:
    if not re.fullmatch("[1-9][0-9]{0,17}", text):
        raise InputError(f"the alarm is {text[:80]!r}: expected its number, such as 1")
    return int(text)


@lru_cache(maxsize=16)
def _parsed(text: str) -> Query:
    given = dict(parse_qsl(text, keep_blank_values=True))
    for name, value in given.items():
        try:
            msgspec.convert({name: value}, Query, strict=False)
        except msgspec.ValidationError as error:
            why = f"cannot be {value[:80]!r}: expected {_EXPECTED.get(name, 'a number, or a shorter text')}"
            said = why if name in Query.__struct_fields__ else "is not known"
            raise InputError(f"the query parameter {name[:80]!r} {said}") from error
    return msgspec.convert(given, Query, strict=False)


async def require_unrevoked(request: web.Request) -> None:
    await request.app[SERVICE].catch_up()
    request.app[SERVICE].authenticate(request[TOKEN])


async def _read(request: web.Request) -> bytes:
    """A body may come long after its token."""
    try:
        async with asyncio.timeout(None if request.content.is_eof() else timeouts.BODY_ARRIVAL):
            data = await request.read()
    except TimeoutError:
        raise web.HTTPRequestTimeout from None
    except (web.RequestPayloadError, OSError) as error:
        raise InputError(f"the body did not arrive whole: {error}") from error
    await require_unrevoked(request)
    return data


async def body(request: web.Request, kind: type[T], name: str = "") -> T:
    data = await _read(request)
    try:
        value = msgspec.json.decode(text := data.decode("utf-8-sig"), type=kind)
        require_distinct_fields(text)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InputError(f"the body is not a valid {name or kind.__name__}: {error}") from error
    return value


def reply(value: object, status: int = 200) -> web.Response:
    return web.Response(body=msgspec.json.encode(value), status=status, content_type="application/json")
