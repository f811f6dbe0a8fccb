"""The rig of ../operator2."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "operator2"))

from foundry_rig import BRACHA, CONTROL, IMPOSSIBLE, OLD, RBF, Api, Roles, link, main, until

__all__ = ["BRACHA", "CONTROL", "IMPOSSIBLE", "OLD", "RBF", "Api", "Roles", "link", "main", "until"]
