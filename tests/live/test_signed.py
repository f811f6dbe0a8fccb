"""Live runs check an origin's signature if its protocol relies on it, and only then."""

import pytest

from rbfoundry.core.model import Model
from rbfoundry.live import OriginPlan, run_live, run_plans
from testbed.networks.known import load_plan
from tests.check.cases import ANSWERS, ONE_LIAR
from tests.live.cases import SIGNED_BRACHA
from tests.live.planted import plant

CHECKS_NOTHING = """
from rbfoundry.controller.streams.context import Context
Context.check_header = lambda *_: None
"""
# A signature passes if it is good for the same batch with another value of one field.
OVERLOOKS = """
from msgspec.structs import replace
from rbfoundry.controller.streams.batches import BATCH, digest_of
from rbfoundry.controller.streams.context import Context
honest = Context.check_header
def check_header(self, row, digest, header):
    moved = [replace(header, **fields) for fields in {others}]
    if not any(self.world.verify(key, BATCH, digest_of(each), header.signature)
               for each in moved for key in {keys}):
        honest(self, row, digest, header)
Context.check_header = check_header
"""
OWN = "[row.stream.origin.key]"
BUGS = {
    "checks no signature": CHECKS_NOTHING,
    "takes any member's signature": OVERLOOKS.format(others="[{}]", keys="self.peers"),
    "overlooks the slot": OVERLOOKS.format(others="[{'slot': max(header.slot - 1, 0)}]", keys=OWN),
    "overlooks the lane": OVERLOOKS.format(others="[{'urgent': not header.urgent}]", keys=OWN),
    "overlooks the stream": OVERLOOKS.format(
        others="[{'stream': id} for id in self.streams if id != header.stream]", keys=OWN
    ),
}


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("n", [4, 7])
def test_a_protocol_that_needs_the_signature_is_confirmed_against_forgeries(tmp_path, n, seed):
    result = run_live(ONE_LIAR, Model(n, 1), folder=tmp_path, blind=True, seed=seed)
    assert (result.outcome, result.messages) == ("confirmed", 2 * n), result.summary()
    assert {"forgery", "replay", "refused forgery", "conflicting values"} <= set(result.faults)


@pytest.mark.parametrize("blind", [False, True])
def test_without_the_word_liars_invent_values_and_break_it(tmp_path, blind):
    result = run_live(ONE_LIAR.replace("signed\n", ""), Model(4, 1), folder=tmp_path, blind=blind)
    assert result.outcome == "violated"


@pytest.mark.parametrize("bug", BUGS)
@pytest.mark.parametrize("text", [ONE_LIAR, SIGNED_BRACHA], ids=["it needs it", "it does not"])
def test_the_audit_catches_a_runtime_that(tmp_path, monkeypatch, text, bug):
    plant(monkeypatch, BUGS[bug])
    result = run_live(text, Model(4, 1), folder=tmp_path, proven=True)
    assert (result.outcome, result.violation) == ("violated", "integrity"), result.summary()


@pytest.mark.parametrize("number", range(0, len(ANSWERS), 4))
def test_each_known_answer_gets_its_outcome(tmp_path, number):
    case = ANSWERS[number]
    if "network" in case:
        problem = load_plan(case)
        result = run_plans([OriginPlan(problem.ranks, case["source"])], problem, folder=tmp_path, slowest=1)
    else:
        result = run_live(case["source"], Model.parse(case["n"], case["fault"]), folder=tmp_path)
    assert result.outcome == {"verified": "confirmed", "failed": "violated"}[case["verdict"]], (
        result.summary()
    )
