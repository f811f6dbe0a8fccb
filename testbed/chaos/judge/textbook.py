"""What is known of Bracha's protocol from its paper, and so rests on neither of the product's checkers."""

from rbfoundry import api
from rbfoundry.core.model import Model

_BRACHA = """protocol bracha
on broadcast: send INIT to all
on INIT from origin: send ECHO to all
on ECHO from (n+f)/2+1 of all: send READY to all
on READY from f+1 of all: send READY to all
on READY from {readies} of all: deliver
"""
RIGHT = _BRACHA.format(readies="2*f+1")
WRONG = _BRACHA.format(readies="2*f")
"""With the liars' help a node delivers on f correct READYs, which move nobody else."""
STEPS = 3


def outcome(source: str, model: Model) -> str | None:
    """None if the paper does not settle it."""
    if model.n <= 3 * model.f or model.uniform:
        return None
    return "verified" if source == RIGHT else "failed" if source == WRONG and model.liars else None


def fits(question: api.Question) -> bool:
    """Whether an origin's message and two rounds among all are within its limits."""
    return question.admits(_messages(question.n), STEPS)


def is_matched_by(found: api.Found, n: int) -> bool:
    return found.messages <= _messages(n) and found.steps <= STEPS


def _messages(n: int) -> int:
    return (n - 1) * (2 * n + 1)
