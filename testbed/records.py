"""The cheapest protocols known, each with the request that its first lines name."""

import re
from pathlib import Path
from typing import NamedTuple

from rbfoundry.core.model import Model


class Record(NamedTuple):
    name: str
    source: str
    models: tuple[Model, ...]
    messages: int
    steps: int


def read_records(folder: Path) -> list[Record]:
    records = []
    for path in sorted(folder.rglob("*.rbp"), key=lambda path: path.name):
        source = path.read_text()
        n, messages, steps = map(int, re.findall(r"-n(\d+)-(\d+)-at-(\d+)$", path.stem)[0])
        models = tuple(Model.parse(n, fault) for fault in re.findall(r"--fault (\S+)", source))
        records.append(Record(path.stem, source, models, messages, steps))
    return records


RECORDS = read_records(Path(__file__).parent / "data" / "records")
