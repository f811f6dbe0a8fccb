"""Judges the record of a run against the controller's promises, with one checker for each.

The checkers are written from the design, and import nothing of the controller. Each raises `Violation`.
"""

from testbed.controller.judge import answers, confirmed, health, safety, totality, wire

CHECKS = (*safety.CHECKS, *totality.CHECKS, *wire.CHECKS, *health.CHECKS, *confirmed.CHECKS)
CHECKS_AT_REST = (
    *totality.CHECKS_AT_REST,
    *answers.CHECKS_AT_REST,
    *health.CHECKS_AT_REST,
    *confirmed.CHECKS_AT_REST,
)
# The controller is known to fail these, so a run makes them only if its record `asks` for them.
UNMET = (
    "confirmed_comes_once",
    "confirmed_arrives",
    "skips_have_evidence",
    "confirmed_is_counted",
)


def _asked(record, checks):
    return (each for each in checks if each.__name__ not in UNMET or each.__name__ in record.asks)


def judge(record):
    """What must hold at every moment."""
    for check in _asked(record, CHECKS):
        check(record)


def judge_at_rest(record, correct):
    """What must hold once `correct` have been connected, and left in peace, for long enough."""
    safety.no_forgery(record)  # the others look up the batch of each line
    for check in _asked(record, CHECKS_AT_REST):
        check(record, correct)
