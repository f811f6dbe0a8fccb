"""The HTML templates that the console and the fleet report share. Every value is escaped."""

from importlib.resources import files

from jinja2 import ChoiceLoader, Environment, PackageLoader, StrictUndefined

from rbfoundry.explain import answers, claims, plans, steering, words
from rbfoundry.explain.plot import atlas_plot, history_plot, plot, price_plot
from rbfoundry.language.stated_ranks import with_ranks

_HELPERS = (
    answers.against_textbook,
    answers.cheaper_in_words,
    answers.cost_in_words,
    answers.explain,
    answers.leader,
    answers.live_result,
    answers.moment,
    answers.none_found,
    answers.question_in_words,
    answers.unproven_in_words,
    answers.workers_in_words,
    claims.assumed,
    claims.proven,
    plans.charges_in_words,
    plans.live_outcome,
    plans.marks_of,
    plans.mean_price,
    plans.origins_in_words,
    plans.against_bracha,
    plans.plans_in_words,
    plans.point_in_words,
    plans.run_in_words,
    plans.served_in_words,
    plans.sites_in_words,
    plans.worst_delay,
    steering.gain_in_words,
    steering.offers_in_words,
    steering.refused,
    words.counted,
    words.faults_in_words,
    atlas_plot,
    history_plot,
    plot,
    price_plot,
    with_ranks,
)


def environment(*packages: str) -> Environment:
    """Templates from the packages' folders `templates`, which may import "parts.html" from this package's."""
    templates = Environment(
        loader=ChoiceLoader([PackageLoader(one) for one in (*packages, "rbfoundry.explain")]),
        autoescape=True,
        undefined=StrictUndefined,
        trim_blocks=True,
        lstrip_blocks=True,
        auto_reload=False,
    )
    templates.globals.update({helper.__name__: helper for helper in _HELPERS})
    templates.globals["ATLAS"] = answers.ATLAS
    templates.filters["grouped"] = lambda number: "-" if number is None else f"{number:,}"
    return templates


def stylesheet() -> str:
    return (files("rbfoundry.explain") / "templates" / "style.css").read_text(encoding="utf-8")
