"""The part of a fleet's report that is about groups on networks: their columns, plans and links."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import cached_property
from hashlib import sha256

import msgspec

from rbfoundry import api
from rbfoundry.controller.bundle import OriginPlan
from rbfoundry.controller.traffic import LinkBytes, Sites, Volume, idle_days_with_cuts, link_bytes
from rbfoundry.explain.plans import mean_price, worst_delay
from rbfoundry.fleet.installed import digest_of
from rbfoundry.fleet.results import Result

Cell = str | int | float | None


@dataclass
class PlanSet:
    """One network's plans, with the groups that they answer."""

    request: api.Request
    groups: list[str] = field(default_factory=list)

    @cached_property
    def links(self) -> list[LinkBytes]:
        plans = [OriginPlan(plan.ranks, plan.source) for plan in self.request.plans]
        return link_bytes(self.request.question.problem(), plans)

    @cached_property
    def with_cuts(self) -> dict[Sites, Volume]:
        return idle_days_with_cuts(self.request.question.problem())


def plans_id(result: Result) -> str:
    """The digest by which a rollout names these plans, and then that of the network that prices them."""
    if not (result.plans and (network := result.group.network)):
        return ""
    digests = digest_of(result.plans), sha256(msgspec.json.encode(network)).digest()
    return "-".join(digest.hex()[:12] for digest in digests)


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


def plan_sets(results: Sequence[Result]) -> dict[str, PlanSet]:
    found: dict[str, PlanSet] = {}
    for result in results:
        if request := answered(result):
            found.setdefault(plans_id(result), PlanSet(request)).groups.append(result.group.name)
    return found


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
        {
            "Group": group,
            "Site": one,
            "Other site": other,
            "Bytes for one alarm": alarm.with_headers,
            "Bytes for an idle day": idle_day.with_headers,
            "Alarm without TCP/IP": round(alarm.size),
            "Idle day without TCP/IP": round(idle_day.size),
            "Idle day with links cut": plans.with_cuts[one, other].with_headers,
        }
        for plans in sets.values()
        for group in plans.groups
        for (one, other), alarm, idle_day in plans.links
    ]
