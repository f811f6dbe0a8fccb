"""What `search`, `submit`, `follow` and `fetch` share: a request's options, its progress and its answer."""

import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any, NoReturn

import click
import msgspec

from rbfoundry.api import PREFERENCES, Gain, Question, Request
from rbfoundry.cli.connect import Command
from rbfoundry.cli.offers import from_option, read_sources
from rbfoundry.cli.options import group_faults_option, network_option, problem_of, size_option
from rbfoundry.cli.printed_answers import print_answer
from rbfoundry.cli.terminal import print_json, printable, status_line
from rbfoundry.client import Client
from rbfoundry.core.errors import InputError
from rbfoundry.explain import answers, steering
from rbfoundry.system.durable import write_file

EXIT_CODES = {"found": 0, "impossible": 10, "none-found": 20, None: 30}

# Both only bound the time between progress reports. A request's end cuts either wait short.
_WATCHED_WAIT_SECONDS = 0.25
_UNWATCHED_WAIT_SECONDS = 0.5

seconds_option = click.option(
    "--time",
    "seconds",
    metavar="SECONDS",
    type=float,
    help=(
        "Search this long, unless the answer is optimal sooner; 0 answers from stored protocols.  "
        "[default: 0.5 to 3.5 s, or about 24 s if nothing fits, once for each size and set of models. "
        "On a network, 1 to 8 s]"
    ),
)
seed_option = click.option("--seed", metavar="K", type=int, help="Seeds the search.")
prefer_option = click.option(
    "--prefer",
    type=click.Choice(PREFERENCES),
    help=(
        "Which protocol within the budget wins: the fewest messages, steps or lines. On a network, the "
        "lowest price, the lowest delay or the fewest lines.  [default: cheapest]"
    ),
)
out_option = click.option(
    "--out",
    metavar="FILE",
    type=click.Path(path_type=Path),
    help="Also save the answer's winner to a new file. With --network, save its JSON.",
)
_QUESTION_OPTIONS = (
    size_option,
    network_option,
    group_faults_option,
    click.option(
        "--signed",
        is_flag=True,
        help=(
            "Allow protocols that rely on the origin's signature, which are cheaper against Byzantine "
            "nodes. "
            "rbfoundry's controllers check it."
        ),
    ),
    click.option(
        "--budget",
        metavar="M",
        type=int,
        help="Most messages in one broadcast. With --network, the highest price, and optional.",
    ),
    click.option("--max-steps", metavar="S", type=int, help="Most message delays before all have delivered."),
    click.option("--max-delay", metavar="MS", type=int, help="With --network: the highest delay of a plan."),
    click.option(
        "--max-sends", metavar="K", type=int, help="With --network: most messages that one node sends."
    ),
    click.option(
        "--origin",
        "origins",
        metavar="NODE",
        multiple=True,
        help="With --network: plan only for this origin. May be repeated.",
    ),
    from_option(
        help=(
            "Offer this protocol file, or all in this folder: they are resized, proved and improved. With "
            "--network it may be a saved answer, whose plans are kept unless others are 5% better. "
            "May be repeated."
        )
    ),
    prefer_option,
    click.option("--first", is_flag=True, help="Return at the first proven, saved protocol."),
    seconds_option,
    seed_option,
    click.option("--label", default="", help="A note of your own, shown in lists."),
)


def question_options(command: Command) -> Command:
    """One option for each field of `api.Question`."""
    for option in reversed(_QUESTION_OPTIONS):
        command = option(command)
    return command


def read_question(fields: dict[str, Any]) -> Question:
    fields["label"] = printable(fields["label"])
    fields |= {name: fields[name] or msgspec.UNSET for name in ("prefer", "signed")}
    n, network = fields.pop("n"), fields.pop("network")
    offered, saved = read_sources(fields.pop("sources"), with_plans=network is not None)
    fields["offered"] = offered or msgspec.UNSET
    on_network = {name: fields.pop(name) for name in ("max_delay", "max_sends", "origins")}
    if network is None and any(value not in (None, ()) for value in on_network.values()):
        raise InputError("--max-delay, --max-sends and --origin need --network in place of --n")
    if network is None and n is not None:
        if fields["budget"] is None:
            raise click.UsageError("Missing option '--budget'.")
        question = Question(n, **fields)
    else:
        problem = problem_of(n, network, fields.pop("faults"))
        question = Question(
            problem.n, problem.faults, **fields, **on_network, network=problem.network_text, installed=saved
        )
    question.require_askable()
    return question


def wait_for(client: Client, first_call: Callable[[], Request], with_history: bool = False) -> Request:
    """Wait for the request that `first_call` returns to close, showing progress on a terminal.

    `with_history`, each gain also gets a line of its own on standard error.
    """
    wait = _WATCHED_WAIT_SECONDS if sys.stderr.isatty() else _UNWATCHED_WAIT_SECONDS
    with status_line() as show:
        show("waiting for the cluster")
        request, told = first_call(), set[Gain]()
        while True:
            for gain in (one for one in request.history if with_history and one not in told):
                told.add(gain)
                show("")
                click.echo(steering.gain_in_words(gain, request.question), err=True)
            if request.closed:
                return request
            show(answers.progress_in_words(request))
            request = client.request(request.id, wait)


def finish(request: Request, as_json: bool, out: Path | None = None) -> NoReturn:
    """Print the answer, save its winner in `out`, and exit with its code."""
    answer = request.answer
    if out and answer and (answer.protocols or request.plans):
        winner = answer.winner
        data = winner.source.encode() if winner else msgspec.json.encode(answers.answer_json(request)) + b"\n"
        try:
            write_file(out, data, replace=False)
        except OSError as error:
            raise InputError(f"cannot create {out}: {error.strerror}") from error
    if as_json:
        print_json(answers.answer_json(request))
    else:
        print_answer(request)
    sys.exit(EXIT_CODES[answer.outcome if answer else None])
