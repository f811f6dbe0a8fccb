"""Which members an epoch can do without during a change. Does no I/O."""

from collections.abc import Collection, Iterable

from rbfoundry.controller.certificates.certificate import Certificate, Chain
from rbfoundry.controller.certificates.margin import Margin
from rbfoundry.core.pairs import pairs_of
from rbfoundry.core.protocol import mask


def may_be_away(certificate: Certificate, names: Collection[str]) -> bool:
    """Any one member may, since a group that survives no fault could otherwise never replace a key."""
    if len(names) <= 1:
        return True
    if certificate.layout:
        return certificate.adversary.is_quorum(~mask(map(certificate.names.index, names)))
    return len(names) <= min(model.f for model in certificate.models)


def needs_links(
    certificate: Certificate, away: Collection[str], down: Iterable[tuple[str, str]]
) -> list[tuple[str, str]]:
    """The links that are `down` between the members that stay, unless the model allows for them too."""
    places = {name: at for at, name in enumerate(certificate.names) if name not in away}
    links = [ends for ends in down if certificate.layout and places.keys() >= set(ends)]
    cut = pairs_of((places[one], places[other]) for one, other in links)
    return links if links and Margin(certificate, cut=cut).faults_left(mask(places.values())) < 0 else []


def faults_in(earlier: Certificate, chain: Chain, down: Collection[str]) -> list[str]:
    """Its members that are down, and those whose keys are gone, which count as faults until it closes."""
    return [member.name for member in earlier.members if member.name in down or member.key in chain.gone()]
