"""Bugs to plant in a copy of the product, each with the fault that brings it out and the breach it causes."""

from typing import NamedTuple

from testbed.chaos.history import History
from testbed.chaos.judge import PROMISES
from testbed.chaos.judge.facts import Facts
from testbed.chaos.judge.findings import Finding
from tests.chaos.runs import Edit


class Bug(NamedTuple):
    file: str
    right: str
    wrong: str
    fault: str
    promise: int
    symptom: str
    guard: Edit | None = None
    """A second edit, which removes a check of the product's own that would stop the bug."""

    @property
    def edits(self) -> list[Edit]:
        return [(self.file, self.right, self.wrong), *filter(None, [self.guard])]

    def shows_in(self, history: History) -> bool:
        list(PROMISES.values())[self.promise - 1](Facts(history), finding := Finding(""))
        return any(self.symptom in breach for breach in finding.breaches)


_NO_MILESTONE = "ledger/storage/volume.py", "self.log.last < milestone.position", "False"
"""The note beside a folder outlasts these power losses, so the ledger would wait for the lost records."""

IN_THE_LEDGER = {
    "acknowledging at 2": Bug(
        "ledger/leadership.py",
        "sorted([self._log.synced if self.is_seated else 0, *held])[-QUORUM]",
        "sorted([self._log.synced if self.is_seated else 0, *held])[-2]",
        "cut-minority",
        2,
        "was acknowledged",
    ),
    "skipping fsync": Bug(
        "ledger/storage/segments.py",
        "            for descriptor in self._descriptors:\n                os.fsync(descriptor)\n",
        "            pass\n",
        "power-loss",
        2,
        "was acknowledged",
        guard=_NO_MILESTONE,
    ),
    "trusting a second sync": Bug(
        "ledger/storage/segments.py",
        "            segment.rewrite(floor)\n",
        "",
        "failed-syncs",
        2,
        "was acknowledged",
        guard=_NO_MILESTONE,
    ),
    "voting before recovery": Bug(
        "ledger/machine/member.py",
        "\n        self.status = Status.DOUBTFUL",
        "\n        self.status = Status.RECOVERED",
        "forgetful-voter",
        2,
        "was acknowledged",
    ),
}
ON_NETWORKS = {
    "answering before the run": Bug(
        "catalog/requests/lifecycle.py",
        "if record.question.awaits_live_run else",
        "if record.question.awaits_live_run and not record.question.is_on_network else",
        "kill",
        17,
        "that no run had confirmed",
    ),
    "running one origin": Bug(
        "catalog/requests/plan_answers.py",
        "key, problem, texts,",
        "key, problem, texts[:1],",
        "kill",
        17,
        "counted other origins",
    ),
    "taking uniform with liars alone": Bug(
        "api/questions.py",
        "if self.is_on_network and (refusal",
        "if False and (refusal",
        "kill",
        17,
        "it was taken",
    ),
    "forgetting the other tariffs": Bug(
        "worker/starts.py",
        "for name in sorted(found) if",
        "for name in () if",
        "kill",
        17,
        "has lost a plan",
    ),
    "keeping the plan of a disputed protocol": Bug(
        "catalog/verdicts/disputes.py",
        "    if earlier := tables.ties.get(plan):",
        "    twins = Ties()\n    if earlier := tables.ties.get(plan):",
        "kill",
        16,
        "and shown at",
    ),
    "sharing the results of offers in a batch": Bug(
        "catalog/requests/views.py",
        "encode((replace(record, number=0, **dict.fromkeys(_OWN + _OWN_IF_CLOSED)), question, fitting))",
        "encode((record.texts, record.searched, replace(question, offered=()), fitting))",
        "kill",
        18,
        "has changed what came of its offers",
    ),
}

AFTER_SETBACKS = {
    "going on without a dead liar": Bug(
        "live/stage.py",
        "        else:\n            self.statuses[node] =",
        """        elif node in self.liars:
            try:
                self.statuses[node] = _decode_status(await self._call(request))
            except NodeLost:
                self.alive.discard(node)
        else:\n            self.statuses[node] =""",
        "setbacks",
        17,
        "a liar's log shows no lie",
        guard=("live/script.py", "if placement.liars and not self._met_a_lie:", "if False:"),
    ),
    "reviving a withdrawn build's costs": Bug(
        "catalog/atlas/fronts.py",
        " and set(entry.builds).isdisjoint(meta.withdrawn)",
        "",
        "setbacks",
        17,
        "after the withdrawal: the plan from a is said to be",
    ),
    "reviving them by a restore": Bug(
        "catalog/atlas/fronts.py",
        "entry.era == meta.restored_at and ",
        "",
        "setbacks",
        17,
        "after the restore: the plan from a is said to be",
    ),
    "passing over plans that await a new proof": Bug(
        "catalog/atlas/starts.py",
        "key := text.proofs[0].key):",
        "key := text.proofs[0].key) and proofs.proof_of(tables, digest):",
        "setbacks",
        17,
        "lost their plans",
    ),
    "hiding a failed pricing": Bug(
        "coordinator/networks/stakes.py",
        """self.given_up.append(unfinished("the pricing of the atlas's plans", why))""",
        "pass",
        "setbacks",
        17,
        "does not say that their pricing failed",
    ),
}

IN_TRAINING = {
    "counting a verdict twice": Bug(
        "learner/student.py",
        "    def _begin(self, state: _State, weights: bytes | None) -> None:\n",
        "    def _begin(self, state: _State, weights: bytes | None) -> None:\n"
        "        state.taught = max(state.taught - 50, 0)\n",
        "kill",
        7,
        "a clean reading gives",
    ),
    "losing the open round at a restart": Bug(
        "learner/learner.py",
        "Trainer.restore(trainer, HEADS)",
        "Trainer(Trainer.restore(trainer, HEADS).policy(), HEADS)",
        "kill",
        7,
        "a clean reading gives",
    ),
    "learning from a stale note": Bug(
        "search/policy/training.py", "table.rounds - 1", "table.rounds - 2", "kill", 7, "fresh notes give"
    ),
    "learning a second build's note": Bug(
        "catalog/verdicts/sequence.py",
        "position not in row.later",
        "True",
        "kill",
        7,
        "a clean reading gives",
    ),
    "keeping what was disputed": Bug(
        "learner/student.py",
        "in doubts.verdicts:",
        "in doubts.verdicts[:0]:",
        "kill",
        7,
        "a clean reading gives",
    ),
}
BUGS = IN_THE_LEDGER | ON_NETWORKS | AFTER_SETBACKS | IN_TRAINING

REFUSED_STREAMS: Edit = (
    "controller/streams/batches.py",
    "key.sign(STREAM, ",
    "key.sign(STREAM if stream.epoch > 1 else BATCH, ",
)
"""In the first epoch, a controller opens streams that its peers must refuse."""
