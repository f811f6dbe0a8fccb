"""Catalogs in the states that several tests start from."""

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import CheckJob, LiveJob
from rbfoundry.core.model import Model
from rbfoundry.language.parse import parse
from rbfoundry.language.printer import render
from testbed.known import source
from tests.catalog.bench import evidence, proved
from tests.coordinator.for_networks import DEAR, GOOD, LONG, Networked, price

TEXT = "# protocol decoy\r\n\r\n  protocol my-draft # new\r\non broadcast: deliver\r\n"


def submit(bench, name, engineer="ada", text=TEXT):
    bench.do(c.SubmitCheck(CheckJob(name, engineer, api.CheckQuestion(text, 7, "byzantine:1"))))


def ids(bench, engineer=None, before=None, limit=3):
    query, listed = c.ListChecks(engineer, limit, before), []
    while True:
        page = bench.ask(query)
        listed += (check.id for check in page.checks)
        if page.next is None:
            return listed
        query = c.ListChecks(engineer, limit, page.next)


def with_the_best_protocol_disputed_meanwhile():
    """Of two covering protocols, the cheaper one and its plan are disputed. The search then does badly."""
    world, model = Networked(), Model(8, liars=1)
    world.offer(proved(GOOD, model))
    world.offer(proved(DEAR, model))
    world.search("first")
    world.search("lookup", seconds=0)
    assert world.request("first").plans[0].price == price(GOOD)
    for at in 0, 2:
        world.do(c.SaveAudit(world.stamp, "background", at, at + 1, (c.Finding(at, flaw="wrong"),)))
    assert not world.request("first").plans
    world.run(0)
    world.find_plan(render(parse(source("bracha"), model)))
    world.run(LONG)
    return world


BRACHA = evidence("bracha")


def queued(bench):
    bench.time_up()
    return {job.key for job in bench.jobs if isinstance(job, LiveJob)}
