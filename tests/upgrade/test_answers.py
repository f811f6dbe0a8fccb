"""Every verdict and answer of a ledger of formats 1 to 7 reads as it did under release 0.7.0.

The ledgers are the real folders and backups in tests/data, and the final rows of the recorded logs.
testbed/upgrade/record_answers.py asked that release.
"""

import lzma
from functools import cache

import msgspec
import pytest
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import Lease, Stamp, decode, encode
from rbfoundry.ledger.disk import Entry
from rbfoundry.ledger.state import Command, State
from rbfoundry.upgrade import UpgradingCatalog
from testbed.upgrade.record_answers import DATA, answer, ledgers
from tests.upgrade.recorded import as_converted, is_settled_by_the_upgrade

NEVER_REWRITTEN = b"v/", b"k/", b"recheck/", b"text/", b"live/", b"alarm/", b"dispute/", b"check/"


@cache
def recorded() -> dict[str, list[tuple[bytes, bytes]]]:
    return msgspec.msgpack.decode(lzma.decompress((DATA / "answers-0.7.0.xz").read_bytes()))


def same_request(now: api.Request, then: api.Request) -> bool:
    if is_settled_by_the_upgrade(then):
        return now.closed and not (now.front or now.plans)
    assert bool(now.assumes) == now.question.is_on_network
    return replace(now, assumes="") == then


def is_refused_on_a_network(request: api.Request) -> bool:
    return request.question.is_on_network and bool(request.answer) and request.answer.outcome == "impossible"


def with_refusals(then: c.Reliance, refused: list[str], state: State) -> c.Reliance:
    """Those name no build, so they fall with any checker that had not been withdrawn already."""
    builds = decode(answer(state, encode(c.GetTotals())), c.Totals).builds
    if any(build.withdrawn and build.id == then.withdrawal.build for build in builds):
        return then
    return replace(then, withdrawal=replace(then.withdrawal, requests=(*then.withdrawal.requests, *refused)))


def compare(name: str, query: c.Query, now: object, then: object, are_settled: bool) -> None:
    if isinstance(query, c.GetRequest):
        assert same_request(now, then), (name, now, then)
    elif isinstance(query, c.ListRequests):
        listed = [old for old in then.requests if not (query.open_only and is_settled_by_the_upgrade(old))]
        assert [new.id for new in now.requests] == [old.id for old in listed], name
        assert all(map(same_request, now.requests, listed)), name
    elif not (isinstance(query, c.GetTotals) and are_settled):
        assert now == then, (name, query)


@pytest.mark.parametrize("format", range(1, 8))
def test_it_answers_as_before_both_before_and_after_its_first_command(format):
    count = 0
    for name, table in ledgers(format, UpgradingCatalog()):
        state, count = State(table, UpgradingCatalog()), count + 1
        kept = {key: row for key, row in table.pairs.items() if key.startswith(NEVER_REWRITTEN)}
        asked = [(decode(query, c.AnyQuery), said) for query, said in recorded()[name]]
        then = [decode(said, c.result_type(query)) for query, said in asked]
        converted = as_converted(table)
        before = [answer(converted, encode(query)) for query, _ in asked]
        are_settled = any(map(is_settled_by_the_upgrade, then[0].requests))
        refused = [one.id for one in reversed(then[0].requests) if is_refused_on_a_network(one)]
        for (query, _), now, old in zip(asked, before, then, strict=True):
            if isinstance(query, c.PreviewWithdrawal) and query.build.startswith("check-"):
                old = with_refusals(old, refused, converted)
            compare(name, query, decode(now, c.result_type(query)), old, are_settled)

        first = Command(b"upgrade", 0, 0, 2e9, "operator", encode(c.Revoke("token")))
        assert state.apply(Entry(1, first.body()))[0][0].rejection is None
        assert [answer(state, encode(query)) for query, _ in asked] == before, name
        assert {key: row for key, row in table.pairs.items() if key.startswith(NEVER_REWRITTEN)} == kept
    assert count >= 6


def test_an_ended_lease_is_deleted_and_one_that_lasts_is_kept():
    _, table = next(iter(ledgers(7, UpgradingCatalog())))
    ended, lasting = Stamp("gone", "life", 1), Stamp("here", "life", 2)
    table.write({b"lease/gone": encode(Lease(ended, expired=True)), b"lease/here": encode(Lease(lasting))})
    first = Command(b"upgrade", 0, 0, 2e9, "operator", encode(c.Revoke("token")))
    State(table, UpgradingCatalog()).apply(Entry(1, first.body()))
    assert (table.get(b"lease/gone"), table.get(b"lease/here")) == (None, encode(Lease(lasting)))
