"""The states of a request at one of its origins, as tables. Pure.

Two small machines record what the request's own tasks have done there: `Pricing` and `Turns`. Nothing that
another request does is an event for them. The `State` is stored nowhere. It is read off those two and off
the search within the request's limits (stakes.py), so no cancel, dispute or takeover can leave it behind.
"""

from enum import Enum, auto

from rbfoundry.coordinator.phases import Phase


class Event(Enum):
    BEGUN = auto()
    """A task of the request has been cut for this work."""
    ENDED = auto()
    DROPPED = auto()
    """The task ended without a result that can be trusted, so the work is owed again."""
    GIVEN_UP = auto()
    """The task failed on worker after worker. The answer says so."""
    DOUBTED = auto()
    """After a dispute, a withdrawal or a restore, any plan may have gone."""


class Pricing(Enum):
    """Whether a task has tried what the atlas holds. Until then, the best plan may be unknown."""

    OWED = auto()
    RUNNING = auto()
    DONE = auto()


class Turns(Enum):
    """Whether the request has had a worker search for it. The clock of a `--time` starts with the first."""

    NONE = auto()
    BEGUN = auto()
    ABANDONED = auto()


# An event that a table does not list changes nothing.
PRICING = {
    (Pricing.OWED, Event.BEGUN): Pricing.RUNNING,
    (Pricing.OWED, Event.ENDED): Pricing.DONE,  # After a takeover, two tasks may price at once.
    (Pricing.RUNNING, Event.ENDED): Pricing.DONE,
    (Pricing.RUNNING, Event.GIVEN_UP): Pricing.DONE,
    (Pricing.RUNNING, Event.DROPPED): Pricing.OWED,
    (Pricing.DONE, Event.DOUBTED): Pricing.OWED,
}
TURNS = {
    (Turns.NONE, Event.BEGUN): Turns.BEGUN,
    (Turns.BEGUN, Event.GIVEN_UP): Turns.ABANDONED,
    (Turns.ABANDONED, Event.DOUBTED): Turns.BEGUN,
}


class State(Enum):
    """The search that they speak of is the one within the request's own limits."""

    NOT_ASKED = auto()
    """Its `--time` is 0."""
    ABANDONED = auto()
    """Its own search was given up."""
    CONTENT = auto()
    """It has a plan that nothing could beat, or asked only for a first."""
    IN_PIECES = auto()
    """It has no plan and has had its time, but in pieces: no searcher lasted, so one gets a long turn."""

    # With a `--time`
    ON_THE_CLOCK = auto()
    SHORT_OF_CPU = auto()
    """Its time is up, but the search has had too little CPU time."""
    TIME_UP = auto()

    # Without one
    AWAITING_PRICES = auto()
    """An earlier request has had this search, so the atlas may hold all that it needs."""
    RECOVERING = auto()
    """A find that would serve it was lost before its proof ended, and is being looked for again."""
    RIPE = auto()
    """It has a plan, and the search has stopped gaining or has had its CPU time."""
    IMPROVING = auto()
    SPENT = auto()
    """It has no plan, and the search has had all that the request would get if it were alone."""
    AWAITING_PROOF = auto()
    """It is part of a batch, and a further search would only add plans that are as slow to prove."""
    LACKING = auto()


PHASES = {
    State.ON_THE_CLOCK: Phase.SEARCHING,
    State.SHORT_OF_CPU: Phase.SEARCHING,
    State.RECOVERING: Phase.SEARCHING,
    State.IMPROVING: Phase.SEARCHING,
    State.IN_PIECES: Phase.SEARCHING,
    State.LACKING: Phase.SEARCHING,
    State.AWAITING_PRICES: Phase.PROVING,
    State.AWAITING_PROOF: Phase.PROVING,
    State.CONTENT: Phase.READY,
    State.RIPE: Phase.READY,
    # Only these four can end without a plan, and the answer names the first two as its reason.
    State.NOT_ASKED: Phase.READY,
    State.ABANDONED: Phase.READY,
    State.TIME_UP: Phase.READY,
    State.SPENT: Phase.READY,
}
"""The furthest that a request may be. Its own turns, its pricing and the proofs that it awaits come first."""
