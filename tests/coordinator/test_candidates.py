"""The order in which a problem's unproven protocols are proved."""

from rbfoundry.coordinator.candidates import MOST_PROOFS, Candidates
from rbfoundry.net.messages import Find


def proved(candidates):
    return [one.source for one in candidates.to_prove(roomy=False)]


def test_a_resized_text_waits_for_a_cheaper_one_only_if_that_proof_is_limited_too():
    candidates = Candidates()
    large = [f"large {steps}" for steps in range(MOST_PROOFS)]
    for steps, text in enumerate(large):
        candidates.add(Find(text, (140 - steps, 3 + steps), checked=False), [])
    candidates.owe()
    assert proved(candidates) == large[::-1]
    candidates.add(Find("resized", (144, 9), checked=False), [], resized=True)
    candidates.add(Find("resized and dearer", (150, 9), checked=False), [], resized=True)
    assert set(proved(candidates)) == {*large, "resized"}


def test_spare_workers_prove_unchecked_finds_of_a_few_costs_at_once():
    candidates = Candidates()
    for number, messages in enumerate([390, 390, 393, 397, 404, 415]):
        candidates.add(Find(f"text {number}", (messages, 6), checked=False), [])
    candidates.owe()
    assert proved(candidates) == ["text 0"]
    assert [one.entry.cost for one in candidates.to_prove(roomy=True)] == [390, 393, 397, 404]


def test_a_resized_text_that_the_search_had_found_too_is_awaited_as_a_resized_one():
    candidates = Candidates()
    candidates.add(Find("text", (40, 4), checked=True), [])
    candidates.add(Find("text", (40, 4)), [], resized=True)
    assert [(one.resized, one.owed) for one in candidates] == [(True, True)]
