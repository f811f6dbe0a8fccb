"""What a fleet's run has for one group: a protocol, plans on its network, or the reason for neither."""

from dataclasses import dataclass
from functools import cached_property
from hashlib import sha256

import msgspec
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.core.caveats import RELIES_ON_SIGNATURES
from rbfoundry.explain import answers
from rbfoundry.fleet.inventory.reader import Group
from rbfoundry.fleet.rollout.installed import digest_of


@dataclass(frozen=True)
class Result:
    """`request` is closed, and may have had another group's budget. None means an unreadable group."""

    group: Group
    request: api.Request | None
    refusal: str | None = None
    """Why the cluster could not serve the request, which was then cancelled."""
    deployed: api.Found | None = None
    """What a rollout keeps in place of the winner. It was confirmed when it was signed."""
    deployed_plans: tuple[api.Plan, ...] = ()
    """The same on a network."""
    offers: tuple[api.OfferResult, ...] = ()
    """What came of the offered protocols, for its size and fault models."""
    unfinished: str = ""
    """Why its search has had too little time to say `none-found`."""

    @property
    def answer(self) -> api.Answer | None:
        return self.request.answer if self.request else None

    @cached_property
    def front(self) -> tuple[api.Found, ...]:
        """The protocols within the group's own budget, cheapest first."""
        protocols = self.answer.protocols if self.answer else ()
        return tuple(found for found in protocols if found.messages <= (self.group.budget or 0))

    @property
    def winner(self) -> api.Found | None:
        if self.answer and self.preference != "cheapest":  # Its request had the group's own budget.
            return self.deployed or self.answer.winner
        return self.deployed or next(iter(self.front), None)

    @property
    def preference(self) -> api.Preference:
        return self.request.question.preference if self.request else "cheapest"

    @cached_property
    def plans(self) -> tuple[api.Plan, ...]:
        """One for each origin, or none. A search limits only prices, so the budget is applied here."""
        if self.deployed_plans or not (self.request and self.answer and self.answer.outcome == "found"):
            return self.deployed_plans
        budget = self.group.budget
        is_within = budget is None or all(plan.messages <= budget for plan in self.request.plans)
        return self.request.plans if is_within else ()

    @cached_property
    def plans_id(self) -> str:
        """The digest by which a rollout names these plans, and then that of the network that prices them."""
        if not (self.plans and (network := self.group.network)):
            return ""
        digests = digest_of(self.plans), sha256(msgspec.json.encode(network)).digest()
        return "-".join(digest.hex()[:12] for digest in digests)

    @property
    def proofs(self) -> tuple[api.Proof, ...]:
        """Of the protocol or of the plans. It is empty if the group has neither."""
        return self.winner.proofs if self.winner else tuple(plan.proof for plan in self.plans)

    @property
    def relies_on(self) -> str:
        """What its protocol or plans need of the controllers, if they are signed."""
        return RELIES_ON_SIGNATURES * any(one and one.signed for one in (self.winner, *self.plans))

    @cached_property
    def live(self) -> str:
        return answers.live_result(api.Found("", 0, 0, "", self.proofs))

    @property
    def is_confirmed(self) -> bool:
        is_deployed = bool(self.deployed or self.deployed_plans)
        return is_deployed or (self.outcome != "provisional" and self.live == "confirmed")

    @property
    def outcome(self) -> str:
        if self.answer is None:
            return "unreadable"
        if self.group.problem:
            return "provisional"
        if self.proofs:
            return "found"
        if self.refusal:
            return "cancelled"
        if self.answer.outcome == "impossible":
            return "impossible"
        return "unfinished" if self.unfinished else "none-found"

    @property
    def unproven(self) -> str | None:
        """A note on a cheaper find that the answer leaves out."""
        return answers.unproven_in_words(self.request) if self.request else None

    @property
    def warnings(self) -> tuple[str, ...]:
        return self.request.warnings if self.request else ()

    @cached_property
    def why_not(self) -> str | None:
        if self.request is None or self.answer is None or self.group.problem:
            return self.group.problem
        if self.outcome == "cancelled":
            return f"Its request was cancelled when the cluster said: {self.refusal}."
        if self.outcome == "unfinished":
            return f"{self.unfinished} {self._what_is_known(self.request, self.answer)}"
        if self.outcome == "none-found":
            return self._what_is_known(self.request, self.answer)
        return None if self.proofs else self.answer.reason

    def _what_is_known(self, request: api.Request, answer: api.Answer) -> str | None:
        if self.group.network and answer.outcome == "found":
            most = max(plan.messages for plan in request.plans)
            return f"The cheapest plans take up to {most} messages, and the budget is {self.group.budget}."
        if self.group.network:
            return answer.reason
        # The request may have had a looser budget, and what it found is then the nearest miss.
        question = replace(request.question, budget=budget_of(self.group))
        nearest = next(iter(answer.protocols), answer.cheapest_over_budget)
        answer = replace(answer, outcome="none-found", protocols=(), cheapest_over_budget=nearest)
        details = answers.none_found(replace(request, question=question, answer=answer))
        return " ".join([f"Nothing was found for {answers.question_in_words(question)}.", *details])


def budget_of(group: Group) -> int:
    return min(group.budget or 0, api.MAX_BUDGET)
