"""Weighs the learned policy on networks."""

import time

from benchmarks.network_requests import drawn_request
from rbfoundry.search.plans.searcher import PlanSearcher
from rbfoundry.search.policy.weights import Policy

SEARCHES, SEARCHES_A_REQUEST, NOTE_PERIOD = 4000, 6, 0.08
TRAINING_SECONDS = (0.55, 1.05, 0.55, 2.05, 1.05)


def training_notes(number: int, policy: Policy) -> list[bytes]:
    problem, limits = drawn_request("training", request := number // SEARCHES_A_REQUEST)
    searcher, notes = PlanSearcher(problem, number, policy=policy), []
    searcher.aim([limits])
    searcher.take_notes(NOTE_PERIOD)
    end = time.process_time() + TRAINING_SECONDS[request % len(TRAINING_SECONDS)]
    while not searcher.settled:
        notes += (latest := searcher.run(0).notes)
        if latest and time.process_time() > end:
            break
    return notes
