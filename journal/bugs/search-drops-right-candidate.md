# The searches can drop a right candidate that relies on a `relay` taking an empty lock

Status: open

Rank 3. Found by a reading of the project's own records.

**How it showed.** It is known from the code, and has not been seen. Such a protocol would be missed, and no wrong one served.

**Cause.** The searches' quick refutations ignore that a relay takes an empty lock. The checker does not.

**Fix.** None was built.

**Test.** There is none, for want of an example. The checker verified none of over 10,000 nets that walks had refuted, in groups of 4 to 7.
