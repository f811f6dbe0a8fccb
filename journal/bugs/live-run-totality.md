# A live run of a sound protocol is now and then `violated` on totality

Status: open

Rank 1. Found by 2,328 blind live runs of sound protocols, ten at a time, on unchanged nodes for half of them.

**How it showed.** One run, of Bracha at n=7 under `byzantine:2` with seed 8065, ended with one correct node holding an alarm of n1 that the four
others lacked. On a cluster that would dispute a sound protocol for good.

**Cause.** Not known. The logs were not kept. It is a split set around the run's change of epoch, or an audit that comes before a handover has ended.

**Fix.** None yet.

**Test.** None yet, as it depends on timing.
