"""A member's data folder."""
