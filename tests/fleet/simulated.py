"""A client of the scheduler's simulated cluster."""

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.requests.origins import prepared_or_refused
from rbfoundry.ledger.application import Rejected

ADA = api.Engineer("ada")


class Client:
    """Time passes while it waits, and `meanwhile` is then called."""

    def __init__(self, world, meanwhile=lambda: None):
        self.world, self.meanwhile = world, meanwhile

    def _do(self, command):
        try:
            return self.world.do(command)
        except Rejected as error:
            raise c.error_of(str(error)) from None

    def submit_batch(self, questions, name, first):
        part = api.BatchPart(tuple(questions), first)
        return self._do(c.SubmitBatch(name, ADA.name, part, tuple(map(prepared_or_refused, questions))))

    def batch_page(self, name, after, wait=0):
        if wait and not self.world.ask(c.AwaitBatch(name, after)):
            self.world.run(wait)
            self.meanwhile()
        return self.world.ask(c.GetBatch(name, after))

    def request(self, name):
        return self.world.request(name)

    def cancel(self, name):
        return self._do(c.Cancel(name, ADA))

    def cancel_batch(self, name):
        while not (batch := self._do(c.CancelBatch(name, ADA))).closed:
            pass
        return batch


class Batching:
    """The calls on batches, for a stand-in that has `submit`, `request` and perhaps `cancel`."""

    def __init__(self, **calls):
        vars(self).update(calls, _sizes={})

    def submit_batch(self, questions, name, first):
        for index, question in enumerate(questions, first):
            self.submit(question, api.batched_id(name, index))
        self._sizes[name] = first + len(questions)
        return api.Batch(name, "e", self._sizes[name], 0)

    def _ids(self, name):
        return [api.batched_id(name, index) for index in range(self._sizes[name])]

    def batch_page(self, name, after, wait=0):
        requests = enumerate(self.request(request_id, wait) for request_id in self._ids(name))
        answers, size = tuple(api.BatchAnswer(*one) for one in requests if one[1].closed), self._sizes[name]
        return api.Batch(name, "e", size, len(answers), closed=len(answers) == size, answers=answers)

    def cancel_batch(self, name):
        for request_id in self._ids(name):
            self.cancel(request_id)
