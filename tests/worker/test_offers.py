"""What is made of an engineer's files before any is proved."""

from pathlib import Path
from random import Random
from unittest.mock import AsyncMock

import pytest

from rbfoundry import api
from rbfoundry.core.errors import InputError
from rbfoundry.language.cost import cost, floodable
from rbfoundry.language.offered import Way
from rbfoundry.language.parse import parse
from rbfoundry.search.goal import Goal
from rbfoundry.search.searcher import Searcher
from rbfoundry.worker import offers
from rbfoundry.worker.offers import prepare
from rbfoundry.worker.offload import ChildFailed, Refusal
from testbed.known import source
from tests.catalog.bench import committee

RECORDS = sorted((Path(__file__).parents[2] / "examples" / "records").rglob("*.rbp"))


def asking(n, *offered, faults=("byzantine:1",)):
    return api.Question(n, faults, 999, offered=offered)


@pytest.mark.parametrize(
    "offer",
    [
        api.OfferedProtocol(source("bracha"), n=4),
        api.OfferedProtocol("# rbfoundry check FILE --n 4\n" + source("bracha")),
        api.OfferedProtocol(committee(4).replace("committee-4", "n4-9-messages")),
        api.OfferedProtocol(committee(4).replace("remaining", "0")),
    ],
)
def test_a_file_is_resized_from_the_size_that_it_was_written_for(offer):
    tries, results = prepare(asking(9, offer))
    assert ({way.n for _, way, _ in tries}, results) == ({4}, {}) and tries[0][1].costs[0] < 50


@pytest.mark.parametrize("seed", range(6))
def test_any_damaged_file_gets_a_reason_or_honest_ways_that_the_search_can_start_from(seed):
    random = Random(seed)
    texts = [*(path.read_text() for path in random.sample(RECORDS, 6)), source("bracha"), source("eager")]
    damaged = []
    for words in (text.split(" ") for text in texts * 3):
        words[random.randrange(len(words))] = random.choice([*words, "f", "0", "99", "--n 0", "--n 99", "\0"])
        damaged.append(" ".join(words))
    faults = random.choice([("byzantine:1",), ("byzantine:1", "crash:2"), ("crash:3",), ("crash:2,uniform",)])
    question = asking(random.randint(7, 16), *map(api.OfferedProtocol, texts + damaged), faults=faults)
    (tries, results), models = prepare(question), question.models()
    assert sorted([*{number for number, _, _ in tries}, *results]) == list(range(len(question.offered)))
    searcher = Searcher(Goal(question.n, models), seed)
    for _, way, _ in tries:
        for model in models:
            assert (protocol := parse(way.source, model)) == parse(way.source, models[0])
            assert cost(protocol, model).messages == way.costs[0] and not floodable(protocol, model)
        searcher.add_seed(way.source, question.n)
    assert searcher.run(0).screened


@pytest.mark.parametrize(
    "offered",
    [
        [api.OfferedProtocol("")] * (api.MAX_OFFERS + 1),
        [api.OfferedProtocol("é" * (api.MAX_OFFERED_BYTES // 2 + 1))],
        [api.OfferedProtocol("", n=0)],
        [api.OfferedProtocol("", "x" * 201)],
    ],
)
def test_offers_past_a_limit_are_refused(offered):
    with pytest.raises(InputError, match="offered protocol"):
        asking(7, *offered).require_askable()


NODES = tuple("abcd")
HALL = f"lan = {{ price = 1, delay = 1 }}\n[sites]\nhall = {list(NODES)}\n"


def ranks_tried(text):
    tries, _ = prepare(api.Question(faults=("crash:1",), network=HALL, offered=(api.OfferedProtocol(text),)))
    return {way.ranks for _, way, _ in tries}


def test_a_file_is_tried_on_a_network_in_every_rotation():
    assert ranks_tried(source("eager")) >= {NODES[at:] + NODES[:at] for at in range(4)}


@pytest.mark.parametrize("said", ["b,a,c,d --json", '"b,a,c,d"', "b, a, c, d"])
def test_the_ranks_in_a_comment_are_read_as_a_shell_would_give_them(said):
    assert ranks_tried(f"# --ranks {said}\n{source('eager')}") == {tuple("bacd")}


async def examined(monkeypatch, outcomes, *files):
    """Each file has ways that cost so many messages. A way's outcome may be an error of its proof."""

    async def save(cost, *_):
        if isinstance(outcome := outcomes.pop(cost), Exception):
            raise outcome
        return outcome

    monkeypatch.setattr(offers, "index", save)
    monkeypatch.setattr(offers, "_result", lambda _, __, outcome: api.OfferResult("", outcome, ""))
    tries = [(number, Way((cost, 1), ""), cost) for number, costs in enumerate(files) for cost in costs]
    prover = AsyncMock(**{"offload.in_child.return_value": (sorted(tries, key=lambda one: one[1]), {})})
    results = await offers._results(asking(7, *[api.OfferedProtocol("")] * len(files)), None, prover)
    return [results[number].outcome for number in range(len(files))]


async def test_a_file_has_not_failed_while_one_of_its_ways_is_unchecked(monkeypatch):
    assert await examined(monkeypatch, {1: "failed", 2: "proven"}, (1, 3), (2,)) == ["beaten", "proven"]


async def test_a_file_that_is_refused_or_crashes_its_check_costs_no_other_its_proof(monkeypatch):
    assert await examined(monkeypatch, {1: Refusal("no key"), 2: "proven"}, (1,), (2,)) == ["unfit", "proven"]
    with pytest.raises(ChildFailed, match="protocol 1: it crashed"):
        await examined(monkeypatch, untried := {1: ChildFailed("it crashed"), 2: "proven"}, (1,), (2,))
    assert not untried
