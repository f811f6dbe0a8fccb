# What the fixes of 0.7.0 cost the controller in speed

Release 0.6.0 (e3a7204a) and ac6a665e took turns on a quiet 32-core AMD EPYC virtual machine, three runs each:

```sh
python benchmarks/controller/targets.py loopback rate idle --seconds 6 --alarms 40000
```

| Figure | 0.6.0 | ac6a665e |
|---|---|---|
| p99 at 500 alarms a second, in ms | 29.2, 28.7, 30.1 | 28.0, 32.8, 31.6 |
| Median there, in ms | 13.6, 13.8, 15.6 | 13.5, 15.9, 15.2 |
| Alarms a second | 15,167; 19,079; 18,834 | 16,540; 16,561; 14,486 |
| Bytes a second when idle | 392 | 392 |

The median rate is 12% lower, and the median p99 2.4 ms higher. The ranges overlap, so three runs do not settle either. Each run drew its own seed.
The scenarios with sites and liars, and the time until `confirmed`, were not measured.

## After the later fixes

The same command, on a noisier machine, whose processors waited up to 10 s in a run:

| Figure | 0.6.0 | 8991c7e7 |
|---|---|---|
| p99 at 500 alarms a second, in ms | 37.0, 54.8, 32.3 | 123.4, 66.2, 35.4 |
| Median there, in ms | 15.5, 19.1, 15.0 | 21.2, 16.4, 16.2 |
| Alarms a second | 13,614; 14,029; 18,556 | 15,865; 16,055; 16,222 |

Only the last pair ran undisturbed. There the rate is 13% lower, and the p99 3 ms higher.

## At 9037861f

On a quiet machine, the median rate was 13% lower than that of 0.6.0, the p99 on loopback the same within its spread, and the p99 across sites 3 ms higher. [Figures](../../docs/figures.md#controllers) has every run.
