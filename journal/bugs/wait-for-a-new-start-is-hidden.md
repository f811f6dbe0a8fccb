# Health does not say whom a confirmation waits for

Found by seed 84000084 of `--squeeze`.

**How it showed.** Under `byzantine:1,crash:1`, one member was dead and another had restarted. A third member's broadcast was never confirmed, and its health only called it overdue.

**Cause.** No strong set has answered the new start, so it is no holder. The Byzantine member says that it is admitted and withholds its counts. So the holders are no quorum, which `Wait.HOLDING` demands, while the admitted seem to be a lasting set, which silences `Wait.ADMITTING`.

**Fix.** While some connected peer is not admitted, an overdue batch names all but its holders.

**Test.** `health_names_whom_a_confirmation_waits_for_beside_a_liar_and_a_new_start`.
