"""Refuses JSON that gives a field twice, since decoders silently keep only its last value."""

import json
import re
from collections import Counter

from rbfoundry.core.errors import InputError

_VALUE = re.compile(r"\S")


def require_distinct_fields(text: str) -> None:
    """Call it once the text is known to be JSON, which may be several values in a row."""
    decoder, end = json.JSONDecoder(object_pairs_hook=_require_distinct, parse_int=str), 0
    while start := _VALUE.search(text, end):
        _, end = decoder.raw_decode(text, start.start())


def _require_distinct(fields: list[tuple[str, object]]) -> None:
    for name, count in Counter(name for name, _ in fields).items():
        if count > 1:
            raise InputError(f"the field {name[:80]!r} is given twice: expected it once")
