"""Which members an epoch can do without during a change. Does no I/O."""

from collections.abc import Collection

from rbfoundry.controller.certificates.certificate import Certificate, Chain
from rbfoundry.core.protocol import mask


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
