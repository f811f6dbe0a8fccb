"""Judges a `Record` by the controller's contract. It imports nothing of the machine.

journal/controller/streams-judge.md argues for each case in which it demands less than the plain promise.
"""

from testbed.streams.judge import answers, events, missed, order, progress, readers


def judge(record):
    """Raises `Violation` if a promise that holds at all times has been broken."""
    for part in (events, answers, order, missed, readers):
        part.judge(record)


def judge_at_rest(record, rest):
    """Raises `Violation` for a promise that has not been kept yet. Returns the runs that need `attest`."""
    progress.judge(record, rest)
    readers.judge_at_rest(record, rest)
    return progress.waiting_runs(record, rest)
