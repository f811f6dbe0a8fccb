"""What releases up to 0.8.0 saved, and no longer means what it did.

There, a unit that named a site left the routes through that site up. Its verdicts still hold for the
placements that they list, but not for the file that they name, so none is served for that file. Those
releases also did not say which build had worked out a request's bounds.
"""

import json
from contextlib import suppress
from dataclasses import replace

from rbfoundry.catalog.records import CheckRecord, Meta, RequestRecord
from rbfoundry.core.adversary import Adversary, Faults
from rbfoundry.core.errors import InputError
from rbfoundry.core.network_file import parse_network, parse_toml
from rbfoundry.core.problem import Problem
from rbfoundry.core.terms import FaultModel, parse_models

REASON = "an earlier release left the routes up when a unit that names their site fails: ask again"


def _cuts_by_region(models: tuple[FaultModel, ...]) -> bool:
    return any(term.transits and term.most and term.domain != "site" for m in models for term in m.terms)


def has_changed(network: str, faults: tuple[str, ...]) -> bool:
    """Whether these faults now take more routes than they did. It lists no placements."""
    if any("@" in fault for fault in faults):
        with suppress(InputError):
            file = parse_network(network)
            return bool(file.regions) and _cuts_by_region(parse_models(file, faults))
    return False


def is_outdated(checked: Faults, problem: Problem | None) -> bool:
    """Whether the faults that were `checked` are the earlier reading of this problem."""
    if problem is None or not isinstance(checked, Adversary) or _cuts_by_region(checked.models):
        return False
    return has_changed(problem.network_text, problem.faults)


def as_it_was_read(problem: Problem) -> Problem:
    """An outdated problem in today's words: each unit lists the nodes of the sites that it named."""
    file = parse_toml(problem.network_text)
    for domain, units in file["domains"].items():
        listed = ([node for name in unit for node in file["sites"].get(name, [name])] for unit in units)
        file["domains"][domain] = [unit for unit in listed if unit]
    return replace(problem, network_text="".join(f"{key} = {_inline(file[key])}\n" for key in file))


def _inline(value: object) -> str:
    """As TOML, for the values that a network's file may hold."""
    if isinstance(value, dict):
        return "{" + ",".join(f"{json.dumps(key)}={_inline(one)}" for key, one in value.items()) + "}"
    return f"[{','.join(map(_inline, value))}]" if isinstance(value, list) else json.dumps(value)


def is_outdated_check(record: CheckRecord) -> bool:
    """For one that was finished before the upgrade."""
    question = record.job.question
    return bool(record.body and question.network) and has_changed(question.network or "", question.faults)


def is_outdated_request(record: RequestRecord) -> bool:
    """Only a later release names the request's aim."""
    network = record.question.network
    return bool(network) and record.origins.aim is None and has_changed(network or "", record.question.faults)


def upgraded_at(meta: Meta) -> tuple[int, int]:
    """A query may come before the first command of format 9, and sees what that will save."""
    return meta.upgraded_at or (meta.counts.requests, len(meta.withdrawn))


def bounds_fall_with(meta: Meta, record: RequestRecord, build: str) -> bool:
    """Bounds that name no build fall with any checker's that is withdrawn after the upgrade."""
    if record.origins.build or not record.question.is_on_network:
        return build == record.origins.build
    requests, withdrawals = upgraded_at(meta)
    is_checker = not build.startswith("recheck-")
    return record.number <= requests and is_checker and build not in meta.withdrawn[:withdrawals]
