"""Reads sheets into groups, and asks about whatever it does not understand."""
