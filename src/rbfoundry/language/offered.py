"""The ways in which an engineer's own file could serve a request. It only proposes: each needs a verdict."""

import re
from collections.abc import Iterator, Sequence
from contextlib import suppress
from dataclasses import replace
from typing import Literal, NamedTuple

from rbfoundry.core.errors import InputError
from rbfoundry.core.model import MAX_NODES, Model
from rbfoundry.core.network_file import parse_network
from rbfoundry.core.problem import Problem
from rbfoundry.core.protocol import Protocol
from rbfoundry.language.cost import floodable
from rbfoundry.language.fit import misfit
from rbfoundry.language.parse import parse
from rbfoundry.language.printer import render
from rbfoundry.language.resize import resized
from rbfoundry.language.stated_ranks import stated_ranks
from rbfoundry.language.tariff import charges
from rbfoundry.language.theorems import lower_bound

_SIZE = re.compile(r"--n[ =]([0-9]{1,2})\b|\bprotocol n([0-9]{1,2})-")
_STUCK = "some correct nodes never deliver if the faulty ones stay silent"
_FLOODABLE = "liars alone can trigger one of its relay rules, and so make correct nodes send without limit"


class Way(NamedTuple):
    """A text in integers. `costs` are its messages and steps, or for a plan in `ranks`, its charges."""

    costs: tuple[int, ...]
    source: str
    ranks: tuple[str, ...] = ()
    n: int = 0
    """The size that its file was written for."""


class UselessError(Exception):
    """The file has no way to serve."""

    def __init__(self, outcome: Literal["floodable", "unfit", "unreadable"], detail: object) -> None:
        super().__init__(detail)
        self.outcome = outcome


def protocols_from(source: str, n: int | None, problem: Problem) -> list[Way]:
    """The text as it reads at the group's size, and resized from its own. Raises UselessError."""
    models = problem.thresholds
    size, worst = problem.n, max(models, key=lambda model: model.f)
    readings = _readings(source, own := n or _stated_size(source) or size, worst, problem.signed)
    ways = [
        Way((way.messages, way.steps), way.source, (), own if protocol.n == size else protocol.n)
        for protocol in readings
        if not any(floodable(protocol, replace(model, n=protocol.n)) for model in models)
        for way in resized(render(protocol), protocol.n, models)
    ]
    if ways:
        return ways
    if any(floodable(one, replace(model, n=one.n)) for one in readings for model in models):
        raise UselessError("floodable", _FLOODABLE)
    if readings[0].n == size:
        raise UselessError("unfit", _STUCK)
    least = lower_bound(models, None, readings[0].signed) or 0
    raise UselessError(
        "unfit",
        f"it is for n={readings[0].n}, and at n={size} it would lack nodes that it needs, leave some without "
        f"a delivery, or send fewer than the {least:,} messages that these faults require",
    )


def _stated_size(source: str) -> int | None:
    """In a comment, as `--n 9`, or in the name that the search gave it."""
    return int(said[1] or said[2]) if (said := _SIZE.search(source)) else None


def _readings(source: str, own: int, model: Model, may_be_signed: bool) -> list[Protocol]:
    """At its own size and the group's. Failing both, at the nearest size that its roles add up to."""
    errors = []

    def at(sizes: Sequence[int]) -> Iterator[Protocol]:
        for n in dict.fromkeys(sizes):
            try:
                sized = replace(model, n=n)
                protocol = parse(source, sized, may_be_signed=may_be_signed)
                name = protocol.name if n == own else "resized"  # Its own may state its size and costs.
                yield parse(render(replace(protocol, name=name)), sized, may_be_signed=may_be_signed)
            except InputError as error:
                errors.append(error)

    if readings := list(at([own, model.n])):
        return readings
    if nearest := next(at(sorted(range(1, MAX_NODES + 1), key=lambda n: abs(n - model.n))), None):
        return [nearest]
    raise UselessError("unreadable", errors[0])


def plans_from(source: str, origins: Sequence[Problem]) -> list[Way]:
    """In the ranks that a comment gives as `--ranks`, or else from each origin. Raises UselessError."""
    said, names = stated_ranks(source, origins[0].ranks), [one.ranks[0] for one in origins]
    if re.search(r"\bf\b", source):  # It then stands for the most faulty nodes of any placement.
        most = max(map(int.bit_count, origins[0].adversary.faulty_sets))
        with suppress(InputError):
            source = render(parse(source, Model(origins[0].n, 0, most)))
    ways, why = [], UselessError("unfit", "the request does not ask for a plan from its origin")
    nodes = parse_network(origins[0].network_text).nodes
    rotated = (nodes[at:] + nodes[:at] for at in map(nodes.index, names))
    unstated = dict.fromkeys([*rotated, *(one.ranks for one in origins)])
    for ranks in [said] if said else unstated:
        try:
            ways += [_plan(source, ranks, origins[0])] if ranks[0] in names else []
        except UselessError as error:
            why = error
        except InputError as error:
            why = UselessError("unreadable", error)
    if not ways:
        raise why
    return ways


def _plan(source: str, ranks: tuple[str, ...], problem: Problem) -> Way:
    if found := misfit(source, ranks, problem):
        raise UselessError("unfit", found.detail)
    ranked = problem.ranked(ranks)
    text = render(parse(source, ranked.adversary, may_be_signed=problem.signed))
    protocol = parse(text, ranked.adversary, may_be_signed=problem.signed)
    if floodable(protocol, ranked.adversary):
        raise UselessError("floodable", _FLOODABLE)
    price, delay, most_sends = charges(protocol, ranked.adversary, ranked.network)
    if delay is None:
        raise UselessError("unfit", _STUCK)
    return Way((price, delay, most_sends), text, ranks, problem.n)
