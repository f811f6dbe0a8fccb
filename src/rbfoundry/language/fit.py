"""Whether a saved plan still has the nodes and links that it needs. Says nothing of whether it is right."""

from collections.abc import Sequence
from typing import NamedTuple

from rbfoundry.core.network import MAX_NETWORK_NODES
from rbfoundry.core.network_file import parse_network
from rbfoundry.core.problem import Problem
from rbfoundry.language.parse import parse
from rbfoundry.language.tariff import links_in_words, missing_links


class Misfit(NamedTuple):
    """`detail` says the rest in words. Links are looked at only if the nodes are the same."""

    detail: str
    missing_nodes: tuple[str, ...] = ()
    new_nodes: tuple[str, ...] = ()
    missing_links: tuple[tuple[str, str], ...] = ()


def misfit(source: str, ranks: Sequence[str], problem: Problem) -> Misfit | None:
    """None if the plan can be checked on the problem's network. Raises InputError if it is not a plan."""
    nodes = parse_network(problem.network_text).nodes
    gone = tuple(name for name in ranks if name not in nodes)
    new = tuple(name for name in nodes if name not in ranks)
    if gone or new:
        shown = ", ".join(name[:64] for name in gone[:MAX_NETWORK_NODES])
        causes = [f"needs {shown}, which the network no longer has"] if gone else []
        causes += [f"has no place for {', '.join(new)}, which the network has now"] if new else []
        return Misfit(f"the plan {', and '.join(causes)}", gone, new)
    ranked = problem.ranked(ranks)
    if pairs := missing_links(parse(source, ranked.adversary), ranked.network):
        return Misfit(links_in_words(pairs), missing_links=tuple(pairs))
    return None
