"""Saved verdicts: what is admitted, how it is kept, and what a key is worth."""
