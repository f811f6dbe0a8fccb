"""Constructs a first plan for a network that need not have links between its voters. It is untrusted."""
