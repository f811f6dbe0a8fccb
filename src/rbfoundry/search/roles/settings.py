"""The role search's constants. They are the same for every request."""

from msgspec import Struct


class Settings(Struct, frozen=True):
    batch: int = 384  # candidates in a generation at first: an easy request needs few
    batch_growth: int = 64  # more after each descent, since a large batch costs less for each
    largest_batch: int = 1280

    # The climb to a first correct candidate.
    patience: float = 0.5  # generations that a chain may go without progress; it doubles with each level
    duels: float = 0.3  # for each chain in a generation; the higher of two chains replaces the other
    first_ceiling: float = (
        1.0  # the most that a candidate may cost at first, as a multiple of the lower bound
    )
    scout_ceiling: float = 1.5  # the same for a scout, in rounds of all to all
    ceiling_growth: float = 1.1  # in each generation
    haste: float = 0.25  # the share of later climbs that must end in few steps, which leads to other families

    # The descent through correct ones.
    passes: int = 3  # after this many new children have passed, the rest of a generation goes unscreened
    greed: float = 4.0  # how much a niche's odds fall with its price
    slack: float = 1.25  # the most that a child may cost to open a niche, as a multiple of the best
    near_misses: float = 0.125  # of a batch: cheaper children that failed, and are kept to be repaired
    repair_share: float = 0.3
    bulk_price: float = 0.15  # messages that a rule, test or role is worth
    stall: int = 3  # generations without progress that end it
    leader_effort: int = 10

    # Returns to the places where descents ended.
    first_descents: int = 8  # that end before any return
    revisit: float = 0.45  # the share of descents that are followed by one
    tolerance: float = 0.06  # a place that is dearer than the best by this share has 1/e of its odds
    lateness: float = 0.1  # the share that each step over the limit adds to a place's cost
    fatigue: float = 0.7  # a place's odds fall with its visits to this power
    free_revisits: float = 0.4  # the share that ignore the limit on steps
    revisit_stall: int = 10
    revisit_greed: float = 25.0
    revisit_passes: int = 8

    # The odds of edits, which each search learns for itself.
    smoothing: float = 1.5  # gains' worth of trust in even odds
    exploration: float = 0.03
    neutral_gain: float = 0.1  # for a child that passes but saves nothing; a saving gains 1
