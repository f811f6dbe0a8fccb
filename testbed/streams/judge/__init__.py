"""Judges a `Record` by the controller's contract. It imports nothing of the machine.

`excuses` names each case in which it demands less than the plain promise.
"""

from testbed.streams.judge import answers, events, missed, order, progress, readers
from testbed.streams.judge.record import Violation


def judge(record):
    """Raises `Violation` if a promise that holds at all times has been broken."""
    for part in (events, answers, order, missed, readers):
        part.judge(record)


def judge_at_rest(record, rest):
    """Raises `Violation` for a promise that has not been kept yet. Returns the runs that need `attest`."""
    used = set(record.excuses)
    try:
        progress.judge(record, rest)
        readers.judge_at_rest(record, rest)
        return progress.waiting_runs(record, rest)
    except Violation:
        record.excuses = used  # The group was not yet at rest.
        raise
