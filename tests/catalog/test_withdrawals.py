"""A withdrawal or dispute lists all that it concerns, however much that is and however often it is asked."""

from contextlib import contextmanager

import pytest

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import CheckJob
from rbfoundry.catalog.verdicts.disputes import MAX_LISTED
from rbfoundry.client import Client
from rbfoundry.coordinator.serving.service import Service
from rbfoundry.core.errors import InputError
from tests.catalog.bench import evidence, rebuilt
from tests.web.staged import TOKEN, StagedService, serving

OPERATOR = api.Engineer("root", operator=True)


def service_on(call):
    service = Service.__new__(Service)
    service._call = call
    return service


@pytest.fixture
def service(bench):
    async def call(message):
        return bench.do(message) if isinstance(message, c.Command) else bench.ask(message)

    return service_on(call)


@contextmanager
def client_of(service):
    front = StagedService()
    front.alarms, front.alarm, front.show = service.alarms, service.alarm, service.show
    with serving(front) as address, Client(address, TOKEN) as client:
        yield client


def verify(bench, check_id, build):
    own = rebuilt(evidence("bracha", note=None), checker=build)
    bench.do(
        c.SubmitCheck(CheckJob(check_id, "ada", api.CheckQuestion(own.verdict.source, 7, "byzantine:1")))
    )
    bench.do(c.SaveCheck(bench.stamp, check_id, own.verdict.body, own))


@pytest.mark.parametrize("dry_run", [True, False])
def test_no_call_has_to_list_all_that_relied_on_a_build(bench, service, monkeypatch, dry_run):
    async def withdraw(_, *arguments, **options):
        replies.append(await service.withdraw(OPERATOR, *arguments, **options))
        return replies[-1]

    names, replies, front = tuple(f"k{number}" for number in range(6)), [], StagedService()
    for name in names:
        verify(bench, name, "buggy")
    monkeypatch.setattr("rbfoundry.catalog.work.withdrawals.PAGE_KIB", 4)
    monkeypatch.setattr("rbfoundry.web.routes.SHORT_SECONDS", 0, raising=False)
    front.withdraw = withdraw
    with serving(front) as address, Client(address, TOKEN) as client:
        whole = client.withdraw("buggy", dry_run)
    assert (whole.requests, len(whole.keys), whole.dry_run) == (names, 1, dry_run)
    assert all(len(reply.requests) < len(names) for reply in replies) and len(bench.alarms) == (not dry_run)


async def test_a_repeated_withdrawal_still_lists_the_checks(bench, service):
    verify(bench, "k", "buggy")
    first = await service.withdraw(OPERATOR, "buggy", dry_run=False)
    assert first.requests == ("k",)
    assert await service.withdraw(OPERATOR, "buggy", dry_run=False) == first
    verify(bench, "k", "sound")
    assert await service.withdraw(OPERATOR, "buggy", dry_run=False) == first


async def test_a_withdrawal_after_a_restore_lists_the_checks(bench, service):
    verify(bench, "k", "buggy")
    bench.do(c.Restored("another"), "operator")
    assert (await service.withdraw(OPERATOR, "buggy", dry_run=False)).requests == ("k",)
    assert bench.alarms[0].requests == ("k",)


async def test_an_installed_build_is_withdrawn_before_any_record_names_it(bench, service):
    build = evidence("bracha").verdict.build
    assert (await service.withdraw(OPERATOR, build, dry_run=False)).requests == ()
    bench.save(evidence("bracha").verdict)
    assert (bench.counts.verdicts, bench.counts.withdrawn_build) == (0, 1)


async def test_a_long_list_is_not_cut():
    """Each of 60 keys was given to the same 2,000 requests, and the last one to another."""

    async def call(query):
        key = int(query.start[1]) if query.start else 0
        requests = tuple(map(str, range(2000))) if key < 60 else ("last",)
        page = api.Withdrawal(query.build, True, 1, 1, requests, (str(key),))
        return c.Reliance(page, ("text", str(key + 1), "") if key < 60 else None)

    listed = await service_on(call).withdraw(OPERATOR, "buggy", dry_run=True)
    assert (len(listed.requests), len(listed.keys)) == (2001, 61)


@pytest.mark.parametrize("count", [MAX_LISTED, 2 * MAX_LISTED + 1])
def test_an_alarm_lists_every_request_that_was_given_the_disputed_key(bench, service, count):
    bracha, names = evidence("bracha"), [f"r{number}" for number in range(count)]
    bench.offer(bracha)
    for name in names:
        bench.submit(name, seconds=0)
    bench.live(bracha.verdict.key, "violated")
    with client_of(service) as client:
        for (alarm,) in client.alarms(), client.show(bracha.verdict.key).disputes:
            assert (alarm.requests, alarm.next) == (tuple(sorted(names)), None)
        (first_page,) = client.alarms(whole=False)
        assert first_page.requests == tuple(sorted(names)[:MAX_LISTED]) and first_page == client.alarm(1)


def test_alarms_are_listed_in_pages(bench, service):
    for number in range(25):
        bench.do(c.Withdraw(f"build-{number}", "root", True))
    with client_of(service) as client:
        assert [alarm.number for alarm in client.alarms()] == list(range(25, 0, -1))
        assert [alarm.number for alarm in client.alarms(12, before=20)] == list(range(19, 7, -1))
        assert client.alarms(before=1) == [] and client.alarms(1, before=99)[0].number == 25
        with pytest.raises(api.NotFound, match="no alarm 26"):
            client.alarm(26)
        for bad in 0, "x", 10**30:
            with pytest.raises(InputError, match="expected its number"):
                client.alarm(bad)
