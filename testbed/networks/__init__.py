"""Networks and plans for tests and benchmarks."""
