"""The independent re-checker: a second opinion on a protocol's text, by bounds and SAT solving.

It shares no code with the checker, the parser or the step function, so that one bug cannot fool both.
"""

from rbfoundry.recheck.decide import Recheck, build_id, recheck, recheck_plan

__all__ = ["Recheck", "build_id", "recheck", "recheck_plan"]
