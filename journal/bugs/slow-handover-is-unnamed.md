# A removed member that hands over slowly keeps all `behind`, and health does not say why

Status: health names it; the wait stays

Rank 3. Found by the simulator (plain seeds 610001395 and 770000105, and `--relapses` 630000707).

**How it showed.** A removed key served its last batch just fast enough to count as progress. Every member showed the others as `behind` with no warning, for up to eleven simulated minutes. Broadcasts went on.

**Cause.** A member is not level while it takes over from a removed one, so that nobody closes in the middle of that.

**Why the wait stays.** A correct member on a narrow link looks the same, and an early `up` would invite a closing that loses what it alone holds. The wait ends with the one list that a removed key may offer, or at a closing.

**What was tried.** Not waiting for a key that others say has been taken lets 630000707 pass. It was taken out, because the taker may have lost its folder since, and a liar could still cause the wait.

**Fix.** After ten seconds a warning names the removed member.

**Test.** The last of `tests/controller/simulation/test_waits.py`. Seeds 610001395 and 630000707 are expected to fail.
