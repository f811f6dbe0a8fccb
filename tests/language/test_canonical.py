import itertools
import random
from collections import Counter, defaultdict

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from rbfoundry.check import check
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.core.protocol import Action, mask, ranks
from rbfoundry.core.replay import replay
from rbfoundry.core.step import Node, Program
from rbfoundry.language.canonical import MAX_WORK, canonical
from rbfoundry.language.cost import cost
from rbfoundry.language.parse import parse
from testbed.check.sharp import hard_case
from testbed.known import ANSWERS, load, source
from tests.language.drafts import REWRITINGS, random_draft, respelled

seeds = st.integers(0, 2**32)

CYCLES = (0, 1, 3, 2, 5, 6, 4, 8, 9, 10, 7, 12, 11)


def key(text, model):
    return canonical(parse(text, model)).key(model)


@pytest.mark.parametrize("rewrite", REWRITINGS)
@settings(max_examples=300)
@given(seeds)
def test_each_rewriting_keeps_the_key(rewrite, seed):
    rng = random.Random(seed)
    draft = random_draft(rng)
    assert key(rewrite(draft, rng).text(), draft.model) == key(draft.text(), draft.model)


@settings(max_examples=500)
@given(seeds)
def test_rewritings_in_a_row_keep_the_key(seed):
    rng = random.Random(seed)
    first = draft = random_draft(rng, (4, 16))
    for rewrite in rng.choices(REWRITINGS, k=6):
        draft = rewrite(draft, rng)
    assert key(respelled(draft, rng), draft.model) == key(first.text(), first.model)


@settings(max_examples=500)
@given(seeds)
def test_every_node_may_take_the_same_steps_in_the_canonical_form(seed):
    """So equal keys mean equal runs, up to names, and therefore equal verdicts."""
    rng = random.Random(seed)
    draft = random_draft(rng)
    protocol = parse(draft.text(), draft.model)
    form = canonical(protocol)
    assert cost(form.protocol, draft.model) == cost(protocol, draft.model)
    assert sorted(form.old_ranks) == list(range(protocol.n)) and form.old_ranks[0] == 0
    kinds = [protocol.types.index(name) for name in form.old_types]
    for rank, old_rank in enumerate(form.old_ranks):
        start = 0 if rank == 0 else None
        new, old = Node(Program(form.protocol, rank), start), Node(Program(protocol, old_rank), start)
        messages = list(itertools.product(range(protocol.n), range(len(kinds)), (0, 1)))
        for sender, kind, value in rng.sample(messages, len(messages)):
            new.receive(sender, kind, value)
            old.receive(form.old_ranks[sender], kinds[kind], value)
            assert new.may_deliver(value) == old.may_deliver(value)
            for sent, old_sent in enumerate(kinds):
                allowed = new.may_send(sent, value)
                assert mask(form.old_ranks[to] for to in ranks(allowed)) == old.may_send(old_sent, value)
                if rng.random() < 0.2:
                    new.send(sent, value, allowed)
                    old.send(old_sent, value, old.may_send(old_sent, value))


def test_known_answers_with_equal_keys_agree():
    results = defaultdict(list)
    for case in ANSWERS:
        protocol, model = load(case)
        form = canonical(protocol)
        assert canonical(parse(form.text, model)).text == form.text
        results[form.key(model)].append((case["verdict"], case["messages"], case["steps"]))
    assert any(len(found) > 1 for found in results.values())
    assert all(len(set(found)) == 1 for found in results.values())


def test_the_key_covers_size_and_model():
    models = [Model(7, 1), Model(8, 1), Model(7, 0, 1), Model(7, 0, 1, True), Model(7, 1, 1)]
    assert len({key(source("eager"), model) for model in models}) == len(models)


def test_role_order_matters_with_next():
    rules = "on broadcast: send M to next 1 of all\nat a on M from all: deliver\n"
    texts = [f"protocol p\n{roles}{rules}" for roles in ("role a=1\nrole b=2\n", "role b=2\nrole a=1\n")]
    assert key(texts[0], Model(4, 0, 1)) != key(texts[1], Model(4, 0, 1))


def test_broadcast_does_not_absorb_a_tested_rule():
    text = "protocol p\non broadcast: deliver\nat origin on M from all: deliver\n"
    assert [rule.action for rule in canonical(parse(text, Model(4, 1))).protocol.rules] == [
        Action.DELIVER
    ] * 2


@pytest.mark.parametrize("cycles", [[30], [15, 15], [3] * 10, [2] * 15, [3, 3, 6, 6, 12], [1] * 30])
def test_symmetric_protocols_are_labelled_alike(cycles):
    """Colour refinement cannot tell these roles apart, and there are up to 30! orders to choose from."""

    def text(order):
        lines, start = [], 0
        for length in cycles:
            for i in range(length):
                lines.append(f"at g{start + i} on M from all: send M to g{start + (i + 1) % length}")
            start += length
        return "\n".join(["protocol p", *(f"role g{i} = 1" for i in order), *lines])

    orders = [random.Random(seed).sample(range(30), 30) for seed in range(3)]
    assert len({key(text(order), Model(31, 0, 1)) for order in orders}) == 1


def test_almost_symmetric_roles_and_types_keep_their_key_within_a_fifth_of_the_bound(monkeypatch):
    """Without pruning, this file has 50,400 labellings to compare."""
    monkeypatch.setattr("rbfoundry.language.canonical.MAX_WORK", MAX_WORK // 5)
    assert key(hard_case("slow-key-n11"), Model(11, 0, 1)) == (
        "d4194d7aff22a3a6bde41c1d63734eaef27a4f8106dbb48b3689881d72aa528d"
    )


def test_a_key_that_takes_too_much_work_is_refused():
    lines, start = ["protocol p", *(f"role g{i} = 1" for i in range(31))], 0
    for length in (2, 3, 4, 4, 5, 6, 7):
        for i in range(length):
            lines.append(f"on M from g{start + i} and N from g{start + (i + 1) % length}: deliver")
        start += length
    lines += [f"on M from all and T{i} from all: send T{image} to all" for i, image in enumerate(CYCLES)]
    with pytest.raises(InputError, match="more than the limit of 4,000,000 steps"):
        key("\n".join(lines), Model(32, 0, 1))


def test_a_canonical_form_says_whether_it_can_be_read_back():
    model = Model(17, 0, 1)
    form = canonical(parse(hard_case("wide-n17"), model))
    assert len(form.protocol.rules) > 128 and form.readable
    assert key(form.text, model) == form.key(model)

    head, rules = hard_case("wide-n17").split("on broadcast: send A to all\n")
    wider = head + "".join(rules.replace("A from origin", f"A from r{rank}") for rank in range(1, 5))
    form = canonical(parse(wider, model))
    assert not form.readable
    with pytest.raises(InputError, match="at most 512 actions"):
        parse(form.text, model)


def test_keys_do_not_drift():
    """Ledgers store keys, so a change here needs a new SEMANTICS number and a migration."""
    digest = sum(int(key(case["source"], load(case)[1]), 16) for case in ANSWERS) % 2**64
    assert digest == 9694286535347578219


def test_equal_keys_get_equal_verdicts_and_costs():
    rng = random.Random(3)
    outcomes = Counter()
    for _ in range(3000):
        first = draft = random_draft(rng, (3, 6))
        for rewrite in rng.choices(REWRITINGS, k=3):
            draft = rewrite(draft, rng)
        one, other = (check(parse(some.text(), first.model), first.model) for some in (first, draft))
        assert (one.key, one.outcome) == (other.key, other.outcome), draft.text()
        assert (one.messages, one.steps) == (other.messages, other.steps)
        outcomes[str(one.outcome)] += 1
    assert set(outcomes) == {"verified", "failed"}


def test_a_trace_saved_under_a_key_replays_on_any_file_with_that_key():
    rng = random.Random(4)
    replayed = 0
    for _ in range(1000):
        first = draft = random_draft(rng)
        for rewrite in rng.choices(REWRITINGS, k=3):
            draft = rewrite(draft, rng)
        model = first.model
        checked, asked = (parse(some.text(), model) for some in (first, draft))
        verdict = check(checked, model)
        if verdict.trace:
            saved = canonical(checked).trace_to_canonical(verdict.trace)
            assert verdict.violation in replay(asked, model, canonical(asked).trace_from_canonical(saved))
            replayed += 1
    assert replayed > 500
