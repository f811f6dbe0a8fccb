"""Asks a rollout's controllers how they are, and judges each group by their answers."""
