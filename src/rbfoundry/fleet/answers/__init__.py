"""Answers an inventory's groups on a cluster, and writes the report."""
