# A member on a slow link missed broadcasts when several origins sent

- **Found by:** An independent test on real processes.
- **How it showed:** Under `crash:1`, a member that took bytes at the full rate of its 64 kbit/s link never got 2,772 of 3,143 broadcasts.
- **Cause:** Each origin gave it ten seconds, and a second for each 4 KiB, to raise its count in that origin's lane. All origins shared the link, so each took it for stalled.
- **Fix:** A member's status says whether bytes of a body have lately arrived while it lacks one, and origins wait while it does. That replaced the rule by which urgent progress counted for the ordinary lane. The same run then lost nothing.
- **Test:** `a_slow_link_that_many_origins_share_loses_nothing`.
