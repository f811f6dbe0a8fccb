"""The HTTP API: one route for each call of the cluster's service. docs/api.md describes them."""

from aiohttp.web import Request, Response, RouteTableDef

from rbfoundry import api
from rbfoundry.web.calls import body, engineer, name, query, reply, service

table = RouteTableDef()


@table.get("/api/v1/me")
async def whoami(request: Request) -> Response:
    return reply(engineer(request))


@table.post("/api/v1/requests")
@table.put("/api/v1/requests/{name}")
async def submit(request: Request) -> Response:
    request_id = name(request) if request.method == "PUT" else api.new_id()
    seconds = query(request).wait
    question = await body(request, api.Question)
    return reply(await service(request).submit(engineer(request), question, request_id, seconds))


@table.get("/api/v1/requests")
async def list_requests(request: Request) -> Response:
    asked = query(request)
    return reply(await service(request).requests(asked.listing(asked.limit)))


@table.get("/api/v1/requests/{name}")
async def get_request(request: Request) -> Response:
    return reply(await service(request).request(name(request), query(request).wait))


@table.post("/api/v1/requests/{name}/cancel")
async def cancel(request: Request) -> Response:
    return reply(await service(request).cancel(engineer(request), name(request)))


@table.get("/api/v1/atlas")
async def atlas(request: Request) -> Response:
    return reply(await service(request).atlas(query(request).after))


@table.get("/api/v1/keys/{name}")
async def show(request: Request) -> Response:
    return reply(await service(request).show(name(request)))


@table.put("/api/v1/checks/{name}")
async def submit_check(request: Request) -> Response:
    seconds = query(request).wait
    question = await body(request, api.CheckQuestion)
    saved = await service(request).submit_check(engineer(request), question, name(request))
    return reply(await service(request).check(saved.id, seconds) if seconds else saved)


@table.get("/api/v1/checks/{name}")
async def get_check(request: Request) -> Response:
    return reply(await service(request).check(name(request), query(request).wait))


@table.post("/api/v1/checks/{name}/cancel")
async def cancel_check(request: Request) -> Response:
    return reply(await service(request).cancel_check(engineer(request), name(request)))


@table.get("/api/v1/status")
async def status(request: Request) -> Response:
    return reply(await service(request).status())


@table.get("/api/v1/alarms")
async def alarms(request: Request) -> Response:
    return reply(await service(request).alarms(query(request).limit))


@table.put("/api/v1/audits/{name}")
async def start_audit(request: Request) -> Response:
    return reply(await service(request).start_audit(engineer(request), name(request)))


@table.get("/api/v1/audits/{name}")
async def get_audit(request: Request) -> Response:
    return reply(await service(request).audit(name(request), query(request).wait))


@table.get("/api/v1/withdrawals/{name}")
@table.put("/api/v1/withdrawals/{name}")
async def withdraw(request: Request) -> Response:
    dry_run = request.method != "PUT"
    return reply(await service(request).withdraw(engineer(request), name(request), dry_run))


@table.get("/metrics")
async def metrics(request: Request) -> Response:
    from rbfoundry.net.metrics import response  # Prometheus's library takes 20 ms to load.

    return response(service(request).samples)
