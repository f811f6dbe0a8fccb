"""Written runs, for corners that seeds reach too seldom. The whole judge reads those that end in a rest.

A case asserts that its scenario has come about, and whatever it demands beyond the contract.
"""

from importlib import import_module

_SUBJECTS = (
    *("bare_words", "catching_up", "changing", "confirming", "crash_loops", "floods", "forcing"),
    *("lost_folders", "lost_votes", "reading", "recovering", "retired_keys", "reviewed", "shares"),
    *("receipts", "salvaging", "saved_votes", "slow_members", "sources", "starts", "withholding"),
)
CASES = {
    name: case
    for module in (import_module(f"{__name__}.{subject}") for subject in _SUBJECTS)
    for name, case in vars(module).items()
    if callable(case) and case.__module__ == module.__name__ and not name.startswith("_")
}
