"""A cluster that searches badly on purpose, and proves what it is offered."""

import asyncio

import msgspec
import pytest

from rbfoundry import api
from rbfoundry.language.offered import UselessError, plans_from
from rbfoundry.proof.prove import prove_plan
from rbfoundry.study.running import Study
from tests.study.workbooks import assert_proven


def flooding(problem, copies):
    """Each node passes the value on to its neighbours. Every further copy is waste."""
    network = problem.network
    lines = ["protocol flood", *(f"role r{rank} = 1" for rank in range(1, problem.n))]
    names = ["origin", *(f"r{rank}" for rank in range(1, problem.n))]
    for rank, name in enumerate(names):
        near = " + ".join(names[other] for other in range(problem.n) if network.links[rank][other])
        when = f"at {name} on M from 1 of all" if rank else "on broadcast"
        lines += [f"{when}: send {kind} to {near}" for kind in ("M", *(f"W{copy}" for copy in range(copies)))]
    return "\n".join([*lines, "on M from 1 of all: deliver", ""])


class Staged:
    """`waste` gives a question's number of useless copies, or None if its search finds nothing."""

    def __init__(self, waste):
        self.waste, self.questions, self.answers, self.atlas, self.is_cancelled = waste, [], [], {}, False

    async def compute(self, work):
        await asyncio.sleep(0)
        return work()

    async def submit(self, questions, first):
        assert first == len(self.questions)
        for question in questions:
            self.answers.append(api.BatchAnswer(len(self.questions), self.answer(question)))
            self.questions.append(question)

    async def page(self, after, wait):
        answers = tuple(self.answers[int(after or 0) :])
        return api.Batch("b", "ada", 0, 0, self.is_cancelled, True, answers, str(len(self.answers)))

    def answer(self, question):
        problem = question.problem()
        origins = [one for one in problem.origins() if one.ranks[0] in (question.origins or problem.ranks)]
        held, found = self.atlas.setdefault((question.network, question.faults), []), []
        if question.seconds != 0 and (waste := self.waste(question)) is not None:
            found += [(flooding(one, waste), one.ranks) for one in origins]
        for offer in question.offered or ():
            try:
                found += [(way.source, way.ranks) for way in plans_from(offer.source, origins)]
            except UselessError as error:
                pytest.fail(f"an offer does not fit: {error}")
        for source, ranks in found:
            verdict, (price, delay, sends) = prove_plan(source, problem.ranked(ranks))
            assert verdict.outcome == "verified"
            proof = api.Proof("", verdict.key, 0, 0, "", "")
            held.append(
                api.Plan(
                    ranks[0],
                    ranks,
                    source,
                    verdict.key,
                    price,
                    delay,
                    sends,
                    verdict.messages,
                    0,
                    False,
                    False,
                    proof,
                )
            )
        fitting = sorted(
            (p for p in held if p.delay <= (question.max_delay or p.delay)), key=lambda p: -p.price
        )
        best = {plan.origin: plan for plan in fitting}
        unserved = tuple(one.ranks[0] for one in origins if one.ranks[0] not in best)
        name = str(len(self.questions))
        return api.Request(name, "ada", question, "done", 0, plans=tuple(best.values()), unserved=unserved)


async def study(cluster, designs, *what_ifs):
    rows = await Study(cluster, None).run(designs, what_ifs)
    for row in rows:
        assert_proven(msgspec.json.decode(msgspec.json.encode(row)))
    return {(row.group, row.variant): row for row in rows}


def links_in(question):
    return question.network.count("between")
