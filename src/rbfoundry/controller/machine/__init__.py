"""One member of a group as a pure state machine. Start at `member.py`."""
