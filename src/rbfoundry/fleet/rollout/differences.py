"""Why the epoch that a group runs no longer serves it, by the inventory and by the ledger."""

from collections.abc import Iterator, Sequence

from rbfoundry.controller.bundle import Bundle
from rbfoundry.controller.certificates.certificate import Certificate
from rbfoundry.controller.group import Group as Certified
from rbfoundry.controller.group import Member
from rbfoundry.controller.upgrade.groups import EarlierMember
from rbfoundry.core.errors import InputError
from rbfoundry.fleet.inventory.reader import Group
from rbfoundry.fleet.rollout import installed
from rbfoundry.fleet.rollout.epochs import Roster
from rbfoundry.fleet.rollout.trust import Provers, Trust
from rbfoundry.language.parse import is_signed

DOUBTED = "its protocol was disputed or withdrawn"


def differences(
    group: Group, before: Roster, bundle: Bundle, trusts: set[Trust], provers: Provers
) -> list[str]:
    network, found = group.network, list(in_the_inventory(group, before, bundle))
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
    return found


def roster_changes(before: Sequence[Member | EarlierMember], after: Sequence[Member]) -> Iterator[str]:
    old, new = ({one.name: one.address for one in some} for some in (before, after))
    for what, names in (
        ("added", new.keys() - old.keys()),
        ("removed", old.keys() - new.keys()),
        ("moved", {name for name in old.keys() & new.keys() if old[name] != new[name]}),
    ):
        if names:
            yield f"{what} {', '.join(sorted(names))}"


def cautions(reported: Certificate, latest: Certificate, coming: Certificate) -> Iterator[str]:
    """What the operator would not expect of a controller that is added. The devices run `reported`."""
    leaving = [one for one in latest.members if one.name not in coming.names]
    for new in (one for one in coming.members if one.name not in latest.names):
        if new.name in reported.names:
            yield f"{new.name} got a new key, and must be restarted with it"
        for old in leaving:
            if old.address == new.address:
                yield f"{new.name} has the address of {old.name}, so empty that device's data folder first"
            if old.prefixes is not None:
                yield f"{new.name} may broadcast anything, though {old.name} was limited"


def in_the_roster(group: Group, before: Roster) -> Iterator[str]:
    yield from roster_changes(before.members, group.roster)
    if set(before.faults) != set(group.faults):
        yield f"its fault model is now {group.fault}, and was {' or '.join(before.faults)}"


def in_the_inventory(group: Group, before: Roster, bundle: Bundle) -> Iterator[str]:
    yield from in_the_roster(group, before)
    if group.network and bundle.origins:
        if not isinstance(before, Certified) or before.certificate.bundle != bundle.digest:
            yield "the folder lacks its latest bundle"
            return
        if set(before.names) != {one.name for one in group.roster}:
            return
        yield from installed.misfits(group.network, before.certificate)
    yield from over_limits(group, bundle)


def relies_on_signatures(bundle: Bundle) -> bool:
    return any(map(is_signed, (bundle.source, *(plan.source for plan in bundle.origins))))


def over_limits(group: Group, bundle: Bundle) -> Iterator[str]:
    if bool(group.network) != bool(bundle.origins):
        yield "it has a network now" if group.network else "it has no network any more"
        return
    if relies_on_signatures(bundle) and not group.signed:
        yield "the protocol that it has had relies on the origin's signature, which it no longer asks for"
    if group.budget is not None and any(proof.messages > group.budget for proof in bundle.proofs):
        yield f"its budget is now {group.budget}"
    if group.max_steps is not None and any((p.steps or 0) > group.max_steps for p in bundle.proofs):
        yield f"its limit on steps is now {group.max_steps}"
    if group.network and group.max_delay is not None:
        yield from installed.too_slow(group.network, bundle, group.max_delay)
