# 0.3.0 against 0.4.0, side by side

7a4463d and the new code ran alternately on one 32-core AMD EPYC virtual machine, three times each, on seeds that nothing was tuned on.
The first six rows are fcca190 (seeds 7101 to 7103), and the others c9f3cc0 (7201 to 7203). Both versions ran the same benchmark files
and the same inventory. Every answer was proved again, and none was wrong.

| What | 7a4463d | New |
|---|---|---|
| `settled`, worst wait (8 and 60 requests) | 10.1 to 10.6 s | 0.44 to 0.46 s |
| `open`, worst wait; worst cost over the record (8 and 24 requests) | 11.1 to 11.2 s; 9.1 to 10% | 3.7 to 4.8 s; 5.1 to 8.5% |
| `burst`, p99; median cost over the record; answers dearer than an earlier one | 19.3 to 20.5 s; 1.4 to 7.5%; 7 of 600 | 4.1 to 4.5 s; 1.4 to 10%; none |
| `first`, median; p99; median cost over the record | 34 to 37 ms; 62 to 87 ms; 33 to 46% | **49 to 55 ms; 97 to 106 ms**; 0% |
| `hits`, a second; p99 | 940 to 1,470; 64 to 110 ms | 3,550 to 4,010; 24 to 28 ms |
| The example fleet; its worst group over the record | 20.6 to 22.5 s; 35% | **58.5 to 59.8 s**; 2.8, 2.8 and 5.0% |
| `mix --seconds 30`, p99 of loose requests | 24.2 s | 4.1, 4.4 and 8.5 s |
| The same, of those with a protocol; of all | 48.8 s; at least 120 s | 13.8 to 18.1 s; 22.0 to 23.5 s |
| `rbfoundry check`, CPU: the slowest record; the median; all 36 | 40 to 43 s; 0.33 s; 163 to 173 s | 1.55 to 1.65 s; 0.29 to 0.32 s; 14 to 16 s |
| `run_live` at n=16, wall; CPU | 1.25 to 1.48 s; 3.9 to 5.3 s | 0.32 to 0.50 s; 1.65 to 2.07 s |
| `rbfoundry live` at n=16, wall; CPU | 1.47 to 1.83 s; 3.9 to 5.9 s | 0.55 to 0.66 s; 1.76 to 1.93 s |

Two things got slower, and both give cheaper protocols for it: the fleet and `--first`. A burst is quicker, but its answers are no cheaper.

The old release ran `settled`, `open` and the checks twice, and the mix once. That mix was stopped after 220 s with 69 of its 511
requests unanswered, so its figures other than the loose one cover only the answered requests.

The host was busier during the second set. The new code's runs waited 200 to 320 CPU seconds for it, against 1 to 19 in the first
set, and the old mix 385. There, one burst of c9f3cc0 had a p99 of 6.7 s, and live runs missed their target of 1.5 CPU seconds.
These runs cannot tell the host's share from the code's.

One run of `benchmarks.fleet --groups 20` printed its costs and then ended without the rollout's result or an error, probably at the
120 s that it was allowed. A separate run with no such limit wrote all the folders, and started 20 groups from them. The Baseline commit was not timed.
