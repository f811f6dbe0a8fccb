"""The promise of access: a call that its token or certificate does not allow is never served."""

from rbfoundry.chaos.history import BarredCall
from rbfoundry.chaos.judge.facts import Facts
from rbfoundry.chaos.judge.findings import Finding
from rbfoundry.chaos.judge.jobs import UNANSWERED

_REFUSALS = ("Unauthorized", "Forbidden", "InputError: a coordinator may not", "InputError: a worker may not")


def outsiders_are_refused(facts: Facts, finding: Finding) -> None:
    calls = facts.history.of(BarredCall)
    for call in calls:
        finding.demand(not call.got, f"{call.attempt} at {call.started:.3f}, and is served")
        expected = call.error.startswith((*_REFUSALS, *UNANSWERED))
        finding.demand(expected or not call.error, f"{call.attempt}, and gets {call.error}")
    refused = [call.attempt for call in calls if call.error.startswith(_REFUSALS)]
    finding.rests_on(len(refused), "calls refused", 10)
    finding.rests_on(len(set(refused)), "kinds of them", 6)
    finding.rests_on(facts.faults("coordinator"), "faults of coordinators")
