"""What the ledger demands of a verdict before it keeps it. The worker that made it is not taken at its word.

These tests need no state, so the leader runs them once, before the log. The costly ones, of keys and traces,
are kept for the texts that may reach an engineer. Audits apply them to the rest.
"""

import re
from collections.abc import Sequence
from contextlib import suppress
from functools import lru_cache
from math import comb, prod

from rbfoundry.api import MAX_MODELS
from rbfoundry.catalog.commands import PlanListing
from rbfoundry.catalog.records import Evidence, Placed, VerdictRecord, in_order, is_hex
from rbfoundry.core.adversary import Adversary, Kind, Term, parse_models
from rbfoundry.core.errors import InputError
from rbfoundry.core.network import MAX_NETWORK_NODES
from rbfoundry.core.network_file import parse_network
from rbfoundry.core.problem import Problem
from rbfoundry.core.verdict import Verdict
from rbfoundry.language.canonical import KeyTooHard, key_of
from rbfoundry.language.cost import floodable
from rbfoundry.language.parse import parse
from rbfoundry.language.tariff import charges, require_links

MAX_NOTE_BYTES = 4096
FEW_PLACEMENTS = 2000

_BUILD = re.compile(r"[A-Za-z0-9_.+-]{1,80}")
_parse = lru_cache(maxsize=1)(parse)  # Several tests in a row read the same text.


def is_costly(problem: Problem) -> bool:
    """Goes by an upper bound on its placements, and lists none. Raises InputError."""

    def choices(term: Term) -> int:
        units = (
            len(term.spans)
            + len(term.transits)
            + sum(
                unit.bit_count() + 1 if term.kind is Kind.OUTAGE else 2 ** unit.bit_count() - 1
                for unit in term.units
            )
        )
        return sum(comb(units, count) for count in range(min(term.most, MAX_NETWORK_NODES) + 1))

    models = parse_models(parse_network(problem.network_text), problem.faults)
    return sum(prod(map(choices, model.terms)) for model in models) > FEW_PLACEMENTS


def flaw_in(record: VerdictRecord) -> str | None:
    """The test of every verdict. Above all, a pass's accounts must balance."""
    try:
        _require_form(record)
        if record.outcome == "verified":
            return _verdict_in(record).gap(_parse(record.source, record.model).classes())
    except InputError as error:
        return str(error)
    return None


def _require_form(record: VerdictRecord) -> None:
    if not is_hex(record.key, 64) or not _BUILD.fullmatch(record.build):
        raise InputError("expected a key of 64 hexadecimal digits, and a build's name")
    if not record.body or len(record.note or b"") > MAX_NOTE_BYTES:
        raise InputError(f"expected a body, and a note of at most {MAX_NOTE_BYTES} bytes")
    _require_placements(record)


def flaw_in_depth(record: VerdictRecord, *, saved: bool = True) -> str | None:
    """As `flaw_in`, but it also replays a failure's trace, and works the key out again from the text.

    A `saved` key may be older than today's limit on that work, which says nothing against it.
    """
    try:
        _require_placements(record) if saved else _require_form(record)
        verdict, protocol = _verdict_in(record), _parse(record.source, record.model)
        if record.plan:
            require_links(protocol, record.plan.problem.network)
        with suppress(*[KeyTooHard] if saved else ()):
            if key_of(protocol, record.model) != record.key:
                return "the key is not that of the text"
        return verdict.flaw(protocol)
    except InputError as error:
        return str(error)


def _require_placements(record: VerdictRecord) -> None:
    """The re-checker reads a plan's network and ranks, so they must give the faults that the checker had."""
    if (plan := record.plan) is None:
        if isinstance(record.model, Adversary):
            raise InputError("the verdict of a plan does not say on which network it was checked")
    elif plan.problem.is_threshold or _adversary_of(plan.problem, record.outcome) != record.model:
        raise InputError("the verdict's placements are not those of its network, fault models and ranks")
    elif plan.charges is None and record.outcome != "failed":
        raise InputError("the verdict of a plan does not say what it costs")


def _adversary_of(problem: Problem, outcome: str) -> Adversary:
    """Searches save many failures, each in its own ranks, and the leader cannot list placements for them."""
    if outcome != "failed":
        return problem.adversary
    network = parse_network(problem.network_text).ranked(problem.ranks)
    return Adversary(network.n, parse_models(network, problem.faults))


def _verdict_in(record: VerdictRecord) -> Verdict:
    verdict = record.result()
    said = verdict.key, verdict.faults, verdict.outcome, verdict.build
    if said != (record.key, record.model, record.outcome, record.build):
        raise InputError("the verdict's body is of another key, model, outcome or build than its record")
    return verdict


def require_sound(evidence: Evidence) -> None:
    """The test of a verdict that may reach an engineer, even if the ledger has its key already."""
    if flaw := flaw_in_depth(evidence.verdict, saved=False):
        raise InputError(f"the verdict for {evidence.verdict.key[:64]} is refused: {flaw}")


def require_fit_to_index(plan: PlanListing, evidence: Sequence[Evidence]) -> None:
    """The test of a plan for the atlas: its problem, key and costs must be what its listing says."""
    problem = plan.problem
    orders = plan.order, plan.bearings.by_placements
    if problem.is_threshold or any(sorted(order) != list(range(problem.n)) or order[0] for order in orders):
        raise InputError("expected a network, and an order of all its nodes that starts with the origin")
    ranked = in_order(problem, plan.order)
    if (
        ranked.id_in(*(sorted(range(problem.n), key=order.__getitem__) for order in orders))
        != plan.problem_id
    ):
        raise InputError("the plan's problem has another id, or its nodes are not in canonical order")
    if len(evidence) > 1 or len(plan.twins.others) % 32 or len(plan.twins.covering) % 32:
        raise InputError("expected one piece of evidence at most, and a key for each twin")
    protocol = _parse(plan.source, ranked.adversary)
    if protocol.signed and not problem.signed:
        raise InputError("the plan is `signed`, and its problem is not")
    if evidence:
        require_sound(evidence[0])
        record = evidence[0].verdict
        if (record.source, record.key, record.plan) != (plan.source, plan.key, Placed(ranked, plan.charges)):
            raise InputError("the evidence is for another plan")
    elif key_of(protocol, ranked.adversary) != plan.key:
        raise InputError("the key is not that of the plan")
    elif charges(protocol, ranked.adversary, ranked.network) != plan.charges:
        raise InputError("the plan does not cost what the offer says")
    if floodable(protocol, ranked.adversary):
        raise InputError("the plan is floodable")


def require_fit_to_offer(evidence: Sequence[Evidence]) -> None:
    """The test of a discovered text, which must mean one protocol under all its models."""
    if len({(piece.verdict.source, piece.verdict.model.n) for piece in evidence}) != 1:
        raise InputError("expected evidence on one text and one n")
    if any(piece.verdict.plan for piece in evidence):
        raise InputError("expected evidence under threshold models")
    if len(evidence) > MAX_MODELS:
        raise InputError(f"expected evidence under at most {MAX_MODELS} models")
    for piece in evidence:
        require_sound(piece)
    passes = [piece.verdict for piece in evidence if piece.verdict.outcome == "verified"]
    protocols = [_parse(verdict.source, verdict.model) for verdict in passes]
    if any(protocol != protocols[0] for protocol in protocols):
        raise InputError("the text means different protocols under its models")
    if any(floodable(protocols[0], verdict.model) for verdict in passes):
        raise InputError("the protocol is floodable")
