"""Why the epoch that a group runs no longer serves it, by the inventory and by the ledger."""

from collections.abc import Callable, Iterator
from typing import Literal, NamedTuple

from rbfoundry.api import KeyReport
from rbfoundry.controller.bundle import Bundle
from rbfoundry.controller.group import Group as Certified
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.fleet import installed
from rbfoundry.fleet.epochs import Roster
from rbfoundry.fleet.results import Result

Trust = Literal["verified", "doubted", "unknown"]

DOUBTED = "its protocol was disputed or withdrawn"


class Provers(NamedTuple):
    """Each checks its texts again, and raises InputError unless they pass."""

    protocol: Callable[[str, tuple[Model, ...]], Bundle]
    plans: installed.ProvePlans


def trust_in(report: KeyReport | None) -> Trust:
    """A key is unknown if it is from another ledger, or a restore has left it unproven."""
    if report is None:
        return "unknown"
    if report.standing == "verified":
        return "verified"
    withdrawn = any(one.withdrawn for one in report.verdicts) or any(one.withdrawn for one in report.rechecks)
    return "unknown" if report.standing in ("unconfirmed", "inconclusive") and not withdrawn else "doubted"


def differences(
    result: Result, before: Roster, bundle: Bundle, trusts: set[Trust], provers: Provers
) -> list[str]:
    network, found = result.group.network, list(_in_the_inventory(result, before, bundle))
    if "doubted" in trusts:
        found.append(DOUBTED)
    elif "unknown" in trusts and not (found and bundle.origins):
        try:
            if network and bundle.origins:
                provers.plans(installed.as_nodes(bundle, network), network)
            else:
                provers.protocol(bundle.source, tuple(before.models))
        except InputError:
            found.append("its protocol could not be proved again")
    if network and not found and result.is_confirmed:
        found += installed.gains(result.plans, network, bundle)
    return found


def _in_the_inventory(result: Result, before: Roster, bundle: Bundle) -> Iterator[str]:
    group = result.group
    old, new = ({one.name: one.address for one in some} for some in (before.members, group.roster))
    for what, names in (
        ("added", new.keys() - old.keys()),
        ("removed", old.keys() - new.keys()),
        ("moved", {name for name in old.keys() & new.keys() if old[name] != new[name]}),
    ):
        if names:
            yield f"{what} {', '.join(sorted(names))}"
    if set(before.faults) != set(group.faults):
        yield f"its fault model is now {group.fault}"
    if bool(group.network) != bool(bundle.origins):
        yield "it has a network now" if group.network else "it has no network any more"
    elif group.network:
        if not isinstance(before, Certified) or before.certificate.bundle != bundle.digest:
            yield "the folder lacks its latest bundle"
        elif old.keys() == new.keys():
            yield from installed.misfits(group, group.network, before.certificate, bundle)
    else:
        if bundle.proofs[0].messages > (group.budget or 0):
            yield f"its budget is now {group.budget}"
        if group.max_steps is not None and any((p.steps or 0) > group.max_steps for p in bundle.proofs):
            yield f"its limit on steps is now {group.max_steps}"
