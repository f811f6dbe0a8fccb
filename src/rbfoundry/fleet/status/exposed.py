"""Judges a change against an earlier epoch that is still open, with all that followed it. Does no I/O."""

from collections.abc import Collection

from msgspec.structs import replace

from rbfoundry.controller.certificates.certificate import Certificate, Chain
from rbfoundry.controller.certificates.changes import check_change
from rbfoundry.core.protocol import mask


def check_changes_since(earlier: Certificate, chain: Chain) -> None:
    """Controllers may take all the later certificates at once, and so lose all their gone keys at once."""
    gone = tuple(key for key in earlier.keys if key in chain.gone())
    check_change(earlier, replace(chain.latest, gone=gone))


def may_be_away(certificate: Certificate, names: Collection[str]) -> bool:
    """Any one member may, since a group that survives no fault could otherwise never replace a key."""
    if len(names) <= 1:
        return True
    if certificate.layout:
        return certificate.adversary.is_quorum(~mask(map(certificate.names.index, names)))
    return len(names) <= min(model.f for model in certificate.models)


def faults_in(earlier: Certificate, chain: Chain, down: Collection[str]) -> list[str]:
    """Its members that are down, and those whose keys are gone, which count as faults until it closes."""
    return [member.name for member in earlier.members if member.name in down or member.key in chain.gone()]
