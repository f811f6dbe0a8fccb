"""A request's answer in words: shared by the command line, the console and the fleet report."""

import time
from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import asdict

from rbfoundry.api import Answer, Found, Proof, Question, Request, Task
from rbfoundry.core.model import Model
from rbfoundry.explain import plans
from rbfoundry.explain.facts import facts
from rbfoundry.explain.textbook import textbook
from rbfoundry.explain.words import counted, protocol_in_words
from rbfoundry.language.parse import parse

ATLAS = (
    "The atlas holds the proven protocols that this cluster's search has found or engineers have offered. "
    "A file that was only checked is not in it: offer it with a request to add it."
)
"""Answers choose from the atlas and speak of nothing else, so whatever calls a protocol cheapest names it."""


class Explained(NamedTuple):
    """A protocol's rules in words, and what an engineer could miss about it."""

    words: list[str]
    facts: list[str]


def explain(source: str, models: Sequence[Model]) -> Explained:
    protocol = parse(source, models[0])
    return Explained(protocol_in_words(protocol), facts(protocol, models))


def answer_json(request: Request) -> dict[str, object]:
    """What `search --json` prints."""
    if request.question.is_on_network:
        return plans.plans_json(request)
    answer, models = request.answer, request.question.models()
    outcome, reason = (answer.outcome, answer.reason) if answer else (None, None)

    def entry(found: Found) -> dict[str, object]:
        return asdict(found) | {"live": live_result(found)} | explain(found.source, models)._asdict()

    over = answer.cheapest_over_budget if answer else None
    return {
        "outcome": outcome,
        "reason": " ".join(none_found(request)) if outcome == "none-found" else reason,
        "protocols": [entry(found) for found in (answer.protocols if answer else request.front)],
        "winner": entry(answer.winner) if answer and answer.winner else None,
        "lower_bound": answer.lower_bound if answer else request.lower_bound,
        "simplest": entry(answer.simplest) if answer and answer.simplest else None,
        "cheaper": entry(request.cheaper) if request.cheaper else None,
        "unproven": request.unproven,
        "cheapest_over_budget": entry(over) if over else None,
        "retracted": answer.retracted if answer else (),
        "warnings": request.warnings,
        "textbook": [published._asdict() for published in textbook(models)],
        **plans.request_json(request),
    }


def moment(timestamp: float) -> str:
    return time.strftime("%Y-%m-%d %H:%M:%S UTC", time.gmtime(timestamp))


def state_in_words(request: Request) -> str:
    if request.answer is None or request.state == "cancelled":
        return request.state
    if request.plans:
        return f"{request.answer.outcome}: {plans.plans_in_words(request)}"
    winner = request.answer.winner
    return request.answer.outcome + (f": {cost_in_words(winner)}" if winner else "")


def leader(request: Request) -> Found | None:
    """The winner, or while the request is open, the best so far."""
    if request.answer:
        return request.answer.winner
    return min(request.front, key=lambda one: _place(request, one), default=None)


def _place(request: Request, found: Found) -> tuple[int, int, int]:
    return request.question.rank(found.messages, found.steps, found.lines)


def progress_in_words(request: Request) -> str:
    if (offered := request.question.offered) and not request.offers:
        return f"proving {counted(len(offered), 'offered protocol')}" + (
            f"; {request.delay}" if request.delay else ""
        )
    effort = request.effort
    best = f", best {cost_in_words(found)}" if (found := leader(request)) else ""
    best += f", {plans.plans_in_words(request)}" if request.plans else ""
    delay = f"; {request.delay}" if request.delay else ""
    return (
        f"{request.state} {effort.seconds:.1f} s{best}; {counted(request.workers, 'worker')}, "
        f"{effort.proposed:,} proposed, {effort.checked:,} checked{delay}"
    )


def proof_in_words(proof: Proof) -> str:
    live = f"live run {proof.live.outcome}" if proof.live else "no live run yet"
    if proof.live and (placements := proof.live.report.get("placements")):
        live += (
            f", covering {proof.live.report['placements_covered']:,} of {placements:,} placements of faults"
        )
    return (
        f"{proof.fault}: verified by exhaustive check ({counted(proof.states, 'state')}) and "
        "independent re-check; "
        f"{live}; key {proof.key[:12]}."
    )


def question_in_words(question: Question) -> str:
    faults = " or ".join(question.faults) + ", signed" * bool(question.signed)
    if question.is_on_network:
        return ", ".join([f"n={question.n} on a network", faults, *plans.limits_in_words(question)])
    steps = f", at most {counted(question.max_steps, 'step')}" if question.max_steps is not None else ""
    prefer = f", {question.prefer} preferred" * (question.preference != "cheapest")
    return f"n={question.n}, {faults}, budget {question.most_messages:,}{steps}{prefer}"


def cost_in_words(found: Found) -> str:
    marks = " (offered)" * found.offered + " (signed)" * found.signed
    return f"{counted(found.messages, 'message')}, {counted(found.steps, 'step')}{marks}"


def against_textbook(messages: int, models: Sequence[Model]) -> str:
    """The cost against the cheapest published protocol that fits."""
    published = textbook(models)
    if not published:
        return "no textbook protocol fits"
    best = published[0]
    percent = round(100 * abs(messages - best.messages) / best.messages)
    change = (
        f"{percent}% {'fewer' if messages < best.messages else 'more'} than" if percent else "on a par with"
    )
    return f"{change} {best.name} ({best.messages:,})"


def against_bound(messages: int, lower_bound: int | None) -> str:
    """The cost against the fewest messages that the theorems allow."""
    if lower_bound is None or messages <= lower_bound:
        return "That is optimal: no protocol within these limits can send fewer messages."
    return (
        f"No protocol within these limits can send fewer than {counted(lower_bound, 'message')}, so at most "
        f"{messages - lower_bound:,} could be saved."
    )


def merit(winner: Found, question: Question, least: int | None) -> str:
    """How near a winner is to the best that could be, in what its question prefers."""
    if question.prefer == "simplest":
        return f"Its {counted(winner.lines, 'line')} are the fewest of any text in the atlas that fits."
    if question.prefer != "fastest":
        return against_bound(winner.messages, least)
    bound = question.lower_bound(winner.steps - 1) if winner.steps else None
    if bound is None or bound > question.most_messages:
        return "No protocol within this budget can take fewer steps."
    return f"One with fewer steps may exist, and would send at least {counted(bound, 'message')}."


def cheaper_in_words(request: Request) -> str | None:
    if (found := request.cheaper) is None:
        return None
    known = f"A cheaper protocol is now known: {cost_in_words(found)} (key {found.key[:12]})"
    if (winner := leader(request)) and _place(request, winner) <= _place(request, found):
        return f"{known}, but it is not the {request.question.preference}. To get it, ask for the cheapest."
    if found.messages <= request.question.most_messages:
        return f"{known}, within the budget. This answer stays as it was; ask again to get the new one."
    return f"{known}, still over the budget. To get it, ask again with a budget of {found.messages:,}."


def unproven_in_words(request: Request) -> str | None:
    if (find := request.unproven) is None or (answer := request.answer) is None:
        return None
    cheaper = " cheaper" * bool(answer.protocols)
    over = ", which is over the budget," * (find.messages > request.question.most_messages)
    cost = f"{counted(find.messages, 'message')} and {counted(find.steps, 'step')}"
    sentences = [
        f"A{cheaper} find of {cost}{over} is left out of this answer, because it is not proved yet and may "
        "still fail."
    ]
    if find.task:
        sentences.append(
            "Proofs for this size and these faults are still running, and go on while the cluster does. "
            f"Ask again later, or stop them with `rbfoundry cancel {find.task}`."
        )
    return " ".join(sentences)


def workers_in_words(task: Task) -> str:
    return ", ".join(f"{count:,} {activity}" for activity, count in task.workers.items()) or "waiting"


def live_result(found: Found) -> str:
    """The worst live outcome over the protocol's fault models."""
    outcomes = {proof.live.outcome if proof.live else "not run" for proof in found.proofs}
    return min(outcomes, key=("violated", "inconclusive", "not run", "confirmed").index, default="not run")


def none_found(request: Request, time_option: str = "--time") -> list[str]:
    """What was searched when the request closed, what the atlas held, and what to try next."""
    question, answer = request.question, request.answer or Answer("none-found")
    if question.refusal and answer.reason:
        return [f"It would be refused today: {answer.reason}."]
    effort = answer.searched if answer.searched.proposed else request.effort
    if question.seconds == 0:
        sentences = ["No search was asked for, and the atlas held no protocol within these limits."]
    else:
        sentences = [
            f"The search for this group size and these faults had run for {effort.seconds:,.1f} s "
            f"({effort.cpu_seconds:,.0f} CPU-seconds), proposed {counted(effort.proposed, 'candidate')} and "
            f"checked {effort.checked:,} of them exhaustively. That includes requests with other limits."
        ]
    if request.state == "cancelled":
        sentences.append("Then the request was cancelled.")
    sentences += request.warnings
    if answer.retracted:
        sentences.append("What it found has since been disputed or withdrawn, or awaits a new proof.")
    sentences.append(
        f"That does not prove that none exists: a longer search, with {time_option}, may find one."
    )
    if answer.lower_bound is not None:
        sentences.append(f"None can send fewer than {counted(answer.lower_bound, 'message')}.")
    if over := answer.cheapest_over_budget:
        which = "cheapest protocol then in the atlas"
        if not question.in_time(over.steps):
            which = "quickest protocol then in the atlas is outside these limits: it"
        elif question.max_steps is not None:
            which += f", of those with at most {counted(question.max_steps, 'step')},"
        sentences.append(f"The {which} takes {cost_in_words(over)} (key {over.key[:12]}).")
    elif not answer.retracted:
        sentences.append("The atlas held no protocol over the budget either.")
    sentences.append(ATLAS)
    if published := textbook(question.models()):
        best = published[0]
        sentences.append(
            f"The cheapest textbook protocol, {best.name}, takes {counted(best.messages, 'message')} "
            f"and {counted(best.steps, 'step')}."
        )
    return sentences
