"""The heads of the searches over crowds and per node."""

from rbfoundry.search.policy.head import Head

# A dial is a tuned constant that the policy may turn. A weight of 1 moves its logarithm this far. For CHANCES
# it moves that of the odds, and for SUMS the constant itself.
SEARCH_DIALS = {
    "time.ahead": 1.0,
    "time.level": 1.0,
    "time.suited": 1.0,
    "time.head_start": 0.5,
    "share.fresh": 1.0,
    "mature.share.fresh": 1.0,
    "share.slower": 1.0,
    "youth": 1.0,
    "tolerance": 0.65,
    "fatigue": 0.5,
    "outsize_odds": 0.4,
    "own_size": 0.4,
    "lineage_toll": 0.015,
    "idle_toll": 0.012,
    "nodes.fresh_share": 0.8,
}
"""Of crowds/tactics.py or nodes/tactics.py. What they do shows only in a whole search's cost."""

EXCURSION_DIALS = {
    # What is done with the attacks that have beaten earlier circuits.
    **dict.fromkeys(("promotion", "suspects"), 0.6),
    **dict.fromkeys(("probes", "patience", "flaw"), 0.5),
    # The rest of the walk.
    **dict.fromkeys(("anchor_gap", "audits", "proof_rest", "again", "again_if_split", "crowd"), 0.5),
    **dict.fromkeys(("stall", "drift", "pull", "kick", "imagined", "excess_squared"), 0.4),
    "heat": 0.15,
    **dict.fromkeys(("signal_term", "delivery_term", "doubled"), 0.05),
    "input": 0.008,
    "echo_reader": 0.025,
    **{
        f"edit.{name}": 0.4
        for name in (
            *("drop_message", "swap_message", "lean_on_message", "new_signal", "hear_least", "move_nodes"),
            *("retire_nodes", "split_crowd", "swap_input", "change_count", "new_term", "borrow_gate"),
        )
    },
}
"""Of crowds/tactics.py. What they do shows in how often an excursion gains."""

CHANCES = {"promotion", "suspects", "again", "again_if_split", "nodes.fresh_share"}
SUMS = {
    *("own_size", "lineage_toll", "idle_toll"),
    *("signal_term", "delivery_term", "doubled", "input", "echo_reader"),
}

SEARCHES = Head(
    "threshold-searches",
    len(SEARCH_DIALS),
    contexts=5,
    least_spread=0.05,
    round_size=1200,
    damping=1000,
    step=6,
    keep=0.93,
    mature=15,
    limit=2.5,
    about="the sizes of starts, which circuits get another try, and how the two searches share time",
)
EXCURSIONS = Head(
    "threshold-excursions",
    len(EXCURSION_DIALS),
    contexts=5,
    round_size=3000,
    damping=1000,
    step=24,
    keep=0.95,
    mature=14,
    limit=4,
    about="the odds of the edits of crowds, the prices of their shapes, and the use of earlier attacks",
)

HEADS: tuple[Head, ...] = (SEARCHES, EXCURSIONS)
