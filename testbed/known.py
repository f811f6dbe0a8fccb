"""The protocols and known answers in testbed/data."""

import json
from pathlib import Path

from rbfoundry.core.model import Model
from rbfoundry.language.parse import parse

DATA = Path(__file__).parent / "data"
ANSWERS = [json.loads(line) for line in (DATA / "known-answers.jsonl").read_text().splitlines()]


def source(name):
    return (DATA / "protocols" / f"{name}.rbp").read_text()


def load(case):
    """The protocol and model of a known answer."""
    model = Model.parse(case["n"], case["fault"])
    return parse(case["source"], model), model
