"""Converts what earlier releases wrote, once. No running member uses any of it."""
