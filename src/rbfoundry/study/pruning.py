"""What the theorems say of a design and of changes to it, before any search. It only computes."""

from collections.abc import Collection

from msgspec.structs import replace

from rbfoundry.core.network_file import parse_network
from rbfoundry.core.problem import Problem
from rbfoundry.language.milder import NO_FAULTS, Faults, covers, strongest
from rbfoundry.language.plan_bounds import obstacle_to, obstacle_within
from rbfoundry.language.refusal import cause_for
from rbfoundry.study.designs import Design

MOST_FAULTS = 60
"""The sets of faults that are tested."""


def ruled_out(design: Design) -> dict[str, str]:
    """The origins that can have no plan, each with the reason. Raises InputError."""
    causes = {one.ranks[0]: cause_for(one, design.max_delay) for one in design.origins()}
    return {origin: cause for origin, cause in causes.items() if cause}


def cause(design: Design, origin: str) -> str:
    return cause_for(design.question.problem().from_origin(origin), design.max_delay) or ""


def warnings_on(*designs: Design) -> list[list[str]]:
    return [design.question.problem().warnings for design in designs]


def is_possible(design: Design) -> bool:
    """Whether no theorem rules out any origin. Raises InputError."""
    origins, limit = _unlike(design), design.max_delay
    if any(obstacle_to(one.adversary, one.network, one.signed) for one in origins):
        return False
    return limit is None or not any(obstacle_within(one, limit) for one in origins)


def _unlike(design: Design) -> list[Problem]:
    """Where only sites are named, one origin stands for all of its site."""
    sites, network = design.sites, parse_network(design.network)
    is_by_site = len(network.domains) == 2 and not any(
        end in network.nodes for entry in design.entries for end in entry["between"]
    )
    firsts = {nodes[0] for nodes in sites.values()}
    return [one for one in design.origins() if not is_by_site or one.ranks[0] in firsts]


def strongest_faults(design: Design, failed: Collection[Faults]) -> list[Faults]:
    """Those within the design's that no theorem rules out, and cover none that has `failed`."""
    network = parse_network(design.network)

    def passes(faults: Faults) -> bool:
        is_new = not any(covers(network, faults, other) for other in failed)
        return is_new and is_possible(replace(design, faults=faults))

    found = [one for one in strongest(network, design.faults, passes, MOST_FAULTS) if one != NO_FAULTS]
    return [
        one for at, one in enumerate(found) if not any(covers(network, it, one) for it in found[at + 1 :])
    ]
