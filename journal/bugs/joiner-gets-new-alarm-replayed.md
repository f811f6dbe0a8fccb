# A member that joined long ago gets a new alarm as `replayed`

Status: fixed

Rank 3. Found by the testing of the core, on real processes.

**How it showed.** `journal/bugs/scripts/core2/joiner_gets_new_alarm_replayed.py` at b61f0fd7. An origin accepts its first urgent line since a member joined, and has to send it again after a
change or a restart. The others get a `delivery`, and that member gets `replayed`, although it passes `--after`. So does a member that once started without a position.

**Cause.** A repeat may be of something old, and only a first sending in the same lane ended that doubt. An urgent lane may have none for months.

**Fix.** An origin's answer on each connection says how many broadcasts its life has accepted, and the member keeps the first such count. A repeat whose id has a higher
number in that life is new. A line that the origin accepted before that life of it had answered the member is still `replayed` if it comes as a repeat.

**Test.** `test_a_lanes_first_line_is_a_delivery_though_it_is_sent_again_unless_it_may_be_old` in
`tests/controller/test_needless_replays.py` at b61f0fd.
