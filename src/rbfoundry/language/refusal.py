"""Why a request on a network is impossible, by its nodes and links, and a small change that lifts it."""

from collections.abc import Iterator, Sequence
from dataclasses import replace
from functools import reduce
from itertools import combinations, islice
from typing import TYPE_CHECKING, NamedTuple

from rbfoundry.core.adversary import steps_for_cuts
from rbfoundry.core.network import Link, Network
from rbfoundry.core.network_file import parse_network
from rbfoundry.core.pairs import Pairs, between, listed, touching
from rbfoundry.core.problem import Problem
from rbfoundry.core.terms import Kind
from rbfoundry.language.milder import NO_FAULTS, strongest
from rbfoundry.language.obstacles import Cover, Cut, Divide, Split
from rbfoundry.language.paths import Severed, Slowest
from rbfoundry.language.plan_bounds import Obstacle, floors, least_delay, obstacle_to, obstacle_within
from rbfoundry.language.theorems import Bound

if TYPE_CHECKING:
    from rbfoundry.language.delays import Haste

_MOST_STEPS = 2_000_000
"""Of listing cuts, for all the milder faults that are tried."""
MOST_MILDER_MODELS = 30  # that are tried in search of a change
_MOST_NAMED = 8  # links in one suggestion

Pair = tuple[str, str]


class Refusal(NamedTuple):
    origin: str
    reason: str


def impossible_plans(
    origins: Sequence[Problem],
    budget: int | None = None,
    max_delay: int | None = None,
    max_sends: int | None = None,
) -> Refusal | None:
    """The first origin that a theorem rules out, if any. `origins` share a network and its faults.

    A suggested change is one after which no theorem rules out any of them, for that cause.
    """
    for problem in origins:
        if obstacle := obstacle_to(problem.adversary, problem.network, problem.signed):
            theorem, why = _obstacle_in_words(obstacle, problem)
            return _refusal(
                problem,
                theorem,
                why,
                [*_more_links(problem, origins), *islice(_milder_faults(origins), 1)],
            )
    least = [floors(problem) for problem in origins]
    for problem, (price, messages, _, dearest, its_price) in zip(origins, least, strict=True):
        network, origin = problem.network, problem.ranks[0]
        if max_delay is not None and (hindrance := obstacle_within(problem, max_delay)):
            theorem, why = _lateness_in_words(hindrance, problem)
            enough = reduce(lambda delay, each: least_delay(each, delay), origins, max_delay)
            why = f"a delay of {max_delay} ms is too short, since {why}"
            return _refusal(problem, theorem, why, [f"a delay of {enough} ms or more"])
        if budget is not None and budget < price:
            why = (
                f"a budget of {budget} is below {price}, the lowest price of a broadcast from {origin}: "
                f"it takes {messages} or more messages, and those to {_named(network, dearest)} alone cost "
                f"at least {its_price}"
            )
            return _refusal(problem, "N3", why, [f"a budget of {max(each.price for each in least)} or more"])
        if max_sends is not None and max_sends * problem.n < messages:
            why = f"a broadcast from {origin} takes {messages} or more messages, over {max_sends} a node"
            enough = -(-max(each.messages for each in least) // problem.n)
            return _refusal(problem, "N3", why, [f"a limit of {enough} or more on one node's sends"])
    return None


def cause_for(problem: Problem, max_delay: int | None) -> str | None:
    """Why a theorem rules out this origin, if one does. It looks for no change."""
    if obstacle := obstacle_to(problem.adversary, problem.network, problem.signed):
        theorem, why = _obstacle_in_words(obstacle, problem)
    elif max_delay is not None and (hindrance := obstacle_within(problem, max_delay)):
        theorem, why = _lateness_in_words(hindrance, problem)
        why = f"a delay of {max_delay} ms is too short, since {why}"
    else:
        return None
    return f"{why} (theorem {theorem})"


def _refusal(problem: Problem, theorem: str, why: str, changes: list[str]) -> Refusal:
    nearest = f". The nearest request that this does not rule out: {'; or '.join(changes)}" if changes else ""
    return Refusal(problem.ranks[0], f"{why} (theorem {theorem}){nearest}")


def _obstacle_in_words(obstacle: Obstacle, problem: Problem) -> tuple[str, str]:
    network, origin = problem.network, problem.ranks[0]
    if isinstance(obstacle, Cover):
        one, other, liars = (_named(network, nodes) for nodes in obstacle)
        return "N1", (
            f"three sets of nodes make up the whole group: {one}, which may fail; {other}, which may fail; "
            f"and {liars}, which may lie. The first two must each deliver a broadcast from {origin} without "
            "hearing from the other, and the liars can lead them to different values"
        )
    if isinstance(obstacle, Divide):
        slow, rest = (_named(network, nodes) for nodes in obstacle)
        return "N5", (
            f"{rest} must deliver a broadcast from {origin} without hearing from {slow}, which may be "
            "faulty, and can then fail before anyone else hears of it, which `uniform` does not allow"
        )
    if isinstance(obstacle, Split):
        one, other = _named(network, obstacle.one), _named(network, obstacle.other)
        without = f", and {_named(network, obstacle.silent)} may be silent" if obstacle.silent else ""
        return "N6", (
            f"every path of links from {one} to {other} passes through "
            f"{_named(network, obstacle.silent | obstacle.lying, 'or')}. Since "
            f"{_named(network, obstacle.lying)} may lie{without}, the two can be led to deliver different "
            f"values of a broadcast from {origin}"
        )
    if isinstance(obstacle, Severed):
        return obstacle.theorem, _severed_in_words(obstacle, network)
    if not isinstance(obstacle, Cut):
        return obstacle.theorem, obstacle.why
    theorem, target, silent, lying = obstacle
    reached = _named(network, target)
    if not silent | lying:
        return theorem, f"no path of links leads from {origin} to {reached}"
    through = _named(network, silent | lying, "or")
    where = f"every path of links from {origin} to {reached} passes through {through}"
    if theorem == "N3":
        where = f"every link into {reached} comes from {through}"
    or_cut = f" or cut off from {reached}" * problem.adversary.cuts_links
    if not lying:
        return theorem, f"{where}, which may {'all ' * (silent.bit_count() > 1)}be faulty{or_cut}"
    without = f", and {_named(network, silent)} may be silent{or_cut}" if silent else ""
    return theorem, (
        f"{where}. Since {_named(network, lying)} may lie{without}, {reached} cannot tell the true value "
        "from a forged one"
    )


def _lateness_in_words(obstacle: "Slowest | Haste | Bound", problem: Problem) -> tuple[str, str]:
    network, origin = problem.network, problem.ranks[0]
    if isinstance(obstacle, Bound):
        return obstacle.theorem, f"it leaves time for two links in a row, and {obstacle.why}"
    if isinstance(obstacle, Slowest):
        delay, target, silent, cut = obstacle
        avoiding = f" that avoids {_named(network, silent)}, which may be faulty," if silent else ""
        avoiding += f" while {_links(network, cut, silent)} cut" if cut else ""
        return "N4", (
            f"the fastest path of links from {origin} to {network.nodes[target]}{avoiding} takes {delay} ms"
        )
    culprits, (first, *rest) = _named(network, obstacle.culprits), obstacle.deliveries
    if not first.witnesses:
        return "N8", (
            f"{_if_faulty(network, first.silent, first.cut)}every path of links from {origin} that reaches "
            f"{network.nodes[first.target]} in that time passes through "
            f"{_named(network, obstacle.culprits, 'or')}, which may lie"
        )
    deliveries = ", and ".join(
        f"{_if_faulty(network, silent, cut)}{network.nodes[target]} must deliver on the word of "
        f"{_named(network, witnesses)}"
        for target, witnesses, silent, cut in obstacle.deliveries
    )
    if not rest:
        return "N9", f"{deliveries} alone, which may then fail unheard, and `uniform` does not allow that"
    return "N8", (
        f"{deliveries}. Nothing else reaches them in that time but through {culprits}, which may lie, and "
        "lead the two to different values"
    )


def _if_faulty(network: Network, silent: int, cut: Pairs) -> str:
    faults = [f"{_named(network, silent)} {'fail' if silent & silent - 1 else 'fails'}"] if silent else []
    faults += [f"{_links(network, cut, silent)} cut"] if cut else []
    return f"if {' and '.join(faults)}, " if faults else ""


def _severed_in_words(obstacle: Severed, network: Network) -> str:
    theorem, one, other, silent, lying, cut = obstacle
    ends = f"from {network.nodes[one]} to {network.nodes[other]}"
    where = _if_faulty(network, silent, cut)
    if not lying:
        return f"{where}no path of links leads {ends}, though both are correct"
    outcome = (
        f"{network.nodes[other]} cannot tell the true value from a forged one"
        if theorem == "N2"
        else f"the two can be led to deliver different values of a broadcast from {network.nodes[0]}"
    )
    through = _named(network, lying, "or")
    return f"{where}every path of links {ends} passes through {through}, which may lie, so {outcome}"


def _links(network: Network, cut: Pairs, faulty: int) -> str:
    """With its verb. Two sites stand for their nodes if no link is left between their correct ones."""
    named = []
    for (site, members), (far_site, far_members) in combinations(network.sites.items(), 2):
        pairs = between(members, far_members) & ~touching(faulty)
        if pairs & cut and not any(network.links[one][other] for one, other in listed(pairs & ~cut)):
            named.append(f"between {site} and {far_site}")
            cut &= ~pairs
    named += [f"between {network.nodes[one]} and {network.nodes[other]}" for one, other in listed(cut)]
    listing = " and ".join(named[:_MOST_NAMED]) + " and others" * (len(named) > _MOST_NAMED)
    return f"the links {listing} are" if named[1:] else f"the link {listing} is"


def _named(network: Network, nodes: int, word: str = "and") -> str:
    *firsts, last = network.names(nodes)
    return f"{', '.join(firsts)} {word} {last}" if firsts else last


def _more_links(refused: Problem, origins: Sequence[Problem]) -> Iterator[str]:
    """One new link, one between two sites, or else a set of links of which none can be spared."""
    file = parse_network(refused.network_text)

    def lifts(pairs: Sequence[Pair]) -> bool:
        return not any(
            obstacle_to(each.adversary, _with_links(each.network, pairs), each.signed)
            for each in (refused, *origins)
        )

    absent = [
        (file.nodes[i], file.nodes[j]) for i, j in combinations(range(file.n), 2) if not file.links[i][j]
    ]
    if not absent or not lifts(absent):
        return
    models = refused.adversary.models
    most_cut = max(sum(term.most for term in model.terms if term.kind is Kind.CUT) for model in models)
    uncut = f", safe from cuts by {most_cut + 1} circuits" if most_cut else ""
    if not most_cut and refused.adversary.cuts_links:
        uncut = ", with no `via`"
    choices = {f"a link between {one} and {other}": [(one, other)] for one, other in absent}
    for (site, members), (far_site, far_members) in combinations(file.sites.items(), 2):
        ends = file.names(members), file.names(far_members)
        pairs = [(one, other) for one, other in absent if one in ends[0] and other in ends[1]]
        choices |= {f"links between the sites {site} and {far_site}": pairs} if pairs else {}
    if change := next((change for change, pairs in choices.items() if lifts(pairs)), None):
        yield change + uncut
        return
    needed, blocks = absent, [absent]
    while blocks:  # Most can be spared, so they are tried many at a time.
        block = blocks.pop()
        if lifts(fewer := [pair for pair in needed if pair not in block]):
            needed = fewer
        elif half := len(block) // 2:
            blocks += block[half:], block[:half]
    named = ", ".join(f"{one} to {other}" for one, other in needed[:_MOST_NAMED])
    yield f"{len(needed)} more links: {named}{' and others' * (len(needed) > _MOST_NAMED)}{uncut}"


def _with_links(network: Network, pairs: Sequence[Pair]) -> Network:
    links = [list(row) for row in network.links]
    for one, other in (map(network.nodes.index, pair) for pair in pairs):
        links[one][other] = links[other][one] = Link(1, 1)
    return replace(network, links=tuple(map(tuple, links)))


def _milder_faults(origins: Sequence[Problem]) -> Iterator[str]:
    """The strongest faults that were found to have no obstacle. Each try lists their placements."""

    def passes(faults: tuple[str, ...]) -> bool:
        milder = (Problem.on_network(each.network_text, faults, each.ranks) for each in origins)
        return not any(obstacle_to(each.adversary, each.network, origins[0].signed) for each in milder)

    most = min(MOST_MILDER_MODELS, _MOST_STEPS // (1 + steps_for_cuts(origins[0].adversary)))
    for faults in strongest(origins[0].network, origins[0].faults, passes, most):
        yield f"milder faults, {' or '.join(faults)}"
    if passes(NO_FAULTS):
        yield f"milder faults, down to {NO_FAULTS[0]}"
