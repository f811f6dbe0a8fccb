"""Reads a study's rows from the form in which the ledger keeps them."""

from collections.abc import Iterable, Mapping

import zstandard
from msgspec import json
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog.records import StudyGroup
from rbfoundry.catalog.requests.plan_answers import RETRACTED, UNBOUNDED
from rbfoundry.core.caveats import RELIES_ON_SIGNATURES
from rbfoundry.study.running import Row

Claims = Mapping[tuple[str, int], tuple[api.Proof, bool]]
"""By key and price, the proof of each plan that still counts as proved, and whether it is optimal."""
Standing = Mapping[str, Claims]
"""By request."""


def standing_of(plans: Iterable[api.Plan]) -> Claims:
    """Two origins may share a key and a price, but not their bound. The optimal one then counts."""
    ordered = sorted(plans, key=lambda plan: plan.optimal)
    return {(plan.key, plan.price): (plan.proof, plan.optimal) for plan in ordered}


def rows_of(group: StudyGroup, standing: Standing | None, is_withdrawn: bool = False) -> list[Row]:
    """`standing` is None if no proof has been put in doubt since the study was sent.

    It `is_withdrawn` if the build that applied the theorems is.
    """
    rows = json.decode(zstandard.decompress(group.rows), type=list[Row])
    rows = list(map(without_bounds, rows)) if is_withdrawn else rows
    return rows if standing is None else [_as_it_stands(row, standing) for row in rows]


def without_bounds(row: Row) -> Row:
    """Advice and warnings rest on the theorems too."""
    warning = f"This study rules nothing out, and its advice may not be the cheapest, since {UNBOUNDED}."
    plans = tuple(replace(plan, optimal=False) for plan in row.plans)
    row = replace(row, plans=plans, warnings=(*row.warnings, warning))
    return replace(row, verdict="none-found", note=UNBOUNDED) if row.verdict == "impossible" else row


def _as_it_stands(row: Row, standing: Standing) -> Row:
    claims = standing.get(row.request or "", {})
    plans = tuple(
        replace(plan, proof=now[0], optimal=plan.optimal and now[1])
        for plan in row.plans
        if (now := claims.get((plan.key, plan.price)))
    )
    if len(plans) == len(row.plans):
        return replace(row, plans=plans)
    row = replace(row, plans=plans, served=tuple(plan.origin for plan in plans), price=None, delay=None)
    if row.verdict == "impossible":
        return replace(row, note=f"{row.note}; {RETRACTED}")
    return replace(row, verdict="none-found", suggested=False, note=RETRACTED)


def as_request(row: Row) -> api.Request:
    """The answer that a request for this very variant, in its own names, would give."""
    problem = row.design.question.problem()
    outcome: api.Outcome = "impossible" if row.verdict == "impossible" else "none-found"
    return api.Request(
        "",
        "",
        replace(row.design.question, n=problem.n),
        "cancelled" if row.verdict == "cancelled" else "done",
        0.0,
        answer=api.Answer("found" if row.verdict == "found" else outcome, reason=row.note or None),
        plans=row.plans,
        unserved=tuple(node for node in problem.ranks if node not in row.served),
        warnings=row.warnings,
        assumes=problem.assumption,
        relies_on=RELIES_ON_SIGNATURES if any(plan.signed for plan in row.plans) else "",
    )
