"""The search's constants. They are the same for every request; benchmarks vary them to weigh each part."""

from dataclasses import dataclass


@dataclass(frozen=True, slots=True)
class Settings:
    batch: int = 512  # candidates proposed in a generation

    # The climb to a first correct candidate.
    patience: float = 0.5  # generations that a chain may go without progress; it doubles with each level
    duels: int = 160  # in a generation; the higher of two chains replaces the other
    ceiling_growth: float = 1.05  # the most that a candidate may cost starts at the budget and grows so

    # The descent through correct ones.
    passes: int = 3  # after this many new children have passed, the rest of a generation goes unscreened
    greed: float = 4.0  # how much a niche's odds fall with its price
    revisit_greed: float = 40.0  # the same, in a descent from an earlier leader
    slack: float = 1.5  # the most that a child may cost to open a niche, as a multiple of the best
    near_misses: int = 48  # cheaper children that failed, kept for a generation to be repaired
    repair_share: float = 0.35
    bulk_price: float = 0.3  # messages that a rule, test or role is worth
    stall: int = 6  # generations without progress before the shortest descents end
    leader_effort: int = 10
    haste: float = 0.1  # the share of descents that put the fewest steps before the fewest messages
    revisit: float = 0.25  # the share of descents that start from an earlier leader

    # Exhaustive checks.
    check_share: float = 0.2  # of the time, on parents that are not yet answers
    answered_checks: float = 1.7  # times as many of them, once nobody waits for a first answer
    check_states: int = 20_000
    answer_states: int = 1_000_000

    # Learning.
    learn_edits: bool = True
    learn_rules: bool = True  # from the ledger alone
    smoothing: float = 1.5  # gains' worth of trust in the ledger's odds, or in even ones
    conviction: float = 1.5  # the ledger's odds for an edit are its advantage to this power
    doubt: float = 0.1  # the share of those odds that stays even
    exploration: float = 0.03
    neutral_gain: float = 0.1  # for a child that passes but saves nothing; a saving gains 1

    # Parts that can be switched off.
    growth: bool = True  # half of the climbs are in a smaller group
    traces: bool = True  # the edit policy sees the counterexample, and the screens keep the checker's
    probes: bool = True  # the screens make up attacks of their own
    keys: bool = True  # equivalent candidates are checked once
