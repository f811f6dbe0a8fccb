"""Small protocols that each turn on one fine point of the checker, with the re-checker's verdict.

Each is named after a planted bug that changes its verdict. Most were picked from random near misses.
"""

import json
from pathlib import Path

SHARP = [json.loads(line) for line in (Path(__file__).parent / "sharp-cases.jsonl").read_text().splitlines()]


def hard_case(name, suffix=".rbp"):
    """The text of a file in this folder, each of which once took too long or got the wrong answer."""
    return (Path(__file__).parent / f"{name}{suffix}").read_text()
