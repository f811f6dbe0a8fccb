"""What releases up to 0.8.0 saved, and no longer means what it did.

There, a unit that named a site left the routes through that site up. Its verdicts still hold for the
placements that they list, but not for the file that they name, so none is served for that file. Those
releases also did not say which build had worked out a request's bounds.
"""

from contextlib import suppress

from rbfoundry.catalog.records import Meta, RequestRecord
from rbfoundry.core.adversary import Adversary, Faults
from rbfoundry.core.errors import InputError
from rbfoundry.core.network_file import parse_network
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
