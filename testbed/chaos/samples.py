"""What the clients send: questions, files to check, and real verdicts for the writers.

Writers use only `crash:1,uniform` and `crash:2,uniform`, and engineers never do, so the keys that the writers
dispute on purpose are in no engineer's answer. The exception is the winner for `DOUBTED`.
"""

import re
from base64 import b85encode
from dataclasses import replace
from random import Random
from typing import Any

import msgspec

from rbfoundry import api
from rbfoundry.catalog.records import VerdictRecord, pack_body, unpack_body
from rbfoundry.check import check
from rbfoundry.core.model import Model
from rbfoundry.core.verdict import Reason, Verdict
from rbfoundry.language.canonical import canonical
from rbfoundry.language.parse import parse
from rbfoundry.language.stated_ranks import with_ranks
from rbfoundry.worker.proving import record_of
from testbed.chaos.judge.bounds import cost_of_a_listener
from testbed.chaos.judge.textbook import RIGHT, WRONG
from testbed.chaos.notes import Notes

_NOTE = b""
_SHARDED_SPACES = ((11, "order"), (12, "order"), (8, "placements"))
"""The first two are trees. In the last, most states that reach a shard are duplicates."""
_SHAPES_IN_A_BURST = 3
_HOPELESS_BUDGET = 45
"""For ten nodes and two liars. No theorem refuses it, and no protocol is known that meets it."""
ENDLESS = api.Question(10, ("byzantine:2",), _HOPELESS_BUDGET, seconds=api.MAX_SECONDS)
"""It stays open until it is cancelled."""
DOUBTED = api.Question(7, ("crash:5",), 100)
"""No other question has its fault model, but for the next."""
_NODES = tuple(f"a{number}" for number in range(7))
_ONE_SITE = f"lan = {{ price = 1, delay = 1 }}\n[sites]\na = {list(_NODES)}\n"
DOUBTED_PLAN = api.Question(7, DOUBTED.faults, seconds=0, network=_ONE_SITE, origins=("a0",))
REFUSED = api.Question(7, ("byzantine:1,uniform",), seconds=0, network=_ONE_SITE)
STRIKERS_SIZES = (7, 7)
"""For verdicts that no writer of the load can have."""
_SMALLEST_GROUPS = {
    ("byzantine:2",): 7,
    ("crash:3,uniform",): 7,
    ("byzantine:1",): 4,
    ("crash:2", "byzantine:1"): 6,
    ("byzantine:1,crash:1",): 6,
    ("byzantine:2", "crash:3"): 9,
    ("crash:2",): 4,
    ("crash:3",): 5,
    ("crash:4",): 6,
}
"""The shapes that are asked for with default options. The first six are also grown."""
FOLLOW_UPS = 3
_GROWING = 6
_OFFERED = {"right.rbp": RIGHT, "wrong.rbp": WRONG, "notes.rbp": "This is not a protocol.\n"}
_LARGEST_GROUP = 16
_NETWORKS = {
    "byzantine:1": ({"a": 3, "b": 3}, ["ab"]),
    "outage:1@site": ({"a": 2, "b": 2, "c": 2, "d": 2}, ["ab", "bc", "cd", "da"]),
    "crash:1@site,uniform": ({"a": 2, "b": 2, "c": 1}, ["ab", "bc", "ca"]),
}
"""For each fault model, the sizes of the sites, and the pairs of them that have links."""


def doubted_plan_of(winner: api.Found) -> api.Question:
    """The winner is installed, so it is the plan even if another protocol has the same price."""
    return msgspec.structs.replace(DOUBTED_PLAN, installed=(api.InstalledPlan(winner.source, _NODES),))


def default_question(random: Random, *, growing: bool = False) -> api.Question:
    """The main job, with a loose budget."""
    faults = random.choice(list(_SMALLEST_GROUPS)[: _GROWING if growing else None])
    n = _SMALLEST_GROUPS[faults] + random.randint(0, 2 if growing else 7)
    return api.Question(n, faults, 3 * n * n, max_steps=random.choice([None, None, random.randint(4, 8)]))


def larger_question(random: Random, smaller: api.Question, winner: api.Found) -> api.Question:
    """Its budget is what adding nodes to `winner` costs, which a short search alone would seldom meet."""
    n = random.randint(smaller.n + 1, _LARGEST_GROUP)
    budget = winner.messages + (cost_of_a_listener(smaller.models()) or n) * (n - smaller.n)
    return api.Question(n, smaller.faults, budget, first=random.random() < 0.3, signed=smaller.signed)


def network_question(random: Random, *, plain: bool, fault: str = "") -> api.Question:
    """A few designs under a few tariffs, so that some requests repeat. A `plain` one has no limits."""
    sites, pairs = _NETWORKS[fault := fault or random.choice(list(_NETWORKS))]
    nodes = {site: [f"{site}{number + 1}" for number in range(size)] for site, size in sites.items()}
    names, price = [name for members in nodes.values() for name in members], random.choice([10, 10, 25])
    links = ", ".join(f"{{ between = {list(pair)}, price = {price}, delay = 4 }}" for pair in pairs)
    text = f"lan = {{ price = 1, delay = 1 }}\nlinks = [{links}]\n[sites]\n"
    text += "".join(f"{site} = {members}\n" for site, members in nodes.items())
    options: list[dict[str, Any]] = [
        {},
        {"first": True},
        {"seconds": 0},
        {"origins": tuple(random.sample(names, 2))},
        {"max_delay": 20, "seconds": 0.5},
        {"budget": price},
        {"prefer": "fastest", "seconds": 0.5},
        {"prefer": "simplest", "seconds": 0.5},
    ]
    return api.Question(len(names), (fault,), network=text, **({} if plain else random.choice(options)))


def follow_up(random: Random, answered: api.Request, turn: int) -> api.Question:
    """The same design under a new tariff, with no search. In turn, its plans are installed and offered."""
    asked, plans = answered.question, answered.plans
    network = re.sub(r"price = \d+, delay = 4", f"price = {30 + turn}, delay = 4", asked.network or "")
    files = {"right.rbp": with_ranks(plans[0].source, plans[0].ranks), "notes.rbp": _OFFERED["notes.rbp"]}
    options: list[dict[str, Any]] = [
        {},
        {"installed": tuple(api.InstalledPlan(plan.source, plan.ranks) for plan in plans)},
        {"offered": tuple(api.OfferedProtocol(source, name) for name, source in files.items())},
    ]
    prefer = random.choice(api.PREFERENCES)
    return api.Question(
        asked.n, asked.faults, seconds=0, network=network, prefer=prefer, **options[turn % FOLLOW_UPS]
    )


def with_other_files(question: api.Question) -> list[api.Question]:
    """These get one answer, and differ only in what comes of their offers."""
    files = (api.OfferedProtocol(_OFFERED[name], name) for name in ("wrong.rbp", "notes.rbp"))
    return [msgspec.structs.replace(question, seconds=0, offered=(one,)) for one in files]


def steered_question(random: Random, prefer: api.Preference) -> api.Question:
    """It offers some files. With no time to search, its answer often rests on them alone."""
    liars = random.randint(1, 2)
    n = random.randint(3 * liars + 1, 12)
    files = random.sample(list(_OFFERED.items()), random.randint(1, len(_OFFERED)))
    offered = tuple(api.OfferedProtocol(source, name) for name, source in files)
    seconds = random.choice([0, 0, 0.5])
    return api.Question(
        n, (f"byzantine:{liars}",), 3 * n * n, seconds=seconds, prefer=prefer, offered=offered
    )


def borderline_question(random: Random) -> api.Question:
    """At the edge of what the theorems allow, in its size, its steps or its budget. It needs no search."""
    faults = random.choice(
        [*_SMALLEST_GROUPS, ("crash:4,uniform", "byzantine:1"), ("byzantine:1,crash:2,uniform",)]
    )
    question = api.Question(random.randint(4, 12), faults, 0, random.choice([None, 0, 1, 2, 3, 4]), seconds=0)
    if random.random() < 1 / 3:
        question = msgspec.structs.replace(question, signed=True)
    least = question.lower_bound(question.max_steps)
    return msgspec.structs.replace(question, budget=least - random.randint(0, 1) if least else api.MAX_BUDGET)


def question(random: Random) -> api.Question:
    """An easy search, a timed or a tight one, one for the ledger alone, an impossible one, or two models."""
    n, fault = random.randint(4, 7), random.choice(["byzantine:1", "crash:1", "crash:2"])
    loose, seed = 2 * n * n, random.randrange(2**31)
    return random.choice(
        [
            api.Question(n, (fault,), loose, first=True),
            api.Question(n, (fault,), loose, max_steps=3, first=True, seed=seed),
            api.Question(n, (fault,), loose, seconds=0),
            api.Question(n, (fault,), random.randint(3 * n, loose), seconds=random.choice([1, 4]), seed=seed),
            api.Question(n + 4, ("byzantine:2",), 6 * (n + 8), seconds=1, seed=seed),
            api.Question(n, (fault,), n - 2),
            api.Question(n + 2, ("crash:2", "byzantine:1"), 2 * (n + 2) ** 2, first=True),
        ]
    )


def burst(random: Random, size: int) -> list[api.Question]:
    """Half are brief, hopeless and all different. The rest are a few tight ones, some in a shared search."""
    tight = []
    for _ in range(_SHAPES_IN_A_BURST):
        n, crashes = random.randint(7, 12), random.randint(1, 3)
        budgets = {
            "byzantine:1": 3 * (n - 1),
            "byzantine:2": 6 * (n + 4),
            f"crash:{crashes}": (crashes + 1) * (n - 1),
        }
        fault, budget = random.choice(list(budgets.items()))
        tight += [api.Question(n, (fault,), budget, first=True, seed=seed) for seed in (None, 1)]
    hopeless = [
        api.Question(10, ("byzantine:2",), _HOPELESS_BUDGET, seconds=0.1, seed=random.randrange(2**31))
        for _ in range(size // 2)
    ]
    return random.sample(hopeless + random.choices(tight, k=size - len(hopeless)), size)


def check_question(random: Random, *, sharded: bool) -> api.CheckQuestion:
    source = RIGHT if random.random() < 0.75 else WRONG
    if sharded:
        (n, reduce), shards = random.choice(_SHARDED_SPACES), random.randint(2, 8)
        return api.CheckQuestion(source, n, "byzantine:2", reduce=reduce, shards=shards)
    return api.CheckQuestion(source, random.randint(4, 12), random.choice(["byzantine:1", "crash:1"]))


def padded_check(random: Random, size: int) -> api.CheckQuestion:
    """A file of about this size that takes seconds to check, so that many of them queue."""
    return api.CheckQuestion(
        f"{RIGHT}# {b85encode(random.randbytes(size * 4 // 5)).decode()}\n", 13, "byzantine:2", reduce="order"
    )


class Verdicts:
    """True verdicts on random protocols, so that audits pass them. No key comes twice."""

    def __init__(self, random: Random, sizes: tuple[int, int] = (4, 6), notes: Notes | None = None) -> None:
        self._random, self._sizes, self._notes = random, sizes, notes
        self._keys: set[str] = set()

    def new(self, build: str, outcome: str | None = None) -> VerdictRecord:
        while True:
            model = Model(self._random.randint(*self._sizes), 0, self._random.randint(1, 2), True)
            form = canonical(parse(self._text(model.n), model))
            if (key := form.key(model)) in self._keys:
                continue
            verdict = check(form.protocol, model, key=key)
            if verdict.outcome != "inconclusive" and outcome in (None, verdict.outcome):
                self._keys.add(key)
                note = self._notes.for_verdict(verdict.outcome) if self._notes else _NOTE
                return record_of(form.text, replace(verdict, build=build), note)

    def contradicting(self, key: str, model: Model, source: str, build: str) -> VerdictRecord:
        """A failure, as a faulty build might report it, for a key that has passed."""
        body = unpack_body(self.new(build, "failed").body) | {"key": key}
        return VerdictRecord(key, model, source, "failed", build, pack_body(body), _NOTE)

    def _text(self, n: int) -> str:
        pick = self._random.choice
        sets = ["all", "all", "others", "core", "origin+core"]

        def test(kind: str) -> str:
            return f"{kind} from {self._random.randint(1, n - 1)} of {pick(sets)}"

        return f"""protocol sample
            role core = {self._random.randint(2, n - 2)}
            role rest = remaining
            on broadcast: send A to {pick(sets)}
            on A from origin: send B to {pick(sets)}
            on {test("B")}: send C to {pick(sets)}
            on {test("C")}: send C to {pick(sets)}
            on {test("C")}: deliver
        """


def unbalanced(passed: VerdictRecord) -> VerdictRecord:
    body = unpack_body(passed.body)
    return msgspec.structs.replace(passed, body=pack_body(body | {"states": body["states"] + 1}))


def unfinished(record: VerdictRecord) -> VerdictRecord:
    verdict = Verdict.from_json(unpack_body(record.body)).doubted(Reason.TIME_LIMIT, "it was cut short")
    return record_of(record.source, verdict, record.note)


def by_another_build(record: VerdictRecord, build: str) -> VerdictRecord:
    body = pack_body(unpack_body(record.body) | {"build": build})
    return VerdictRecord(record.key, record.model, record.source, record.outcome, build, body, record.note)
