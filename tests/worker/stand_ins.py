"""Stand-ins for a worker's ledger and catalog."""

import asyncio
from collections import Counter

from rbfoundry.catalog.commands import Offer, Receipt
from rbfoundry.catalog.records import Stamp, encode
from rbfoundry.cluster.messages import JobOrder
from rbfoundry.worker import jobs, proving, session
from rbfoundry.worker.offload import Offload
from rbfoundry.worker.session import Session
from tests.catalog.bench import Bench


class Ledger:
    def __init__(self):
        self.saved, self.offers = [], []

    async def query(self, which_teach):
        return (True,) * len(which_teach.digests)

    async def submit(self, command):
        if isinstance(command, Offer):
            self.offers.append(command.evidence)
        else:
            self.saved += command.verdicts
        return Receipt(version=7)


def session_on(ledger):
    return session.Session(Stamp("worker", "life", 1), ledger, Counter())


class Catalog(Bench):
    largest = 0

    async def submit(self, command):
        self.largest = max(self.largest, len(encode(command)))
        return self.do(command)

    async def query(self, query):
        return self.ask(query)

    def session(self):
        return Session(self.stamp, self, Counter())

    def work(self, job, folder=None):
        prover = proving.Prover("worker", None, None, Offload())
        return asyncio.run(jobs.do(JobOrder(job, 1, awaited=True), self.session(), prover, folder, {}))
