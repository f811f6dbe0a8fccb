"""The bounds on what a Byzantine member's word buys."""

from testbed.streams.mutants.table import LISTING, PULLING, add

# fmt: off
add("each silent source earns the next more time", "each_silent_source_gets_no_longer_than_the_first",
    PULLING + "_give_up_on", "source in slow or", "True or")
add("a batch's price never falls", "an_origin_that_is_first_in_a_burst_is_not_paced_as_if_it_were_alone",
    "votes.pacing:Pacing.may_vouch", "-= charged - price", "-= 0")
add("a link stays flooded", "a_liars_claim_buys_no_repeats_once_a_flood_is_over",
    LISTING + "overlooked", "if link in self.flooded and is_level", "if False and is_level")
# fmt: on
