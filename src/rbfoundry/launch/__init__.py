"""A cluster on one machine, and the start of each role."""
