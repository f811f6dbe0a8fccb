"""A proposal for its approver: one page for each group that would get a new epoch."""

import re
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

from rbfoundry import api
from rbfoundry.controller.bundle import Bundle, Proof
from rbfoundry.core.errors import InputError
from rbfoundry.explain.pages import environment, stylesheet
from rbfoundry.explain.textbook import Costs
from rbfoundry.fleet.answers.results import Result
from rbfoundry.fleet.dossier.briefs import appendix, brief_of, costs_of
from rbfoundry.fleet.inventory.addresses import file_name
from rbfoundry.fleet.inventory.reader import Group
from rbfoundry.fleet.rollout import epochs, installed
from rbfoundry.fleet.rollout.proposal import Proposal
from rbfoundry.fleet.rollout.records import Step
from rbfoundry.study.running import Row

Coming = tuple[Step, Group, Bundle, Bundle | None]
"""With what the new epoch would run, and what the one before it does."""


def coming_in(proposal: Proposal, folder: Path) -> Iterator[Coming]:
    """A step names its bundle by a digest. That is the saved answer's, or an earlier epoch's."""
    for (group, request), step in zip(proposal.groups, proposal.steps, strict=False):
        if step.bundle:
            written = epochs.epochs_of(folder, file_name(group.name))
            earlier = (one for one in written if epochs.number_of(one) < (step.epoch or 0))
            held = [epochs.bundle_of(one, epochs.roster_of(one)) for one in earlier]
            result, answer = Result(group, proposal.requests.get(request)), []
            if group.network and result.plans:
                answer = [installed.bundle_of(result.plans, group.network, None)]
            elif winner := result.winner:
                proofs = (Proof(one.fault, one.key, winner.messages, one.steps) for one in winner.proofs)
                answer = [Bundle(winner.source, len(group.roster), tuple(proofs))]
            bundle = next((one for one in (*answer, *held[::-1]) if one.digest.hex() == step.bundle), None)
            if bundle is None or (step.follows and not held):
                raise InputError(f"{folder} lacks the earlier epochs of {group.name}: name it with --rollout")
            yield step, group, bundle, held[-1] if held else None


def stronger(faults: Sequence[str]) -> tuple[str, ...]:
    """With one more of the worst kind that they have: liars, crashes, lost sites or cuts, in that order."""
    kind = next(
        (
            one
            for one in ("byzantine", "crash", "outage", "cut")
            if re.search(f"{one}:[1-9]", " ".join(faults))
        ),
        "",
    )
    more = (
        re.sub(f"(?<={kind}:)[1-9][0-9]*", lambda most: str(int(most[0]) + 1), one, count=1) for one in faults
    )
    return tuple(more) if kind else ("crash:1",)


def costs_in(rows: Sequence[Row]) -> list[Costs]:
    """Of a study of the stronger faults: on today's network, and else after each change that helps."""
    first, *others = rows
    title = f"Next stronger: {' or '.join(first.design.faults)}"
    lack = f"refused, since {first.note}" if first.verdict == "refused" else f"{first.verdict} as things are"
    lines = [Costs(title, first.price, first.delay, "" if first.price else lack)]
    for row in (row for row in others if row.suggested and row.design.faults == first.design.faults):
        rent = "no quote for its rent" if row.rent is None and "buy " in row.variant else ""
        if row.rent is not None and first.rent is not None and row.rent != first.rent:
            rent = f"rent {row.rent:,.12g} a month, from {first.rent:,.12g}"
        changes = re.sub(r"\bwithin (?=\d+ ms)", "allow ", row.variant)
        lines.append(Costs(f"The same, if you {changes}", row.price, row.delay, rent))
    return lines


def costs_for_size(question: api.Question, answer: api.BatchAnswer) -> list[Costs]:
    title, reply = f"Next stronger: {' or '.join(question.faults)}", answer.request and answer.request.answer
    if reply and (winner := reply.winner):
        return [Costs(title, winner.messages, winner.steps)]
    return [Costs(title, note=(reply.reason if reply else answer.refusal) or "")]


def _installed(group: Group, bundle: Bundle) -> Costs:
    """Its faults may be other than the proposed ones, which explains much of a difference in price."""
    costs, faults = costs_of(group, bundle, "Installed"), dict.fromkeys(one.fault for one in bundle.proofs)
    return costs._replace(note="; ".join(filter(None, (f"proved for {' or '.join(faults)}", costs.note))))


def page(proposal: Proposal, coming: Sequence[Coming], next_costs: Mapping[str, list[Costs]]) -> bytes:
    pages = [
        (
            step,
            brief_of(group, new, "Proposed"),
            [_installed(group, old)] if old else [],
            next_costs[group.name],
        )
        for step, group, new, old in coming
    ]
    template = environment("rbfoundry.study", "rbfoundry.fleet").get_template("review.html")
    texts = appendix([(group, new) for _, group, new, _ in coming])
    return template.render(proposal=proposal, pages=pages, appendix=texts, stylesheet=stylesheet()).encode(
        errors="replace"
    )
