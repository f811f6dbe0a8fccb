"""The HTTP API: one route for each call of the cluster's service. docs/api.md describes them."""

import math
from collections.abc import Awaitable, Callable

from aiohttp import web

from rbfoundry import api
from rbfoundry.api.batches import ASK_NEXT, SentPart
from rbfoundry.net.http import probe
from rbfoundry.web.calls import Call, alarm_number, body, reply

SHORT_SECONDS = 1.0
"""A listing stops after this long if its caller prefers that, and says where to go on."""

_Answer = Callable[[Call], Awaitable[object]]


async def _whoami(call: Call) -> api.Engineer:
    return call.engineer


async def _submit(call: Call, request_id: str) -> api.Request:
    wait, question = call.query.wait, await body(call.request, api.Question)
    return await call.service.submit(call.engineer, question, request_id, wait)


async def _submit_check(call: Call) -> api.Check:
    wait, question = call.query.wait, await body(call.request, api.CheckQuestion)
    saved = await call.service.submit_check(call.engineer, question, call.name)
    return await call.service.check(saved.id, wait) if wait else saved


async def _submit_batch(call: Call) -> api.Batch:
    part = await body(call.request, SentPart, "BatchPart")
    return await call.service.submit_batch(call.engineer, call.name, part)


async def _withdraw(call: Call, dry_run: bool) -> api.Withdrawal:
    seconds = SHORT_SECONDS if call.request.headers.get("Prefer") == "wait=1" else math.inf
    return await call.service.withdraw(call.engineer, call.name, dry_run, call.query.after, seconds)


async def _list(call: Call) -> object:
    query = call.query.listing(call.query.limit)
    if call.request.headers.get("Prefer") != "wait=1":
        return await call.service.requests(query)
    part = await call.service.some_requests(query, SHORT_SECONDS)
    response = reply(part.requests)
    if part.next is not None:
        response.headers["Rbfoundry-Before"] = part.next
    return response


_ANSWERS: dict[tuple[str, str], _Answer] = {
    ("GET", "me"): _whoami,
    ("POST", "requests"): lambda call: _submit(call, api.new_id()),
    ("GET", "requests"): _list,
    ("PUT", "requests/{name}"): lambda call: _submit(call, call.name),
    ("GET", "requests/{name}"): lambda call: call.service.request(call.name, call.query.wait),
    ("POST", "requests/{name}/cancel"): lambda call: call.service.cancel(call.engineer, call.name),
    ("PUT", "batches/{name}"): _submit_batch,
    ("GET", "batches/{name}"): lambda call: call.service.batch(
        call.name, call.query.after or "", call.query.wait
    ),
    ("POST", "batches/{name}/cancel"): lambda call: call.service.cancel_batch(call.engineer, call.name),
    ("GET", "atlas"): lambda call: call.service.atlas(call.query.after),
    ("GET", "keys/{name}"): lambda call: call.service.show(call.name),
    ("GET", "checks"): lambda call: call.service.checks(
        call.query.engineer, call.query.limit, call.query.before
    ),
    ("PUT", "checks/{name}"): _submit_check,
    ("GET", "checks/{name}"): lambda call: call.service.check(call.name, call.query.wait),
    ("POST", "checks/{name}/cancel"): lambda call: call.service.cancel_check(call.engineer, call.name),
    ("GET", "status"): lambda call: call.service.status(),
    ("POST", "tasks/{name}/cancel"): lambda call: call.service.cancel_task(call.engineer, call.name),
    ("GET", "alarms"): lambda call: call.service.alarms(call.query.limit, call.query.before_alarm),
    ("GET", "alarms/{name}"): lambda call: call.service.alarm(alarm_number(call.name), call.query.after),
    ("PUT", "audits/{name}"): lambda call: call.service.start_audit(call.engineer, call.name),
    ("GET", "audits/{name}"): lambda call: call.service.audit(call.name, call.query.wait),
    ("POST", "audits/{name}/cancel"): lambda call: call.service.cancel_audit(call.engineer, call.name),
    ("GET", "withdrawals/{name}"): lambda call: _withdraw(call, dry_run=True),
    ("PUT", "withdrawals/{name}"): lambda call: _withdraw(call, dry_run=False),
}
_ASKING = ("POST", "requests"), ("PUT", "requests/{name}"), ("PUT", "checks/{name}")
_WITH_BODY = *_ASKING, ("PUT", "batches/{name}")
_WAITING = *_ASKING, ("GET", "requests/{name}"), ("GET", "checks/{name}"), ("GET", "audits/{name}")
_PARAMETERS: dict[tuple[str, str], tuple[str, ...]] = {
    **dict.fromkeys(_WAITING, ("wait",)),
    ("GET", "requests"): ("engineer", "open", "limit", "before", "text", "n", "outcome"),
    ("GET", "checks"): ("engineer", "limit", "before"),
    ("GET", "batches/{name}"): ("after", "wait"),
    ("GET", "atlas"): ("after",),
    ("GET", "withdrawals/{name}"): ("after",),
    ("GET", "alarms"): ("limit", "before"),
    ("GET", "alarms/{name}"): ("after",),
}


def _route(method: str, path: str, answer: _Answer) -> web.RouteDef:
    async def handle(request: web.Request) -> web.Response:
        call = Call(request)
        call.require_only(_PARAMETERS.get((method, path), ()))
        if (method, path) not in _WITH_BODY:
            await call.require_no_body()
        result = await answer(call)
        response = result if isinstance(result, web.Response) else reply(result)
        if path == "batches/{name}" and call.service.prefers_the_standby:
            response.headers[ASK_NEXT] = "other"
        return response

    return web.route(method, f"/api/v1/{path}", handle)


async def metrics(request: web.Request) -> web.Response:
    from rbfoundry.net.metrics import response  # Prometheus's library takes 20 ms to load.

    return response(Call(request).service.samples)


async def healthz(_request: web.Request) -> web.Response:
    return probe(True)


async def readyz(request: web.Request) -> web.Response:
    return probe(await Call(request).service.is_ready())


table = [
    *(_route(*route, answer) for route, answer in _ANSWERS.items()),
    web.get("/metrics", metrics),
    web.get("/healthz", healthz),
    web.get("/readyz", readyz),
]
