"""A limit on time that covers every part of one piece of work."""

import math
import time


class TimeUpError(Exception):
    """The work was cut short, and has no result."""


class Deadline:
    """`seconds` from now, or never. `at` is by the monotonic clock, which the checker's kernel reads too."""

    def __init__(self, seconds: float | None = None) -> None:
        self.seconds = math.inf if seconds is None else seconds
        self.at = time.monotonic() + self.seconds

    @property
    def left(self) -> float:
        return self.at - time.monotonic()

    def require_time(self) -> None:
        if self.left < 0:
            raise TimeUpError


NEVER = Deadline()
