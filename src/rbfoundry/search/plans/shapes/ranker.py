"""Forecasts what the repair of a placed shape will add to its price. It is linear, and is fitted to repairs.

Prices are in units, where a unit is the usual price of a message between sites.
"""

from collections.abc import Sequence

import numpy as np

from rbfoundry.search.plans.shapes.shape import Lesson

Weights = tuple[float, ...]

# Each feature's weight before any training, and the least that it may have, lest the placer seek it out.
MESSAGE_FEATURES = {
    "lost sender in the site": (1.0, 0.3),
    "lost sender beyond the site": (1.6, 0.8),
    "lost receiver beyond the site": (0.3, 0),
    "missing link in the site": (2.0, 0.5),
    "missing link beyond the site": (3.5, 1.5),
    "price of a message that now crosses": (0, -0.1),
    "message that no longer crosses": (0.1, 0),
    "price above two units": (0, -0.3),
    "delay into the core": (0.2, 0),
    "delay to the rest": (0.05, 0),
}
NODE_FEATURES = {"price of a new node": (1.2, 0.9), "new node": (0.6, 0.1)}
MISFITS = {  # as in native/placer.h
    "node with too few writers": (1.2, 0.2),
    "senders that now fail together": (0.3, 0.03),
    "members that now fail together": (0.6, 0.1),
    "lost member": (3.5, 1),
    "voters that cannot vote": (6.0, 2),
}
SHAPE_FEATURES = {
    "slowness beyond the limit": (1.2, 0.2),
    "sends beyond the limit": (0.2, 0),
    "distance of its shelf": (0.6, 0),
    "limit on delay": (0, -20),
    "any shape": (0, -20),
}
FEATURES = MESSAGE_FEATURES | NODE_FEATURES | MISFITS | SHAPE_FEATURES
GUESSED: Weights = tuple(float(guess) for guess, _ in FEATURES.values())

_RIDGE = 10.0  # the lessons that the prior counts as
_MOST_ERROR = 1.5  # units, beyond which an error counts only linearly
_ROUNDS = 8


def fitted(prior: Weights, lessons: Sequence[Lesson]) -> Weights:
    """By Huber's loss, drawn towards the prior. Weights are rounded, so that processors seldom differ."""
    if not lessons:
        return prior
    features, outcomes = (
        np.array([one.features for one in lessons]),
        np.array([one.outcome for one in lessons]),
    )
    floors, weights = np.array([least for _, least in FEATURES.values()]), np.array(prior)
    pull, centre = np.full(len(prior), _RIDGE), np.array(prior)
    for _ in range(_ROUNDS):
        trust = _MOST_ERROR / np.maximum(abs(outcomes - features @ weights), _MOST_ERROR)
        trusted = features.T * trust
        weights = np.linalg.solve(trusted @ features + np.diag(pull), trusted @ outcomes + pull * centre)
        is_low = weights < floors
        pull[is_low], centre[is_low] = 1e9, floors[is_low]
    return tuple(np.maximum(weights, floors).round(3).tolist())
