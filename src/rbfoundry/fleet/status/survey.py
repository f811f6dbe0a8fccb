"""Asks the controllers of many groups at once, and checks the certificates that they show."""

import asyncio
import resource
from collections.abc import Callable, Sequence
from contextlib import suppress

import uvloop

from rbfoundry.controller.certificates.certificate import Certificate, Conflict, Entry
from rbfoundry.controller.certificates.closing import Drained, closed_before
from rbfoundry.controller.group import Group, Keys
from rbfoundry.controller.queries import MOST_SIGNATURES
from rbfoundry.core.errors import InputError
from rbfoundry.fleet.status.query import Answer, ask
from rbfoundry.system.processes import allow_many_files

DEFAULT_SECONDS = 3.0

_RECENT = 3  # certificates that each controller is asked to show at first
_MOST_QUERIES = 4  # to one controller


class Survey:
    """What one group's controllers have said."""

    def __init__(self, group: Group) -> None:
        self.group = group  # as the rollout has it
        self.chain = group.chain  # with the later certificates that controllers have shown
        self.answers: dict[str, Answer] = {}
        self.drained: set[Drained] = set()  # unchecked
        self.rivals: set[str] = set()  # who has shown a signed certificate that contradicts the chain
        self._witness = ""  # who has shown the chain's latest
        self._checked = set(group.signed)

    @property
    def why_stale(self) -> str:
        """Empty unless a certificate with the operator's signature shows that the rollout is out of date."""
        if self._witness:
            return f"{self._witness} has epoch {self.chain.latest.number}, which the rollout lacks"
        if self.rivals:
            return f"{min(self.rivals)} has an epoch that differs from the rollout's of the same number"
        return ""

    @property
    def is_silent(self) -> bool:
        return not (self.why_stale or any(answer.key for answer in self.answers.values()))

    def take(self, name: str, answer: Answer) -> None:
        before = self.chain
        with suppress(InputError):
            try:
                for data in answer.certificates:
                    if data not in self._checked:
                        self.chain = self.chain.extended([Certificate.from_bytes(data)])
                        self._checked.add(data)
            except Conflict:
                self.rivals.add(name)
        if self.chain is not before:
            self._witness = name
        epoch = answer.report.epoch if answer.report else answer.newest
        if name in self.rivals:
            answer = self.answers[name] = Answer("has a different epoch of the same number")
        elif answer.key and self.chain.name_of(answer.key) != name:
            answer = Answer("gives no valid answer (the key is not this controller's)")
        elif answer.key and not (self.chain.get(epoch) and self.chain.get(answer.newest)):
            answer = Answer("claims an epoch for which it shows no certificate")
        elif (newest := self.chain.get(answer.newest)) and answer.digest not in (b"", newest.digest):
            answer = Answer("claims a different epoch of the same number")
        self.drained.update(answer.report.drained if answer.report else ())
        self.answers[name] = max(self.answers.get(name, answer), answer, key=self._worth)

    def _worth(self, answer: Answer) -> tuple[int, bool]:
        """A replaced device may still answer under the name, and must not speak for its successor."""
        return max((one.number for one in self.chain if answer.key in one.index), default=0), bool(
            answer.report
        )


class _Asking:
    """The members of the latest epoch are asked, and those of any other that one of them says it runs."""

    def __init__(self, survey: Survey, key: Keys, seconds: float, files: asyncio.Semaphore) -> None:
        self._survey, self._key, self._seconds, self._files = survey, key, seconds, files
        self._asked: set[tuple[str, str]] = set()

    async def run(self) -> None:
        survey = self._survey
        for number in survey.group.epoch, survey.group.epoch - 1:  # The latest may have moved them all.
            if survey.is_silent:
                async with asyncio.TaskGroup() as self._tasks:
                    self._ask_members(number)

    def _ask_members(self, number: int) -> None:
        certificate = self._survey.chain.get(number)
        for member in certificate.members if certificate else ():
            if (member.name, member.address) not in self._asked:
                self._asked.add((member.name, member.address))
                self._tasks.create_task(self._ask(member))

    async def _ask(self, member: Entry) -> None:
        """Until it has shown its newest certificate, which may be far before or after the rollout's."""
        survey, group = self._survey, self._survey.group
        after, address = max(group.epoch - _RECENT, 0), group.address_of(member)
        async with self._files:
            due = asyncio.get_running_loop().time() + self._seconds
            for _ in range(_MOST_QUERIES):
                answer = await ask(self._key, group.certificate.group, member.name, address, after, due)
                survey.take(member.name, answer)
                known = survey.chain.latest.number
                if not answer.newest or after < answer.newest <= known or after == known:
                    break
                after = min(answer.newest - 1, known)
            if answer.report and len(answer.report.drained) == MOST_SIGNATURES:
                await self._fetch_closings(member.name, address, due)
        self._ask_members(survey.chain.latest.number)
        if report := survey.answers[member.name].report:
            self._ask_members(report.epoch)

    async def _fetch_closings(self, name: str, address: str, due: float) -> None:
        """A closing rests on the earlier ones that let members go, and one report may not hold them all."""
        survey, group = self._survey, self._survey.group
        after = group.closed_before
        while after < group.epoch and not self._is_closed():
            report = (await ask(self._key, group.certificate.group, name, address, after, due)).report
            page = report.drained if report else []
            survey.drained.update(page)
            if len(page) < MOST_SIGNATURES or page[-1].number - 1 <= after:
                return
            after = page[-1].number - 1  # whose own signatures may have been cut short

    def _is_closed(self) -> bool:
        """Unchecked, as it only saves queries: a false signature leaves the epochs open."""
        survey = self._survey
        signed = {(one.key, one.number) for one in survey.drained}
        return closed_before(survey.group.chain, signed, survey.group.closed_before) == survey.group.epoch


def survey_all(
    groups: Sequence[Group],
    key: Keys,
    seconds: float = DEFAULT_SECONDS,
    on_progress: Callable[[int], None] = lambda done: None,
) -> list[Survey]:
    """`seconds` is what each controller gets. `on_progress` is told how many groups are done."""
    allow_many_files()
    surveys = [Survey(group) for group in groups]

    async def run() -> None:
        files, tasks = asyncio.Semaphore(resource.getrlimit(resource.RLIMIT_NOFILE)[0] * 3 // 4), []
        for survey in surveys:
            tasks.append(asyncio.create_task(_Asking(survey, key, seconds, files).run()))
            await asyncio.sleep(0)  # or this process's own work would use up the controllers' time
        for done, task in enumerate(asyncio.as_completed(tasks), 1):
            await task
            on_progress(done)

    uvloop.run(run())
    return surveys
