"""Finds the bugs that a role lived through. An event loop logs an error and goes on, so no client sees it."""

import builtins
import re
from pathlib import Path

_LAST_LINE_OF_A_TRACEBACK = re.compile(r'"exception": ".*\\n((\w+Error)\b.*)"}$')


def bugs_in(log: Path) -> set[str]:
    """Python's own errors, such as a KeyError. Faults explain an OSError, and the product's own kinds."""
    matches = map(_LAST_LINE_OF_A_TRACEBACK.search, log.read_text(errors="replace").splitlines())
    return {
        match[1]
        for match in matches
        if match and not issubclass(getattr(builtins, match[2], OSError), OSError)
    }
