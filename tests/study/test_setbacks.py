"""A study reports no cancel and no dispute as `none-found`."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.check import build_id
from rbfoundry.cli.commands.protocols.study import run
from rbfoundry.study.designs import variant_of
from rbfoundry.study.running import Study
from tests.study.staged import Staged, study
from tests.study.workbooks import ring

DESIGN = ring([2, 2, 2], "crash:1")


def without_plans(request, *, keep=0, **fields):
    lost = tuple(plan.origin for plan in request.plans[keep:])
    return replace(request, plans=request.plans[:keep], unserved=lost, **fields)


async def test_a_cancelled_variant_stays_so_when_others_plans_serve_only_some_of_its_origins():
    class Cancelling(Staged):
        def answer(self, question):
            request = super().answer(question)
            if question.max_delay is None:
                return request
            return (
                without_plans(request, keep=1)
                if question.offered
                else without_plans(request, state="cancelled")
            )

    cluster = Cancelling(lambda question: None if question.max_delay else 0)
    rows = await study(cluster, [DESIGN], "within 500 ms")
    assert any(question.offered for question in cluster.questions)
    assert [row.verdict for row in rows.values()] == ["found", "cancelled"]


async def test_an_answer_that_is_retracted_before_it_is_first_read_is_asked_for_again():
    class Disputing(Staged):
        def answer(self, question):
            request, retracted = super().answer(question), api.Answer("none-found", retracted=("key",))
            return request if self.questions else without_plans(request, answer=retracted)

    (row,) = (await study(Disputing(lambda _: 0), [DESIGN], "as it is")).values()
    assert row.verdict == "found"


@pytest.mark.parametrize(
    "setback", [{"answer": api.Answer("none-found", retracted=("key",))}, {"state": "cancelled"}]
)
async def test_advice_takes_no_retracted_or_cancelled_trial_for_one_that_failed(setback):
    class Upset(Staged):
        def answer(self, question):
            request = super().answer(question)
            is_new_trial = question.first and question not in self.questions
            return without_plans(request, **setback) if is_new_trial else request

    def advice(rows):
        return [(row.variant, row.note) for row in rows.values() if row.suggested]

    lone = ring([1] * 4, "crash:2")
    calm, upset = [await study(kind(lambda _: 0), [lone], "as it is") for kind in (Staged, Upset)]
    assert advice(calm) and advice(upset) == advice(calm)


async def test_a_group_with_its_advice_outranks_what_a_new_run_saves_before_it_has_that():
    """The ledger keeps the rows with the highest count, and a cancel shows those."""

    class Saving(Study):
        async def _within_budget(self, design, changes):
            saved.extend(await self.changed_groups())
            return await super()._within_budget(design, changes)

    saved, taken = [], Saving(Staged(lambda _: 0), None)
    rows = await study(Staged(lambda _: 0), [poor := replace(DESIGN, budget=1)], "as it is")
    await taken.run([poor], [row.variant for row in rows.values() if row.suggested])
    ((_, before, early),), ((_, after, late),) = saved, await taken.changed_groups()
    assert len(early) == len(late) and not any(row.suggested for row in early)
    assert any(row.suggested for row in late) and before < after


@pytest.mark.parametrize("is_withdrawn", [False, True])
def test_the_command_rules_nothing_out_if_its_own_build_is_withdrawn(is_withdrawn):
    build = SimpleNamespace(id=build_id(), withdrawn=is_withdrawn)
    client = SimpleNamespace(status=lambda: SimpleNamespace(counts={}, builds=[build]))
    variant = variant_of(ring([1] * 4, "crash:2"), ())
    (row,) = run(client, 1, 0, lambda _: Study(Staged(lambda _: 0), None).prove([variant]))
    assert row.verdict == ("none-found" if is_withdrawn else "impossible")
    assert any("has been withdrawn" in warning for warning in row.warnings) == is_withdrawn
