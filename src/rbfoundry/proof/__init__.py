"""The rule by which two checkers agree."""
