# What it costs that trouble never becomes an answer

[queued-proof.md](../bugs/queued-proof.md) and the bugs beside it replaced timers with measures of computing, and made requests wait for more resizing.

Release 0.4.0 (4f8a40f) and dcf7d03 ran in turn, three times each, on a quiet machine with 32 cores and 16 workers. The commands were
`benchmarks/mixes.py settled open burst --workers 16 --samples 8` and `benchmarks/mixes.py mix --workers 16 --seconds 30`. Each figure is the median of the
three runs, with their range, in seconds. The changes were not measured apart.

| Wait with default options | 0.4.0 | After |
|---|---|---|
| A settled cell, median | 0.25 (0.22 to 0.25) | 0.27 (0.26 to 0.28) |
| An open cell, median | 1.95 (1.81 to 2.11) | 1.95 (1.94 to 2.04) |
| A burst of 200, median | 1.05 (0.93 to 1.06) | 0.93 (0.90 to 1.10) |
| The same, worst | 4.43 (4.23 to 4.47) | 4.54 (4.41 to 4.80) |
| A mix's loose requests, p90 | 0.50 (0.41 to 0.59) | 0.54 (0.50 to 0.68) |
| The same, p99 | 2.45 (2.32 to 2.45) | 2.57 (2.44 to 2.71) |
| A mix's hopeless requests, worst | 24.2 (24.2 to 24.3) | 26.4 (26.2 to 28.2) |

So a settled cell takes about 20 ms longer, and a hopeless request beside a flood about 2 s. With fewer workers that second cost grows, since each hopeless
search now gets 5 to 20 CPU-seconds. The mix's dearest loose answer was 2.7 to 3.1% over the record, against 0 to 2.1% before. Three runs cannot tell that from chance.

## After the later fixes

The first command ran again in the same way, against 82f33f6, on an idle AMD EPYC with 32 cores. This includes waiting for [cheaper finds](../bugs/cheaper-find-left-out.md) and drilling every placement. The mix was not run again.

| Wait with default options | 0.4.0 | After |
|---|---|---|
| A settled cell, median | 0.25 (0.25 to 0.27) | 0.30 (0.29 to 0.31) |
| An open cell, median | 1.94 (1.94 to 1.96) | 1.94 (1.94 to 1.96) |
| A burst of 200, median | 1.16 (0.92 to 1.19) | 1.31 (1.23 to 1.34) |
| The same, worst | 4.93 (4.52 to 5.00) | 5.67 (5.03 to 5.90) |

So a settled cell takes about 50 ms longer, and a burst about 15% longer. In all six runs every answer was proved again, had a confirmed live run, and was no dearer than an earlier one.

## With lanes

The same again, against the commit that [gave each engineer's jobs a turn](../bugs/requests-starve-a-check.md).

| Wait with default options | 0.4.0 | After |
|---|---|---|
| A settled cell, median | 0.26 (0.24 to 0.27) | 0.34 (0.29 to 0.35) |
| An open cell, median | 1.95 (1.94 to 1.95) | 1.95 (1.94 to 2.11) |
| A burst of 200, median | 1.12 (0.99 to 1.16) | 1.33 (1.11 to 1.55) |
| The same, worst | 4.94 (4.54 to 5.11) | 5.35 (5.32 to 5.51) |

Each range overlaps that of the table before, so these runs show no further cost. Every answer was again right, confirmed, and no dearer than an earlier one.
