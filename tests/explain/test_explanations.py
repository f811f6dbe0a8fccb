"""Each claim that the explanations make is compared with the checker or with real runs."""

import random
from dataclasses import replace

import pytest

from rbfoundry import api
from rbfoundry.check import check
from rbfoundry.core.model import Model
from rbfoundry.core.protocol import ranks
from rbfoundry.core.step import Node, Program
from rbfoundry.core.trace import Deliver, Receive, Send, Trace
from rbfoundry.explain.claims import assumed, proven
from rbfoundry.explain.diagram import diagram
from rbfoundry.explain.facts import facts, loads, most_messages
from rbfoundry.explain.plans import origins_in_words
from rbfoundry.explain.plot import Plot
from rbfoundry.explain.saved import replayed
from rbfoundry.explain.story import story
from rbfoundry.explain.textbook import textbook
from rbfoundry.explain.words import node_list, protocol_in_words
from rbfoundry.language.parse import parse
from testbed.known import ANSWERS, source

SMALL = [answer for answer in ANSWERS if answer["n"] <= 7 and not answer.get("large")]


def cases(verdict):
    for answer in SMALL:
        if answer["verdict"] == verdict:
            model = Model.parse(answer["n"], answer["fault"])
            yield parse(answer["source"], model), model, answer


def test_node_lists_use_ranges():
    assert node_list([3]) == "node 3"
    assert node_list([7, 1, 2, 3, 4, 9, 10]) == "nodes 1 to 4, 7, 9 and 10"


def test_a_ring_in_words():
    assert protocol_in_words(parse(source("ring"), Model(7, crashes=2)))[:2] == [
        "To broadcast, the origin sends M to every node other than the origin and delivers.",
        "When a node other than the origin has M from any node, "
        "it sends M to the next 2 nodes round the ring "
        "(skipping the origin) and delivers.",
    ]


def test_a_union_of_roles_goes_by_its_nodes():
    text = "protocol p\nrole a = 2\nrole b = 1\nrole c = 3\nat a+c on M from 2 of a+b: send M to origin+c"
    assert protocol_in_words(parse(text, Model(7, crashes=2)))[1] == (
        "When any of nodes 1, 2 and 4 to 6 has M from 2 of nodes 1 to 3, it sends M to nodes 0 and 4 to 6."
    )


def test_two_tests_stay_distinct_from_the_lists_of_nodes_in_them():
    text = "protocol p\nrole a = 1\nrole b = 2\nrole c = 3\nat a on M from a and N from 3 of a+b: deliver"
    assert protocol_in_words(parse(text, Model(7, crashes=2)))[1] == (
        "When node 1 has M from itself plus N from each of nodes 1 to 3, it delivers."
    )


def test_a_failure_that_needs_uniform_says_so():
    model = Model(5, crashes=2, uniform=True)
    protocol = parse(source("eager"), model)
    assert "Under uniform" in story(protocol, model, check(protocol, model).trace, "totality")[-1]
    assert "up to 2 crashes (uniform)" in proven(model)[0]


def test_a_story_tells_like_steps_once():
    model = Model(4, liars=1)
    protocol = parse("protocol p\non broadcast: send M to all\non M from origin: deliver", model)
    steps = (Receive(1, 0, "M", 0), Receive(2, 0, "M", 0), Deliver(1, 0), Deliver(2, 0))
    told = story(protocol, model, *replayed(protocol, model, Trace((0,), (), steps), "totality"))
    assert told[0].startswith("The origin, node 0, lies.")
    assert told[1] == "Nodes 1 and 2 each get M(0) from the lying origin, and deliver value 0."
    assert told[2].endswith("Nodes 1 and 2 delivered, yet node 3 never will. That breaks totality.")


def test_a_story_names_the_nodes_that_a_count_is_over():
    model, rules = Model(5, liars=1), "on M from 1 of a: send N to origin\non M from 2 of a: deliver"
    protocol = parse(
        f"protocol p\nrole a = 2\nrole b = 2\non broadcast: send M to a\n"
        f"at a on M from origin: send M to b\n{rules}",
        model,
    )
    steps = [step for node in (1, 2) for step in (Receive(node, 0, "M", 0), Send(node, (3,), "M", 0))]
    steps += Receive(3, 1, "M", 0), Send(3, (0,), "N", 0), Receive(3, 2, "M", 0), Deliver(3, 0)
    told = story(protocol, model, Trace((0,), (), tuple(steps)), "totality")
    assert "from node 2, which makes 2 from among nodes 1 and 2, and delivers" in told[-2]


def test_every_diagram_is_itself_a_run_that_shows_the_violation():
    """The story moves receives later and merges turns, which must leave a legal run."""
    seen = set()
    for protocol, model, _ in cases("failed"):
        verdict = check(protocol, model)
        drawn = diagram(protocol, model, verdict.trace, verdict.violation)
        steps = []
        for line in (line for frame in drawn.frames for line in frame.lines):
            kind = line.label.partition("(")[0]
            if line.kind == "arrives":
                steps += [Receive(to, by, kind, line.value) for to in line.targets for by in line.sources]
            elif line.kind == "sent":
                steps += [Send(by, tuple(line.targets), kind, line.value) for by in line.sources]
            else:
                steps += [Deliver(node, line.value) for node in line.sources]
        steps += [step for step in verdict.trace.steps if isinstance(step, Receive)]  # those left untold
        replayed(protocol, model, replace(verdict.trace, steps=tuple(steps)), verdict.violation)
        assert drawn.ending.endswith(f"That breaks {verdict.violation}.")
        seen.add(verdict.violation)
    assert seen == {"integrity", "consistency", "validity", "totality"}


def test_loads_add_up_to_the_cost():
    for protocol, _, answer in cases("verified"):
        load = loads(protocol)
        assert sum(node.sent for node in load) == sum(node.received for node in load) == answer["messages"]


def test_a_claim_that_a_controller_can_deliver_alone_is_true():
    claims = 0
    for protocol, model, _ in cases("verified"):
        if f"Under {model.fault}, a controller can deliver alone" in facts(protocol, [model])[0]:
            assert check(protocol, replace(model, uniform=True)).outcome == "failed"
            claims += 1
    assert claims > 10


@pytest.mark.parametrize(
    ("name", "fault", "words"),
    [
        ("ring", "crash:2", "Ask for crash:2,uniform"),
        ("majority-ack", "crash:2", "the proof does not rule out"),
        ("majority-ack", "crash:2,uniform", "no controller can deliver alone"),
        ("bracha", "byzantine:2,uniform", "uniform adds nothing to byzantine:2"),
        ("bracha", "byzantine:2", "never send more than 90 messages"),
        ("bracha", "byzantine:2", "(the origin) sends 18 and receives 12 messages"),
        ("bracha", "byzantine:2", "a link to every other (21 links) and serves in every role"),
    ],
)
def test_facts(name, fault, words):
    model = Model.parse(7, fault)
    assert words in " ".join(facts(parse(source(name), model), [model]))


def traffic_under_attack(protocol, model, chance):
    """What correct nodes send when liars tell each node a few of many values, in a random order."""
    liars = chance.sample(range(model.n), model.liars)
    correct = [rank for rank in range(model.n) if rank not in liars]
    nodes = {rank: Node(Program(protocol, rank), None if rank else 0) for rank in correct}
    values = range(chance.choice((2, 3, 6)))
    flying = [
        (by, to, kind, x)
        for by in liars
        for to in correct
        for kind in range(len(protocol.types))
        for x in values
    ]
    sent = 0

    def run(rank, rules, value):
        nonlocal sent
        for kind, receivers in nodes[rank].run(rules, value)[0]:
            sent += (receivers & ~(1 << rank)).bit_count()
            flying.extend((rank, to, kind, value) for to in ranks(receivers) if to in nodes)

    if 0 in nodes:
        run(0, nodes[0].program.on_broadcast, 0)
    while flying:
        by, to, kind, value = flying.pop(chance.randrange(len(flying)))
        nodes[to].receive(by, kind, value)
        run(to, nodes[to].program.on_receive[kind], value)
    return sent


def test_no_attack_passes_the_stated_most_messages():
    chance, provoked = random.Random(1), 0
    for protocol, model, answer in [*cases("verified"), *cases("failed")]:
        if model.liars and (bound := most_messages(protocol, model)) is not None:
            worst = max(traffic_under_attack(protocol, model, chance) for _ in range(8))
            assert worst <= bound, answer["source"]
            provoked += worst > answer["messages"]
    assert provoked > 10


def published_text(name, models):
    n, liars, f = models[0].n, max(m.liars for m in models), max(m.f for m in models)
    files = {
        "Flooding": "eager",
        "Majority-ack": "majority-ack",
        "Abraham-Ren-Xiang": "arx-5f",
        "Imbs-Raynal": "imbs-raynal",
        "Bracha": "bracha",
    }
    text = source(files[name])
    if name == "Bracha":
        text = text.replace("(n+f)", f"({n + liars})").replace("2*f+1", str(liars + f + 1))
        return text.replace("f+1", str(liars + 1))
    return text.replace("*f ", f"*{f} ").replace("-f", f"-{f}")


@pytest.mark.parametrize("n", [4, 5, 7, 9, 11])
@pytest.mark.parametrize(
    "faults",
    [
        "crash:1",
        "crash:3",
        "crash:3,uniform",
        "byzantine:1",
        "byzantine:2",
        "byzantine:1,crash:1",
        "byzantine:1,crash:1,uniform",
        "byzantine:2 crash:3",
        "byzantine:1 crash:2,uniform",
    ],
)
def test_textbook_costs_are_those_of_verified_protocols(n, faults):
    models = [Model.parse(n, fault) for fault in faults.split()]
    listed = textbook(models)
    assert listed or n < 9
    for published in listed:
        verdicts = [check(parse(published_text(published.name, models), model), model) for model in models]
        assert {verdict.outcome for verdict in verdicts} == {"verified"}, published
        assert (verdicts[0].messages, max(verdict.steps for verdict in verdicts)) == published[1:]


def test_claims_follow_the_model():
    assert "healthy or crashing" in proven(Model(7, crashes=3, uniform=True))[-1]
    assert "crashing" not in " ".join(proven(Model(7, crashes=3)))
    assert "No controller lies" in " ".join(assumed(Model(7, crashes=3)))
    assert "A mixture of these is not covered" in assumed(Model(9, crashes=3), Model(9, liars=2))[0]


def test_no_label_of_a_plot_lies_on_its_budget_line():
    for messages in range(80, 111):
        drawn = Plot(range(1, 9), 152)
        drawn.budget_y = drawn.y(110)
        drawn.mark([("found", str(messages), 4, messages)])
        (label,) = drawn.labels
        assert not label.y - 11 < drawn.budget_y < label.y + 3


def test_a_story_says_when_it_leaves_out_some_of_a_rules_messages():
    protocol, model = parse(source("bracha"), Model(4, 1)), Model(4, 1)

    def told(*steps):
        return story(protocol, model, Trace((0,), (), (Receive(2, 0, "INIT", 0), *steps)), "totality")[1]

    assert told(Send(2, (1,), "ECHO", 0)).endswith("to node 1 (other copies left out).")
    assert told(Send(2, (1,), "ECHO", 0), Send(2, (0, 2, 3), "ECHO", 0)).endswith("ECHO(0) to everyone.")
    between = Receive(3, 0, "INIT", 0), Send(3, (0, 1, 2, 3), "ECHO", 0)
    later = told(Send(2, (1,), "ECHO", 0), *between, Send(2, (0, 2, 3), "ECHO", 0))
    assert later.endswith("to node 1 (other copies follow).")


def test_a_story_tells_a_relay_from_a_send():
    protocol = parse(
        "protocol p\non A from origin: send B to all\non C from origin: relay B to all", Model(2, 1)
    )
    steps = Receive(1, 0, "A", 0), Send(1, (0, 1), "B", 0), Receive(1, 0, "C", 1), Receive(1, 0, "A", 1)
    trace = Trace((0,), (), (*steps, Send(1, (0, 1), "B", 1)))
    _, first, second, *_ = story(protocol, Model(2, 1), trace, "totality")
    assert first.endswith("sends B(0) to everyone.")
    assert second == "Node 1 gets C(1) from the lying origin, and relays B(1) to everyone."


def test_none_found_tells_its_own_search_from_earlier_ones():
    answer = api.Answer("none-found", searched=api.Effort(cpu_seconds=59))
    fields = {"effort": api.Effort(cpu_seconds=21), "answer": answer, "unserved": ("a",)}
    request = api.Request("r", "ada", api.Question(network=""), "done", 0, **fields)
    assert origins_in_words(request).startswith("Only 21 CPU-seconds were this request's")
