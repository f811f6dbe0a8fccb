"""The search over protocols in which each node has its own rules. It finds the cheapest ones."""
