"""One member of a group as a pure state machine. `member.py` says how the parts fit, and why it is right."""
