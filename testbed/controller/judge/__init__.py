"""Judges the record of a run against the controller's promises, with one checker for each.

The checkers are written from the design, and import nothing of the controller. Each raises `Violation`.
"""

from testbed.controller.judge import answers, confirmed, health, readers, safety, totality, wire

CHECKS = (*safety.CHECKS, *totality.CHECKS, *wire.CHECKS, *health.CHECKS, *confirmed.CHECKS, *readers.CHECKS)
CHECKS_AT_REST = (
    *totality.CHECKS_AT_REST,
    *answers.CHECKS_AT_REST,
    *confirmed.CHECKS_AT_REST,
    *readers.CHECKS_AT_REST,
    *health.CHECKS_AT_REST,
)


def judge(record):
    """What must hold at every moment."""
    for check in CHECKS:
        check(record)


def judge_at_rest(record, correct):
    """What must hold once `correct` have been connected, and left in peace, for long enough."""
    safety.no_forgery(record)  # the others look up the batch of each line
    for check in CHECKS_AT_REST:
        check(record, correct)
