# A member on a long link never caught up

Status: fixed

Rank 2, in 0.6.0. Found by the testing of plain use, on real processes.

**How it showed.** With a round trip of 640 ms it used 7% of 2 Mbit/s. On a slow uplink, one large payload also used up its rounds.

**Cause.** All of a round trip over 0.5 s counted as a queue, so the window stayed at 2 KiB. An answer to a fetch did not count as sending a batch.

**Fix.** The base round trip may be 2 s, the allowed queue is a quarter of it, and the time to send one least frame is no queue. An origin asks for no round while it still serves more members than may fail.
Among sources that are all slow, a member goes on with the furthest copy.

**What was considered.** Raising the cap alone left a member at 1.5 s far behind. A queue of half the round trip failed the test of a shared uplink.

**Cost.** A liar that feigns distance can keep about three seconds of queue, where it was two. Below 64 KiB a second a member still tries each holder in turn, so a large body crosses the link 1.5 to 1.8 times.

**Test.** `test_a_member_on_a_long_or_slow_link_keeps_up_with_half_its_rate_without_a_round`, in `tests/controller/simulation/test_traffic.py`.
