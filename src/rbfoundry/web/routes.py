"""The HTTP API: one route for each call of the cluster's service. docs/api.md describes them."""

from rbfoundry import api
from rbfoundry.web.calls import Request, Table, body, engineer, name, query, reply, service
from rbfoundry.web.wire import Response

table = Table()


@table.route("GET", "/api/v1/me")
async def whoami(request: Request) -> Response:
    return reply(engineer(request))


@table.route("POST", "/api/v1/requests")
@table.route("PUT", "/api/v1/requests/{name}")
async def submit(request: Request) -> Response:
    request_id = name(request) if request.call.method == "PUT" else api.new_id()
    seconds = query(request).wait
    question = body(request, api.Question)
    return reply(await service(request).submit(engineer(request), question, request_id, seconds))


@table.route("GET", "/api/v1/requests")
async def list_requests(request: Request) -> Response:
    asked = query(request)
    found = await service(request).requests(
        asked.engineer, open_only=asked.open, limit=asked.limit, before=asked.before
    )
    return reply(found)


@table.route("GET", "/api/v1/requests/{name}")
async def get_request(request: Request) -> Response:
    return reply(await service(request).request(name(request), query(request).wait))


@table.route("POST", "/api/v1/requests/{name}/cancel")
async def cancel(request: Request) -> Response:
    return reply(await service(request).cancel(engineer(request), name(request)))


@table.route("GET", "/api/v1/keys/{name}")
async def show(request: Request) -> Response:
    return reply(await service(request).show(name(request)))


@table.route("PUT", "/api/v1/checks/{name}")
async def submit_check(request: Request) -> Response:
    seconds = query(request).wait
    question = body(request, api.CheckQuestion)
    saved = await service(request).submit_check(engineer(request), question, name(request))
    return reply(await service(request).check(saved.id, seconds) if seconds else saved)


@table.route("GET", "/api/v1/checks/{name}")
async def get_check(request: Request) -> Response:
    return reply(await service(request).check(name(request), query(request).wait))


@table.route("POST", "/api/v1/checks/{name}/cancel")
async def cancel_check(request: Request) -> Response:
    return reply(await service(request).cancel_check(engineer(request), name(request)))


@table.route("GET", "/api/v1/status")
async def status(request: Request) -> Response:
    return reply(await service(request).status())


@table.route("GET", "/api/v1/alarms")
async def alarms(request: Request) -> Response:
    return reply(await service(request).alarms(query(request).limit))


@table.route("PUT", "/api/v1/audits/{name}")
async def start_audit(request: Request) -> Response:
    return reply(await service(request).start_audit(engineer(request), name(request)))


@table.route("GET", "/api/v1/audits/{name}")
async def get_audit(request: Request) -> Response:
    return reply(await service(request).audit(name(request), query(request).wait))


@table.route("GET", "/api/v1/withdrawals/{name}")
@table.route("PUT", "/api/v1/withdrawals/{name}")
async def withdraw(request: Request) -> Response:
    dry_run = request.call.method != "PUT"
    return reply(await service(request).withdraw(engineer(request), name(request), dry_run))


@table.route("GET", "/metrics")
async def metrics(request: Request) -> Response:
    return Response(service(request).metrics(), "text/plain; version=0.0.4")
