"""The part of a fleet's report that is about groups on networks: their columns, plans and links."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import cache, partial
from pathlib import Path
from typing import NamedTuple

import msgspec
from jinja2 import Template

from rbfoundry import api
from rbfoundry.controller.bundle import OriginPlan
from rbfoundry.controller.certificates.files import pretty
from rbfoundry.controller.traffic import ALARM_BYTES, idle_days_with_cuts, link_bytes
from rbfoundry.explain.claims import review_plan
from rbfoundry.explain.pages import environment
from rbfoundry.explain.plans import mean_price, plans_json, worst_delay
from rbfoundry.fleet.answers.own_files import write_own
from rbfoundry.fleet.answers.results import Result
from rbfoundry.system.pools import Background

Cell = str | int | float | None


class Written(NamedTuple):
    """What the report shows of some plans whose files are written: a part of its page, and their links."""

    html: str
    links: list[dict[str, Cell]]


@dataclass
class PlanSet:
    """One network's plans, with the groups that they answer."""

    request: api.Request
    written: Written
    groups: list[str] = field(default_factory=list)


class PlanFiles:
    """Writes each group's plans into a report's folder. That takes 20 ms, so it can begin as answers come."""

    def __init__(self, folder: Path, background: Background) -> None:
        self._folder, self._background = folder, background
        self._begun: dict[str, tuple[api.Request, Callable[[], Written]]] = {}

    def begin(self, result: Result) -> None:
        if result.plans_id not in self._begun and (request := answered(result)):
            write = partial(_write, self._folder, result.plans_id, request)
            self._begun[result.plans_id] = request, self._background.start(write)

    def finish(self, results: Sequence[Result]) -> dict[str, PlanSet]:
        """Removes the files of answers that have since been replaced."""
        for result in results:
            self.begin(result)
        written, sets = {name: wait() for name, (_, wait) in self._begun.items()}, dict[str, PlanSet]()
        for result in results:
            name = result.plans_id
            if name not in sets and (request := answered(result)):
                if request != self._begun[name][0]:
                    self._remove(name)
                    written[name] = _write(self._folder, name, request)
                sets[name] = PlanSet(request, written[name])
            if name:
                sets[name].groups.append(result.group.name)
        for name in written.keys() - sets.keys():
            self._remove(name)
        return sets

    def _remove(self, name: str) -> None:
        for file in files_of(name):
            (self._folder / file).unlink(missing_ok=True)


def files_of(name: str) -> tuple[str, str]:
    """Those of some plans and of their network, in a report's folder."""
    return f"plans/{name}.json", f"plans/{name}.toml"


def _write(folder: Path, name: str, request: api.Request) -> Written:
    problem = request.question.problem()
    plans_file, network_file = files_of(name)
    write_own(folder, plans_file, pretty(plans_json(request)))
    write_own(folder, network_file, problem.network_text.encode())
    links = link_bytes(problem, [OriginPlan(plan.ranks, plan.source) for plan in request.plans])
    review = review_plan(problem.adversary, request.relies_on != "")
    html = _template().render(
        request=request, problem=problem, links=links, review=review, ALARM_BYTES=ALARM_BYTES
    )
    with_cuts = idle_days_with_cuts(problem)
    rows: list[dict[str, Cell]] = [
        {
            "Site": one,
            "Other site": other,
            "Bytes for one alarm": alarm.with_headers,
            "Bytes for an idle day": idle_day.with_headers,
            "Alarm without TCP/IP": round(alarm.size),
            "Idle day without TCP/IP": round(idle_day.size),
            "Idle day with links cut": with_cuts[one, other].with_headers,
        }
        for (one, other), alarm, idle_day in links
    ]
    return Written(html, rows)


@cache
def _template() -> Template:
    return environment("rbfoundry.fleet").get_template("plans.html")


def answered(result: Result) -> api.Request | None:
    """The group's request, with the plans that it is to run. None if there are none."""
    if result.request is None or not result.plans:
        return None
    return msgspec.structs.replace(
        result.request,
        plans=result.plans,
        unserved=(),
        answer=api.Answer("found"),
        relies_on=result.relies_on,
    )


def network_cells(result: Result) -> dict[str, Cell]:
    """The columns that a fleet with networks has besides."""
    request = answered(result)
    return {
        "Network": result.group.network_file,
        "Most delay (ms)": result.group.max_delay,
        "Mean price": round(mean_price(request) or 0, 1) if request else None,
        "Delay (ms)": worst_delay(request) if request else None,
    }


def link_rows(sets: dict[str, PlanSet]) -> list[dict[str, Cell]]:
    return [
        {"Group": group} | row
        for plans in sets.values()
        for group in plans.groups
        for row in plans.written.links
    ]
