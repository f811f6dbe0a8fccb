"""What the ledger keeps of a study. Its question and its rows are the JSON that docs/study.md describes."""

from typing import Literal

from msgspec import field

from rbfoundry.catalog.records.encoding import Record

StudyState = Literal["running", "done", "failed", "cancelled"]
FINAL = 1 << 30
STUDIED = "study:"
"""How the label of a study's request begins."""


class StudyRecord(Record, frozen=True):
    """`run` counts the times that it was begun, and only the latest run may write.

    `token` is the id of the token that sent it, and `lineage` is the catalog's at that time. `builds` are
    those whose theorems its rows may rest on, with the latest run's last.
    """

    id: str
    engineer: str
    label: str
    is_of_workbook: bool
    batch: str
    token: str
    submitted: float
    lineage: str
    number: int
    state: StudyState = "running"
    run: int = 0
    progress: dict[str, int] = field(default_factory=dict)
    error: str | None = None
    builds: tuple[str, ...] = ()


class StudyGroup(Record, frozen=True):
    """One group's `rows`, as a JSON list in a zstd frame. `answered` counts the steps done, or is FINAL."""

    index: int
    answered: int
    rows: bytes
