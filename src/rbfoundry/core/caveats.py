"""What a request takes for granted, in sentences for its answer. Decides no verdict."""

from collections import Counter

from rbfoundry.core.adversary import Adversary
from rbfoundry.core.network import Network
from rbfoundry.core.terms import FaultModel, Kind, Term

RELIES_ON_SIGNATURES = (
    "A controller counts a message only with the origin's signature on its value, for this very broadcast. "
    "Nobody else can make that signature, and an origin that signs two values counts as a liar."
)


def assumption_of(adversary: Adversary) -> str:
    """Which links are assumed to stay up, in one sentence."""
    exceptions = [f"under {model.fault} {lost}" for model in adversary.models if (lost := _links_lost(model))]
    if not exceptions:
        return (
            "Every link between two correct nodes is assumed to stay up, whatever happens to other sites and "
            "to fibres, since no fault here cuts one (see `via` and `cut:K`)."
        )
    return f"Every link between two correct nodes is assumed to stay up, except {', and '.join(exceptions)}."


def warnings_of(adversary: Adversary, network: Network) -> list[str]:
    """Where the models promise less than an engineer might take them to."""
    found = []
    if idle := adversary.idle_uniform:
        found.append(f"uniform adds nothing to {idle._replace(uniform=False).fault}, which has no crashes.")
    for term in (term for model in adversary.models for term in model.terms):
        found += _on_spans(term, network) if term.kind is Kind.CUT else _on_nodes(term, network)
    return list(dict.fromkeys(found))


def _links_lost(model: FaultModel) -> str:
    lost = []
    if circuits := sum(term.most for term in model.terms if term.spans):
        lost.append(f"those that {circuits} cut circuit{'s' * (circuits > 1)} between sites can take down")
    domains = dict.fromkeys(term.domain for term in model.terms if term.transits and term.most)
    for domain in domains:
        how = "that fails whole" if domain == "site" else f"that a unit of {domain} names, if it fails whole"
        lost.append(f"those whose `via` names a site {how}")
    return " and ".join(lost)


def _on_nodes(term: Term, network: Network) -> list[str]:
    found = []
    if term.kind is Kind.OUTAGE and any(unit.bit_count() >= 3 for unit in term.units):
        found.append(
            f"{term.fault} covers the loss of a whole unit or of one node in it. Partial losses, of "
            f"several nodes of a unit but not all, need {term.on_nodes._replace(kind=Kind.CRASH).fault}."
        )
    if left_out := network.names((1 << network.n) - 1 & ~term.nodes):
        found.append(
            f"The domain {term.domain} leaves out {', '.join(left_out)}, so {term.fault} never makes "
            f"{'it' if len(left_out) == 1 else 'them'} fail."
        )
    return found


def _on_spans(term: Term, network: Network) -> list[str]:
    if not term.spans:
        return [f"{term.fault} cuts nothing here, since no link joins two sites."]
    joining = Counter(span.sites for span in network.spans)
    return [
        f"{count} entries join the sites {one} and {other}, and {term.fault} takes each for its own fibre."
        for (one, other), count in joining.items()
        if count > 1 and term.most
    ]
