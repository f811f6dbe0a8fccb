"""A head is one table of the policy, with the way in which it is fitted. Plain data."""

from msgspec import Struct


class Head(Struct, frozen=True):
    """Its table has a weight for each pair of a context and a feature, and all zeros when it is untrained.

    A *context* is a few numbers that describe the request. A search must behave as its tuned constants say
    when the weights are zero. Each round moves them towards the features of the samples whose targets are
    higher than those of others of the same request and group.
    """

    name: str
    features: int
    contexts: int = 1
    least_spread: float = 0  # if not 0, each group's targets are divided by their spread, or at least this
    round_size: int = 4000  # samples
    request_share: float = 0.125  # the most of a round that one request may fill
    damping: float = 30  # the penalty on the square of a round's change
    step: float = 1  # the share of that change which is made
    keep: float = 1  # the share of the old table which stays
    mature: int = 0  # if not 0, later rounds keep the table near where it was after this many
    limit: float = 100  # on the size of a weight
    about: str = ""  # what it decides, in a few plain words for operators
