"""Which certificates an operator should not sign. Members trust it, and do not check these."""

from collections.abc import Set

from msgspec.structs import replace

from rbfoundry.controller.certificates.certificate import Certificate, Chain
from rbfoundry.core.adversary import Adversary
from rbfoundry.core.errors import InputError
from rbfoundry.core.families import family_of, has, subsets, unions
from rbfoundry.core.network import Network
from rbfoundry.core.protocol import mask
from rbfoundry.language.theorems import impossible_together


class UnsafeChange(InputError):
    """The same change may be safe in several steps."""


def check_servable(certificate: Certificate) -> None:
    """Refuse faults under which members cannot run.

    They rely on one fact: a quorum, less any members that may fail, cannot be all liars. For thresholds that
    is just what theorems A and B demand.
    """
    check_pair(certificate)
    if certificate.layout:
        check_quorums(certificate.adversary, certificate.network)
    elif reason := impossible_together(certificate.models):
        raise InputError(f"no protocol can serve this group: {reason}")


def check_pair(certificate: Certificate) -> None:
    """Refuse Byzantine faults for two members. A chain's earlier certificates may have them, as crashes."""
    if certificate.n == 2 and (
        any(certificate.adversary.liar_sets)
        if certificate.layout
        else any(model.liars for model in certificate.models)
    ):
        raise InputError(
            f"controllers cannot run {' or '.join(certificate.faults)} in a group of two, since neither "
            "member could check what the other says: expected crash:1, or at least four members. To keep an "
            "existing group, sign its next epoch with `rbfoundry keys --after group.json --fault crash:1`"
        )


def check_quorums(adversary: Adversary, network: Network) -> None:
    """That fact, on a network. Plans can exist without it, but a member could not catch up on what it missed.

    Without liars it matters only under `uniform`: otherwise the member that delivered stays to be believed.
    """
    n, everyone = adversary.n, (1 << adversary.n) - 1
    liar_sets = adversary.liar_sets if n > 2 else (0,)  # a pair runs its liars as crashers
    absent = subsets(family_of(adversary.faulty_sets, n), n)
    absent_or_lying = unions(absent, subsets(family_of(liar_sets, n), n), n)
    for placement in adversary.placements:
        rest = everyone & ~placement.faulty
        if (any(liar_sets) or placement.uniform) and has(absent_or_lying, rest):
            lying = rest & next(liars for liars in liar_sets if has(absent, rest & ~liars))
            away, failed, left = (
                ", ".join(network.names(nodes)) for nodes in (rest & ~lying, placement.faulty, lying)
            )
            remains = f"only {left} would have it, and may lie" if left else "no member would have it"
            raise InputError(
                f"controllers cannot run {adversary.fault} on this network: a broadcast may be confirmed "
                f"without {away}, and if {failed} then failed, {remains}. Add a site or ask for fewer faults"
            )


def check_change(before: Certificate, after: Certificate) -> None:
    """Refuse a change that could lose a confirmed broadcast, unless it says that the model was exceeded.

    `before` is an epoch that may be open. A member with a new key counts as leaving.
    """
    staying = {member.name for member in before.members if member.key in after.index}
    gone = {member.name for member in before.members if member.key in after.gone}
    leaving = set(before.names) - staying
    who = ", ".join(name + " (with its old key)" * (name in after.names) for name in sorted(leaving))
    if not staying:
        raise UnsafeChange(
            f"{who} would leave at once, and no member would stay to hand over the history. "
            "Add the new members in one epoch, and remove the old ones in later ones"
        )
    if after.force:
        if leaving - gone or after.n > before.n:
            raise UnsafeChange(
                "a forced closing leaves no time to hand over the history, so it can remove only members "
                "that are named with --gone, and add others only in their place. Leave out --close, since "
                "epochs close by themselves"
            )
        return
    # Those that leave may turn out to be dead, so a quorum must include one that stays and does not fail.
    is_ordinary = len(leaving) <= 1 or _may_fail(before, leaving)
    if not is_ordinary and any(_may_fail_in_turn(before, then, staying) for then in (before, after)):
        advice = f"Remove {_safe_removal(before, after)} in this epoch, and the rest in later ones"
    elif len(gone) > 1 and not _may_fail(before, gone):
        advice = f"Write off only as many keys at once as may fail in epoch {before.number}"
    else:
        return
    raise UnsafeChange(
        f"{who} would leave at once, and could take a confirmed broadcast with them. {advice}. "
        "If they are all lost for good, accept that with --gone and --close"
    )


def check_changes_since(earlier: Certificate, chain: Chain) -> None:
    """Controllers may take all the later certificates at once, and so lose all their gone keys at once."""
    gone = tuple(key for key in earlier.keys if key in chain.gone())
    check_change(earlier, replace(chain.latest, gone=gone))


def check_open_epochs(before: Chain, closed: int, chain: Chain) -> None:
    """For an operator who cannot ask the members, and whose files show `closed` as the first open epoch.

    Writing off a dead member stops nobody. To write off a key that has left already is the operator's word
    that the closing waits for such a member.
    """
    last, new = before.latest, chain.latest
    dead = {member.key for member in last.members if member.key in new.gone and member.name not in new.names}
    if new.force or set(last.keys) <= {*new.keys, *dead}:
        return
    written_off = {before.name_of(key) for key in new.gone if key not in last.index}
    if written_off <= {None, *new.names}:
        for earlier in before.after(closed - 1)[:-1]:
            check_changes_since(earlier, chain)


def exposure(before: Chain, closed: int, chain: Chain) -> str:
    """What could mislead new keys, if `chain` follows `before` in files whose first open epoch is `closed`.

    A new member believes the keys and the fault model of every epoch that it takes to be open.
    """
    earlier, last, new = before.after(closed - 1)[:-1], before.latest, chain.latest
    if not earlier or set(new.keys) <= set(last.keys):
        return ""
    seated = {key for each in earlier for key in chain.seats(each.number) if key}
    if retired := sorted({chain.name_of(key) or "" for key in seated - {*last.keys, *new.keys}}):
        names = ", ".join(retired)
        return (
            f"the retired key of {names} (if a dead member holds up the closing, write off {names} too with "
            "--gone, which loses nothing once health waits for the dead member alone)"
        )
    faults = {fault for each in earlier for fault in each.faults} - {*last.faults}
    return f"the earlier fault model {' or '.join(sorted(faults))}" if faults else ""


def _most_faults(certificate: Certificate) -> int:
    return max(model.f for model in certificate.models)


def _mask(certificate: Certificate, names: Set[str]) -> int:
    return mask(map(certificate.names.index, names))


def _may_fail(certificate: Certificate, names: Set[str]) -> bool:
    if certificate.layout:
        return certificate.adversary.is_quorum(~_mask(certificate, names))
    return len(names) <= _most_faults(certificate)


def _may_fail_in_turn(one: Certificate, other: Certificate, names: Set[str]) -> bool:
    """Whether some of them may fail under one certificate, and all the rest under the other."""
    if one.layout:
        parts = {faulty & _mask(one, names) for faulty in one.adversary.faulty_sets}
        return any(_may_fail(other, names - {*one.network.names(part)}) for part in parts)
    if other.layout:
        return _may_fail_in_turn(other, one, names)
    return len(names) <= _most_faults(one) + _most_faults(other)


def _safe_removal(before: Certificate, after: Certificate) -> str:
    if before.layout or after.layout:
        return "one, or only members that may fail together,"
    f = _most_faults(before)
    return f"at most {max(1, f, before.n - f - max(f, _most_faults(after)) - 1)}"
