"""The exhaustive explicit-state checker. docs/internals/checker.md says why its reductions are sound."""

from rbfoundry.check.identity import build_id
from rbfoundry.check.local import check

__all__ = ["build_id", "check"]
