"""Engineers who use the HTTP API through the ordinary client, each on a thread. They judge nothing."""

import threading
from collections.abc import Callable
from random import Random

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.chaos import samples
from rbfoundry.chaos.history import (
    Action,
    AtlasCall,
    AuditCall,
    CheckCall,
    Recorder,
    RequestCall,
    ShowCall,
    StatusCall,
    WithdrawCall,
)
from rbfoundry.client import Client

PAUSE_SECONDS, SURVEY_SECONDS = 0.2, 1.0
MAX_OPEN = 2
MAX_AUDITED = 2000
"""An audit covers the whole ledger, so none is started after one that was this large."""


class Engineer:
    """Keeps a little work open until `stop` is set. `follow` then takes all of it to its end.

    With `wait`, the call that submits a request waits for its answer, and so may go to both coordinators.
    """

    def __init__(self, name: str, client: Client, history: Recorder, seed: int, wait: float = 0.0) -> None:
        self.name, self.client, self._history, self._wait = name, client, history, wait
        self._random = Random(f"{seed}/{name}")
        self._questions: dict[str, api.Question] = {}
        self._files: dict[str, api.CheckQuestion] = {}
        self._audits: dict[str, int] = {}
        self._open: dict[str, Callable[[str], None]] = {}
        """How to move each unfinished request, check or audit on."""
        self._keys: list[str] = []
        self._unsent: set[str] = set()
        self._doomed: set[str] = set()

    def work(self, stop: threading.Event, *, sharded: bool) -> None:
        """With `sharded`, this engineer also keeps sharded checks and audits going."""
        begin: list[Callable[[], None]] = [self._begin_search, self._begin_search, self._begin_check]
        if sharded:
            self._begin_audit()
            begin = [lambda: self._begin_check(sharded=True)]
        while not stop.wait(PAUSE_SECONDS):
            if len(self._open.keys() - self._audits.keys()) < (1 if sharded else MAX_OPEN):
                self._random.choice(begin)()
            if sharded and self._open.keys().isdisjoint(self._audits):
                self._begin_audit()
            self.follow()
            self._look_back()

    def plan(self, stop: threading.Event) -> None:
        """Do the main job: ask with default options, and then for a larger group at what that should cost."""
        while not stop.wait(PAUSE_SECONDS):
            self._answer(samples.default_question(self._random), stop)
            smaller = samples.default_question(self._random, growing=True)
            for winner in self._answer(smaller, stop)[:1]:
                self._answer(samples.larger_question(self._random, smaller, winner), stop)

    def survey(self, stop: threading.Event) -> None:
        """Read the atlas, and ask at the edges of the theorems."""
        while not stop.wait(SURVEY_SECONDS):
            with self._history.call(AtlasCall()) as call:
                call.got = self.client.atlas()
            self._answer(samples.borderline_question(self._random), stop)

    def ask(self, question: api.Question) -> None:
        self._questions[self._begin(self._move_request, doomed=self._random.random() < 0.2)] = question

    def follow(self) -> bool:
        """Move each open piece of work on by one call. Returns whether all are finished."""
        for name, step in list(self._open.items()):
            step(name)
        return not self._open

    def read_everything(self) -> bool:
        """Returns whether every call was answered."""
        calls = [
            *(self._request("read", name) for name in self._questions),
            *(self._check("read", name) for name in self._files),
            *(self._audit("read", name) for name in self._audits),
            *(self.show(key) for key in set(self._keys)),
        ]
        return not any(call.error.startswith("Unavailable") for call in calls)

    def status(self) -> api.Status | None:
        with self._history.call(StatusCall()) as call:
            call.got = self.client.status()
        return call.got

    def show(self, key: str) -> ShowCall:
        with self._history.call(ShowCall(key)) as call:
            call.got = self.client.show(key)
        return call

    def withdraw(self, build: str) -> bool:
        with self._history.call(WithdrawCall(build)) as call:
            call.got = self.client.withdraw(build, dry_run=False)
        return call.got is not None

    def _begin(self, step: Callable[[str], None], *, doomed: bool = False) -> str:
        name = f"{self.name}-{len(self._questions) + len(self._files) + len(self._audits)}"
        self._open[name] = step
        self._unsent.add(name)
        if doomed:
            self._doomed.add(name)
        return name

    def _answer(self, question: api.Question, stop: threading.Event) -> tuple[api.Found, ...]:
        """Its protocols, unless `stop` comes first."""
        if stop.is_set():
            return ()
        self._questions[name := self._begin(self._move_request)] = question
        while not self.follow() and not stop.wait(PAUSE_SECONDS):
            pass
        request = self._request("read", name).got
        return request.answer.protocols if request and request.answer else ()

    def _begin_search(self) -> None:
        endless = self._random.random() < 0.1
        name = self._begin(self._move_request, doomed=endless or self._random.random() < 0.1)
        self._questions[name] = samples.endless_question() if endless else samples.question(self._random)

    def _begin_check(self, *, sharded: bool = False) -> None:
        name = self._begin(self._move_check, doomed=self._random.random() < 0.1)
        self._files[name] = samples.check_question(self._random, sharded=sharded)

    def _begin_audit(self) -> None:
        if max(self._audits.values(), default=0) < MAX_AUDITED:
            self._audits[self._begin(self._move_audit)] = 0

    def _next_action(self, name: str) -> Action:
        if name in self._unsent:
            return "submit"
        choices: list[Action] = ["read", "read", "cancel" if name in self._doomed else "read", "submit"]
        return self._random.choice(choices)

    def _move_request(self, name: str) -> None:
        call = self._request(self._next_action(name), name)
        self._heard(call, bool(call.got and call.got.closed))
        if call.got and call.got.answer:
            self._keys += [found.key for found in call.got.answer.protocols]

    def _move_check(self, name: str) -> None:
        call = self._check(self._next_action(name), name)
        self._heard(call, bool(call.got and call.got.state in ("done", "cancelled")))
        if call.got and call.got.verdict and call.got.verdict["key"]:
            self._keys.append(call.got.verdict["key"])

    def _move_audit(self, name: str) -> None:
        call = self._audit(self._next_action(name), name)
        self._heard(call, bool(call.got and call.got.done))
        if call.got:
            self._audits[name] = call.got.total

    def _heard(self, call: RequestCall | CheckCall | AuditCall, finished: bool) -> None:
        """Work that the cluster disowns is not waited for. The judge will see what became of it."""
        if call.got:
            self._unsent.discard(call.id)
        if finished or call.error.startswith(("NotFound", "Conflict")):
            del self._open[call.id]

    def _look_back(self) -> None:
        """Read something old, send it again, or misuse its id for another question."""
        if sent := [name for name in self._questions if name not in self._unsent]:
            name = self._random.choice(sent)
            other = replace(self._questions[name], label="another question")
            actions: list[Action] = ["read", "submit"]
            self._request(self._random.choice(actions), name, self._random.choice([None, None, other]))
        if self._keys:
            self.show(self._random.choice(self._keys))

    def _request(self, action: Action, name: str, question: api.Question | None = None) -> RequestCall:
        with self._history.call(RequestCall(self.name, action, name)) as call:
            if action == "submit":
                call.question = question or self._questions[name]
                call.got = self.client.submit(call.question, name, self._wait)
            else:
                call.got = self.client.cancel(name) if action == "cancel" else self.client.request(name, 0.1)
        return call

    def _check(self, action: Action, name: str) -> CheckCall:
        with self._history.call(CheckCall(self.name, action, name)) as call:
            if action == "submit":
                call.question = self._files[name]
                call.got = self.client.submit_check(call.question, name)
            else:
                call.got = self.client.cancel_check(name) if action == "cancel" else self.client.check(name)
        return call

    def _audit(self, action: Action, name: str) -> AuditCall:
        with self._history.call(AuditCall(action, name)) as call:
            call.got = self.client.start_audit(name) if action == "submit" else self.client.audit(name)
        return call
