# A start whose stream a second copy had ended never counted as a holder

- **Found by:** Seed 71000337 with `--commands 0.4`.
- **How it showed:** Another member's confirmations waited for it, although a strong set had answered it.
- **Cause:** It was admitted only if its stream was still running when the strong set was complete.
- **Fix:** It is enough that a quorum has once listed a stream of the process.
- **Test:** `test_a_start_counts_as_a_holder_though_a_second_copy_has_ended_its_stream`.
