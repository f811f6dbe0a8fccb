# Smaller bugs of requests and audits

Status: open

Found by the testing of requests. Each has an expected failure in `tests/coordinator/test_known_issues.py`. No fix has been tried.

- `search --time 0` is `none-found` though a fitting protocol was checked, since a check puts nothing in the atlas.
- `audit` skips the verdicts of disputed keys, counts them as audited, and names no dispute.
- An ended request's `history` keeps the cost of a plan that was disputed since. It is stored when the request closes.
- `show` gives a plan's prices under its first tariff, and does not say so.
- Unknown fields in `installed` are ignored.
- The API refuses a protocol that starts with a byte order mark. Only the reading of a file drops it.
- Under a backlog, `--time` runs on while a search waits for a worker, so it can end `none-found` after a quarter of a CPU-second.
- An answer for `uniform` with liars alone and no network, which early releases gave, is still `found`, with no mark.
