"""A real search on one worker, with the ledger replaced by a list."""

import asyncio
from collections import Counter

import pytest

from rbfoundry.catalog.admission import problem_in_depth, require_fit_to_offer
from rbfoundry.catalog.commands import Known, Offer, Receipt
from rbfoundry.catalog.records import Stamp
from rbfoundry.core.model import Model
from rbfoundry.net.messages import Policy, SearchOrder, Shape
from rbfoundry.worker import proving, searching, session
from rbfoundry.worker.apart import Apart
from tests.catalog.bench import evidence

ORDER = SearchOrder(1, Shape((Model(5, liars=1),), 40, None, 1), 0, Known())


class Ledger:
    def __init__(self):
        self.saved, self.offers = [], []

    async def submit(self, command):
        if isinstance(command, Offer):
            self.offers.append(command.evidence)
            self.saved += [piece.verdict for piece in command.evidence]
        else:
            self.saved += command.verdicts
        return Receipt(proven=True)


def session_on(ledger):
    return session.Session(Stamp("worker", "life", 1), ledger, Counter())


@pytest.mark.parametrize("quick_seconds", [60, 0])
@pytest.mark.parametrize("ends_at_the_find", [False, True])
def test_a_winner_is_checked_once_and_its_verdict_saved_once(monkeypatch, quick_seconds, ends_at_the_find):
    monkeypatch.setattr(proving, "QUICK_SECONDS", quick_seconds)
    monkeypatch.setattr(searching, "NEAREST_SECONDS", 1e9)
    ledger = Ledger()

    async def run():
        own, prover = session_on(ledger), proving.Prover("worker", None, None, Apart())
        search = searching.Search(
            ORDER, own, prover, Policy(), lambda: ends_at_the_find and search.has_winner and search.end()
        )
        search.resume(Known(), Policy(), b"")
        saving, running = asyncio.create_task(own.save_batches()), asyncio.create_task(search.run())
        while not (ledger.offers or running.done()):
            await asyncio.sleep(0.001)
        search.end()
        await running
        async with asyncio.timeout(60):
            while len(ledger.saved) < own.tally["checked"]:
                await asyncio.sleep(0.001)
        saving.cancel()
        return own.tally["checked"]

    assert asyncio.run(run()) == len({record.key for record in ledger.saved}) == len(ledger.saved)
    assert [problem_in_depth(record) for record in ledger.saved] == [None] * len(ledger.saved)
    assert bool(ledger.offers) != ends_at_the_find
    for offer in ledger.offers:
        require_fit_to_offer(offer)
        assert offer[0].recheck.outcome == "verified"
        assert offer[0].verdict.note


def test_a_worker_checks_less_while_its_saves_are_slow(monkeypatch):
    async def save(own, batches, slow_seconds):
        monkeypatch.setattr(session, "SLOW_SAVE_SECONDS", slow_seconds)
        for _ in range(batches):
            before = own.tally["saved"]
            own.add([evidence("bracha").verdict], hurry=True)
            while own.tally["saved"] == before:
                await asyncio.sleep(0)
        return own.audits

    async def run():
        own = session_on(Ledger())
        saving = asyncio.create_task(own.save_batches())
        shares = await save(own, 30, -1), await save(own, 30, 60)
        saving.cancel()
        return shares

    assert asyncio.run(run()) == (session.LEAST_AUDITS, 1.0)
