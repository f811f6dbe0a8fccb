"""Finds the bugs that a role lived through. An event loop logs an error and goes on, so no client sees it."""

import builtins
import contextlib
import json
import re
from pathlib import Path

_UNHANDLED = re.compile(r"^(?: +\| )?((\w+Error)\b.*)$(?!\n[ |]*\n[ |]*The above exception)", re.MULTILINE)
"""An error's line in a traceback, alone or in a group, unless another was raised from it on purpose."""


def bugs_in(log: Path) -> set[str]:
    """Python's own errors, such as a KeyError. Faults explain an OSError, and the product's own kinds."""
    errors: list[tuple[str, str]] = []
    for line in log.read_text(errors="replace").splitlines():
        with contextlib.suppress(ValueError):
            errors += _UNHANDLED.findall(json.loads(line).get("exception", ""))
    return {text for text, kind in errors if not issubclass(getattr(builtins, kind, OSError), OSError)}
