"""Writes a variant into an inventory: which cells change, how each kind of file takes them, and saving."""
