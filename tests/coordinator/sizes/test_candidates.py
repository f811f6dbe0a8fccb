"""The order in which a problem's unproven texts are proved."""

from rbfoundry.cluster.messages import Find
from rbfoundry.coordinator.sizes.candidates import ADAPTED, SLOW_SECONDS, Candidate, Candidates, owe


def queue(*finds, found_at=0.0):
    candidates = Candidates()
    for find in finds:
        candidates.add(Candidate.of(find, found_at), [])
    owe(candidates)
    return candidates


def started(candidates, roomy=False):
    for candidate in (chosen := candidates.to_start(roomy)):
        candidate.job = candidate.source
    return [candidate.source for candidate in chosen]


def test_spare_workers_prove_unchecked_finds_of_a_few_costs_at_once():
    costs = enumerate([390, 390, 393, 397, 404, 415])
    candidates = queue(*(Find(f"text {number}", (messages, 6)) for number, messages in costs))
    assert started(candidates) == ["text 0"]
    assert started(candidates, roomy=True) == ["text 2", "text 3", "text 4"]


def test_a_checked_find_does_not_wait_behind_the_slow_proof_of_a_cheaper_one():
    candidates = queue(Find("slow", (30, 2), True), Find("from the atlas", (40, 2), True), found_at=ADAPTED)
    assert started(candidates) == ["slow"]
    candidates.advance(next(iter(candidates)), SLOW_SECONDS, is_on_shards=False)
    assert started(candidates) == ["from the atlas"]


def test_a_find_that_replaces_another_is_owed_to_the_same_requests():
    candidates = queue(Find("early", (40, 2), True))
    candidates.add(Candidate.of(Find("late", (30, 2), True), 9.0), [])
    assert [(one.source, one.owed, one.found_at) for one in candidates] == [("late", True, 0.0)]


def test_a_text_from_the_atlas_gives_way_only_to_what_is_proven():
    candidates = queue(Find("from the atlas", (40, 2), True), found_at=ADAPTED)
    candidates.add(better := Candidate.of(Find("it may fail", (30, 2), True), 0.0), [])
    assert len(candidates) == 2
    candidates.prune([better.entry], 0)
    assert not candidates
