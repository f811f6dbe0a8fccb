"""What a group is, and how its operator changes it."""
