"""Simulators, rigs and known protocols that tests and benchmarks share. The product never reads them."""
