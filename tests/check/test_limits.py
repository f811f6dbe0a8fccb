from dataclasses import replace

import pytest

from rbfoundry.check import check, local
from rbfoundry.check.space import Space, TooLargeError
from rbfoundry.core import protocol as rules
from rbfoundry.core.accounts import Reduction
from rbfoundry.core.model import Model
from rbfoundry.core.verdict import Reason
from rbfoundry.language.parse import parse
from testbed.known import source


def bracha(n, fault="byzantine:2"):
    model = Model.parse(n, fault)
    return parse(source("bracha"), model), model


def test_every_state_limit_short_of_the_whole_space_is_inconclusive():
    whole = check(*bracha(7)).states
    for limit in range(whole):
        verdict = check(*bracha(7), max_states=limit)
        assert (verdict.outcome, verdict.reason, verdict.states) == (
            "inconclusive",
            Reason.STATE_LIMIT,
            limit,
        )
    assert check(*bracha(7), max_states=whole).outcome == "verified"


@pytest.mark.parametrize(
    ("limit", "reason"), [({"seconds": 0}, Reason.TIME_LIMIT), ({"max_bytes": 1 << 20}, Reason.MEMORY_LIMIT)]
)
def test_time_and_memory_limits_are_inconclusive(limit, reason):
    verdict = check(*bracha(16), reduce=Reduction.ORDER, **limit)
    assert (verdict.outcome, verdict.reason) == ("inconclusive", reason)
    assert "states" in verdict.detail and verdict.accounts is None


def test_a_long_search_reports_progress_and_finishes():
    seen = []
    verdict = check(*bracha(10), reduce=Reduction.ORDER, progress=lambda *counts: seen.append(counts))
    assert verdict.outcome == "verified"
    assert len(seen) > 5 and seen == sorted(seen) and all(0 < frontier < states for states, frontier in seen)


@pytest.mark.parametrize(
    ("error", "reason"), [(MemoryError, Reason.MEMORY_LIMIT), (RuntimeError, Reason.ERROR)]
)
def test_an_exception_is_inconclusive(monkeypatch, error, reason):
    def explode(*_):
        raise error

    monkeypatch.setattr(local, "explore", explode)
    assert check(*bracha(7)).reason is reason


def test_what_is_too_large_is_refused_at_once():
    assert check(*bracha(32), reduce=Reduction.NONE).reason is Reason.TOO_LARGE
    assert check(*bracha(32, "byzantine:10"), reduce=Reduction.DECISIONS).reason is Reason.TOO_LARGE


@pytest.mark.parametrize(("fault", "outcome"), [("byzantine:10", "verified"), ("byzantine:11", "failed")])
def test_the_largest_group(fault, outcome):
    assert check(*bracha(32, fault)).outcome == outcome


def test_the_most_types_rules_tests_and_roles():
    lines = ["protocol widest"] + [f"role r{rank} = 1" for rank in range(1, 32)]
    lines.append("on broadcast: send T0 to all")
    for index in range(rules.MAX_RULES - 2):
        kind = index % rules.MAX_TYPES
        senders = [f"r{(index // 16 * 8 + step) % 31 + 1}" for step in range(rules.MAX_TESTS - 1)]
        tests = [f"T{kind} from all"] + [f"T{kind} from origin+{sender}" for sender in senders]
        lines.append(f"on {' and '.join(tests)}: relay T{(kind + 1) % rules.MAX_TYPES} to all")
    lines.append("on T15 from 30 of all: deliver")
    model = Model(32, 1)
    protocol = parse("\n".join(lines), model)
    assert Space(protocol, model).width > 250
    with pytest.raises(TooLargeError, match="initial states"):
        Space(protocol, Model(32, 5))
    verdict = check(protocol, model, max_states=2000, key="not needed")
    assert verdict.outcome == "failed" or verdict.reason is Reason.STATE_LIMIT


@pytest.mark.parametrize(
    "change",
    [{"at": 1 << 7}, {"to": 1 << 31}, {"type": 3}, {"next": -1}, {"tests": (rules.Test(0, 1, 1),) * 9}]
    + [{"tests": (rules.Test(*test),)} for test in ((3, 1, 1), (-1, 1, 1), (0, 0, 1), (0, 1, 1 << 7))],
)
def test_a_malformed_protocol_never_reaches_the_kernel(change):
    protocol, model = bracha(7)
    with pytest.raises(ValueError, match="not a rule"):
        Space(replace(protocol, rules=(protocol.rules[1]._replace(**change),)), model)


def test_a_vast_placement_does_not_hide_a_violation_in_another():
    """Plain depth-first search is still in its first placement after six million states."""
    model = Model.parse(16, "byzantine:1,crash:2,uniform")
    text = """protocol ring-vote
    on B from 7 of all: deliver
    on broadcast: send INIT to others
    on A from 10 of all: send B to next 14 of all
    on B from 4 of all: send B to all
    on INIT from origin: relay A to all
    """
    assert check(parse(text, model), model, max_states=200_000).outcome == "failed"
