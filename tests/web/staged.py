"""A stand-in for a cluster's service, for states that a healthy cluster never shows on demand.

Its verdicts are real. Only their bookkeeping is staged.
"""

import asyncio
import socket
import threading
from contextlib import contextmanager, suppress

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog.commands import Listing
from rbfoundry.core.model import Model
from rbfoundry.proof.prove import prove
from rbfoundry.web import server

TOKEN = "staged-token"
HOSTILE = '<img src=x onerror="document.title=1">=1+1'


def found(text, n, *faults, live="confirmed"):
    verdicts = [prove(text, Model.parse(n, fault)) for fault in faults]
    run = api.LiveRun(live, "worker-1", "runs/1", 0.0, {})
    proofs = [
        api.Proof(v.model.fault, v.key, v.steps, v.states, v.build, v.recheck_build, run) for v in verdicts
    ]
    return api.Found(verdicts[0].key, verdicts[0].messages, verdicts[0].steps, text, tuple(proofs))


class StagedService:
    def __init__(self):
        self.saved = {}
        self.saved_checks = {}
        self.keys = {}
        self.raised = []
        self.cells = ()
        self.health = api.Status(True, (), (), ())
        self.troubles = []  # each is raised by one call of submit, after the request is saved

    def save_verdict(self, text, n, fault, standing=None):
        verdict = prove(text, Model.parse(n, fault))
        saved = api.SavedVerdict(verdict.build, "worker-1", verdict.to_json())
        self.keys[verdict.key] = api.KeyReport(
            verdict.key, n, fault, text, standing or verdict.outcome.value, (saved,)
        )
        return verdict.key

    def change(self, request_id, **fields):
        self.saved[request_id] = replace(self.saved[request_id], **fields)

    def authenticate(self, token):
        if token != TOKEN:
            raise api.Unauthorized("the token is not valid")
        return api.Engineer("engineer")

    def is_scraper(self, authorization):
        return False

    async def catch_up(self):
        pass

    def cancel_later(self, token, name, *, is_check):
        pass

    async def some_requests(self, query, seconds):
        return Listing(await self.requests(query), None)

    async def submit(self, engineer, question, request_id, wait=0):
        question.require_askable()
        self.saved.setdefault(request_id, api.Request(request_id, engineer.name, question, "searching", 0.0))
        if self.troubles:
            raise self.troubles.pop()
        return await self.request(request_id, wait) if wait else self.saved[request_id]

    async def request(self, request_id, wait=0):
        if request_id not in self.saved:
            raise api.NotFound(f"there is no request {request_id}")
        with suppress(TimeoutError):
            async with asyncio.timeout(wait):
                while not self.saved[request_id].closed:
                    await asyncio.sleep(0.01)
        return self.saved[request_id]

    async def requests(self, query):
        ids = list(reversed(self.saved))
        older = [self.saved[name] for name in ids[ids.index(query.before) + 1 if query.before else 0 :]]
        older = [r for r in older if (query.text or "") in f"{r.id} {r.question.label}"]
        older = [r for r in older if query.n in (None, r.question.n) and query.engineer in (None, r.engineer)]
        older = [r for r in older if query.outcome in (None, r.state, r.answer and r.answer.outcome)]
        return [r for r in older if not (query.open_only and r.closed)][: query.limit]

    async def submit_check(self, engineer, question, check_id):
        self.saved_checks[check_id] = api.Check(
            check_id, engineer.name, question, "running", None, {"states": 4321}
        )
        return self.saved_checks[check_id]

    async def check(self, check_id, wait=0):
        return self.saved_checks[check_id]

    async def checks(self, engineer, limit, before):
        ids = list(reversed(self.saved_checks))
        older = [self.saved_checks[name] for name in ids[ids.index(before) + 1 if before else 0 :]]
        return [
            api.ListedCheck(
                c.id, c.engineer, 0.0, c.question.source.split()[1], c.question.n, c.question.fault, c.state
            )
            for c in older
            if engineer in (None, c.engineer)
        ][:limit]

    async def cancel_check(self, engineer, check_id):
        self.saved_checks[check_id] = replace(self.saved_checks[check_id], state="cancelled")
        return self.saved_checks[check_id]

    async def cancel(self, engineer, request_id):
        self.change(request_id, state="cancelled")
        return self.saved[request_id]

    async def cancel_task(self, engineer, name):
        (task,) = (task for task in self.health.tasks if task.id == name)
        self.health = replace(self.health, tasks=tuple(one for one in self.health.tasks if one != task))
        return api.Cancellation(name, task.kind, True)

    async def show(self, key):
        for report in self.keys.values():
            if report.key.startswith(key):
                return report
        raise api.NotFound(f"nothing is saved under {key}")

    async def atlas(self, after=None):
        return api.Atlas(self.cells)

    async def status(self):
        return self.health

    async def alarms(self, limit=100, before=None):
        return [alarm for alarm in self.raised if before is None or alarm.number < before][:limit]

    async def alarm(self, number, after=None):
        alarm = next(alarm for alarm in self.raised if alarm.number == number)
        return alarm if after is None else replace(alarm, requests=(f"after-{after}",), next=None)

    def alarm_count(self):
        return len(self.raised)


@contextmanager
def serving(service, ssl_context=None, host="127.0.0.1"):
    """The real HTTP server, in a thread. Yields its address."""
    loop = asyncio.new_event_loop()
    thread = threading.Thread(target=loop.run_forever)
    thread.start()
    sock = socket.create_server((host, 0))
    served = server.serving(service, sock, ssl_context)
    asyncio.run_coroutine_threadsafe(served.__aenter__(), loop).result()
    try:
        yield f"{host}:{sock.getsockname()[1]}"
    finally:
        asyncio.run_coroutine_threadsafe(served.__aexit__(None, None, None), loop).result()
        loop.call_soon_threadsafe(loop.stop)
        thread.join()
        loop.close()
