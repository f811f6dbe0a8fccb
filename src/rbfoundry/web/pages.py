"""Renders each console page from the API's own types. No I/O but reading templates."""

from collections.abc import Sequence
from functools import cache
from itertools import groupby
from typing import TYPE_CHECKING, NamedTuple, get_args

import msgspec

from rbfoundry import api
from rbfoundry.catalog.records import STUDIED
from rbfoundry.core.adversary import Adversary, Faults
from rbfoundry.core.model import MAX_NODES, Model
from rbfoundry.core.network_file import parse_network
from rbfoundry.core.protocol import Protocol
from rbfoundry.explain import learning as learning_words
from rbfoundry.explain.answers import live_result
from rbfoundry.explain.claims import review_plan
from rbfoundry.explain.diagram import diagram
from rbfoundry.explain.facts import facts
from rbfoundry.explain.plans import bytes_by_link, flows, plans_json
from rbfoundry.explain.saved import (
    STANDINGS,
    Counterexample,
    counterexample_of,
    ranks_in_words,
    records,
    saved_counterexample,
    subject,
)
from rbfoundry.explain.sites import site_map
from rbfoundry.explain.words import protocol_in_words
from rbfoundry.language.cost import floodable
from rbfoundry.language.lint import slips
from rbfoundry.language.parse import parse
from rbfoundry.language.stated_ranks import overridden, stated_ranks
from rbfoundry.ledger.health import RECENT_SECONDS
from rbfoundry.web.calls import Query

if TYPE_CHECKING:
    from jinja2 import Environment

SILENCE_SECONDS = 5  # after this long without a heartbeat, a process is shown as silent

_EXAMPLE = api.CheckQuestion(
    "protocol trusting\non broadcast: send INIT to all\non INIT from origin: send ECHO to all\n"
    "on ECHO from 2*f+1 of all: deliver\n",
    4,
    "byzantine:1",
)

_ENDINGS = get_args(api.Ending)
_FIRST_QUESTION = api.Question(7, ("byzantine:2",), 90)
_FIRST_ON_NETWORK = api.Question(faults=("byzantine:1",), network="")


class Listing(NamedTuple):
    requests: list[api.Request]
    has_more: bool
    asked: Query
    me: str


class Checks(NamedTuple):
    checks: list[api.ListedCheck]
    has_more: bool
    asked: Query


class AtlasPage(NamedTuple):
    cells: list[api.Cell]
    next: str | None
    asked: Query
    networks: Sequence[api.Design] = ()
    more_networks: str | None = None
    has_studied: bool = False


class Placed(NamedTuple):
    """What a plan costs on a request's network."""

    request: api.Request
    point: api.PlanPoint


class KeyPage(NamedTuple):
    report: api.KeyReport
    placed: Placed | None = None


class _FaultFields(NamedTuple):
    liars: int
    crashes: int
    together: bool
    uniform: bool


def _form(question: api.Question) -> dict[str, object]:
    """The form that asks this again. Models that its usual fields cannot express are edited as text."""
    models = question.models()
    liars, crashes = max(model.liars for model in models), max(model.crashes for model in models)
    uniform = any(model.uniform and model.crashes for model in models)
    fields = _FaultFields(liars, crashes, len(models) == 1 and liars * crashes > 0, uniform)
    fits = len(models) == 1 or models == (Model(question.n, liars), Model(question.n, 0, crashes, uniform))
    return {
        "offered": _offered(question),
        "question": question,
        "fields": fields if fits else None,
        "seconds": "" if question.seconds is None else str(question.seconds).removesuffix(".0"),
        "max_nodes": MAX_NODES,
        "max_budget": api.MAX_BUDGET,
        "max_seconds": api.MAX_SECONDS,
    }


def ask_again(earlier: api.Request) -> str:
    if earlier.question.is_on_network:
        return render("ask_plans", earlier=earlier.id, **_plans_form(earlier.question))
    return render("ask", earlier=earlier.id, **_form(earlier.question))


def ask_plans(_: None) -> str:
    return render("ask_plans", earlier=None, **_plans_form(_FIRST_ON_NETWORK))


def _offered(question: api.Question) -> str:
    return msgspec.json.encode(question.offered).decode() if question.offered else ""


def _plans_form(question: api.Question) -> dict[str, object]:
    installed = msgspec.json.encode({"plans": question.installed}).decode() if question.installed else ""
    return {
        "question": question,
        "installed": installed,
        "offered": _offered(question),
        "max_price": api.MAX_PRICE,
        "max_seconds": api.MAX_SECONDS,
    }


def atlas(shown: AtlasPage) -> str:
    """An index of the sets of fault models, or the table and plot of the only one."""
    families = [(title, list(cells)) for title, cells in groupby(shown.cells, lambda cell: cell.title)]
    filters = {name: value for name in ("text", "n") if (value := getattr(shown.asked, name))}
    return render(
        "atlas",
        families=families,
        networks=shown.networks,
        more_networks=shown.more_networks,
        has_studied=shown.has_studied,
        studied=STUDIED,
        sizes=sorted({cell.n for cell in shown.cells}),
        after=None if shown.asked.faults else shown.next,
        filters=filters,
        is_filtered=bool(filters or shown.asked.faults),
        max_nodes=MAX_NODES,
    )


def requests(listing: Listing) -> str:
    asked = listing.asked
    filters = {
        name: value for name in ("engineer", "text", "n", "outcome") if (value := getattr(asked, name))
    }
    filters |= {"open": "true"} if asked.open else {}
    return render(
        "requests", filters=filters, endings=_ENDINGS, **listing._asdict(), **_form(_FIRST_QUESTION)
    )


def request(shown: api.Request | api.Check) -> str:
    if isinstance(shown, api.Check):
        return check(shown)
    if shown.question.is_on_network:
        return _plans(shown)
    winners = shown.answer.protocols[:1] if shown.answer else ()
    awaits_live_run = any(live_result(winner) == "not run" for winner in winners)
    is_proving = bool(shown.unproven and shown.unproven.task)
    return render("request", request=shown, unsettled=not shown.closed or awaits_live_run or is_proving)


def _plans(shown: api.Request) -> str:
    links = bytes_by_link(shown) if shown.closed and shown.plans else []
    return render("plans", request=shown, links=links, **drawn_plans(shown))


def drawn_plans(shown: api.Request) -> dict[str, object]:
    problem = shown.question.problem()
    ranked = [(plan, problem.ranked(plan.ranks)) for plan in shown.plans]
    return {
        "drawn": [(plan, flows(plan.source, own), site_map(plan.source, own)) for plan, own in ranked],
        "claims": review_plan(problem.adversary, bool(shown.relies_on)),
        "saved": msgspec.json.encode(plans_json(shown)).decode() if shown.closed else "",
    }


def key(shown: KeyPage) -> str:
    report = shown.report
    model = report.faults()
    protocol = parse(report.source, model)
    return _protocol_page(
        protocol,
        model,
        report.problem.ranks if report.problem else (),
        report.standing,
        saved_counterexample(report, protocol, model),
        title=f"{'Plan' if report.problem else 'Protocol'} {report.key[:12]}",
        source=report.source,
        key=report.key,
        records=records(report, protocol, model),
        check=None,
        front=report.front,
        placed=shown.placed,
        warnings=report.problem.warnings if report.problem else [],
        assumes=report.problem.assumption if report.problem else "",
    )


def checks(listing: Checks) -> str:
    return render("checks", question=_EXAMPLE, ranks=(), max_nodes=MAX_NODES, **listing._asdict())


def check_again(earlier: api.Check) -> str:
    """Ranks that go without saying are left blank, or they would override those of the next plan."""
    question = earlier.question
    nodes = parse_network(question.network).nodes if question.network else ()
    usual = stated_ranks(question.source, nodes) or nodes
    ranks = question.ranks if question.ranks and question.ranks != usual else ()
    return render("check", question=question, ranks=ranks, max_nodes=MAX_NODES)


def check(shown: api.Check) -> str:
    problem = shown.question.problem()
    (model,) = problem.models
    protocol = parse(shown.question.source, model)
    verdict = shown.result()
    notes = [verdict and verdict.detail]
    if verdict and verdict.steps is not None:
        notes.append(f"Messages in a broadcast with no faults: {verdict.messages}. Steps: {verdict.steps}.")
    if (fields := shown.verdict or {}).get("delay") is not None:
        notes.append(
            f"Price on this network: {fields['price']:,}. Delay: {fields['delay']:,} ms. "
            f"Most messages that one node sends: {fields['most_sends']}."
        )
    return _protocol_page(
        protocol,
        model,
        problem.ranks,
        verdict.outcome.value if verdict else shown.state,
        counterexample_of(verdict, protocol, model) if verdict else None,
        title=f"Protocol {protocol.name}" if problem.is_threshold else f"Plan from {problem.ranks[0]}",
        warnings=problem.warnings,
        assumes="" if problem.is_threshold else problem.assumption,
        source=shown.question.source,
        key=verdict and verdict.key,
        records=[note for note in notes if note],
        check=shown,
        placed=None,
    )


def health(status: api.Status) -> str:
    return render("health", status=status, silence=SILENCE_SECONDS, recent_minutes=RECENT_SECONDS // 60)


def learning(status: api.Status) -> str:
    learned = status.learner and status.learner.learning
    return render(
        "learning", learner=status.learner, learning=learned, words=learning_words, silence=SILENCE_SECONDS
    )


def alarms(found: list[api.Alarm]) -> str:
    return render("alarms", alarms=found, is_list=True)


def alarm(shown: api.Alarm) -> str:
    return render("alarms", alarms=[shown], is_list=False)


def withdrawal(shown: api.Withdrawal) -> str:
    return render("withdrawal", withdrawal=shown)


def _protocol_page(
    protocol: Protocol,
    model: Faults,
    ranks: Sequence[str],
    standing: str,
    broken: Counterexample | None,
    source: str,
    **context: object,
) -> str:
    is_verified = standing == "verified"
    return render(
        "protocol",
        model=model,
        signed=protocol.signed,
        source=source,
        ranks=ranks,
        notes=overridden(source, ranks) + slips(protocol, model),
        is_floodable=floodable(protocol, model),
        subject=subject(model, ranks),
        claims=review_plan(model, protocol.signed) if is_verified and isinstance(model, Adversary) else None,
        standing=standing,
        meaning=STANDINGS.get(standing, ""),
        words=ranks_in_words(ranks) + protocol_in_words(protocol),
        facts=facts(protocol, [model]) if is_verified and isinstance(model, Model) else [],
        diagram=diagram(protocol, model, *broken, ranks) if broken else None,
        **context,
    )


def render(template: str, **context: object) -> str:
    return _templates().get_template(f"{template}.html").render(context)


@cache
def _templates() -> "Environment":
    from rbfoundry.explain.pages import environment  # Jinja takes 35 ms to load, and a command needs no page.

    return environment("rbfoundry.web")
