# What the fixes of 0.7.0 cost requests in speed

Release 0.6.0 (e3a7204a) and 232efd1f took turns on a quiet 32-core AMD EPYC virtual machine, with `--seed` 14401 to 14403:

```sh
python benchmarks/mixes.py tight settled --samples 10 --seed SEED
python benchmarks/mixes.py open burst --samples 6 --seed SEED
python -m benchmarks.fleet
```

| Seconds | 0.6.0 | 232efd1f |
|---|---|---|
| p99 of `tight` | 2.46, 2.25, 2.31 | 2.29, 2.34, 2.53 |
| p99 of `settled` | 0.47, 0.37, 0.38 | 0.46, 0.43, 0.45 |
| p99 of `open` | 3.58, 3.61, 3.47 | 3.70, 3.64, 3.24 |
| p99 of `burst` | 4.66, 4.44, 5.48 | 5.32, 7.12, 5.45 |
| The fleet of 389 groups | 54.9, 55.2, 56.1 | 56.8, 57.8, 56.3 |

All of it took 2.7% more CPU time. During the second run of 232efd1f the processors waited 54 s for their host, against at most 9 s in the others.
