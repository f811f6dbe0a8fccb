"""Engineers who use the HTTP API through the ordinary client, each on a thread. They judge nothing."""

import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from itertools import count, cycle
from random import Random

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog.commands import SubmitAll, Submitted
from rbfoundry.catalog.requests.origins import submission
from rbfoundry.catalog.requests.views import completed
from rbfoundry.client import Client
from testbed.chaos import samples
from testbed.chaos.history import (
    Action,
    AtlasCall,
    AuditCall,
    CheckCall,
    PlansCall,
    Recorder,
    RequestCall,
    ShowCall,
    StatusCall,
    Stuck,
    WithdrawCall,
)
from testbed.chaos.judge.facts import threshold_twins
from testbed.chaos.writers import WITHDRAWN_BUILD

PAUSE_SECONDS, SURVEY_SECONDS = 0.2, 1.0
TARIFF_SECONDS = 5.0
MAX_OPEN, REPEATS = 2, 3
MAX_AUDITED = 2000
"""An audit covers the whole ledger, so none is started after one that was this large."""


@dataclass
class _Job:
    """A request, a check, or with no question an audit. One that is `doomed` is cancelled at some point."""

    id: str
    question: api.Question | api.CheckQuestion | None
    doomed: bool
    sent: bool = False


class Engineer:
    """Follows one of its routines until `stop` is set. `follow` then takes all its open work to its end.

    A routine that has yet to make its case goes on until `give_up`, since a slow machine may need that long.
    With `wait`, the call that submits a request waits for its answer, and so may go to both coordinators.
    """

    def __init__(
        self,
        name: str,
        client: Client,
        history: Recorder,
        seed: int,
        stop: threading.Event,
        give_up: threading.Event,
        wait: float,
    ) -> None:
        self.name, self.client, self._history, self._wait = name, client, history, wait
        self._stop, self._give_up = stop, give_up
        self._until = stop
        self._random = Random(f"{seed}/{name}")
        self._jobs: list[_Job] = []
        self._open: list[_Job] = []
        self._keys: list[str] = []
        self._most_audited = 0

    def work(self) -> None:
        random = self._random
        while not self._stop.wait(PAUSE_SECONDS):
            if len(self._open) < MAX_OPEN:
                if random.random() < 1 / 3:
                    self.begin(samples.check_question(random, sharded=False), doom=0.1)
                elif random.random() < 0.1:
                    self.begin(samples.ENDLESS, doom=1)
                else:
                    self.begin(samples.question(random), doom=0.1)
            self.follow()
            self._look_back()

    def examine(self) -> None:
        """Keep one sharded check and one audit going."""
        while not self._stop.wait(PAUSE_SECONDS):
            if all(job.question for job in self._open) and self._most_audited < MAX_AUDITED:
                self.begin(None)
            if not any(job.question for job in self._open):
                self.begin(samples.check_question(self._random, sharded=True), doom=0.1)
            self.follow()
            self._look_back()

    def plan(self) -> None:
        """Do the main job: ask with default options, and then for a larger group at what that should cost."""
        while not self._stop.wait(PAUSE_SECONDS):
            self._answer(samples.default_question(self._random))
            smaller = samples.default_question(self._random, growing=True)
            for winner in self._answer(smaller)[:1]:
                self._answer(samples.larger_question(self._random, smaller, winner))

    def sign(self) -> None:
        """Ask for sizes and for plans with and without the origin's signature, in either order."""
        random, has_protocol, has_plan = self._random, False, False
        with self._making_a_case("given both a signed protocol and a signed plan") as made:
            while not self._until.wait(PAUSE_SECONDS):
                size = replace(samples.default_question(random, growing=True), signed=True)
                for winner in self._answer(size)[:1]:
                    has_protocol |= winner.signed
                    self._answer(samples.larger_question(random, size, winner))
                self._answer(replace(size, signed=False, seconds=0))
                design = samples.network_question(random, plain=False, fault="byzantine:1")
                for signed in random.sample([True, False], 2):
                    answered = self._request(replace(design, signed=signed))
                    has_plan |= bool(answered and answered.relies_on)
                if has_protocol and has_plan:
                    made()

    def connect(self) -> None:
        """Ask for plans on networks."""
        while not self._stop.wait(PAUSE_SECONDS):
            if not self._open:
                question = samples.network_question(self._random, plain=not self._jobs)
                self.begin(question, doom=0.1 * bool(self._jobs))
            self.follow()
            self._look_back()

    def maintain(self) -> None:
        """Get a group's plans, and ask again as its tariff changes. Also ask what must be refused."""
        with self._making_a_case("answered under new tariffs") as made:
            answered = self._request(samples.network_question(self._random, plain=True))
            for turn in count():
                if turn == samples.FOLLOW_UPS:
                    made()
                if not (answered and answered.plans):
                    return
                self._call(_Job(f"{self.name}-refused", samples.REFUSED, doomed=False), "submit")
                if not self._request(samples.follow_up(self._random, answered, turn)):
                    return
                self._stop.wait(min(turn, TARIFF_SECONDS))

    def steer(self, save: Callable[[SubmitAll], Submitted]) -> None:
        """Offer protocols, prefer the simplest, the fastest and the cheapest in turn, and repeat it all.

        The repeats go to a coordinator at once. Chance decides which of those share a command, so the two
        that differ only in their offers are also given to `save`, as a coordinator would send them.
        """
        preferences = cycle(reversed(api.PREFERENCES))
        with self._making_a_case("given one answer for two sets of offers, in one command") as made:
            while not self._until.wait(SURVEY_SECONDS):
                question, first = samples.steered_question(self._random, next(preferences)), len(self._jobs)
                self._request(question)
                twins = [
                    request for request in map(self._request, samples.with_other_files(question)) if request
                ]
                if repeats := [job for job in self._jobs[first:] if job not in self._open] * REPEATS:
                    with ThreadPoolExecutor(len(repeats)) as threads:
                        list(threads.map(partial(self._call, action="submit"), repeats))
                if len(twins) == 2 and twins[0].front and twins[0].answer == twins[1].answer:
                    with suppress(api.Unavailable):
                        self._repeat_together(twins, save)
                        made()

    def _repeat_together(self, requests: list[api.Request], save: Callable[[SubmitAll], Submitted]) -> None:
        started = time.monotonic()
        saved = save(SubmitAll(tuple(submission(old.id, self.name, old.question) for old in requests)))
        for old, result in zip(requests, saved.results, strict=True):
            call = RequestCall(self.name, "submit", old.id, started=started, ended=time.monotonic())
            if isinstance(result, str):
                call.error = f"Conflict: {result}"
            else:
                call.got = completed(result[0], saved.views[result[1]])
            self._history.add(call)

    def survey(self) -> None:
        """Read the atlas, and ask at the edges of the theorems."""
        while not self._stop.wait(SURVEY_SECONDS):
            with self._history.call(AtlasCall()) as call:
                call.got = self.client.atlas()
            self._answer(samples.borderline_question(self._random))

    def doubt(self, dispute: Callable[[api.Found], None]) -> None:
        """Have a real protocol disputed, once it is a plan too. Then keep reading both, and asking again."""
        doubted: list[_Job] = []
        with self._making_a_case("shown the retraction of a protocol that was a plan too") as made:
            while not self._until.wait(SURVEY_SECONDS):
                if not doubted:
                    for winner in self._answer(samples.DOUBTED)[:1]:
                        planned = self._request(samples.doubted_plan_of(winner))
                        if planned and winner.key in dict(threshold_twins(planned)).values():
                            doubted = self._jobs[-2:]
                            dispute(winner)
                    continue
                read, plans = (self._call(job, "read").got for job in doubted)
                self._answer(replace(samples.DOUBTED, seconds=self._random.choice([None, 0])))
                is_retracted = isinstance(read, api.Request) and read.answer and read.answer.retracted
                if is_retracted and plans and self._request(samples.DOUBTED_PLAN):
                    made()

    def operate(self, show: Callable[[api.Status], None]) -> None:
        """Watch the status, and withdraw one of the writers' builds once it has saved something."""
        call = WithdrawCall(WITHDRAWN_BUILD)
        while not self._stop.wait(2 * PAUSE_SECONDS):
            if status := self.status():
                show(status)
            if not call.got and status and any(build.id == WITHDRAWN_BUILD for build in status.builds):
                with self._history.call(WithdrawCall(WITHDRAWN_BUILD)) as call:
                    call.got = self.client.withdraw(WITHDRAWN_BUILD, dry_run=False)

    def begin(self, question: api.Question | api.CheckQuestion | None, doom: float = 0.0) -> _Job:
        """`doom` is the chance that it will be cancelled."""
        self._jobs.append(
            job := _Job(f"{self.name}-{len(self._jobs)}", question, self._random.random() < doom)
        )
        self._open.append(job)
        return job

    def follow(self) -> bool:
        """Move each open job on by one call. Returns whether all are finished.

        Work that the cluster disowns is not waited for. The judge will see what became of it.
        """
        for job in list(self._open):
            actions: list[Action] = ["read", "read", "cancel" if job.doomed else "read", "submit"]
            call = self._call(job, self._random.choice(actions) if job.sent else "submit")
            job.sent |= call.got is not None
            if self._has_ended(call.got) or call.error.startswith(("NotFound", "Conflict")):
                self._open.remove(job)
        return not self._open

    def read_everything(self) -> bool:
        """Returns whether every call was answered."""
        calls = [*(self._call(job, "read") for job in self._jobs), *map(self.show, set(self._keys))]
        return not any(call.error.startswith("Unavailable") for call in calls)

    def status(self) -> api.Status | None:
        with self._history.call(StatusCall()) as call:
            call.got = self.client.status()
        return call.got

    def show(self, key: str) -> ShowCall:
        with self._history.call(ShowCall(key)) as call:
            call.got = self.client.show(key)
        return call

    @contextmanager
    def _making_a_case(self, case: str) -> Iterator[Callable[[], None]]:
        """The block outlasts `stop` until it calls what this yields. If it never does, the run fails."""

        def made() -> None:
            self._until = self._stop

        self._until = self._give_up
        yield made
        if self._until is not self._stop:
            self._history.add(Stuck(f"the {self.name} was never {case}"))

    def _answer(self, question: api.Question) -> tuple[api.Found, ...]:
        """Its protocols, unless the routine ends first."""
        request = self._request(question)
        return request.answer.protocols if request and request.answer else ()

    def _request(self, question: api.Question) -> api.Request | None:
        """As it has ended, unless the routine ends first."""
        job = None if self._until.is_set() else self.begin(question)
        while job:
            got = self._call(job, "read").got if self.follow() else None
            if isinstance(got, api.Request) or self._until.wait(PAUSE_SECONDS):
                return got if isinstance(got, api.Request) else None
        return None

    def _has_ended(self, got: api.Request | api.Check | api.Audit | None) -> bool:
        """Also notes what it has shown."""
        if isinstance(got, api.Audit):
            self._most_audited = max(self._most_audited, got.total)
            return got.done
        if isinstance(got, api.Request) and got.answer:
            self._keys += [found.key for found in got.answer.protocols] + [plan.key for plan in got.plans]
        elif isinstance(got, api.Check) and got.verdict and got.verdict["key"]:
            self._keys.append(got.verdict["key"])
        return got is not None and got.state in ("done", "cancelled")

    def _look_back(self) -> None:
        """Read an old request, send it again, or misuse its id for another question."""
        random = self._random
        if sent := [(j, j.question) for j in self._jobs if j.sent and isinstance(j.question, api.Question)]:
            job, question = random.choice(sent)
            misused = _Job(job.id, replace(question, label="another question"), doomed=False)
            self._call(random.choice([job, job, misused]), "read" if random.random() < 0.5 else "submit")
        if self._keys:
            self.show(random.choice(self._keys))

    def _call(self, job: _Job, action: Action) -> RequestCall | PlansCall | CheckCall | AuditCall:
        client, name, question = self.client, job.id, job.question
        if question is None:
            with self._history.call(AuditCall(action, name)) as audit:
                audit.got = client.start_audit(name) if action == "submit" else client.audit(name)
            return audit
        if isinstance(question, api.CheckQuestion):
            with self._history.call(CheckCall(self.name, action, name)) as check:
                if action == "submit":
                    check.question = question
                    check.got = client.submit_check(question, name)
                else:
                    check.got = client.cancel_check(name) if action == "cancel" else client.check(name)
            return check
        about = self.name, action, name
        request = PlansCall(*about) if question.is_on_network else RequestCall(*about)
        with self._history.call(request):
            if action == "submit":
                request.question = question
                request.got = client.submit(question, name, self._wait)
            else:
                request.got = client.cancel(name) if action == "cancel" else client.request(name, 0.1)
        return request
