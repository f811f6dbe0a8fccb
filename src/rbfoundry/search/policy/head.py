"""A head is one table of the policy, with the way in which it is fitted. Plain data."""

from enum import Enum

from msgspec import Struct


class Fit(Enum):
    """What a sample's *score*, the sum of its features times their weights, is to mean."""

    VALUE = "value"  # its target, by least squares
    GAIN = "gain"  # a preference, which each round moves towards the features of samples with high targets


class Head(Struct, frozen=True):
    """Its table has a weight for each pair of a context and a feature, and all zeros when it is untrained.

    A *context* is a few numbers that describe the request. A search must behave
    as its tuned constants say when the weights are zero. Give a head a new name when its features change.
    """

    name: str
    features: int
    fit: Fit
    contexts: int = 1
    centred: bool = False  # only differences count, among the samples of one request and group
    least_spread: float = 0  # if not 0, each group's targets are divided by their spread, or at least this
    round_size: int = 4000  # samples
    request_share: float = 0.125  # the most of a round that one request may fill
    damping: float = 30  # the penalty on the square of a round's change
    step: float = 1  # the share of that change which is made
    keep: float = 1  # the share of the old table which stays
    settling: int = 0  # if not 0, later rounds change less and less, so that their noise averages out
    mature: int = 0  # if not 0, later rounds keep the table near where it was after this many
    limit: float = 100  # on the size of a weight
    about: str = ""  # what it decides, in a few plain words for operators
