# A link's window never shrank while it left in bursts

- **Found by:** `test_a_queue_that_several_links_share_is_not_taken_for_a_longer_round_trip`, which failed on about half of all seeds.
- **How it showed:** Six links that shared 100 kB/s kept a queue of up to 0.8 s, where 0.5 s is allowed.
- **Cause:** A congested link is refilled in bursts. The first frame of each was on time, which ended the lateness before any frame that had left 0.1 s later could show it.
- **Fix:** A frame that is 50 ms later than the target halves the window at once, once for each flight. The longest queue of twelve seeds is now 0.37 s. With 100 ms it was 0.53 s, and halving the window after each pause left 0.8 s.
- **Test:** The same.
