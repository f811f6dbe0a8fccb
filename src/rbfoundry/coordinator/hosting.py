"""Which shards and checkpoints the workers may keep. Pure: it is told the time.

A shard is kept only while it has an owner, and `status` lists it under that owner. Each host names the job of
its shard in every poll, so this needs no memory of who lent what, and a new coordinator comes to the same.
It names the jobs of its checkpoints too, which are thus kept until the verdict is saved.

The owner is the open job. The proof of a find is not in the ledger, and may leave the backlog for a moment,
or reach a new coordinator later than its shards do. Meanwhile its search is the owner.
"""

import math

from rbfoundry.catalog.records import AnyJob, problem_of_proof
from rbfoundry.coordinator.backlog import Backlog
from rbfoundry.coordinator.networks.origins import OriginSearch
from rbfoundry.coordinator.searches import Searches
from rbfoundry.coordinator.sizes.search import Search
from rbfoundry.coordinator.workers import WorkerRecord, Workers
from rbfoundry.core.problem import Problem, is_on_network


class Hosting:
    def __init__(self, workers: Workers, backlog: Backlog, searches: Searches) -> None:
        self._workers, self._backlog, self._searches = workers, backlog, searches
        self._kept: set[str] = set()
        """The jobs whose shards a worker has been allowed to keep."""
        self._inherited: dict[str, Search | OriginSearch | None] = {}
        """While this coordinator is new, the search that may bring each job back. None once that has."""
        self.inherits_until = math.inf

    def owner(self, job_id: str) -> AnyJob | Search | OriginSearch | None:
        if known := self._backlog.get(job_id) or self.proving(job_id):
            return known
        if (search := self._inherited.get(job_id)) is None:
            return None
        search = self._searches.active.get(search.id, search)
        return search if search.is_wanted else None

    def proving(self, job_id: str) -> Search | None:
        """The search that still wants that proof, even if it is put off for now."""
        search = self._searches.active.get(problem_of_proof(job_id))
        return search if search and search.wants_proof(job_id) else None

    def to_drop(self, worker: WorkerRecord) -> str:
        """The subject of its last shard, if that has no owner. A stray director could hand it out again."""
        subject, job_id = worker.last_shard
        return subject if subject and not self._keeps(job_id) else ""

    def to_erase(self, worker: WorkerRecord) -> tuple[str, ...]:
        return tuple(subject for subject, job_id in worker.checkpoints.items() if not self._keeps(job_id))

    def _keeps(self, job_id: str) -> bool:
        if self._workers.now < self.inherits_until and job_id not in self._inherited:
            self._inherited[job_id] = None if self.owner(job_id) else self._search_of(job_id)
        if self.owner(job_id) is None:
            return False
        self._kept.add(job_id)
        return True

    def review(self) -> None:
        """Have new orders made for the hosts of shards that have lost their owner."""
        if self._workers.now >= self.inherits_until:
            self._inherited.clear()
        self._inherited |= dict.fromkeys(filter(self._backlog.get, self._inherited))
        if ended := {job_id for job_id in self._kept if self.owner(job_id) is None}:
            self._kept -= ended
            for worker in self._workers.values():
                if not ended.isdisjoint((worker.last_shard[1], *worker.checkpoints.values())):
                    self._workers.changed(worker)

    def allow(self, subject: str) -> None:
        """A director asks for hosts, so its job may have been opened again."""
        for worker in self._workers.values():
            if worker.orders.drop_shard == subject:
                self._workers.changed(worker)

    def _search_of(self, job_id: str) -> Search | OriginSearch | None:
        if not job_id.startswith("prove/"):
            return None
        if is_on_network(problem_id := problem_of_proof(job_id)):
            return self._searches.groups.searches.get(problem_id)
        try:
            problem = Problem.named(problem_id)
        except ValueError:  # The id may come from a damaged file beside a checkpoint.
            return None
        self._searches.stir(search := self._searches.atlas.search(problem))
        return search
