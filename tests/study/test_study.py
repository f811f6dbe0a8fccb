"""A study against a cluster that is staged: it searches badly on purpose, and proves what it is offered."""

from decimal import Decimal

import pytest
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.core.errors import InputError
from rbfoundry.fleet.inventory.networks.link_tables import Link
from rbfoundry.study.designs import variant_of
from rbfoundry.study.report import tables
from rbfoundry.study.review import costs_in
from rbfoundry.study.running import Study
from tests.study.staged import Staged, links_in, study
from tests.study.workbooks import ring


async def test_richer_variants_get_the_plans_of_poorer_ones():
    def waste(question):
        is_poorest = (links_in(question), question.faults, question.max_delay) == (2, ("crash:1",), 20)
        return 0 if is_poorest else None if question.faults == ("crash:0",) else 2

    design = replace(ring([2, 2, 2], "crash:1"), max_delay=20)
    asked = "drop s0 to s1", "drop s0 to s1; within any time", "survive crash:0@node", "survive 2 crash"
    rows = await study(cluster := Staged(waste), [design], *asked)
    prices = [rows["ring", name].price for name in ("as it is", *asked[:3])]
    assert prices == [166] * 4 and rows["ring", "survive crash:2"].price == 3 * 246
    assert all(question.live is False for question in cluster.questions)


async def test_a_link_saves_nothing_unless_a_plan_uses_it():
    class Lucky(Staged):
        def answer(self, question):
            if links_in(question) == 3 and not question.offered:
                without = replace(question, network=design.network, faults=("crash:1",))
                self.atlas[question.network, question.faults] = list(
                    Staged(lambda _: 0).answer(without).plans
                )
            return super().answer(question)

    design = ring([2, 2, 2], "crash:1", closed=False)
    rows = await study(Lucky(lambda _: 1), [design], "buy s0 to s2")
    assert [row.price for row in rows.values()] == [166, 166]


async def test_equal_variants_are_asked_once_and_answered_in_their_own_names():
    one, other = ring([2, 1, 1], "crash:1"), replace(ring([1, 1, 2], "crash:1", prefix="t"), name="twin")
    rows = await study(cluster := Staged(lambda _: 0), [one, other], "drop each link")
    assert len([question for question in cluster.questions if not question.offered]) == 2
    assert rows["twin", "as it is"].served == ("t0n0", "t1n0", "t2n0", "t2n1")
    assert (
        rows["twin", "drop t0 to t2"].verdict == "impossible"
        and "s0" not in rows["twin", "drop t0 to t2"].note
    )
    assert {row.request for row in rows.values() if row.verdict == "impossible"} == {None}


async def test_a_group_that_the_search_fails_gets_advice_that_was_tried():
    def waste(question):
        return (
            0
            if ("s1" in question.network and links_in(question) == 6) or question.faults == ("crash:1",)
            else None
        )

    rows = await study(Staged(waste), [ring([2, 2, 2, 2], "crash:2")], "as it is")
    suggested = [row for row in rows.values() if row.suggested]
    assert rows["ring", "as it is"].verdict == "none-found"
    assert [(row.variant.count("buy"), row.verdict) for row in suggested] == [(2, "found"), (0, "found")]
    assert suggested[1].variant == "survive crash:1"


@pytest.mark.parametrize("asked", [1, 4])
async def test_a_what_if_with_another_number_of_controllers_does_not_stand_for_the_advice(asked):
    chain, what_if = ring([2, 1, 2], "crash:2", closed=False), "; ".join(["add a controller at s1"] * asked)
    rows = await study(Staged(lambda _: 0), [chain], what_if)
    added = [row.variant.count("add a") for row in rows.values() if row.suggested]
    assert [count for count in added if count] == [2]


async def test_a_page_shows_a_rent_as_it_was_quoted():
    (row,) = (await study(Staged(lambda _: 0), [ring([2, 2, 2], "crash:1")], "as it is")).values()
    for rent, shown in (4212.25, "4,212.25"), (416.625, "416.625"), (900.0, "900"):
        assert f">{shown}</td>" in tables([replace(row, rent=rent)])


async def test_advice_says_which_origins_can_be_served():
    design = replace(ring([1, 2, 1], "crash:1", closed=False), max_delay=7)
    rows = await study(Staged(lambda _: 0), [design], "as it is")
    assert (rows["ring", "as it is"].verdict, rows["ring", "as it is"].served) == (
        "impossible",
        ("s1n0", "s1n1"),
    )
    assert [name for (_, name), row in rows.items() if row.suggested] == [
        "buy s0 to s2 at price 10, 5 ms",
        "within 10 ms",
    ]


async def test_a_budget_that_is_too_small_is_raised():
    rows = await study(Staged(lambda _: 0), [replace(ring([2, 2, 2], "crash:1"), budget=20)], "as it is")
    assert [(row.variant, row.verdict) for row in rows.values()] == [
        ("as it is", "over-budget"),
        ("allow 30 messages", "found"),
    ]


async def test_a_retracted_plan_does_not_stay_in_the_table():
    class Disputing(Staged):
        async def page(self, after, wait):
            if after == "1" and len(self.answers) == 1:
                self.atlas.clear()
                self.answers.append(api.BatchAnswer(0, replace(self.answers[0].request, plans=())))
            return await super().page(after, wait)

    cluster = Disputing(lambda _: len(cluster.questions))
    (row,) = (await study(cluster, [ring([2, 2, 2], "crash:1")], "as it is")).values()
    assert (row.price, row.request) == (2 * 246, "1")


async def test_bad_input_asks_nothing_and_a_cancel_ends_the_study():
    cluster, design = Staged(lambda _: 0), ring([2, 2], "crash:1", closed=False)
    with pytest.raises(InputError, match="applies to no group"):
        await study(cluster, [design], "drop s0 to nowhere")
    assert not cluster.questions
    cluster.is_cancelled = True
    with pytest.raises(InputError, match="was cancelled"):
        await study(cluster, [design])


async def test_advice_that_needs_a_larger_budget_says_so():
    design = replace(ring([1, 1, 1], "crash:1", closed=False), budget=4)
    rows = await study(Staged(lambda _: 0), [design], "as it is")
    assert [name for (_, name), row in rows.items() if row.suggested] == [
        "buy s0 to s2 at price 10, 5 ms; allow 6 messages",
        "add a controller at s1; allow 10 messages",
    ]


async def test_the_approver_is_told_of_a_link_that_has_no_quote():
    rents = (Link(("Swithin0", "Swithin1"), (), 10, 5, 1, Decimal(400), True),)
    design = replace(ring([1, 1, 1], "crash:1", closed=False, prefix="Swithin"), links=rents)
    bought = costs_in(list((await study(Staged(lambda _: 0), [design], "as it is")).values()))[1]
    assert "buy Swithin0 to Swithin2" in bought.name and "no quote" in bought.note


async def test_links_are_suggested_though_the_search_for_the_cheapest_gives_up(monkeypatch):
    monkeypatch.setattr("rbfoundry.study.purchases.MOST_ROUNDS", 1)
    rows = await study(Staged(lambda _: 0), [ring([1] * 5, "crash:2", closed=False)], "as it is")
    assert any(row.suggested and row.variant.startswith("buy") for row in rows.values())


async def test_the_approver_is_told_why_the_next_stronger_faults_are_refused():
    (row,) = await Study(Staged(lambda _: 0), None).prove([variant_of(ring([1] * 3, "outage:1@vendor"), ())])
    assert row.verdict == "refused" and "vendor" in costs_in([row])[0].note
